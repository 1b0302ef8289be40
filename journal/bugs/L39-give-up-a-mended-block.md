# L39: `shoal give-up` destroyed the files of a block that read right again

**How it showed.** An independent tester of the operator's tools found it. Merging was held, and a damaged sector was put right while the command asked. Its files then failed for good. With no hold they were spared, but the command said "Given up."

**Cause.** The order went by the record of damage, which only a merge clears.

**Fix.** The leader reads each block before it gives it up, and leaves out those that verify. The command then fails, and says how many were left alone.

**Test.** The trial `give-up-a-mended-block`.

**Cost.** One read for each block and attempt.
