"""usage: MOUNT OTHER_MOUNT DIRECTORY_ON_A_DISK before|after

Fills mappings by direct reads while another process reads their files. Each is then unmapped, and the mount is synced.
The descriptor is closed before or after the read. Exits with 3 if a read is lost.
"""
import contextlib, ctypes, os, sys, tempfile, time
ours, theirs, sources, closes = sys.argv[1:]
SIZE, libc = 16384, ctypes.CDLL(None)
libc.mmap.restype, size, start = ctypes.c_void_p, ctypes.c_size_t(SIZE), ctypes.c_long(0)
with tempfile.NamedTemporaryFile(dir=sources) as new:
    new.write(b"x" * SIZE), new.flush(), os.fsync(new)
    source = os.open(new.name, os.O_DIRECT)
(due, go), (done, tell) = os.pipe(), os.pipe()
if os.fork() == 0:
    os.close(go)
    while name := os.read(due, 8):
        file = os.open(f"{ours}/{int(name)}", os.O_RDONLY)
        os.write(tell, b"."), os.read(due, 1), os.write(tell, b".")
        with contextlib.suppress(OSError):
            os.pread(file, SIZE, 0)
        os.read(due, 1), libc.close(file), os.write(tell, b".")
    os._exit(0)
until, rounds, saved, mount = time.time() + 25, 0, [], os.open(ours, os.O_RDONLY)
while time.time() < until:
    os.write(file := os.open(f"{ours}/{(rounds := rounds + 1)}", os.O_RDWR | os.O_CREAT), b"o" * SIZE)
    os.write(go, b"%8d" % rounds), os.read(done, 1)
    view = ctypes.c_void_p(libc.mmap(None, size, 3, 1, file, start))
    ctypes.memset(view, ord("p"), SIZE)
    if closes == "before":
        os.close(file)
    os.write(go, b"."), os.read(done, 1)
    # Each round begins its read at another moment of the write-back.
    began = time.perf_counter()
    while time.perf_counter() < began + (rounds * 0.618 % 1) * 0.0001:
        pass
    assert libc.pread(source, view, size, start) == SIZE
    with contextlib.suppress(OSError):
        libc.munmap(view, size)
        if closes == "after":
            os.close(file)
        os.fsync(mount), saved.append(rounds)
    os.write(go, b"."), os.read(done, 1)
lost = sum(open(f"{theirs}/{number}", "rb").read() != b"x" * SIZE for number in saved)
print(f"of {rounds} reads, {len(saved)} were closed and synced, and {lost} of those are lost"), sys.exit(3 if lost else 0)
