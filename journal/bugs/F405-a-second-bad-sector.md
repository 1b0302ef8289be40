# F405: a file left the list of damage too soon

Found by an independent test of repairs.

**How it showed.** A file had two bad sectors. When the listed one read right, the status no longer named the file, which still gave `EIO`.

**Cause.** The list has one sector for each file, and only that one was tried again.

**Fix.** The leader reads the whole file before it takes it off the list, and lists the next bad sector if there is one. Remembering every reported sector wouldn't do: a reader stops at the first, and the journal has one.

**Test.** The trial `second-bad-sector-is-forgotten`.

**Cost.** The file is read once more, at 128 MiB in eight heartbeats at most.
