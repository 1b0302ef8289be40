# H11: listing many large attributes never ended

**How it showed.** `listxattr` of a file with 6,900 attributes of 64 KiB ran for ever beside a program that synced, and held up `rm` on another node.

**Cause.** Two. The listing needed every value in the cache at once, and each commit trimmed the cache. And one read brought in 1,024 items, four times the cache, so that it was trimmed at every commit, which voids a read that is under way.
Mending only the first didn't cure it.

**Fix.** Attributes are read 32 at a time, and deleted likewise. A listing that has passed an eighth of the cache keeps the names from one run of its transaction to the next (`node/fs/xattrs.rs`). Its lock stays pinned meanwhile.

**Test.** The trial `list-many-attributes`.

**Cost.** A file with thousands of small attributes takes more reads. A listing of over 2 MiB of values has every name that was there throughout, but like `readdir` it isn't of one instant if its own node changes them meanwhile.

An independent check listed 300 attributes, 12 MB in all, five times beside a program that synced, while another node removed one between listings. Each had exactly the right names.
