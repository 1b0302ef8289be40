# H311: an unseen user's call by path gives `ESTALE` if it crosses two changes of a directory's mode (open)

**How it showed.** The check of the promises found one such call, in the profile `unseen` with seed 689704. An independent tester then repeated it: with a `chmod` of the parent on another node every millisecond, about one `mkdir`, `rmdir` or `rename` in 100 failed so. With one every 30 ms, none of 5,541 did. Nothing is changed or lost.

**Cause,** by reading. It is that of [H33](H33-stale-for-an-unseen-member.md): the node can't judge such a caller, and has the kernel judge it anew by answering `ESTALE`. The kernel makes a call on a path again only once.

**Why it is open.** Letting the second try through could allow what the new mode forbids, and `EACCES` could refuse what both modes allow.

**Test.** The trial `unseen-mkdir-beside-chmods` is expected to fail, and is a race.
