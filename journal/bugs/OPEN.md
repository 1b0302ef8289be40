# Open bugs

These bugs are open. They are grouped by the worst that they do. Each is listed with the [trials](../../tests/trials) that show it, and that are [expected to fail](../../tests/expected-failures).
The links in the third column lead to [the journal](../README.md#bugs), which says what was tried. An *unseen* caller is one that its node can't inspect, as from outside the mount's PID namespace.
[The known issues](../../docs/known-issues.md) list the same bugs by who can meet them, so change both pages together.

| | What happens, and what to do | Is a fix left? | Trials |
|---|---|---|---|
| | **Losses** | | |
| F605 | A store with `--copy` takes a second path to its original, if only 0.2.0 has served that. A drill then changes the original. Upgrade first, or check each `--disk` of a copy | [No](F605-a-drill-on-the-original-itself.md): 0.2.0 left nothing that tells it from a snapshot | `drill-on-the-last-releases-directory` |
| F606 | If an upgrade from format 7 is undone from a copy, the abandoned disk still opens for this release, without the later syncs. Delete it | [No](F606-a-replaced-disk-opened-again.md): that release kept no notes | `abandoned-upgrade-of-format-7-opens-again` |
| F618 | Half a copy of a block device that was last served before `shoal upgrade` is taken for the volume in two cases: it is an added disk whose store starts after the volume has opened, and its original is detached or was last served by 0.2.0; or it is a full first disk that replaces its detached original under running servers. Run `shoal check --data` before you scrap the original | [None has been tried](F618-half-a-copy-was-served.md) for these two | None yet |
| G3 | On Ceph, a claim leaves the volume's former image open if that is in another Ceph cluster. So it does in a pool that the claim's user can't read, if the copy is from before any leader of 0.4.0. Both images can then take syncs. Stop the former image's servers | [None is known](G3-two-images-both-took-syncs.md): the claim can't reach it | None yet |
| L36 | A snapshot of a whole machine, with its state directories and under the same names, becomes the volume and takes its added disks. It can't be told from a loss of power. [Claim it as a copy](../../docs/restoring.md) before it is used | [No](L36-snapshot-takes-added-disk.md) | `snapshot-of-a-whole-machine` |
| D30 | If a disk goes back in time together with all its witnesses' state directories, it opens without the later synced changes. [Leave the witnesses out of backups](../../docs/restoring.md#witnesses) | [No](D30-D35-limits-that-are-bugs.md) | `witnesses-go-back-with-the-disk` |
| D31 | Witnesses that a claim left out can still open the disk that was left with them. There are then two volumes, and each lacks what is saved to the other. Stop those stores and servers | [No](D30-D35-limits-that-are-bugs.md), unless they meet a process that knows of the claim | `witnesses-left-out-of-a-claim` |
| D1 | A file that is opened in the last two seconds before its machine falls silent may be freed if another node deletes it, once the silence outlasts `absence_timeout`. It then gives `ESTALE`. That takes an `open` by the library, for writing only, or during a walk through thousands of files | [Only](../decisions/146-keeping-an-absent-nodes-files.md#what-is-left) if every `open` waits for the journal | `file-opened-as-a-machine-falls-silent` |
| G49 | From reading only: a program that links the library loses its open files that have no name, if a firewall resets its connection and keeps it cut off beyond `absence_timeout`. Give such a file a name | [Only](../decisions/146-keeping-an-absent-nodes-files.md) if every killed program keeps its temporary files until it is evicted | None yet |
| L670 | Bad sectors in a middle level, beyond what parity mends, can block the root directory until a repair. That then resets directories, and moves files to `lost+found`, though their leaves are sound. Restore them from a snapshot or a backup | [No](L670-damage-in-a-middle-level.md): only the lost page said what it had changed. More copies would make it rarer | `repair-resets-what-a-middle-level-covers`, `repair-of-a-middle-level` |
| F920 | If Samba restarts, Linux's SMB client carries on under the locks that it has lost, and can overwrite another node's update. So it does after the gateway's node has restarted, once it closes another file. Stop such programs before a restart | [Only](F920-smb-lock-retaken.md) by shutting out such a client's machine: it happens on ext4 too | `smb-lock-retaken-over-anothers-update`, `smb-another-file-revives-a-lost-lock` |
| F935 | If Ganesha or its mount restarts, an NFS client that held a lock file gets errors only for that file. It can overwrite another node's update of the files that the lock guarded. Lock the file that you change | [Only](F935-nfs-client-under-a-lost-lock-file.md) by failing every client's calls: it happens on ext4 too | `nfs-client-works-on-under-a-lost-lock-file` |
| F937 | While a program on an SMB client has a file open, others there that open its name in the same way get that file, even after a node has replaced it. Their writes go to the former file. Close it first | [Not in Shoal](F937-smb-opens-a-replaced-file.md): it happens on ext4 too | `smb-opens-a-replaced-file` |
| F939 | If Linux's SMB client is denied a rename, it still deletes the file that would have been replaced. That happens if the user may not move the file, or if a program there has the target open. So `perl -i` loses both versions. Use `mv -n`, and edit through a mount or NFS | [Not in Shoal](F939-smb-refused-rename-deleted-its-target.md): it happens on ext4 too | `smb-denied-rename-deletes-the-target`, `smb-rename-over-an-open-file-deletes-it` |
| U18 | With `SHOAL_NFS_WITHOUT_TAGS=yes` and a Ganesha before 7, a copy by NFS loses its tags. A copy by SMB loses empty tags, and merges keys that differ only in case. Copy through a mount | [Not in Shoal](U18-copy-by-nfs-drops-tags.md): both happen on ext4 too | `copy-by-an-old-ganesha-drops-tags`, `copy-by-smb-changes-tags` |
| K5 | `umount` of a copy of a mount returns without saving stores to mappings, and changes from before the node noticed a copy. It doesn't notice a new namespace's copy at the same place, an overlay's, nor one outside its process namespace. The mount's own `umount` saves all, if its node may use `acct`. Run `sync` on the mount first | [Only](K5-umount-beside-a-copy.md) by committing every change on every mount | `unheard-umount` |
| K6 | While another node is using a mapped file, a direct read into it from another file system or mount can show a moment after it has returned: on other nodes, and on its own if another thread there used the same page meanwhile. It then undoes a store to a mapping, of that moment, which put back a byte's old value. Sync, close or unlock first. A read that outlasts a second and 256 more handovers of the file fails the next sync, but is lost unseen if it ends in the [microsecond](../../docs/internals/coherence.md#direct-reads-into-a-mapping) when its page is let go | No. [No daemon can keep both](L600-watches-that-end.md) the read and the store, and an error would fail programs that lose nothing | `direct-read-shows-late`, `direct-read-undoes-a-store` |
| T951 | If the store or every server stands still for most of a lease, a mount with many dirty pages has a second to drop them. On a machine that is far overloaded it may fail to, and is then ended, with its unsynced stores. Raise `lease` there | [No](T951-a-stall-ended-a-busy-mount.md): with no leader to ask, the pages would go stale | `store-stall-ends-a-busy-mount` |
| L19 | Damage that wipes out the journal's last batch [in three or four places](../../docs/internals/damage.md#limits), and every witness's notes, looks like a loss of power. The volume stays closed, and after `shoal claim latest` lacks the last synced changes | [No](L19-wiped-last-batch.md) | None that fails, since the loss takes a claim. `wiped-batch-and-no-witness` tests that it stays closed |
| G44 | A later `shoal copy` removes the tags that were added to a copy on the mount, if that file or directory has changed in the source. Keep such tags in the manifest of `--tags`, or add them after the last run | [Only](../decisions/161-what-a-second-copy-changes.md) by keeping state between runs, or by never carrying a tag's removal over | None yet |
| G46 | A standby store misses a rollback of its LUN if the snapshot, the rollback and the serving store's death all fall within one gap of its watch, which is under 2 s. The disk then opens without the changes of that gap, unless a server or a mount that saw them objects. Stop both stores before a rollback | [None is known](../decisions/157-proof-in-place-of-a-witness.md#what-remains) | None yet |
| G47 | From reading only: nothing checks that the two addresses of a pair of stores lead to one LUN. If they lead to two, both stores serve, and a client takes whichever answers first. What follows hasn't been tested. Check that `shoal disks` shows one store serving and the other standing by | None has been tried. [A client dials both](../decisions/158-a-disk-with-two-addresses.md) | None yet |
| | **Leaks** | | |
| U10 | From reading only: a revoked machine that takes over the first store's address can pose as the volume to a process that has never heard of the revocation. The cluster's key can't be revoked, so [give each machine its own](../../docs/deploying.md#a-key-for-each-machine). Searches don't ask security modules about each file. An unseen user 0 without capabilities can move a directory that another node has just put in place of its own | None is known | None: [not reproduced](U10-revocations-and-security-modules.md) |
| S27 | Outside the mount's PID namespace, user 0 can list the names of `trusted.` attributes without `CAP_SYS_ADMIN`, though not read them. The kernel sends the same request for both. Run the node in the machine's own namespace | [No](S27-names-of-trusted-attributes.md), except by failing root's `cp -a` | `unseen-root-lists-trusted-names` |
| F142 | A mount that covers a file can stay on the old name, or vanish, when another node renames that file: if the file has several names, or its old directory is removed first; if the mount is read-only, isn't root's, or can see no process of the cover's namespace; or if the cover is only seconds old on a node that keeps meeting other nodes' renames and deletions. The file can then be read under its new name. Cover its directory instead | [Only](F142-mount-on-a-renamed-file.md) by making every rename wait for the nodes that have seen the file: Linux tells a node of no mount | `mount-on-a-renamed-link` |
| F146 | On Linux 6.1, a mount within a snapshot goes if a caller with a mask is denied a directory above it, unless that mount is in the node's own namespace. There such a caller gets `ENOMEM` for `EACCES`, on any kernel. Mount it there | [Perhaps](F146-a-denial-dropped-a-mount-in-a-snapshot.md): denying the directory's permissions was tried, and let a masked file be reached. Look for the mount in every namespace | `refused-lookup-unmounts-a-foreign-mask-in-a-snapshot` |
| G43 | `shoal copy` makes small files without regard to a Landlock ruleset, if its process entered that with `CAP_SYS_ADMIN` and without `no_new_privs`. Set `no_new_privs` | [Yes](../decisions/160-a-way-in-for-shoal-copy.md#the-ways-in): have the kernel judge a probe, as `shoal run` does | None yet |
| | **Wrong answers** | | |
| F110 | `IN_CLOSE_WRITE` comes when a mapped file's descriptor is closed, and not after its last store. A read lease is granted meanwhile. Unmap before closing | [None](F110-closed-while-mapped.md) that fails no other program | `closed-for-writing-while-mapped` |
| F111 | On a mount that root didn't make, and to which its node has no path, an unseen caller can win a `rename` that another node has won too. It must be starved for a quarter of a second, while another caller finds the file by a new name. Don't move or detach such a mount | [Only](F111-rename-wins-twice.md) by refusing that file for good | `long-starved-rename-wins-twice-on-a-detached-mount` |
| F106 | An `lseek` to the end can give a size above 2⁶², if its caller is outside the node's PID namespace, and is starved from its answer until the node's lease has ended | [None is known](F106-seek-gives-an-endless-size.md) | `unseen-seek-on-a-paused-node` |
| F115 | An unseen caller's lock from the end of a file that its node last saw empty covers the whole file. Lock from `SEEK_SET` | Only [an error](F115-unseen-unlock-refused.md), which fails plain locks too | `unseen-unlock-is-refused` |
| F112 | A mount can vanish if another node exchanges a directory above it with one that has a mount too, or with any if it is outside the node's mount namespace. Rarely it does in other exchanges, while files are made in the parent. Such a mount can also vanish in a plain rename that takes over a second, or beside a caller that is unseen or is making the old name. Beneath the node's own mounts that caller gets `EINTR` instead. Mount it again | [None is known](F112-mount-beneath-a-renamed-directory.md) | `mounts-beneath-both-exchanged-directories`, `mount-vanishes-in-an-exchange-beside-a-writer` |
| W670 | `shoal release` doesn't refuse a file that is mapped for writing on its node if no page has been touched yet. Later stores are kept. Leave the file out | [No](W670-release-of-a-mapped-file.md): Linux tells the node of no `mmap` | `release-of-an-untouched-mapping` |
| F907 | An old NFS file handle can open another file if the disks go back, with their witnesses, to a moment before `shoal upgrade`. Mount again on the clients | [No](F907-old-handle-opens-another-file.md): the rollback takes the feature away | None yet |
| F909 | By SMB, a listing is cut short with no error if the gateway's node dies meanwhile. While any client has a file open, `stat` misses another node's change of its `mtime`. Run `rsync --delete` on a mount | [Both are Samba's own](F909-smb-listings-and-times.md): they happen on ext4 too | `smb-listing-cut-short-by-a-dead-mount`, `smb-gives-an-old-mtime` |
| F933 | An SMB client's `flock` ends when another program on that client opens the file in the same way, and closes it. Use `lockf` | [Not in Shoal](F933-smb-flock-ends-at-anothers-close.md): it happens on ext4 too | `smb-flock-ends-at-anothers-close` |
| F934 | An NFS client's exclusive lock on a range stays shared for nodes, if it had that lock before and lowered it along with a larger range. Unlock first | [Not in Shoal](F934-nfs-lock-stays-shared.md): it happens on ext4 too | `nfs-lock-stays-shared` |
| F423 | `shoal changes` calls a file written if it was tagged or renamed, and also partly staged or released by 0.2.0. Compare its contents | [Only](F423-moved-data-was-called-written.md) by reading it from the bucket | `changes-calls-the-last-releases-move-a-write` |
| D32 | A `write` of over 1 MiB can be mixed with another node's, even with `O_APPEND`. Take a file lock round it | [None is known](D30-D35-limits-that-are-bugs.md) | `long-appends-interleave` |
| D33 | `inotify` and leases see only their own node, so `F_SETLEASE` grants a write lease on a file that is open elsewhere. Use file locks, and `shoal changes` | [None is known](D30-D35-limits-that-are-bugs.md) | `lease-ignores-another-node` |
| D3 | If a running program's machine is cut off beyond `absence_timeout`, other nodes can write to its file with no `ETXTBSY`. Replace programs by `rename` | [No](D3-running-program-overwritten.md): it looks like a loss of power | `running-program-cut-off-for-too-long` |
| D2 | After a truncation, a private mapping keeps the pages beyond the new end that it had stored to. A local file system drops them. Map the file again | Only by giving up [the hidden mount](../decisions/pages-on-a-hidden-mount.md) | `private-page-outlasts-a-truncation` |
| U9 | If a firewall keeps the servers from a warden's port, a leader doesn't wait for a node that was stopped with its warden before that server started. Mapped pages there go stale. Let the servers reach every port of the nodes | [No](U9-warden-behind-a-firewall.md): it looks like a loss of power | `warden-behind-a-firewall-and-a-new-server` |
| K20 | `RWF_NOAPPEND` at an end that another node has just moved can append, since its request is the same as a plain write's. That takes a caller that the node can't see, or an `io_uring` entry that is used again for the same bytes ([the cases](../../docs/internals/posix.md#hidden_noappend)). Open without `O_APPEND` | Only [an error](W20-unseen-noappend.md#what-is-the-platforms), which would fail plain appends in containers too. Telling every appender of sizes would narrow it | `hidden-noappend-in-a-race`, `noappend-beside-its-twin` |
| K321 | A lock's request doesn't say whether it counts from the end. So after an outage, an unseen `fcntl` lock can be misplaced if it begins over 64 GiB beyond the end, or [in rarer cases](../../docs/internals/posix.md#ranges-from-seek_end). Call `fstat`, and lock from `SEEK_SET` | Only [an error](W321-lock-from-the-end.md), which would fail other locks at such offsets too | `unseen-lock-far-beyond-the-end` |
| W25 | Until another node's `rename` or `rmdir` has returned, `getcwd` can give a former path, though a third node has seen the change by `getcwd`, by a search or through a descriptor. It [lags longer](../../docs/internals/posix.md#directories-that-move) on a node that is stuck for a lease or is itself renaming a directory, and on a user's mount with no path to the new place. Use descriptors, not that path | [No](W25-getcwd-out-of-step.md) | `working-directories-disagree` |
| W142 | For a moment, `getcwd` can give `ENOENT` in a directory that another node exchanges. So it can in a plain rename that takes over a second, or beside a caller that is unseen or is making the old name. It lasts on a user's mount with no path to the new place. Ask again, or look the new name up | [No](W142-moved-directory-seems-removed.md) | `working-directory-gone-during-a-remote-exchange` |
| K1 | `sendfile`, `splice` and some calls of `copy_file_range` can give zeros at the end of a file that is being changed. Use `read`. `shoal mount` says if your kernel lacks the fix | [No](K-the-kernels-own.md), but for a kernel that has the fix | `sendfile-zeros` |
| K2 | A lock on a directory holds only within a node. Lock a file | [No](K-the-kernels-own.md) | `directory-lock` |
| K3 | `FIONREAD` is wrong on a node without a lease, and can differ between nodes during an append. So can the size that is held against `RLIMIT_FSIZE` during a truncation, which gives `EFBIG`. `FIONREAD` stays wrong after an outage if the node has [no way to the file](../../docs/internals/coherence.md#the-end-of-a-growing-file). Use `fstat` | [No](K-the-kernels-own.md) | `unasked-size`, `sizes-out-of-step` |
| K4 | The position after an append may lack other nodes' appends. Seek to the end. So may the size that is held against `RLIMIT_FSIZE`, for a caller outside the mount's PID namespace | [No](K-the-kernels-own.md) | `append-position` |
| K7 | Mapped pages and ends of open files can be stale on a machine where none of Shoal's processes runs and that isn't waited for: its node, warden and sentinel were all killed; or node and warden are stopped, and it is cut off or evicted. A stop or a suspension does drop the pages of files that aren't open with `O_RDWR`, unless the node ran on after its warden had stopped, or a page was being read, or the file's first page had only just been loaded. [The kernel asks nobody](W23-no-time-limits.md#what-is-the-platforms). Use `read`, and stop a node's programs along with it | [No](../decisions/150-a-final-invalidation.md): Linux gives the final invalidation up at `SIGKILL`, and a dirty page needs its node | `suspended-and-cut-off`, `mapping-with-no-guard`, `suspended-writer-cut-off`, `mapping-killed-with-no-guard` |
| G8 | `bench judge` once reported a wrong answer while the first store stood still for 1.5 s at a time, and the profile `killed` once failed. Both records were lost, and neither has happened again | [No cause is known](G8-three-failures-with-no-record.md). Keep the record of the next | `clients-beside-a-slow-first-store`, which passes |
| G42 | A later `shoal copy` can miss a rewrite that kept the source file's size and `mtime`, if the copy's `ctime` has moved since: because it was tagged on the mount, or because another part or a killed run replaced one of its other names. Give `--verify` | [Only](../decisions/161-what-a-second-copy-changes.md) by keeping state between runs, or by reading every file | None yet |
| G45 | If a proxy answers an S3 `DELETE` with success and an empty body, and doesn't pass it on, `shoal prune` counts the object as deleted. It stays in the bucket, and no data is lost. Run `shoal prune` again once the proxy is mended | None has been tried. [Only an answer with a page is noticed](../decisions/142-sorting-s3s-answers.md) | None yet |
| | **Hangs** | | |
| F210 | If another program fills the file system beneath a store, the store stops, and the whole cluster waits. Make room, and start it again | [Only](F210-a-full-host-stopped-the-cluster.md) by allocating every grant in advance | `host-filled-by-another-program` |
| F238 | While the file system beneath a sparse disk is full, each `ENOSPC` takes 10 s, and an `msync` of scattered stores can wait for a minute or more. Make room there, or make each disk no larger than what holds it | [Its cause isn't traced](F238-scattered-stores-wait-on-a-full-host.md) | `scattered-stores-wait-on-a-full-host` |
| H623 | While a node is stopped with its warden, on a machine that still answers, others wait to change the files that it has open, or had in the last four leases. After a failover they may wait to read those too. If it was opening many just then, so they do for their neighbours, or for all. A user who listens at the port of a killed warden has the same effect. `shoal status` names the node: let it run, or evict it | [Only](H623-a-stopped-node-holds-up-a-failover.md) for the neighbours, by a write to the journal for each `open` | `stopped-reader-of-many-files-holds-up-others` |
| U20 | A futex wakes only its own node. So a mutex in a file that two nodes map can wait for ever, as LMDB's does. Open LMDB with `lock=False`, and take a file lock round each transaction | [None is known](U20-a-mutex-on-two-nodes.md) | `shared-mutex-never-wakes` |
| N14 | During an outage SIGKILL doesn't end an unseen caller, nor a program that waits in a page fault, `msync`, `sendfile`, `fallocate`, a copy, `lsattr`, an append to a file that is open for reading, or a change that has been made and must be told or committed. `df` waits too, but can be killed | [Only](N14-kill-during-an-outage.md) for `msync`, `lsattr`, `fallocate` and copies | `kill-an-unseen-caller-during-an-outage`, `kill-an-msync-during-an-outage` |
| H6 | A killed node can hang its mount, if its warden and sentinel are killed too. So can a user's where `/sys/fs/fuse/connections` isn't mounted, before Linux 6.9. Have root run `umount -f` | [None is known](H06-node-and-warden-killed.md) | `killed-node-with-no-guard` |
| H624 | After `umount -l`, a sandbox that forbids `fsopen` can leave a node no way to see that an unseen caller's `chmod` has finished. Appends to that file, and stopping the node, then wait until the mount's last file is closed | [None has been tried](H624-a-detached-mount-in-a-sandbox.md) | `append-waits-for-a-detached-mount-in-a-sandbox` |
| H291 | Most appends can stall for half a second each if a node that can't trace its callers has the file mapped, is writing to it, and has it open with `O_APPEND`. Give that node `CAP_SYS_PTRACE` | [None is known](H291-append-waits-for-a-stuck-probe.md) that doesn't risk a misplaced write | `append-beside-a-hidden-mapper-that-appends` |
| H305 | Once, three nodes that were filling a small volume had got no `ENOSPC` after 100 s, where it takes 30. A disk that takes 100 ms to flush does the same, but whether that was the cause isn't known. Delete something, or add a disk | [Its cause isn't known](H305-fill-that-never-ends.md) | `fill-that-never-ends` |
| H173 | From a minute after a crash, deleting many small files from a full volume has slowed to a few a second, for minutes. The likely cause is mended, but the slowing was never repeated, so that isn't proved. Wait, or add a disk | [Perhaps none is needed](H173-deleting-slows-after-a-crash.md) | `deleting-slows-after-a-crash`, `unlink-among-many-reaps` |
| H670 | A `chown` is slow while another node keeps changing the same file, since each of its requests then costs a commit. Stop that writer first | [Perhaps](T603-slow-machine-and-long-races.md#the-trial): keep the lock through one call's requests | `chown-races-in-one-cluster` |
| N20 | A user's `shoal tags` from the top of a large volume takes hundreds of times as long as root's. Name a small directory, or ask root | None has been tried | None: it is only slow, and no time is promised |
| G15 | A write of part of a block of a released file waits for S3, and meanwhile holds up `chmod`, `mv` and `rm` of that file on its node, and then its directory. Stage the file first | [Yes](../decisions/142-sorting-s3s-answers.md), with a new feature: store the block with its gaps noted | `waiting-for-a-released-file` |
| | **Errors** | | |
| F116 | `msync` has given `EIO` beside `MADV_REMOVE` and a punched hole, until the file was closed on that node | [One cause is mended](F116-remove-beside-a-test.md), and no other is known | `remove-beside-a-punch-fails-a-sync` |
| F420 | A process in its own user namespace can't read a snapshot unless it has the volume's root mounted. Mount that | [None is known](F408-snapshots-ignore-masks.md) that keeps masks | `rootless-sandbox-cant-read-a-snapshot` |
| F327 | New in 0.3.0: a program that ends while its node is paused or cut off still counts as running, and writes to it give `ETXTBSY`. That lasts until the node is back, has exited, or is absent for `absence_timeout`. Replace programs by `rename` | [Only](F327-an-ended-program-stays-busy.md) by letting such a node's running programs be overwritten | `ended-program-of-a-paused-node-stays-busy` |
| D34 | `fallocate` reserves nothing, so a write to its range can give `ENOSPC`. Keep room free | [Yes](D30-D35-limits-that-are-bugs.md) for the first write, with a ledger of reserved space | `allocated-room-is-taken` |
| D35 | An unseen wait for an open file description lock gives `EDEADLK` if two descriptions wait for each other, though another thread would have let one go. Make it again | [None is known](D35-description-locks-and-deadlock.md) | `unseen-description-locks-get-a-false-deadlock` |
| H610 | If a node lacks tracefs or `perf_event_open`, a mapped file that it keeps storing to while another node uses it gets ever slower, and within minutes syncs give `EIO` though nothing is lost. `shoal mount` says so as it starts. Allow that call, or use a kernel with tracepoints | [None is known](H610-watches-that-never-end.md) | `sync-fails-without-perf-events` |
| H650 | A sync of a mapped file gives `EIO` if its node's lease ran out during a test for direct reads, and the warden [couldn't hold the pages](H650-a-test-of-pages-near-a-lapse.md): it had no descriptors left, or itself stood still for 2 s. Write the data again | [None is known](H650-a-test-of-pages-near-a-lapse.md): a read may truly have been lost | `sync-fails-after-a-failed-rescue` |
| F151 | Syncs can give `EIO` though nothing is lost, while two nodes store to one mapped file and its program is short of memory, or if a pipe or socket holds a stored page for 30 s. Give the job more memory, or write the data again | [For reclaim](F151-held-page-fails-a-sync.md): find out who frees the page | `held-page-fails-a-sync`, `reclaim-fails-a-sync-of-a-shared-mapping` |
| N16 | From reading only: if the node has a PID namespace of its own, a loop device's write can give `EIO` after another node has enlarged its image, if the device had made no request before. Run the node in the machine's own namespace | [Yes](N16-loop-device-on-a-grown-file.md): probe for every handle that writes | `unused-loop-file-grown-elsewhere` |
| N15 | overlayfs with its lower layer on the volume gives `ESTALE` for a copied-up file, on a node that hasn't looked the lower file up. The kernel refuses it without asking the node. Run `stat` on the lower file before mounting the overlay | [Yes](N15-overlay-mounted-again.md): look the path up at each lookup by handle, which would slow NFS | `overlay-mounted-again` |
| H14 | An append can get `EINTR` after its node was paused, if the node can't see the program's descriptors. By reading, so it can on a machine so busy that the warden gets no processor for a quarter of a lease. That, or another cause, was seen once just after an outage. Make it again | [Partly](H14-append-after-outage.md): the warden could keep descriptors in advance | `hidden-append-on-a-paused-node` |
| H64 | Once stores to small mapped files have left a full volume no room for metadata, a load from a small file gives `SIGBUS` if it is mapped through a descriptor with `O_RDWR`. Open with `O_RDONLY`, use `read`, or delete something | [Yes](H64-load-from-a-small-file-when-full.md) for new files: charge each for its full size | `load-through-a-writable-mapping-when-full` |
| H210 | If a node is stopped and fenced just as its kernel takes in a smaller size, after a truncation or an outage, and the file is then appended to, a `sendfile` or `splice` of the last page can give `EINTR`. One that has moved earlier pages gives their count, and only 0 means the end. On a mount that refuses shared mappings, a load from a private one can give `SIGBUS`. A `splice` has also got `EINTR` once after an outage, on a node that was neither stopped nor fenced; that was not traced. Call `stat` and make the call again, or use `read` | [Partly](H210-fault-beside-an-overdue-look.md): the warden could make other nodes wait | `sendfile-beside-a-stuck-clearing` |
| H211 | If the node can't trace its callers, and the machine is very busy or the file is being changed through a mapping, a write at a former end of a file that another node has made longer can still get `EAGAIN`. SQLite then gives "disk I/O error", and its database stays sound. Make it again, or give the node `CAP_SYS_PTRACE` | [What is left wasn't traced](H211-sqlite-at-a-former-end.md) | `untraced-sqlite-by-turns` |
| H21 | Under `shoal run`, a call on a new file can get `EMFILE` if the process has no descriptor left and another thread is asking for one. Run it without | [Only](H21-good-descriptors.md) by turning `shoal run` off for most threaded programs in containers | `run-with-no-number-left` |
| H148 | `lchmod`, `fchmodat` with `AT_SYMLINK_NOFOLLOW`, or `inotify_add_watch` can give `ESTALE` if the name is replaced during the call. Make it again | [Perhaps](H148-lchmod-of-a-replaced-name.md): keep a deleted file while the kernel has it | `lchmod-beside-replacing`, `watch-beside-replacing` |
| H145 | Under `shoal run`, a program that is linked dynamically to musl exits with 127. Start it with `env -u LD_PRELOAD` | [None was found](H145-programs-that-fail-under-run.md) that harms no other program | `run-with-musl` |
| H620 | An append by `io_uring` after another node's gets `EAGAIN` if its entry was used again meanwhile. Make it again | [None is known](W20-unseen-noappend.md) that doesn't risk a misplaced write | `append-by-a-reused-entry` |
| H621 | Through a descriptor that only appends, after another node's append, an `fcntl` lock from `SEEK_END` gets `EINVAL` if it reaches back further than the file was long before. Call `fstat` first | Only by telling every appender of sizes: [the kernel sends no request](W321-lock-from-the-end.md) | `appender-locks-back-from-the-end` |
| H431 | An unseen `ftruncate` to a size that the file has just had can get `EAGAIN` beside a `stat`, if another node has changed the file since it was opened, or it is open only with `O_APPEND`. On a user's mount that can repeat. Use `truncate` | [Perhaps](H431-ftruncate-beside-a-stat.md): list no size that the kernel will disregard | `ftruncate-of-a-shared-file-beside-a-stat` |
| H322 | An append can get `SIGXFSZ` or `EFBIG` after another node has emptied the file, if a limit on file sizes was set only after the file was opened with `O_WRONLY` and `O_APPEND`. Set the limit first, or open with `O_RDWR`. Even so, one append [got `EFBIG`](H322-append-under-a-limit.md) while that truncation had yet to return | [One was undone](H322-append-under-a-limit.md) | `append-under-a-later-limit` |
| H412 | Under a limit on file sizes, an append can get `SIGXFSZ` or `EFBIG` from a dead mount. So can one by `RWF_APPEND` during an outage, if the limit was set after the `open`, or outside the node's PID namespace. Open with `O_APPEND` | [For an outage](H412-append-under-a-limit-in-an-outage.md): a thread for every file that is open for writing | `append-under-a-later-limit-in-an-outage` |
| H33 | A caller outside the mount's PID namespace can get `ESTALE` from a call on a descriptor, such as `fsetxattr`, that crosses another node's `chmod` or `chown`. Make the call again | [None is known](H33-stale-for-an-unseen-member.md) | `unseen-call-crosses-a-chmod` |
| H311 | So can such a caller's `mkdir`, `rmdir` or `rename` by path, if it crosses two such changes of the parent. Make the call again | [None is known](H311-path-call-crosses-two-chmods.md) that gives no wrong answer | `unseen-mkdir-beside-chmods` |
| H42 | Outside the mount's PID namespace, `mkdir` or `symlink` can get `ESTALE` for `EEXIST`, on a name that another node has renamed a symbolic link to, or by reading a directory. `stat` the name first | [None is known](H42-stale-for-exists.md) | `unseen-mkdir-after-a-links-rename` |
| F143 | `open_by_handle_at` can give `ESTALE` for a directory while another node renames it, or one above it. Make the call again | [None has been tried](F143-handle-of-a-renamed-directory.md) | `handle-of-a-renamed-directory-is-stale` |
| H41 | `setxattr` or `removexattr` on a directory can give `ESTALE`, if another node removes or replaces it twice during the call. Make the call again | [One was undone](H41-second-try-lost.md), since it gave a wrong answer | `tag-a-directory-that-comes-and-goes` |
| G40 | A backup keeps both versions of a rewritten file, and exits with 1, after a repair that left no note: one by 0.3.0, one that lost nothing or was cut short, or one whose report was deleted. So it does if the file was changed just before damage made its directory unreadable. Copy back what you need, and give `--repair` | [Perhaps](../decisions/130-one-rule-for-letting-go-of-a-copy.md#what-it-costs): record repairs in the volume's state, which needs a new feature | None yet |
| G41 | While a tree is both full and still being counted, a move or link within it can get `EDQUOT`, if the file has over 4,096 names and directories above them. Make it again once the tree is counted | [Only](F233-an-outer-quota-lifted-an-inner-one.md#many-names-and-deep-files) by a search with no bound, or by a wait that can last for hours | None yet |
| | **Slowness** | | |
| G22 | Every `rename` or `rmdir` of a directory waits for every mount. So one slow, idle mount made them 26 to 39 times slower than a stopped one did, though it had never seen the directory. Unmount or evict it | Yes: wait only for the mounts that may know the directory (`server/members/notices.rs`) | `slow-idle-node-holds-up-every-rename` |
| G23 | A leader, a searching standby or a lock server that runs only a thirtieth of the time is never replaced. That cost 11 to 25 times as much as one that was stopped. Stop it | Yes: each is judged only by a timeout, and could be judged by its speed | `slow-leader-keeps-the-lead`, `slow-standby-keeps-the-searches` |
| G24 | One store of six that was 50 ms slower raised search p99 from 38 to 195 ms, and sync p99 from 46 to 172. If it has the journal, every sync pays. List the quickest stores first, and remove a slow disk | Yes: space, merges and the journal go to a store whatever its speed | None yet |
| G30 | A mount commits each change while it has a copy, so one idle, read-only container slowed its machine's whole mount 30 to 300 times. The status still says "Writers run free", and no metric shows it. Give `--only-fsync-saves` if programs save by `fsync` | Yes, at least for the status. It is the price of [saving at a copy's `umount`](K5-umount-beside-a-copy.md) | `container-slows-a-mount-unseen` |
| G31 | Adding an exact tag, such as `survey=X`, to a narrow range of time and a wide box makes the search read every file's position. That was 19 times the bytes at 300,000 files, and over 70 times at 3 million. Leave that tag out, and filter the hits by `--columns` | Yes: the plan starts from the exact tag, whatever that costs | `survey-makes-a-box-read-the-archive` |
| G33 | A read-only `open` can wait for the journal: reading 50 cached files took 81 flushes. So do 97% of the main job's retags by mount. Keep the journal's stores quick | None has been tried. It is the price of [holding up only a stopped node's own files](H623-a-stopped-node-holds-up-a-failover.md) | `opens-wait-for-the-journal` |
| | **Tests** | | |
| G48 | The trials of [standby stores](../decisions/156-a-store-that-fails-over.md) boot a guest kernel, and one boot in a dozen hung on a busy machine. They now run only in the soak | No cause is known. A guest that hangs is killed, and its output is kept | None yet. The trials that source `san.sh` can meet it |
| G50 | The trial `rename-wins-twice-on-a-moved-mount` takes about 80 s of the 100 that it allows, where `tests/times` says 60. It ran out of time once in six runs. No rename was seen to win twice | No cause is known. Time it beside 0.3.0, since lookups have gained work for [F142](F142-mount-on-a-renamed-file.md) | That trial, which is in the gate |
