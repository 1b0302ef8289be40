# F238: scattered stores wait on a full host (open)

**Found by** an independent test of [F234's fix](F234-merges-filled-the-host.md). It also shows without that fix.

**How it showed.** A volume had filled its host, an ext4 of 200 MiB. A program stored to every other page of a mapped file of 20 MiB. Its `msync` was still waiting after 50 s, in three runs of three, with no error.
On a volume that is smaller than its host, each took under a second.

**Cause.** Not traced, and no fix has been tried. A guess: write-backs have only half of the host's reserve, less what is owed, and a host gets freed sectors back only as each is discarded.

**Also seen.** On a full host each `ENOSPC` takes 10 s, since `Budget::is_room_coming` goes by the volume's nominal size.

**Test.** `scattered-stores-wait-on-a-full-host`, which is expected to fail.
