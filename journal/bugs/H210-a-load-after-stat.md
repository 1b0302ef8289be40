# H210 again: a load was refused after `stat` had returned

**How we knew.** `clean-page-beside-a-stuck-clearing` failed once in a full run. Its first load had got `SIGBUS`, which [H210](H210-fault-beside-an-overdue-look.md) allows. But so did a later one, after a `stat`.

**Cause.** We had written that once a read is failed, "the look gets the page, and the same call then works". That holds only after the look has had a processor.
If the next fault comes first, the look sleeps at that page again, and the read fails again. Without root it also fails if the look has cleared the page and only comes back to drop it.

`stat` waited for looks that keep the file's lock, and this one had lost it. Two accidents hid that: the first loader's exit mostly waits for the look's walk through the mappings, and `stat` spends up to 100 ms on a look of its own.

**Fix.** No program is shown a size until every look with a smaller one is through (`outwait_overdue_looks`). That wait lasts for as long as the look can run, and for a lease while it sleeps.

| Rejected, on paper | Why |
|---|---|
| Hand the page's lock to the look | Linux does that only for a waiter that has lost it five times, and a fault tries three times |
| Hold the faulting thread back between its tries | That takes a signal, or a lock of its address space |
| Have the warden answer the read before it gives its word | It would have to take every other request off the queue too |

So a call that comes before any `stat` or lookup has shown the new size can still fail, and H210 stays listed.

**Test.** `clean-page-beside-a-starved-clearing` gives the look idle priority beside a spinner. That alone showed nothing in two runs, because of the exit.
Once the first caller had no mapping to end, 3 runs of 7 died as the full run had, and none with the fix.

**`append-beside-a-fenced-clearing`** had failed once on crowded cores, with no record kept. It passed 63 times with three to eight copies on three cores, and each time that we forced its rare case of a starved look.
With five copies and four spinners on two cores, 4 runs of 15 reached its limit of 100 s before their first line. The others took 49 to 101 s, of which under 3 were the fault. So we take the time to go into its 800,000 mappings. It is unchanged.
