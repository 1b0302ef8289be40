"""usage: MOUNTS PID reads|syncs. A direct read into a mapping on node 0 outlasts a lease, since its source is on node 2, which has that pid and is paused.

Node 1 reads the file meanwhile, so a write-back fails, and a sync must tell of that. Exits with 3 if a later call fails too. CONTROL=1 leaves node 1 out.
"""
import mmap, os, signal, subprocess, sys, time

mounts, node, kind = sys.argv[1], int(sys.argv[2]), sys.argv[3]
SIZE, path = 16384, f"{mounts}/0/file"


def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.strerror


def write_and_sync():
    with open(path, "r+b", buffering=0) as file:
        file.write(b"new"), os.fsync(file)


for name, times in ("0/file", 4), ("2/source", 1):
    with open(f"{mounts}/{name}", "wb", buffering=0) as new:
        new.write(b"x" * SIZE * times), os.fsync(new)
# It begins first, so that it has no descriptor on the paused node to close.
others = subprocess.Popen(f"cat; sleep 0.5; [ $CONTROL ] || cat {mounts}/1/file >/dev/null & sleep 10; kill -CONT {node}; wait", shell=True, stdin=subprocess.PIPE)
source, file, reader = os.open(f"{mounts}/2/source", os.O_DIRECT), os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
view = mmap.mmap(file, SIZE)
view[:] = bytes(SIZE)
os.kill(node, signal.SIGSTOP)
others.stdin.close()
assert os.preadv(source, [view], 0) == SIZE
others.wait()
if kind == "reads":
    errors = [fails(os.pread, reader, 8, 3 * SIZE)]
    print("a read of bytes that were never mapped:", *errors)
else:
    print("the mapper's own sync:", fails(os.fsync, file))
    view.close(), os.close(file)
    errors = [time.sleep(0.5) or fails(write_and_sync) for _ in range(5)]
    print("syncs of descriptors that were opened later:", *errors)
sys.exit(3 if any(errors) else 0)
