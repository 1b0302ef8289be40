# collapse_early.py MOUNT: has a ring's pages gathered into huge ones before it lets the node take it. Exits with 3 if it is wronged.
import ctypes, mmap, os, socket, sys

MADV_REMOVE, MADV_COLLAPSE, MAP_FIXED_NOREPLACE, HUGE = 9, 25, 0x100000, 2 << 20
F_ADD_SEALS, F_SEAL_FUTURE_WRITE = 1033, 0x10
libc, places = ctypes.CDLL(None), iter(range(1 << 40, 1 << 41, 8 * HUGE))
libc.mmap.restype = ctypes.c_long


def offer(prepare):
    """Gives what `prepare` does, whether the node then took the ring, and its file."""
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(b"\0" + os.getxattr(sys.argv[1], "system.shoal.ring")[8:].split(b"\0")[0])
    if not (files := socket.recv_fds(stream, 8, 1)[1]):
        return None, False, None
    file, size = files[0], os.fstat(files[0]).st_size
    at = libc.mmap(ctypes.c_long(next(places)), size, 3, mmap.MAP_SHARED | MAP_FIXED_NOREPLACE, file, 0)
    outcome = prepare(file, lambda advice, start, length: libc.madvise(ctypes.c_long(at + start), length, advice) == 0, lambda: ctypes.string_at(at, size))
    stream.shutdown(socket.SHUT_WR), stream.recv(1)
    # The node's thread has put its number there.
    return outcome, any(os.pread(file, size, 0)), file


def collapse(start, punches):
    def prepare(file, advise, touch):
        punches and advise(MADV_REMOVE, start, 4096)
        touch()
        return any(advise(MADV_COLLAPSE, start, HUGE) for _ in range(10))

    return prepare


assert offer(lambda file, advise, touch: touch())[1]
# One that could be over by then could as well be half way, and be starved with the node's pages in its hands.
for start in 0, HUGE:
    for punches in False, True:
        if offer(collapse(start, punches))[:2] == (True, True):
            print(f"the node took a ring that was collapsed at {start}"), sys.exit(3)

# Nor can it keep what the node has paid to prevent that, but for a ring's worth.
kept = [offer(lambda file, advise, touch: libc.fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE))[2] for _ in range(300)]
if (size := sum(os.fstat(file).st_blocks for file in kept if file) // 2) > 1024:
    print(f"the user keeps {size} KiB that the node has paid for"), sys.exit(3)
