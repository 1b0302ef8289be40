# H3: under a backlog a search hung

**How it showed.** With 6,000 unmerged runs, or 600 chunks of long values, a search was neither answered nor refused, and its node lost the leader again and again.

**Cause.** The answer named every run for every hit, or every chunk for every condition. Beyond 64 MiB the node cut the connection, and sent the same call on the next.

**Fix.** A server counts as it builds. Matches that would name too many runs come without trails. A `Locate` that would is refused, and the node asks for half as many files; it does the same before it
would look into too many runs at once. Any other answer to a search that exceeds half a message is refused, and the search exits with 75.

**Test.** The trial `answer-too-long`.

**Cost.** An answer of 32 to 64 MiB used to be sent, and is now refused until compaction has caught up.
