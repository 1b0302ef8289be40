# F920: after Samba restarts, a client carries on under a lock that it has lost (open)

**Found by** an independent test of the exports.

**How it showed.** A client and a node each added one to a counter under a lock, and synced with no error. It rose by one.

**Cause.** The locks end with Samba. Linux's client connects again, opens the file again, and tells its program nothing. The same script fails on ext4 that is exported in the same way.

**Fix.** None was found. Unlike NFS's reclaim, the second open looks like any other, so neither Samba nor the mount can refuse it. The mount could keep a dead Samba's locks, but the client opens a file again only when it next uses it, so no time would be long enough. Persistent handles would tell the client, and Samba 4.17 has none.

**If only the gateway's node restarts,** the session is spared, and the client gets errors. We took that for safe, and a later independent test showed that it isn't: Samba 4.17 panics when the client closes any file of the dead mount, and the client then connects again. Nothing of Shoal's runs at that moment.

**What is left** is to refuse that client's address until an operator lets it in. That fails every program on its machine, and Windows clients too, which are told of a lost lock. It also misses a Samba that has ended before its locks were listed.

**Tests.** `smb-lock-retaken-over-anothers-update` and `smb-another-file-revives-a-lost-lock` are expected to fail. `smb-client-hears-of-a-lost-lock` has the other case.
