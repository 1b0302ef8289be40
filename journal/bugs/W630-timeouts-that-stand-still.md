# W630: lent attributes outlasted their lease

**How we knew.** From reading. [A loan](../decisions/lending-attributes.md) was safe because its timeout ran out before the lease did. But the kernel counts a timeout in ticks, which stand still while the machine is suspended,
and starts it only when the thread that asked next runs. So after a suspension, or with our own thread starved as the node stopped, `stat` and checks of permission went by attributes that another node had since changed.

**It was wider than reported.** A new file's loan was invalidated at its first commit only if its answer might still be on its way. One that had been taken in was left to run out, and so had the same gap.

## Options

| | Verdict |
|---|---|
| Let the node refuse the next request, once it finds that it has slept | `fstat`, `access` and `chdir` of the lent directory make no request |
| A timer on `CLOCK_BOOTTIME` that invalidates | Whatever it wakes is thawed together with the programs |
| Hold a suspension up until the loans have run out, by a thread that can't be frozen | It rests on the freezer's ways, we can't test it, and it leaves the starved thread |
| Lend only where `/sys/power/state` is empty | Distributions' kernels can all suspend, so only benchmarks would gain |
| Make a change wait for word from every borrower | A suspended machine is as silent as one without power |
| **Lend only what no other node can change** | Chosen |

## The rule

Only an inode that has never been committed is lent, and every loan is invalidated before the commit is frozen. Another node can learn of an inode only from a commit. So no answer rests on any clock.
If the machine sleeps first and is fenced, the inode is lost with the rest of its unsynced work, and nobody ever changes it. An open descriptor may then show its last attributes for the rest of the timeout, before it gives an error.

The real-time lender, its timer and signal handler, and the expiry of loans are deleted.

## Lent names

The kernel checks the parent's permissions before it uses a name. That is now always a request, unless the parent is new, and then no other node can change its names.
The mount holds that request while a name's loan may have outlasted its lease, which it judges by `CLOCK_BOOTTIME`. A starved thread only makes that wait longer, since the loan is counted from its return.
One gap was left: the loan's end was a deadline on `CLOCK_BOOTTIME`, so a suspension just as that was turned into a sleep ended the loan at once. It now goes by `CLOCK_MONOTONIC_COARSE`, which moves with the ticks. No test can stop those.

## The cost

One notification for each new inode. A create in a committed directory takes two more requests, and `stat` at depth 6 takes 8 where it took 2.

## Tests

`the_kernel_keeps_no_attributes_that_another_node_could_change` stops the node after a commit, and requires that the kernel ask. The other tests in `loans.py` now use new directories, since no others are lent.
`e2e/requests.rs` now allows a create 11.5 requests, not 10.5, and `tar` 14, not 13. The former limits held only until a commit.
