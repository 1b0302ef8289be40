"""usage: slow_clearing.py OURS THEIRS CASE...

Holds a call up in the kernel just after it has lowered a file's size, by giving it very many mappings to go through.
Meanwhile the file is appended to and stored to. A case names the call that races with the node's own look, with `-used` if a page was read before."""
import ctypes, mmap, os, signal, struct, sys, threading, time

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
threading.excepthook = lambda error: sys.excepthook(*error[:3])
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
EMPTY_PATH, DONT_SYNC, SIZE = 0x1000, 0x4000, 0x200
LONG, SHORT, MAPPINGS, PROCESSES = 16384, 5000, 50_000, 4


def kernels_size(file):
    found = ctypes.create_string_buffer(256)
    assert libc.statx(file, b"", EMPTY_PATH | DONT_SYNC, SIZE, found) == 0
    return struct.unpack_from("Q", found, 40)[0]


def send_once(sink, file, offset, count):
    """Python's own call hides `EINTR`."""
    if (sent := libc.sendfile(sink, file, ctypes.byref(ctypes.c_long(offset)), ctypes.c_size_t(count))) < 0:
        raise OSError(ctypes.get_errno(), "sendfile")
    return sent


def map_often(file):
    reading, writing = os.pipe()
    if child := os.fork():
        os.close(writing), os.read(reading, 1), os.close(reading)
        return child
    for _ in range(MAPPINGS):
        libc.mmap(None, LONG, mmap.PROT_READ, mmap.MAP_PRIVATE, file, 0)
    os.close(writing), signal.pause()


def must_lack_twins(file):
    assert libc.mmap(None, LONG, mmap.PROT_READ, mmap.MAP_SHARED, file, 0) == -1, "mappings go to a twin, and hold nothing up"


def cached(file, view, count):
    """The file's first bytes, by each way that goes through the kernel's cache. `view` is writable, and its pages hold them all."""
    loaded, (source, sink) = ctypes.string_at(ctypes.addressof(ctypes.c_char.from_buffer(view)), count), os.pipe()
    sent = os.read(source, count) if send_once(sink, file, 0, count) else b""
    os.close(source), os.close(sink)
    return {"load": loaded, "sendfile": sent}


def is_kept(ours, theirs, case):
    with open(ours, "wb") as new:
        new.write(b"x" * LONG)
    file = os.open(ours, os.O_RDWR)
    children = [map_often(file) for _ in range(PROCESSES)]
    # A user's mount has no shared mappings.
    if is_private := os.environ.get("AS_USER"):
        __import__("refusal").must_refuse(file)
    view = mmap.mmap(file, SHORT, mmap.MAP_PRIVATE if is_private else mmap.MAP_SHARED)
    if case.endswith("-used"):
        view[0]
    calls = {
        "none": lambda: time.sleep(0.001),
        "stat": lambda: os.fstat(file),
        "lookup": lambda: os.close(os.open(ours, os.O_PATH)),
        "chmod": lambda: os.fchmod(file, 0o600),
    }
    is_over = threading.Event()

    def repeat():
        while not is_over.is_set():
            calls[case.removesuffix("-used")]()

    # `chmod` keeps the appends of its own node waiting.
    log = os.open(theirs if case.startswith("chmod") else ours, os.O_WRONLY | os.O_APPEND)
    threads = [threading.Thread(target=run) for run in (repeat, repeat, lambda: os.truncate(theirs, SHORT))]
    [thread.start() for thread in threads]
    while kernels_size(file) != SHORT:
        time.sleep(0.0002)
    os.write(log, b"y" * 100)
    expected, found = b"x" * 4500 + b"z" + b"x" * 499 + b"y" * 100, {}
    if is_private:
        os.pwrite(file, b"z", 4500)
        found = {f"first {way}": data for way, data in cached(file, view, len(expected)).items()}
    else:
        view[4500] = ord("z")
    is_over.set(), [thread.join() for thread in threads], view.flush()
    found |= cached(file, view, len(expected))
    for child in children:
        os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    with open(theirs, "rb") as seen:
        found["read"] = seen.read()
    wrong = {way: data for way, data in found.items() if data != expected}
    for way, data in wrong.items():
        print(f"{case}, {way}: of {len(data)} bytes {data.count(0)} are zeros, and the store's is {data[4500:4501]}", flush=True)
    return not wrong


if __name__ == "__main__":
    ours, theirs, *cases = sys.argv[1:]
    if not all([is_kept(f"{ours}/{case}", f"{theirs}/{case}", case) for case in cases]):
        sys.exit(1)
    print("every append and store was kept")
