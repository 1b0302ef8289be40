"""usage: MOUNTS PID COUNT reopened|directory|touched. So many programs each read directly into a page of their own, of one mapped file on node 0.

Their source is on node 2, which has that pid and is paused. Meanwhile a `close` cleans the pages, and an `mmap` drops them.
Each program then closes the file, and syncs it through a new descriptor, or syncs its directory. Exits with 3 if that succeeds and its read is lost.
With `touched`, another program has faulted the pages in, and each syncs through the descriptor that it mapped. CONTROL=1 leaves the drop out.
"""
import contextlib, glob, mmap, os, signal, sys, time

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
mounts, node, count, kind = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
PAGE, path, source = 4096, f"{mounts}/0/file", f"{mounts}/2/source"


def succeeds(call, *arguments):
    try:
        call(*arguments)
    except OSError:
        return False
    return True


def stop(process):
    """A signal only begins a stop. On a busy machine the other threads can run on for a while."""
    os.kill(process, signal.SIGSTOP)
    while True:
        with contextlib.suppress(OSError):
            states = {open(task).read().split("\nState:\t")[1][0] for task in glob.glob(f"/proc/{process}/task/*/status")}
            if states - {"D"} == {"T"}:
                return
        time.sleep(0.001)


class Program:
    """A process that goes on to the next `yield` of `steps` each time that it is told to."""

    def __init__(self, steps):
        (due, self.go), (self.done, tell) = os.pipe(), os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            os.close(self.go)
            while os.read(due, 1):
                os.write(tell, b"1" if next(steps) else b"0")
            os._exit(0)
        os.close(due), os.close(tell)

    def begin(self):
        os.write(self.go, b".")

    def finish(self):
        return int(os.read(self.done, 1))

    def step(self):
        self.begin()
        return self.finish()

    def waits_for_its_source(self):
        stack = open(f"/proc/{self.pid}/stack").read()
        return "fuse_direct_io" in stack and "fault" not in stack


def fill(number):
    direct, file = os.open(source, os.O_RDONLY), os.open(path, os.O_RDWR)
    view = mmap.mmap(file, PAGE, offset=number * PAGE)
    yield
    assert os.preadv(direct, [view], 0) == PAGE
    yield
    if kind != "touched":
        succeeds(view.close), succeeds(os.close, file)
        file = os.open(path if kind == "reopened" else f"{mounts}/0", os.O_RDONLY)
    yield succeeds(os.fsync, file)


def disturb():
    view = mmap.mmap(file := os.open(path, os.O_RDWR), 0)
    yield kind == "touched" and view[:]
    if not os.environ.get("CONTROL"):
        succeeds(os.close, os.open(path, os.O_RDONLY))
        mmap.mmap(file, 0, prot=mmap.PROT_READ)
    yield


for name, data in (source, b"x" * PAGE), (path, b"o" * PAGE * count):
    with open(name, "wb", buffering=0) as new:
        new.write(data), os.fsync(new)
readers, other = [Program(fill(number)) for number in range(count)], Program(disturb())
for program in *readers, other:
    program.step()
stop(node)
for reader in readers:
    reader.begin()
    while not reader.waits_for_its_source():
        time.sleep(0.01)
other.step()
os.kill(node, signal.SIGCONT)
for reader in readers:
    reader.finish()
synced = [reader.step() for reader in readers]
found = open(f"{mounts}/1/file", "rb").read()
lost = [number for number in range(count) if found[number * PAGE:][:PAGE] != b"x" * PAGE]
silent = sum(synced[number] for number in lost)
print(f"of {count} reads, {len(lost)} were lost, and the syncs of {silent} of those returned 0")
sys.exit(3 if silent else 0)
