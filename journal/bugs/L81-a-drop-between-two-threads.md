# L81: two threads that read into one mapping lost a tenth of it

**How it showed.** An independent check of the fix of [L35](L35-a-second-read-of-the-source.md) found it. Threads filled their own parts of a mapping by direct reads, with pauses, while another node read the file.
With 2, 4 and 8 threads, 56, 129 and 48 of 1,024 pages were lost, and each sync failed. Before that fix the check lost 3 at most, silently.

**Cause.** A drop can sleep at a page that is being read, and go on when it is no longer wanted. It kept within one range, from the lowest page that the kernel had to the highest. With two threads, that has the lower one's next pages.

**Fix.** The node keeps the set of ranges that it has given (`pages_given`), and such a drop keeps within that.

**Test.** The trial `direct-reads-by-threads`.

**Cost.** Up to 1,024 ranges for each file with pages. Beyond that they are joined into one, as before.
