# W212: a new mount answered before the leader knew of its warden

**How it showed.** It was found by reading, in a search for why the trial `unseen-setter-and-a-killed-warden` fails now and then on a busy machine. A file that was mapped as soon as a new mount answered went stale when node and warden were stopped.

**Cause.** The leader waits for a silent node only if it knows the warden ([W23](W23-silent-node-keeps-pages.md)). `shoal mount` waited for that before it said that it was ready, but it was answering requests meanwhile.

**Fix.** The mount answers nothing until then (`fuse/lib.rs`). It used to warn and go on after five seconds, and an independent attack got a stale page that way. It now waits for a minute, and then fails.

**Test.** The trial `mapping-on-a-new-mount`, seen to fail, and `mapping-before-a-late-warden`. `unseen-setter-and-a-killed-warden` failed about one run in four before, and passed 20 of 20 after.

**Cost.** A program that doesn't wait for `shoal mount` waits for one more write to the journal. A mount whose warden can't reach the leader for a minute doesn't start.
