# H71: a truncation can wait for as long as another node appends and stores (open)

**How it showed.** A wider trial for [H27](bug-H27-truncation-beside-a-fault.md) found it. One node appended to a file, read it and stored to it through a mapping, for 6 s. Another's `ftruncate` took up to the whole 6 s, while the first node's calls went on.
The build from before the fix of [L40](bug-L40-cleared-after-an-append.md) does the same.

**Cause.** Not found. The first node seems to keep the lock. A guess is that its appends and faults earn turns from one another, with no gap in which a recall could end.

**Fix.** None has been tried, for lack of time.

**Test.** The trial `truncation-starves`, which is expected to fail.
