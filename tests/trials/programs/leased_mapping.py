"""usage: leased_mapping.py MOUNT ELSEWHERE CASE...

Takes a write lease, stores to a mapping and syncs it. A case says what else it does: a `direct` read into the mapping, or setting the `mtime`.
With `-closed`, only the mapping keeps the file open. Exits with 3 if a lease is broken."""
import ctypes, fcntl, mmap, os, signal, sys

mount, elsewhere, *cases = sys.argv[1:]
SIZE, broken = 1 << 16, []
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(f"{elsewhere}/source", "wb") as new:
    new.write(b"x" * SIZE), new.flush(), os.fsync(new)
source = os.open(f"{elsewhere}/source", os.O_DIRECT)
signal.signal(signal.SIGIO, lambda *_: broken.append(case))
for case in cases:
    path = f"{mount}/{case}"
    os.ftruncate(file := os.open(path, os.O_RDWR | os.O_CREAT), SIZE)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    # Python's own mapping would keep a descriptor.
    address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
    view = (ctypes.c_ubyte * SIZE).from_address(address)
    if case.endswith("-closed"):
        os.close(file)
    if case.startswith("direct"):
        os.preadv(source, [view], 0)
        assert libc.msync(view, SIZE, 4) == 0
    view[0] = 1
    if case.startswith("mtime"):
        os.utime(path, (5, 5))
    assert libc.msync(view, SIZE, 4) == 0
print("the leases that were broken:", broken)
sys.exit(3 if broken else 0)
