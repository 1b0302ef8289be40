# F604: `claim restore --copy drill` closed the running volume

**How it showed.** It was found by an independent test of restores. On Ceph a drill's image was rolled back, and the status advised `shoal claim restore`. That put the drill in the volume's place, with or without `--copy`.

**Cause.** The claim ignored `--copy`, and the advice didn't know of copies.

**Fix.** With `--copy`, the disks must belong to that copy, and `restore` keeps them in it. Advice about a copy's disk has the flag. On Ceph a copy can't take the volume's place while that is led.

**Test.** The trials `ceph-restoring-a-copy-closes-the-original` and `restoring-a-copy-as-advised`.

**Cost.** To promote a copy, the claim's configuration must no longer have `copy`.

## A store's refusal

**How it showed.** An independent test of the fix rolled a copy's store back beneath a mount. The status advised `claim restore` without `--copy`.

**Cause and fix.** That refusal is a bare code, so the client didn't know whose disk it was. It now asks again as a witness, which is told. The advice for a journal that is cut short had the same gap, by reading.

**Test.** The trial `advice-for-a-copy-lacks-its-name`.
