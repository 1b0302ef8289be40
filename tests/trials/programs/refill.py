"""usage: refill.py MOUNT mapping|fallocate

Fills a volume of 128 MiB with attributes, deletes them, syncs, and takes half of the volume at once."""
import errno, itertools, mmap, os, sys, time

top, way = sys.argv[1:]
os.chdir(top)
root, new = os.open(".", 0), os.open("new", os.O_CREAT | os.O_RDWR)
try:
    for number in itertools.count():
        with open(name := f"f{number}", "xb", 0):
            os.setxattr(name, "user.a", os.urandom(30000))
except OSError as error:
    assert error.errno == errno.ENOSPC
os.fsync(root), time.sleep(8)
for name in set(os.listdir()) - {"new"}:
    os.unlink(name)
os.fsync(root)
size = 64 << 20
if os.fork() == 0:
    if way == "fallocate":
        os.posix_fallocate(new, 0, size)
    else:
        os.ftruncate(new, size), mmap.mmap(new, size).write(os.urandom(size))
    os._exit(0)
status = os.waitstatus_to_exitcode(os.wait()[1])
print(f"after deleting {number} files, the {way} ended with {status}")
sys.exit(status != 0)
