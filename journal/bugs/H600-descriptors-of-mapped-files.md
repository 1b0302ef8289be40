# H600: mapped files use up a node's descriptors

**Open.** It came with [the hidden mount](../decisions/pages-on-a-hidden-mount.md), and an independent check found it.

Each mapped file takes one descriptor, and two more, for a pipe, while it has suspect pages. With a limit of 1,024, 800 small files with one store each made `syncfs` give `EIO`,
though nothing was lost, and at 995 every `open` gave `ENFILE`. The former design did 1,500 with no error. With a limit of 20,000, 8,000 files took 11,600 descriptors, and the `syncfs` left 1,442 threads.

**Tried.** Raising the limit to `fs.nr_open`. That needs `CAP_SYS_RESOURCE`, and had no effect where it was tried. **Untried:** one pipe for many files' suspects, and closing the twins of idle mappings.

The script, which should become a trial (`FILES=800`):

```bash
#!/bin/bash
# A program maps 800 small files and stores to each, on a node that may have 1,024 descriptors. No store may fail or be lost.
. "${TRIALS:-$(dirname "$0")}/common.sh"
ulimit -n "${LIMIT:-1024}"
up --nodes 2 --servers 1 --size 256MiB
timeout -s KILL 60 python3 - "$A" "$B" "${FILES:-800}" <<'PY' || { grep -hE 'WARN|ERROR' "$D"/log/node-0.log | cut -c 28-200 | sed 's/[0-9]\+/N/g' | sort | uniq -c; wrong "not every store was kept"; }
import ctypes as c, os, sys, time
a, b, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
libc = c.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = c.c_void_p, [c.c_void_p, c.c_size_t, c.c_int, c.c_int, c.c_int, c.c_long]
began = time.time()
for n in range(count):
    fd = os.open(f"{a}/{n}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, 8192)
    at = libc.mmap(None, 8192, 3, 1, fd, 0)
    os.close(fd)
    n % 100 or print(n, end=" ", flush=True)
    c.memmove(at, b"%08d" % n, 8)
failed = libc.syncfs(os.open(a, os.O_RDONLY)) and c.get_errno()
lost = sum(open(f"{b}/{n}", "rb").read(8) != b"%08d" % n for n in range(count))
print(f"syncfs gave errno {failed}; {lost} lost; {time.time() - began:.1f} s")
sys.exit(bool(failed or lost))
PY
echo "every store was kept"
```
