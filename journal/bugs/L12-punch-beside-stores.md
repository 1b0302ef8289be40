# L12: a write-back undid a punched hole

**How it showed.** One thread punched some bytes of a mapped page, while another stored to its other bytes. The punched bytes came back.

**Cause.** The page was written back whole. A `write` notes which bytes it has overtaken (`node/fs/overtaken.rs`), and a punch didn't.

**Fix.** A punch notes them too, and then drops those pages before it is answered. Noting alone would have made a new bug: the kernel only zeroes a part of a page and keeps it, so a later store to those bytes would have been left out of every write-back.
The note is now made only if the transaction succeeds. Before, a write that failed for lack of space made it too.

The other changes of data were read through. A copy is a series of writes. During a truncation the kernel writes nothing back, and afterwards it drops every page.

**Test.** The trial `punch-beside-stores`, and `posix::mappings::a_store_to_bytes_that_were_punched_is_kept` for the second half, which guards against that new bug.

**Cost.** A punch in a mapped file takes one more call into the kernel.

An independent check ran punches and zeroings beside stores to the same pages ([L11](L11-copy-beside-stores.md)), and lost none. It didn't look at the punched bytes.
