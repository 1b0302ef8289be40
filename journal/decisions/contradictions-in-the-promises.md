# Contradictions in the promises

An independent reading of 0.2.0's documents found 25 places where they contradict the brief, or one another.
The rule is that the stronger promise stands, unless it can't be kept. Where the code falls short of it, that is a bug in [the known issues](../../docs/known-issues.md), and no longer a limit.

| | The stronger promise | How it is settled |
|---|---|---|
| 1 | Synced data survives any crash | D1 and L19 are losses. `--only-fsync-saves` is an operator's choice, and is off by default |
| 2 | Nothing irreplaceable is lost | `prune` deletes only where a deleted version reads back, and readers fall back on that. K6 is a loss |
| 3 | An old disk catches up before it answers | It can't: Shoal keeps one copy, so there is nothing to catch up from. It is refused. Where one is served, that is a loss: L36, D30, D31 |
| 4 | A fault never costs a right answer | K3, K7, K321, W25 and D3 are wrong answers |
| 5 | A search gives every tagged file | Of those that the caller could find. Any more would be a leak. An answer that is incomplete ends in an error |
| 6 | Carry on without what can be recomputed | H623 is a hang. An index can't be rebuilt from items that can't be read. A first store waits for a dead server because that may alone know the disk to be old |
| 7 | Backlog only slows writers | H661 is a loss |
| 8 | A sync covers everything earlier | F150 is a loss |
| 9 | Calls don't fail, and operations are whole | A write to a mapped file is now one operation. H14, H210, H412 and H650 are errors |
| 10 | Every store and any one server suffice | Not after the first store has restarted, for the reason in 6. Safety outranks progress |
| 11 | Others wait one lease | H623 is a hang |
| 12 | A node loses its work only for the listed causes | F309 is a loss |
| 13 | An outage doesn't count against a node | That holds for as long as the leader lacks a store. A leader that hears no node can't tell that from their deaths, so it closes them after `absence_timeout` |
| 14 | A silent lock server is replaced after 1 s | It now is. The code waited half a lease, which is left only for when the leader has just lacked a store itself. A lock server that is starved for a second now costs a move of the locks |
| 15 | Each release works with the next | It does, and `format.md` now says so |
| 16 | Deleting always works | No quota stops it. With a snapshot it can't be kept on a full volume, since a deletion then frees nothing and must itself be written |
| 17 | `ENOSPC` comes at the write | A store to a mapping has no call that could fail. A hole gets its space at the fault. Other pages use the reserve, and **can still fail at `msync`** |
| 18 | A table's row is of one moment | A row is read, and judged again, in one step. The weaker promise is for a plain search |
| 19 | An export imports as the same tags | The export now escapes what import would change |
| 20 | A wiped last batch is refused | It is. The loss takes a claim (L19) |
| 21 | `check --data` reads every byte | It now reads released files too |
| 22 | A backup is equal | It now keeps the immutable flag (F508) |
| 23 | Every bug is listed, with a test | There is one list, by kinds, and it says which rows lack a test |
| 24 | There are six attributes | The page now says so |
| 25 | The documents' bounds, not those of `tests/promises` | That list now has the documents' bounds for its numbers 15, 73, 111 and 126, and names the tests that hold them |

The rows name each bug as it was listed when this was settled. The known issues say which are still open.
