# Earlier and longer runs of outside suites

[The manual](../../docs/internals/conformance.md) has the method.

## xfstests

Earlier runs also failed 035, 346, 355 and 477, and on `a7f4561` 039, where a node that was slow to leave unmounted its successor.
Those were bugs, and are fixed: see [the journal](../decisions/021-bugs-found.md). 703 failed until the helpers could give it a device's size.
On `a7f4561` and a crowded machine, 748 was also cut off after 500 s. It starts 15,000 programs, and passes when given the time.

Five tests that had failed or been cut off were run again on a release build of `291ac8e`, on a very busy machine, and **all pass**: 208 (200 s), 345 (34 s), 069 (177 s), 074 (509 s) and 551 (1,190 s).
Each had two new volumes of 8 GiB, which checked clean afterwards. There a mount was a bind mount of a node that stayed up, and the kernel's log wasn't checked.

## Eight nodes in a few directories

`eight_nodes_shuffle_a_few_directories` ([shuffle.py](../../crates/cli/tests/e2e/posix/shuffle.py)) is our own, and short in `./test`. With `SHOAL_SECONDS=180`, on `054aef8`, it made
39,740 calls, of which 3,075 moved a directory. None gave an error that a local file system wouldn't, and every directory stayed reachable from every node.
The count measures how busy the machine was: it was 230,299 on `a7f4561`, but side by side for 30 s that commit made 5,286 and `054aef8` 5,362.
