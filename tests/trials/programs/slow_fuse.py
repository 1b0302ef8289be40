# slow_fuse.py DIR: mounts what user 65534 could, a file system in which every name is a file that is never read or written. It prints a line for each try.
import ctypes, os, struct, sys, zlib

LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 25, 26, 36, 42
USER, KEEP_CACHE, WRITEBACK_CACHE, ENOSYS = 65534, 2, 1 << 16, 38
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id={USER},group_id={USER}"
assert ctypes.CDLL(None).mount(b"slow", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0


def attributes(ino):
    return struct.pack("6Q10I", ino, 1 << 30, 0, 0, 0, 0, 0, 0, 0, 0o40755 if ino == 1 else 0o100666, 1, USER, USER, 0, 4096, 0)


while True:
    request = os.read(device, 1 << 20)
    _, kind, serial, ino = struct.unpack_from("IIQQ", request)
    error, answer = 0, b""
    if kind in (FORGET, BATCH_FORGET, INTERRUPT, READ, WRITE):
        kind == READ and print("read", flush=True)
        continue
    elif kind == INIT:
        answer = struct.pack("4I2HI", 7, 31, 0, WRITEBACK_CACHE, 0, 0, 4096).ljust(64, b"\0")
    elif kind == LOOKUP:
        ino = zlib.crc32(request[40:]) + 2
        answer = struct.pack("4Q2I", ino, 0, 3600, 3600, 0, 0) + attributes(ino)
    elif kind == GETATTR:
        answer = struct.pack("Q2I", 3600, 0, 0) + attributes(ino)
    elif kind == OPEN:
        answer = struct.pack("Q2I", 0, KEEP_CACHE, 0)
    elif kind != FLUSH:
        error = ENOSYS
    os.write(device, struct.pack("IiQ", 16 + len(answer), -error, serial) + answer)
