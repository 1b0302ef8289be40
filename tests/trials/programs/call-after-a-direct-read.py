"""Fills new mappings by one direct read each, makes one of the named calls, and syncs. Exits with 3 if a sync fails or bytes differ."""
import mmap, os, sys

ours, theirs, source, kibibytes, *calls = sys.argv[1:]
size, wrong = int(kibibytes) << 10, 0
data = os.urandom(size)
with open(source, "wb") as new:
    new.write(data), new.flush(), os.fsync(new)
source = os.open(source, os.O_DIRECT)
for call in calls * 3:
    os.ftruncate(file := os.open(f"{ours}/file", os.O_RDWR | os.O_CREAT), size + 4096)
    view = mmap.mmap(file, size)
    assert os.preadv(source, [view], 0) == size
    os.ftruncate(file, size) if call == "truncate" else mmap.mmap(file, 4096).close()
    try:
        os.fsync(file)
    except OSError as error:
        print(f"after {call} the sync failed:", error)
        wrong += 1
    with open(f"{theirs}/file", "rb") as found:
        if found.read(size) != data:
            print(f"after {call} the bytes differ")
            wrong += 1
    view.close(), os.close(file), os.unlink(f"{ours}/file")
sys.exit(3 if wrong else 0)
