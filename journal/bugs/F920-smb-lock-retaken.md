# F920: after Samba restarts, a client carries on under a lock that it has lost (open)

**Found by** an independent test of the exports.

**How it showed.** A client and a node each added one to a counter under a lock, and synced with no error. It rose by one.

**Cause.** The locks end with Samba. Linux's client connects again, opens the file again, and tells its program nothing. The same script fails on ext4 that is exported in the same way.

**Fix.** None was found. Unlike NFS's reclaim, the second open looks like any other, so neither Samba nor the mount can refuse it. The mount could keep a dead Samba's locks, but the client opens a file again only when it next uses it, so no time would be long enough. Persistent handles would tell the client, and Samba 4.17 has none. If only the gateway's node restarts, the client does get an error.

**Tests.** `smb-lock-retaken-over-anothers-update` is expected to fail. `smb-client-hears-of-a-lost-lock` has the other case.
