# move_early.py MOUNT: as a user, has a ring's pages moved by `mbind`, which needs no second NUMA node. Exits with 3 if it is wronged.
import ctypes, mmap, os, socket, sys, threading, time

MBIND, MPOL_LOCAL, MPOL_MF_MOVE, MAP_FIXED, PAGE, PADDING, USER = 237, 4, 2, 0x10, 4096, 256 << 20, 65534
libc, long = ctypes.CDLL(None), ctypes.c_long
libc.mmap.restype = long
# Only root may see where a page is.
pagemap = os.open("/proc/self/pagemap", os.O_RDONLY)
os.setgroups([]), os.setgid(USER), os.setuid(USER)
# The kernel sets all the pages aside at once, and moves them in order. These come first, and give the node time.
padding = libc.mmap(None, long(PADDING + (8 << 20)), 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, long(0))
libc.madvise(long(padding), long(PADDING), mmap.MADV_NOHUGEPAGE), ctypes.memset(padding, 1, PADDING)
ring = padding + PADDING


def places(at, size):
    return [entry & (1 << 55) - 1 for entry in memoryview(os.pread(pagemap, size // PAGE * 8, at // PAGE * 8)).cast("Q")]


def offer(moves):
    """Whether the node took the ring, and whether most of its pages were moved after that."""
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(b"\0" + os.getxattr(sys.argv[1], "system.shoal.ring")[8:].split(b"\0")[0])
    file = socket.recv_fds(stream, 8, 1)[1][0]
    size = os.fstat(file).st_size
    assert libc.mmap(long(ring), long(size), 3, mmap.MAP_SHARED | MAP_FIXED, file, long(0)) == ring
    ctypes.string_at(ring, size)
    arguments = MBIND, padding, PADDING + size, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE
    mover, first = threading.Thread(target=libc.syscall, args=[long(it) for it in arguments]), places(padding, 64 * PAGE)
    if moves:
        mover.start()
        while mover.is_alive() and places(padding, 64 * PAGE) == first:
            time.sleep(0.001)
    stream.shutdown(socket.SHUT_WR), stream.recv(1)
    before, is_moving = places(ring, size), mover.is_alive()
    # The node's thread has put its number there.
    is_taken = any(os.pread(file, size, 0))
    is_moving and mover.join()
    return is_taken, is_moving and sum(old != new for old, new in zip(before, places(ring, size))) > len(before) / 2


assert offer(moves=False)[0]
# A thread that was starved there would have kept the node waiting, with its mutex.
if any(offer(moves=True) == (True, True) for _ in range(3)):
    print("pages were taken out of a ring that the node was using"), sys.exit(3)
