# Lingering through bursts, and why a shared file still takes three round trips

## The problem

On [separate machines](../measurements/separate-machines.md) plain mounts make 294,000 files a second of the 400,000 needed. A writer has 1.2 ms for a file, and spends 0.76 on its own files, 0.70 on shared ones and 0.30 on changes.
**That target is still missed.** What follows gains 1 to 6% where round trips take 3 ms.

## Lingering

An own file's 0.8 ms is 73 µs a request, which is what [a daemon that sleeps](lone-callers-core.md) takes. One that spins takes 23. So we suspected that mounts hardly [lingered](039-a-lone-caller.md):
one look at a crowded machine stopped that for 250 ms, and lingering threads count towards the crowd themselves.

`615364c7` has each way, and `SHOAL_LINGER` chooses. Files a second of the main job, for 3 s on 32 idle cores, by turns, with one release build without link-time optimisation. No answer was wrong.

| | 16 mounts, loopback | 16 mounts, 3 ms | 40 mounts, 3 ms |
|---|---|---|---|
| As before | 18,586; 19,083; 19,544 | 10,860; 11,326; 11,185 | 20,761; 21,131; 21,021 |
| The pause begins at 0.5 ms, and doubles | 20,886; 21,405; 21,574 | 11,045; 11,234; 11,331 | 21,017; 20,744; 21,143 |
| **That, and two runnable threads a core are allowed** | 22,513; 22,504; 21,935 | 11,326; 11,624; 11,337 | 22,449; 22,209; 22,315 |
| Always linger | 22,218; 23,026; 20,939 | | |

**We expected an own file to take half the time. It went from 1.2 to 1.04 ms,** and we didn't find out why no further. Our guess is that the one thread which serves both writers pays for waking their cores.

An earlier comparison of the first two rows, for 6 s, came out worse. The host withheld 91, 66 and 7 s from the new way's turns, and 8, 1 and 26 s from the old way's.
With 16 mounts it gave 16,200, 18,301 and 24,842 against 22,032, 24,172 and 18,298. With 100 it gave 34,862, 35,584 and 41,337 against 42,119, 43,374 and 42,968.
The chosen way wasn't timed with 100 or 240 mounts, where we expect no gain, nor on separate machines.

It costs more spinning on a machine that is half idle.

**Moving the mount's thread to its caller's core** wasn't built a third time. It [did nothing for two writers](039-a-lone-caller.md), which the main job has, and [needs a priority that can be starved](lone-callers-core.md).

## A shared file

Its round trips are two `GETATTR`s and [the telling of its change](telling-and-watching-stamps.md). These were weighed on paper, and none was built. The fourth [was later](brief-watches.md).

| | Round trips | Why not |
|---|---|---|
| The first answer serves the second `GETATTR` too | 2 | Not exact. Another node's create can return in between, and a `stat` would miss it |
| The same, and changes wait until such readers have been heard from again | 3 | In a hot directory there is always one, so the telling takes two, and waits for the slowest node |
| The same, and changes wait out a fixed time | Over 3 | Without a common clock the reader counts from its request, and the server from its arrival |
| The first `GETATTR` fetches the sole right to the times | 1 | It is held for about 4 ms, and the k-th directory gets 3,850/k files a second. That works beyond the 35th, for a fifth of shared files |
| The second `GETATTR` announces the change, and the telling isn't awaited | Up to 4 | Readers wait for those writers instead |
| Read the caller's kernel stack, to tell a check of permissions from a `stat` | 0 | [It was removed](adding-up-stamps.md), since no common path may look into `/proc` |

So with exact times, and with no look at callers, we know of no way below three. At 3 ms that is 0.45 ms of the 1.2. `shoal run` needs none of them.

## Changes, and requests

With 20 ms round trips, a retag of another node's recent file took 149 ms, and a deletion 144: about seven each (16 mounts, one run).
Asking for a retag's lock exclusively along with its path would save one or two, which is 1% of a writer's time, and would take locks from readers on a guess. It wasn't built.

A `stat` at depth 6 still takes 8 requests, and a tagged create 11. Each `GETATTR` among them can be spared only by a timeout, and [those aren't safe](../bugs/W630-timeouts-that-stand-still.md).
