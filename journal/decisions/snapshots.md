# A snapshot is a checkpoint that is kept

## The problem

Nothing undid an `rm -rf`. The aims: making a snapshot takes under a second whatever the volume's size, 100 of them cost the main job under 5%,
and a volume that they have filled can always go on. Nothing live is overwritten, so any old state can be read for as long as its blocks aren't reused.
The questions were how to know which blocks those are, and how to read such a state.

## Which freed blocks does a snapshot use?

Only the last was built. The others were rejected by reasoning, and have no numbers.

| Option | Why not |
|---|---|
| A birth time in each pointer, as in ZFS | The ledger hashes items' values, every span would grow, and old volumes have none |
| Reference counts, as in Btrfs | Every merge and commit would write them |
| One tree of ages by address, stamped as space leaves the free tree | It doubles a settlement's writes, and making a snapshot must restamp the pool and all grants |
| **Keep the accounts of that moment** | Chosen. Space that was in use then is never reused, so its address alone gives the answer |

The first sketch had the settler ask the newest snapshot's free tree. Four things were wrong with that:

1. **Space that rests in an image.** It looks free to the new snapshot, but an earlier one may use it. My first answer was to ask the earlier snapshot in turn. A hundred made in a row would
   then have put a chain of a hundred maps behind each hot address. Instead, all that rests is sorted before the snapshot is recorded, and only one map is ever asked.
2. **Space that an earlier snapshot held.** It isn't free in the later image. Once released, written and deleted again, the later snapshot would have taken it for its own, and a full volume
   would have filled again by churn alone. So a map also has the earlier held trees as they were, and asks those whose snapshots have been deleted.
3. **Sorting after the rest** would have `df` and the budget count held space as free for five seconds. So the keeper is a task of its own, ahead of the settler.
4. **`give-up` leaks the data of lost items,** and a rebuild of the free tree takes that back, though a snapshot may still reach it. On such a volume the rebuild reads every snapshot too.

Damage makes the keeper hold more, never less. A snapshot with a bad map is read through once. A bad held tree is dropped, and a rebuild finds its space when no snapshot can use it any more.

## Reading one

A separate reader over the trees would have meant a second copy of stamps, long attributes, read-ahead, ACLs and all of search. A view is instead a node that holds every key shared for ever,
and answers its own calls from the image. That took about 100 lines.

In the mount, a second FUSE mount at `.snapshots` would keep `umount` busy, and wouldn't show through a plain bind mount. So snapshots' files have their own inode numbers on the one connection.
They can't keep the live numbers: on one device, `cp` would refuse to restore over the live file, and `diff` would call the two equal unread.

## A silent node

`create` promises all that any node has done. A paused node may have unsynced changes, and may wake and commit them. Going ahead would break the promise, and waiting would let one dead node
stop snapshots for a minute. So it is fenced, as for any reader of its files, but only if it holds a lock under which it could have written. Nobody asks for a scheduled snapshot at a given moment, so that fences nobody.

## What I missed at first

- **Stores to mapped pages could be lost on a full volume.** A write-back may borrow from the reserve, because it frees a sector for each that it takes. A snapshot holds that sector.
  Found by reading. Now each such page has space set aside while there are snapshots, and older pages are taken back at each new one. The price is `SIGBUS` on a full volume, even for a load, through `O_RDWR`.
- A view of a deleted snapshot failed with the error for a deleted file. A search took that for a directory that had gone, and called the volume malformed. The check of the promises found it, four times in its first run.
  Three more violations in that run were a mistake in my new rule for reads that a deletion overtakes.
- **A snapshot is not of one instant,** though the manual first said so. Each node commits at its own. An independent check copied a file on one node and then deleted it on another, while `create` waited for a third, and the snapshot had neither.
  With no slow node, 2 of 12 snapshots had two counters in a state that never existed. It is the state that a crash would leave, and the manual now says that. A barrier would close most of it: a node that has committed
  holds new changes, and ends its rings' leases, until the image is taken. That stalls every writer for as long as the slowest node takes, so it needs a bound, and it can't hold stores to mapped pages. It isn't built.
- My first four versions of the test of a full volume didn't reliably use up the reserve. It now asserts that it has.

## Planted bugs

| Planted | Noticed by |
|---|---|
| Resting space isn't sorted before a new snapshot | 54 of 120 seeds |
| What is freed while the first image is written goes straight to the settler | 16 of 120 seeds |
| A deleted snapshot hands nothing down; a map ignores earlier held trees | `a_snapshot_holds_only_what_it_uses…`, each |
| A silent writer isn't fenced | `a_silent_node_is_fenced…` |
| The rebuild ignores held trees; a dropped tree; data that was given up | The three scenarios of damage: all, one and one |
| Nodes aren't told of snapshots, and set no space aside | `a_full_volume_loses_no_store…`: stores were lost |

Without them, 1,000 further seeds passed, with 6,429 snapshots.

## Measured

On an idle 32-core virtual machine with the store in memory, by `bench/snapshots.py`, without link-time optimisation.

| The main job: 14 nodes under `shoal run`, 20 s, alternately | Files a second | `create`, median and worst of 16 |
|---|---|---|
| No snapshots | 32,964; 33,558; 35,061 | |
| 100, and one replaced each second | 32,696; 34,616; 34,631 | 32 and 41; 30 and 36; 29 and 36 ms |

No cost shows. But that is far below the peak of library nodes, where an image has more runs in it, and **the peak wasn't measured**. Beside two library nodes on a crowded machine, at 56,000 files a second, `create` took 33 ms.
[The manual](../../docs/snapshots-and-backup.md#how-fast) has the figures for 100 million files. On the crowded machine a large file took 1.7 s from a snapshot against 0.6 s live, probably because it goes through the kernel's cache in short requests.

## What it costs, and what is left

- Each snapshot has two copies of the leader's state, and holds the runs and index files of its moment. Compaction can so make each hold a whole index.
- `list` gives what a snapshot is the newest to use. What deleting one in the middle would free isn't known without doing it.
- A bad copy of an image's block isn't rewritten from its twin. A new leader reads a snapshot with a bad map through again, and freed space waits meanwhile.
- A file handle of a snapshot's directory is stale once the kernel has forgotten `.snapshots`, since the kernel then looks for that name in the root's listing.
- In the code, *snapshot* still also means a search's pointers (`Call::Snapshot`).
