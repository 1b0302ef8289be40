# F202: a search showed what `chmod` had closed

**How we knew.** A review of the code found it. For a second after `chmod 700` had returned, other nodes' searches still gave the paths and tags beneath.

**The cause.** Searches see only commits.

**The fix.** A call that may hide a committed file returns only once it is committed ([rule 2](../decisions/commits-in-the-order-of-calls.md)). That goes for `chmod`, `chown` and ACLs, on files too, and for a move into a more closed directory.

**Tests.** The trial `search-shows-what-chmod-has-closed`; `sim/order.rs`.

**The cost.** A commit for each such call, so `chmod -R o-r` takes one for each file.

**Still open.** An independent test found two more ways: `fchmod` of a new file that is still open under `shoal run` (`search-shows-what-a-ring-has-closed`), and a move up into an ancestor that can't be listed (`search-shows-a-file-moved-up-out-of-sight`).
