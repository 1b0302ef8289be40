# Rot or a torn write, and one old file

## The problem

On one disk, after a crash, flipped bits in both copies of the journal's last batch were taken for a torn write, and synced changes vanished ([63](063-the-last-batch.md)).
A batch had one checksum, so any flaw looked like any other. `hostile/last_batch.rs` showed two more ways to the same loss: flips in *different* places, though the copies together had every byte;
and a flip in one copy with an unreadable sector in the other.

## The options

| Option | Outcome |
|---|---|
| A second flush in every sync | Doubles the journal's time. Not built. |
| A checksum in each 512 bytes, and one that fails is rot | Our first guess. It needs sectors that are written whole, and we promise to survive a write that is cut at any byte. Both test media do cut there, so it would refuse sound volumes. |
| Erase the ring ahead, and write no zero bytes | Exact for any tear, but every byte of the journal is written twice, and a new leader must erase what its predecessor tore. Not built. |
| Correct errors with a code | There is always one more flipped bit than it corrects, and then the question is back. |
| **A checksum in each 512 bytes, and a mark at both its ends** | Chosen. |

A write that is cut leaves one stretch of itself in a sector. If that reaches into both marks of a frame, it covers the frame. So marks that agree round a checksum that fails are rot.
The marks hold the batch's id and the frame's place, so neither an earlier lap, nor zeros, nor what another leader began at the same place, can supply the other half.
They are compared with eight bits to spare, since they can rot too.

A batch is acknowledged only when both copies are flushed. So one frame that the write never covered, in either copy, shows that it may be dropped. With no such frame it is refused.
Before that, the copies are combined. That is always safe: a batch that was never acknowledged may count or not.

## What it costs

36 bytes in 512, so a sector holds 3,808 bytes of a batch where it held 4,096. There is no further write or flush.

## What is left

- Damage that wipes out marks is what a loss of power leaves. [damage.md](../../docs/internals/damage.md#limits) lists it.
- A sound volume could be refused if a client sent the *same* write again after its store lost power, power was lost again, and the two tears left both ends of one frame but not its middle, the same frame in both copies,
  with all the rest written, and the leader then died too. A disk that writes 512 bytes whole can't do that. It would be a refusal, and no loss.

## One old file in a store's directory

The store took the highest count of flushes in any chunk for the disk's, and never compared it with `state`. So an old `chunk-0000` beside a newer `chunk-0001` passed every check of progress with the journal's end missing,
and on one disk an old `state` forgot fences.

| Option | Outcome |
|---|---|
| Write the count to every chunk | One `fdatasync` for each TiB in every flush. |
| Each file holds the sum of the others' counts | It can't name the file, and one that is ahead hides one that is behind. |
| **Each file lists the others' counts, as they were durable before** | Chosen. It goes in the write that the count already takes, at a few bytes for each chunk. |

A list can't tell of the flush that carries it, since a crash may let one file's part of that through and not another's. So a file that lacks only the very last flush is still taken for a loss of power, as it must be.
