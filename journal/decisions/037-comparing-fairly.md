# Comparing fairly

## The problem

A comparison is easy to win by accident. [The results](../measurements/peers.md) are elsewhere; these are the ways in which our first ones misled.

## What we found

- **XFS made 35 files a second.** The main job counts a file when its sync returns within the run, and on XFS the first `syncfs` took 13 to 19 s of a
  run of 10. For peers we now divide all files by the time until the last sync has returned, which gives XFS 21,000 to 24,000. Shoal is counted the same way.
- **The FUSE peers' syncs took 0 ms.** Rather than argue from their source, `bench/peers saves` cuts the power. Its first version lost Ceph's and Gluster's
  own configuration, which nobody had flushed, and would have blamed them for it.
- **MooseFS gave wrong tags.** Its mounts cache extended attributes for 30 s. We turn that off; it made about 3,000 files a second either way.
- **mdtest's ranks would all have used one mount,** and on one machine it shifts each rank to its own files. Each now has a mount namespace in which the
  same path is a different mount, and counts as a machine. Its `sync` is turned into a `syncfs` of that mount.
- **A do-nothing file system can do too little.** One that doesn't answer `getxattr` is never asked again, and one that lets the kernel keep every
  inode would run it out of memory. The one in `shoal bench ceiling` is mounted and negotiates by our own code, and prunes as we do. A trace of
  both showed the same requests for a file: a lookup, a create, a write, its tags and a release.

## What we chose, and what it costs

Each system runs in mount, network and process namespaces of its own. Nothing can reach it, cleaning up is the end of one process, and a crash of
everything is the same thing. It takes root.

Each peer has one server of each kind and its default options. That is what a newcomer gets, and not the best that it can do.
