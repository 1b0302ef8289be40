# T1: one change of a directory's group could fail a call twice

**Found by** the full run of the tests.

**How it showed.** The trial `unseen-programs-beside-a-change-of-group` now and then got one `ESTALE`.

**Cause.** Seen in a log of each mode that the mount noted. An answer with the old mode was still waiting when the new one was sent, and was noted after it. That looked like two more changes, whose doubt lasted into a later call. It took that call's first try, and the next real change took the second.

**Fix.** Such an answer is read again (`fuse/mounted/modes.rs`). If it is overtaken at the last moment, it isn't noted, since the kernel disregards it.

**Test.** That trial.

**Cost.** One more reading of the attributes when they change during a request.
