# L52: Python's `Mount.close` didn't save a tag that a link had led to another mount

**How it showed.** An independent tester of the clients found it. `tag` followed a symbolic link to a second mount, `close` returned, the nodes were killed, and the tag was gone.

**Cause.** A `Mount` syncs only its own mount. [The fix of L17](L17-python-after-lazy-umount.md) refused new files elsewhere, but no other change.

**Fix.** `tag`, `untag` and `remove` raise `EXDEV` there too (`python/shoal/_mount.py`). That is checked just before the change, so a link that is replaced in between isn't noticed.

**Test.** `test_a_mount_changes_nothing_where_a_link_leads_off_it`, seen to fail.

**Cost.** A `stat` for each of those calls.
