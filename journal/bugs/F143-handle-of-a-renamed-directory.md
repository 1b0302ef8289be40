# F143: a directory's handle is stale while another node renames it (open)

**Found by** an independent test of the mount.

**How it shows.** `open_by_handle_at` gave `ESTALE` within 50 renames by another node, 3 times of 3. Through Ganesha and Linux's client it didn't show in 17,000 calls beside 3,400 renames.

**Cause, by reading.** The kernel lists the parent to find the directory's name, and then looks that up. A cordon holds neither step, so the name can go between them.

**What might mend it.** A cordon that holds listings too. It hasn't been tried.

**Tests.** `handle-of-a-renamed-directory-is-stale` is expected to fail, and can pass by luck.
