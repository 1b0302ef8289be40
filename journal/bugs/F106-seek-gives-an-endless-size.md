# F106: `lseek` gave a size above 2⁶²

**Found by** an independent record of clients' requests.

**How it showed.** A mount got `SIGTERM` and stood still for about a lease. A seek to the end of a file of 9,000 bytes gave the size by which the warden marks files.

**Cause.** A seek reads the kernel's size whenever its caller runs after our answer. Neither the warden nor a node that leaves waited for that before making files endless, and a paused node could send an answer afterwards.
Also, a node that had dismissed its warden counted as having none, and trusted the kernel's sizes while the warden made them endless.

**Fix.** A seeker is treated as a setter is: it is listed for the warden, which sends its answer if the node was about to, and makes it run first (`fuse/setters.rs`, `fuse/hurry.rs`). A node that leaves does the same, and answers no more seeks.
After a dismissal `Warden::lapses` says that files may be endless. Appends and locks from the end go by that too.

**Test.** The trial `seek-gives-an-endless-size`.

**Cost.** Three more system calls in the node for each seek to the end.

**Seekers outside the node's process namespace.** A node that leaves waits until its own thread has had the inode's lock after each (`fuse/seekers.rs`, `unseen-seek-as-a-mount-stops`). A warden can't make one run, and must act as the lease ends. So `unseen-seek-on-a-paused-node` is expected to fail.

**Wrong guesses.** Mending `Warden::lapses` alone left the trial failing within 3 s.
