# N2: restarting one part at a time on another release lost files

**How it showed.** Three formats all printed `shoal 0.1.0`, and the manual said that a mistake costs nothing. An independent check restarted the parts one at a time, and the old mounts lost their unsynced files.

**The cause.** Each pair of processes did refuse each other. But an old mount that can't talk to a new store just keeps dialling, so to a new server it looks dead. That server upgraded the volume and fenced it.
On Ceph the mount did reach the new leader, was told of the other version, and gave up.

| Option | Verdict |
|---|---|
| Refuse an old volume that has open members | No: one that was left by a crash has them too, and must open |
| An order, `shoal upgrade`, for every upgrade | No: those who stop everything properly would pay, and it tells nobody of a mount that was forgotten. It suits rolling upgrades later |
| Speak the old protocols for long enough to save | No: three more protocols to keep |
| **Listen for the old processes first** | Chosen |

They can't be changed, but they are noisy: a waiting one dials its store at least every 400 ms, and the leader every 60 ms.

- A store with an old disk holds new clients until two seconds after its start, and refuses them if an older hello comes meanwhile (`store/earlier_release.rs`).
- A server refuses to stand by for an old leader. Once it wins, it beats and listens for two seconds before it writes anything, and answers no hello. If an old one comes, it resigns and ends (`server/upgrade/alone.rs`).
- A mount of this release that has joined now waits out a leader of another version, and no longer gives up.
- `--version` prints the format and the protocols, and the release is 0.2.0.

**The cost.** Up to four seconds, once. A mount that is paused or cut off for those is taken for dead, and one that is forgotten keeps the upgrade from starting until it is ended.

**Tests.** `hostile/upgrades.rs` imitates the old hellos. The trial `releases-restarted-one-at-a-time` runs the three real releases, with an unsynced file, in both directions, and `ceph-server-upgraded-too-soon` the last of them on Ceph.
