# A package, and a guide that is run

## The problem

Operators expect `dpkg -i`, one file in `/etc`, `systemctl enable` and a line in fstab. Guides to that rot, since nothing runs them.
None of these choices bears on speed, so none was measured.

## The choices

**The guide is the test.** `e2e/deploying.sh` builds the package, makes four machines of namespaces and overlays, and runs every
command of [deploying.md](../../docs/deploying.md) on the machines that it names. A script that merely resembled the guide would drift from
it. Writing the guide's last step showed that `umount` returned before the node had committed ([21](021-bugs-found.md)).

**A section of the file is a command's flags.** `[server] listen = …` is `shoal server --listen …`, and so is an option in fstab for
`shoal mount`. The other way, a schema for the file, names each thing three times. Man pages and completions come from the same
definitions, and the page on settings from their comments.

**One way to say "ready".** `mount -t shoal` must return only once the mount works, and fail with the reason if it never will. We
could have forked after mounting, but the process has threads by then. So `--background` starts a second copy and waits for the
datagram that systemd's `Type=notify` waits for.

**The package starts nothing,** even on an upgrade. A machine may be a store, a server, a node or all three, and restarting a store stalls
everybody.

**Versions are refused, not negotiated.** A process knows one format and one protocol, and names both numbers when it meets another. That
makes a change of protocol a stop of the whole cluster. Rolling upgrades across versions would double what the simulation must cover, and
there is no earlier release to roll from.

**The kept volume is a crash.** One that was stopped cleanly has little but a main tree, and would stay readable through most
changes of format. So it has a journal tail, unmerged runs, a middle level, chunks, an orphan, an evicted member and an added disk, and
the test asserts that it has, before it compares every file and answer with what that release said.

## On separate machines

We followed the guide once on four fresh virtual machines, with the package that `packaging/build-deb` made, from `dpkg -i` to `dpkg --purge`.
Every command that we ran worked as written. The machines had no running systemd, so we took the steps without it, and no ssh server, so the
keys were copied another way. We found two things to clarify in the text: `shoal status` shows an incarnation as a *number*, and a node's name
begins with its host's.

## What is not covered

No test runs under systemd. The units pass `systemd-analyze verify`, and the test plays systemd's side of the mount's unit: it starts the
command, waits for the datagram, sends SIGTERM and checks the exit codes. Their ordering at boot and shutdown is reasoned, not tried.
