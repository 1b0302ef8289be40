# T40: the races through a ring allowed too little

**How it showed.** `posix::ring_races` failed once on a busy machine. A `rename` and another node's `chown` of the old name both succeeded.

**Cause.** The test was wrong. It allowed only the outcomes of one call after the other, but a call on a path first finds its file and then changes it. On tmpfs both succeeded in 6 of 25,677 such races.

**Fix.** Against a `rename`, each of the seven changes by path may also end as it does on tmpfs when it is made to the renamed file, if it began before the `rename` returned. An independent tester pointed out the need for that condition. Nothing else in the test has changed.

A test of `posix::untold` failed once in its helper for AIO, whose threads shared one context, and could use that before it was set up. Each now has its own.
