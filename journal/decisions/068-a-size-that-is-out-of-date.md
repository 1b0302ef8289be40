# A size that is out of date

## The problem

[17](017-the-end-of-an-open-file.md) keeps the kernel's size of an open file true, but not at every instant, and not on a node that nobody waits for. Three things still went wrong. `ends.py` shows each on `b80757e`.

- An `RWF_APPEND` through AIO or `io_uring` arrives as a plain write at the kernel's size. The earlier prototype's trial lost 380 appends of 900.
- **After an asynchronous write past the end fails, the kernel truncates the file to its own size.** We had only read of this. A write from a bad address was enough to cut off another node's append, and sends no `WRITE` at all.
- On a node that is dead or has no lease, `sendfile`, `copy_file_range` and asynchronous reads report the end of the file at the old size.

## Which requests are in doubt

| Option | |
|---|---|
| Refuse all writes whose call we can't see | It ends asynchronous I/O |
| Refuse those that aren't at the end, on a file that another node has had | A plain write would be refused for ever |
| The prototype: note the sizes that we send, and clear the list at a refusal | It still lost 1 or 2 of 900. We take the cause to be answers on their way, which can bring a cleared size back |
| **Note the sizes, and strike one off only when the kernel's source says that it can't come back** | None lost of 8,100, in three runs of three ways |

The argument is at the top of `fuse/kept_sizes.rs`. Such an append's offset, and such a truncation's size, is one that the kernel had after the call took the inode's lock, so it is on the list. Anything else
is plain. If it is the true size, both meanings agree. What is left is refused with `EAGAIN`, after we have made the kernel look and have measured what it took in.

The kernel's truncation is the same request as `ftruncate`, bit for bit: both lack a time. So one rule serves for both, and `/proc` tells them apart where it can.

A refused append would lose every race against a busy appender elsewhere. So the node keeps the lock while it sets the kernel right, and for 2 ms more, as for a page fault ([67](067-one-rule-for-mapped-pages.md)).
At first our own look couldn't use that lock, and each refusal waited out a limit of 50 ms.

| Three nodes, 1,000-byte records, a busy machine | Writes a second | Refusals for 900 writes |
|---|---|---|
| Asynchronous `RWF_APPEND`, at first | 35 to 39 | 559 to 608 |
| The same, once the look could join in | 83 to 97 | 514 to 729 |
| Asynchronous `O_APPEND` | 217 to 326 | 0 |
| **Plain asynchronous writes that fill one file side by side** | 236 to 238 | **68 to 94** |
| Ordinary calls, of any kind | 226 to 364 | 0 |

The fourth row is the price: a program that never appends can now get `EAGAIN`, and many don't try again. It can avoid that by giving the file its size first.

## No false end

`NOTIFY_STORE` raises the kernel's size before it copies any data, and needs no privilege. We give it an address that can't be read, so no page changes. The warden uses it to make every file that is open
for reading 2⁶² bytes long, once the node is dead or its lease is over. A mount that root didn't make now follows other nodes' appends in the same way.

[17](017-the-end-of-an-open-file.md) turned down a huge size because a last page's zeros would become data. Here the pages have gone a quarter of a lease earlier, and the node gives no more until the warden has acknowledged the new lease.
The prototype sent the warden a message for each `open`. We list the files in shared memory instead, and files that are only written aren't listed at all.

**We nearly added a wrong answer.** `lseek` to the end asks for the attributes, but then goes by the kernel's size, and the kernel disregards an answer whose request is older than the warden's size. A seek that waited through
a lapse gave 2⁶². We found that by reading, and a test confirmed it. Such a request now makes the kernel look again before it is answered. An `O_APPEND` write would likewise leave its position at 2⁶², and we know no cure, so
a file that is open for appending too is left alone until its node is dead.

## The main job

Each answer about a regular file now updates a table. Two mounts on a very crowded machine, in four runs of 6 s each, alternately, made 3,400 to 4,600 files a second before and 3,700 to 4,800 after. That rules out only a large cost.
