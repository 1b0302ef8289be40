"""direct_fill.py SOURCE MAPPED OTHER CHUNK MIB [ROUNDS]: fills a mapping by O_DIRECT reads, and says how many pages are wrong.

OTHER is the mapped file on another node. With ROUNDS, that node keeps reading it meanwhile."""

import ctypes, mmap, os, signal, sys, time

source, mapped, other, chunk, size, *rounds = *sys.argv[1:4], *map(int, sys.argv[4:])
size, wrong = size << 20, 0
ours = os.open(mapped, os.O_RDWR | os.O_CREAT)
os.ftruncate(ours, size)
theirs, view = os.open(other, os.O_RDONLY), memoryview(mmap.mmap(ours, size))
if rounds and (reader := os.fork()) == 0:
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)
    while True:
        os.pread(theirs, 1, 0), time.sleep(0.002)
for _ in range(rounds[0] if rounds else 1):
    with open(source, "wb") as file:
        file.write(data := os.urandom(size)), file.flush(), os.fsync(file)
    direct = os.open(source, os.O_RDONLY | os.O_DIRECT)
    for at in range(0, size, chunk):
        assert os.readv(direct, [view[at : at + chunk]]) == chunk
    os.close(direct), view.obj.flush()
    found = os.pread(theirs, size, 0)
    wrong += sum(found[at : at + 4096] != data[at : at + 4096] for at in range(0, size, 4096))
print(wrong)
