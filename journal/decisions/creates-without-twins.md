# A create that only writes gets no twin

## The problem, and how we knew

The main job by mount fell to [0.69](../measurements/cost-of-0.2.0.md) with the hidden mount. `bench/count-requests.py` counts the kernel's requests on both mounts, by a tracepoint. Of the 16 for a tagged file,
two were the twin's `OPEN` and `RELEASE`, and those wake a second thread. A file that is open only for writing can't be mapped, so it has no use for a twin.

The catch: the kernel fails a plain open with `EIO` if it *finishes* it while the inode has one that is passed through. The other order is allowed. So a later opener needs proof that the creator is through.

| Proof | Outcome |
|---|---|
| A request by the creator's handle, or an open by its thread | Free, and the usual case. But `program > log &` with `tail -f log` may never send one |
| The creator is no longer runnable, in `/proc` | It can sleep in an allocation on the way. Only the fallback, for a node with no way into its mount |
| `INVAL_ENTRY` of a name that doesn't exist, to take the directory's lock | Not tried: as we recall, newer kernels look the name up first, and return with no lock |
| **Take the directory's lock by setting no time,** which the creator holds until it is through | Chosen. It looks at no caller |

Only a `CREATE` holds such a lock, so a write-only `OPEN` keeps its twin. An opener that holds another directory's lock, or is the node itself, could be part of a cycle, and waits for 2 s at most.
A creator that is starved for longer than that beside such an opener gets `EIO`.

## What it gains by itself

| Requests for a file | Before | After (`c49a9efe`) |
|---|---|---|
| Create, write, three tags, close | 16.0 | 14.0 |
| `tar -x` | 15.4 | 13.4 |
| Open, read, close | 9.0 | 9.0 |

It costs the first reader of an idle creator's file one call into the mount, and watchers of that directory may see an access.

## What is left

A profile of the main job just after this (30 nodes on four shared cores, the development build, before credentials and attributes were cached): the thread that answers took 54%, half of it in the kernel;
the node's and servers' prompt threads 25%; the writers 13%. Reading credentials from `/proc` was over 10%. No function of ours had over 1%, so what remains is the number of requests, and not any hot spot.

**Readers still pay two requests.** If the hidden mount answered `OPEN` with `ENOSYS` it would get neither. But that holds for the whole connection, and the `RELEASE` is how we know that a closed description with a `flock` is no longer mapped.
