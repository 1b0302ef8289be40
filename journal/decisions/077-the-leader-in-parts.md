# The leader is made of parts, and none of them knows the whole

## The problem, and how we knew

In `server`, 28 of 43 files took the whole `Leader`, which had 22 public fields. The files were short, but each could touch everything, and the modules used one another in
circles. That showed when merging had to run on another server: nothing said what it needed. It also hid a breach of the design. Compaction wrote into the durable state,
to note when a step began, although only the journal should change that.

## The options

These were weighed on paper.

1. **Only move the files into folders.** The layout would show a design that the code doesn't have.
2. **A trait for each part, which `Leader` implements.** Each function would name what it uses, but there would be one implementation of each, and still one struct with all the state.
3. **Tasks that exchange messages.** A grant or a commit would cross more threads, and wake-ups are already among the leader's largest costs.
4. **A struct for each part, with its own state, which is handed the parts that it uses.** `leader.rs` builds them from the bottom up.

We chose the fourth. The table in `server/src/lib.rs` says which part may use which. Four circles had to be cut:

| Circle | How it was cut |
|---|---|
| The journal's writer told space and members of each batch, and both write to the journal | The writer is given a function to call with each batch |
| A checkpoint borrows space to grow, and space is journalled | It is given a function that grows its area |
| Compaction asked the backlog whether to hurry, and the backlog read compaction's progress from the durable state | The backlog keeps that progress itself |
| The watch over members logged the backlog's troubles by way of the status, which reports on members | The backlog makes its own report |

The durable state now has two handles. The journal's writer owns the only `Publisher`, and all others have a `Reader`.

## Before and after

Counted in `crates/server/src` by an independent check. Shards and helping servers came first, and made it worse.

| | `b80757e` | Just before "Take the leader apart…" | With it |
|---|---|---|---|
| Files | 43 | 62 | 66 |
| Lines | 6,138 | 10,028 | 10,471 |
| Public fields of `Leader` | 22 | 27 | 0 |

Outside `leader.rs`, only `lib.rs` now names the type. The modules' `use` lines form no circle, and agree with the table in `lib.rs`.

## What still takes too much

| Who | Is handed | Too much, because |
|---|---|---|
| `sessions` | `Parts`, with 18 public fields, in four files | It is most of the old `Leader`, though no other module can reach it |
| `status` | 12 things | It only reads, but gets the handles that can also change locks, members and merges |
| `compact` | 11 things | |
| `merge` | 8 things | It needs a view, some space and a way to publish. It gets the whole journal and allocator, and so could queue any record |

The job itself, `shoal_tree::merge`, takes only a volume, a source of space and its description. That is what lets another server run it.

The node has not been taken apart. Its `State` has 32 fields, and methods in 20 files.

## How we know that nothing changed

We hoped that each seed of the simulation would give the same trace as before. None of twelve did. We compared the logs of three, and each agreed until
a leader's time ended: its connections to the stores now close in another order, and a seed goes its own way from there. So the evidence is the usual tests, which are unchanged.

## What it costs

- `leader.rs` is mostly lists of who is handed what.
- `sessions` still knows nearly every part, since a request can be for any of them. It has no state of its own, and nothing but `leader.rs` uses it.
- Nothing but review keeps a new circle out. Crates would, at the price of a dozen manifests.
- The setting `census_misses` is now `name_filter_misses`, and the counter `CensusTaken` is `NameFilterBuilt`.
