# take_rings.py MOUNT: asks for rings as the preloaded library does, with and without touching their pages. Exits with 3 if it is wronged.
import errno, mmap, os, socket, sys

MADV_REMOVE = 9


def take(touches):
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(b"\0" + os.getxattr(sys.argv[1], "system.shoal.ring")[8:].split(b"\0")[0])
    file = socket.recv_fds(stream, 8, 1)[1][0]
    ring = mmap.mmap(file, 0)
    touches and ring[:]
    stream.shutdown(socket.SHUT_WR), stream.recv(1)
    return file, ring


try:
    take(touches=True)[1].madvise(MADV_REMOVE)
    print("a hole was punched in a ring that the node had taken"), sys.exit(3)
except OSError as error:
    assert error.errno == errno.EPERM

# Each ring ends the one before, so no limit on their number is met.
kept = [take(touches=False) for _ in range(20)]
if size := sum(os.fstat(file).st_blocks for file, _ in kept) // 2048:
    print(f"the user keeps {size} MiB that the node has paid for"), sys.exit(3)
