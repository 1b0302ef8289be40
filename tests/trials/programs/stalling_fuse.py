# stalling_fuse.py DIR: mounts a file system in which every name is a directory. After SIGUSR1 it reads requests, and answers none.
import ctypes, os, signal, struct, sys, zlib

LOOKUP, FORGET, GETATTR, STATFS, GETXATTR, INIT, INTERRUPT, BATCH_FORGET, ENOSYS = 1, 2, 3, 17, 22, 26, 36, 42, 38
stalls = []
signal.signal(signal.SIGUSR1, lambda *_: stalls.append(True))
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0,allow_other"
assert ctypes.CDLL(None).mount(b"slow", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0


def attributes(ino):
    return struct.pack("6Q10I", ino, 0, 0, 0, 0, 0, 0, 0, 0, 0o40755, 2, 0, 0, 0, 4096, 0)


while True:
    request = os.read(device, 1 << 20)
    _, kind, serial, ino = struct.unpack_from("IIQQ", request)
    error, answer = 0, b""
    if stalls or kind in (FORGET, BATCH_FORGET, INTERRUPT):
        continue
    elif kind == INIT:
        answer = struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096).ljust(64, b"\0")
    elif kind == LOOKUP:
        ino = zlib.crc32(request[40:]) + 2
        answer = struct.pack("4Q2I", ino, 0, 0, 0, 0, 0) + attributes(ino)
    elif kind == GETATTR:
        answer = struct.pack("Q2I", 0, 0, 0) + attributes(ino)
    elif kind == STATFS:
        answer = struct.pack("5Q10I", 0, 0, 0, 0, 0, 4096, 255, 4096, *[0] * 7)
    else:
        error = ENOSYS
    os.write(device, struct.pack("IiQ", 16 + len(answer), -error, serial) + answer)
