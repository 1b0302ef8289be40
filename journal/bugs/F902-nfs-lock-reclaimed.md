# F902: a lock was reclaimed over another node's update

**Found by** an independent test of the exports.

**How it showed.** After Ganesha restarted, two locked additions to a counter both succeeded, and it rose by one.

**Cause.** Ganesha's grace period holds back only its own clients. The project's trial added `Graceless = true`, which the manual lacked.

**Fix.** The configuration is a file of the package, has that line, and is the very file that the trials use.

**Test.** `nfs-lock-reclaimed-over-anothers-update`.

**Cost.** A client loses its locks at each restart of Ganesha, and is told by `EIO`.
