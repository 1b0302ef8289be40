# L26: `shoal give-up` also took keys that were found while it asked

**How it showed.** A damaged run had changes for two shards, and only one had met it. While the question stood a reader met the other. The answer "yes" took both for good.

**Cause.** The order named blocks, and the leader gave up whatever those held up by then.

**Fix.** The order carries the inodes that were listed. The leader refuses it, and changes nothing more, if the blocks hold up any other. The scheduler checks that again on the very shards that it replaces, so nothing found in between slips in.

**Test.** The trial `give-up-grows`, and `giving_up_frees_the_kept_runs_for_good_and_nothing_else` in `hostile/holdups.rs`.

**Cost.** Protocol 10. The operator may have to run the command twice.

An independent check read the fix, and found nothing. It ran nothing for it.
