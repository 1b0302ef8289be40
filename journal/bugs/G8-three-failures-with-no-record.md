# G8: three failures with no cause

An independent test of 0.3.0 left three leads. None came with its record.

## 1. `bench faults` reports 53 wrong answers on Linux 6.12: the tool's fault

That record wasn't at hand, so I made three runs of 0.3.0 on Debian's 6.12.124, in an emulated guest with two nodes, and sorted every failed call of their records.

| Seed | Wrong answers | `ENODEV` from a writable mapping | Errors of a dead mount, after which only `syncfs` "succeeded" | Any other |
|---|---|---|---|---|
| 1 | 21 | 14 | 7 | 0 |
| 2 | 40 | 33 | 7 | 0 |
| 3 | 48 | 18 | 30 | 0 |

- **Mappings.** The manual says that such a mount refuses writable shared mappings. The tool didn't know.
- **Dead mounts.** An error is excused only if its mount never syncs again. The tool took any mount on a block device to hear `syncfs`. But 6.12 mounts on one too, and answers `syncfs` by itself, even for a dead mount.
  In the second run that also made a worker believe that its last sync had worked, so it never moved to the new mount: "node 0 hasn't synced, 120s after the faults stopped".

**The fix** (`faults/platform.rs`) goes by the manual's own conditions: the kernel's version, the user and the device. To ask the mount, or to excuse every `ENODEV`, would have been shorter, but would excuse a mount that refuses by mistake.
A refused store must leave no trace, and the report says how many calls went untested. A machine that lacks only `mbind` still gets errors, since the tool can't see that.

With the fix, seeds 1 and 2 in the same guest gave no wrong answer, with 14 and 11 refused mappings, and with mounts that died. The guest ran out of time during a third.

## 2. One wrong answer while the first store stood still: not found

`clients-beside-a-slow-first-store` ran 26 times on 0.3.0, on three crowded cores. A denser kind ran 6 times, with five times the rate offered, standbys answering every search, and the store running for 100 ms between stops. All were clean. In three more runs the cluster didn't come up within 30 s, since I had overloaded the cores.

**The standby's freshness** (`search/freshness.rs`) has three ways to an answer, and I found no gap in any. Each needs a bound on the journal's end, and proof that no later leader had published, both asked for after the search arrived.

| Way | The bound | The proof |
|---|---|---|
| The first store answers, and is believed | It is told of each batch before anybody else is | Its term, in the same answer |
| It answers, and isn't believed | A new question to the leader | Its term |
| It stands still for 20 ms | A new question to the leader | The second disk's term, since a leader takes every disk before it serves |

Without the proof, the standby or the node asks the first store, and so waits.

**The judge had one way to be wrong that fits,** though nothing shows that it was this. It took a load of 4 KiB from a mapping to be atomic. But a `write` by the same node goes into the mapped page in place, so a load can see half of it, and that was reported as one `invented` answer.
A spinning reader beside a writer saw that in 3 of 182,466 loads on a mount of 0.3.0, and in 1,400 of 528,314 on ext4. No file system promises otherwise. The client now loads again if a write of its own node overlapped a torn load. A page that stays torn, or is torn by another node, is still reported.
By the trial's rates that would happen about once in 10,000 runs, and more often if a stall releases both calls together. So the lead stays open.

## 3. The profile `killed` failed once: not found

It ran 10 times for 60 s on 0.3.0, with new seeds, on the same cores. Each had only K3, which is listed.
Two of them first ended with 2, because my copy of the scripts lacked `OPEN.md`. Their records were kept, and were judged again.

## Records are now kept

| Where one was lost | Now |
|---|---|
| A trial's or an end-to-end test's directory was removed, and only `*.log` was copied | `tests/isolated` copies every directory called `record` after a failure, with or without `KEEP_LOGS`. Outside it, the directory stays |
| `tests/promises/run` without `--keep` put it in the `TMPDIR` that `tests/isolated` removes | The same |
| `./test` removed a test's logs when it ran again | Logs that hold a record are set aside |
| `tests/promises/all` began by removing the record of the same seed, and `run --keep` wrote over one | Each takes a new name |

`bench faults` and `bench judge` themselves delete nothing. The trial `failed-run-keeps-its-record` covers the first two rows.
