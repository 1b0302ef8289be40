# Owners and appends that other nodes watch

## The problem

A kernel never lets an owner or an open file's size run out, so a change to either waits for a notice to go round ([16](016-what-the-kernel-keeps-for-ever.md), [17](017-the-end-of-an-open-file.md)).
`chown -R` of a tree that another node had listed took 180 to 260 times as long as on a local disk, and appending under another node's `tail -f` 700 to 1,000 times. The machine was very busy for all figures here.

## Owners

Counting showed that the other kernel had long forgotten nearly all of those files: it looked at 9 of 5,262. We paid a round trip to every node for each file, to hear that nobody cared.

| Option | |
|---|---|
| Put the inode in the notice, as for a size | Spares the 9 their commits, and none of the round trips. And if the change were lost, a kernel would keep an owner that the file never had |
| A lock for "my kernel has this file" | Every lookup would take one more lock, and keep it for as long as the kernel likes |
| **Each answer says which of the file's 63 neighbours that kernel has** | Eight bytes in two messages |

A kernel gets a file only under its lock. So a file that no other kernel had when it answered, and that we have held exclusively since before we asked, needs no notice (`locks/owners.rs`).
A node that doesn't answer is taken to have them all. One that hears a notice also has its kernel forget the neighbours that it has no use for, so that the next answer is better.

`chown -R` took 5.4, 8.5 and 6.9 s before, and 2.2, 1.8 and 2.1 s after. That is still about 70 times a local disk. What remains is four requests for each file, as on one node alone.

## Appends

Two things cost time. Each append waits for the follower's kernel to look. And `tail` asks for the lock again as soon as it has lost it, so 2,000 lines cost 575 commits.

| Option | |
|---|---|
| Make the follower's file endless, so that it needs no notices until it next takes the lock | `lseek` reads the kernel's size some time *after* our answer. It could give 2⁶² to a program on a healthy node. Not built |
| Raise the size by `NOTIFY_STORE`, in one system call | Unlike an answer, that isn't disregarded when it comes late, and both `kept_sizes` and `tails` rest on that. Not built |
| Answer `tail` from the notice | It would show lines that may yet be lost, and the notice has no data |
| **A cheaper look** | It starts from within the mount instead of opening its root: one request, not three |
| **An appender that had to wait keeps the lock while it goes on appending** | For eight times as long as it waited, and 50 ms at most (`fs/streak.rs`) |

In the simulation, 2,000 appends half a millisecond apart beside a reader that never pauses took 1,751 commits without the turn, and 40 to 47 with it. On the real machine at its busiest
the count fell only from 575 to 418, probably because the appender often got no core for 2 ms, which ends its turn. We thought of allowing a pause as long as the wait was. But with three nodes that wait
includes the others' turns, and all would grow to the limit. The job in `bench/everyday` took 17.7, 15.3 and 24.7 s before, and 5.7, 6.2 and 8.0 s after. **The aim was five times, and this is three.** The rest is the round trip for each append.

It costs a reader up to 50 ms while the file is being appended to without a pause, and up to 4 ms after a single append.

## Planted bugs

| The bug | Caught by |
|---|---|
| A file stays "in no other kernel" after its lock has gone | `new_owners_are_announced_only_for_files_that_another_kernel_has_or_has_since_got` |
| A node answers that it has no neighbours | The same |
| A node that didn't answer is taken to have none | `a_node_that_does_not_answer_may_have_any_file` |
| A turn has no limit; there are no turns | `an_appender_and_a_reader_that_never_pause…` |
