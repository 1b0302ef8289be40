"""usage: windows-by-direct-reads.py FILE OTHER_NODES_FILE SOURCE CASE...

Fills a file that may not be read, a window at a time, by direct reads into mappings. Exits with 3 if a sync fails or bytes differ.
A case says what drops the pages after each read: the same thread's `mmap` or `truncate`; or a second later another `process`'s
`mmap`; or at once that of another `thread`; or another `node`'s write."""
import mmap, os, sys, threading, time

path, theirs, source, *cases = sys.argv[1:]
WINDOW, WINDOWS, wrong = 1 << 16, 3, 0
data = os.urandom(WINDOW * WINDOWS)
with open(source, "wb") as new:
    new.write(data), new.flush(), os.fsync(new)
source = os.open(source, os.O_DIRECT)
for case in cases:
    os.ftruncate(file := os.open(path, os.O_RDWR | os.O_CREAT, 0o200), len(data) + 1)
    map_again = lambda: mmap.mmap(file, 4096).close()
    for at in range(0, len(data), WINDOW):
        assert os.preadv(source, [view := mmap.mmap(file, WINDOW, offset=at)], at) == WINDOW
        if case == "truncate":
            os.ftruncate(file, len(data) + 2 + at)
        elif case == "thread":
            (mapper := threading.Thread(target=map_again)).start(), mapper.join()
        elif case == "process":
            if os.fork() == 0:
                time.sleep(1), map_again(), os._exit(0)
            os.wait()
        elif case == "node":
            os.pwrite(other := os.open(theirs, os.O_WRONLY), b"x", len(data)), os.close(other)
    try:
        os.fsync(file)
    except OSError as error:
        print(f"{case}: the sync failed:", error)
        wrong += 1
    if os.pread(file, len(data), 0) != data:
        print(f"{case}: the bytes differ")
        wrong += 1
    os.unlink(path)
sys.exit(3 if wrong else 0)
