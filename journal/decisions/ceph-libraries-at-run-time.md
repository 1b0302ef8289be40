# Ceph's libraries are loaded at run time

**The problem.** Linking librados and librbd made a binary that didn't start without them, so Ceph was a cargo feature. The tests built, linted and
ran everything that touches it twice, and the Debian and Python packages couldn't use Ceph at all.

**Options.**

| Option | Why not |
|---|---|
| Always link them | Every user must install Ceph's client libraries, and every `shoal tag` loads them |
| Weak or lazy linking | The loader still demands each `DT_NEEDED` file |
| A plug-in of our own | A second artefact, and an interface between two Rust builds |
| `libloading`, and a table of 44 functions | Chosen |

One macro in `disk/rbd/sys.rs` turns the declarations that were there into the table and its callers, so no call changed. All the symbols are looked up at
once, so a library that is too old fails at the first open, by name, and not in the middle of a fence. The libraries are never unloaded: their threads outlive a client.

**What it costs.** An indirect call for each request. A missing library is found when an image is first opened, not at the start.
`--features ceph` is still accepted, and does nothing, because the manual told users to build with it.
