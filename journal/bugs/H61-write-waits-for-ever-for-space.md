# H61: a write on a full volume waited for ever

**How it showed.** An independent tester of [H60's fix](H60-no-space-after-deleting.md) found it. One deleted file was still open on another node, and a program on the writer's node closed an empty deleted file every 3 s.
The write got no answer in 60 s, and its caller couldn't be killed.

**Cause.** That fix. A call that lacked space waited for as long as its node went on freeing files, though they freed nothing.

**Fix.** Each operation has one deadline for that wait, ten seconds from its first refusal (`node/space/mod.rs`). A large file gives space with its first steps, so it needs no longer.

**Test.** The trial `full-volume-beside-a-tidier`, which fails without the fix.

**Cost.** None.
