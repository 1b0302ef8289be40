"""changed_sources.py CASE SOURCE MAPPED OTHER NODE: reads into a mapping from a mount whose NODE is paused. Says how many bytes are wrong after a sync.

OTHER is the mapped file on another node, which reads it meanwhile.
In the case `replaced` the read's descriptor is given to another file. In `late` the source waits for the other node's read, and the sync may fail.
So it may in `remapped`, where the kernel drops the page for another process's `mmap`, but not in `remapped-strictly`. In `aio` the read is made by `io_submit`."""

import ctypes, mmap, os, platform, signal, struct, sys, threading, time

case, source, mapped, other, node = *sys.argv[1:5], int(sys.argv[5])
PAGE, SHORT, may_fail = 4096, 512, case in ("late", "remapped")


def make(path, data):
    os.write(file := os.open(path, os.O_RDWR | os.O_CREAT), data), os.fsync(file)
    return file


def start(call, *arguments):
    (thread := threading.Thread(target=call, args=arguments, daemon=True)).start()
    return thread


def read_by_aio(file, buffers, offset):
    setup, submit = {"x86_64": (206, 209), "aarch64": (0, 2)}[platform.machine()]
    call, context, address = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.addressof(ctypes.c_char.from_buffer(buffers[0]))
    block = ctypes.create_string_buffer(struct.pack("20xIQQq16x", file, address, PAGE, offset))
    # A mount answers within the call.
    assert call(setup, 1, ctypes.byref(context)) == 0 and call(submit, context, 1, ctypes.byref(ctypes.pointer(block))) == 1


def await_request(thread):
    while b"fuse_direct_io" not in (stack := open(f"/proc/self/task/{thread.native_id}/stack", "rb").read()) or b"fault" in stack:
        time.sleep(0.01)


due, go = os.pipe()
if (mapper := os.fork()) == 0:
    os.close(go), os.read(due, 1), case.startswith("remapped") and mmap.mmap(os.open(mapped, os.O_RDWR), 0), os._exit(0)
direct, another, view = make(source, b"x" * SHORT), make(f"{source}.other", b"z" * PAGE), mmap.mmap(make(mapped, b"o" * PAGE), 0)
# Closing the last descriptor would wait for the node.
theirs, kept = os.open(other, os.O_RDONLY), os.dup(direct)
os.kill(node, signal.SIGSTOP), time.sleep(0.1)
await_request(reading := start(read_by_aio if case == "aio" else os.preadv, direct, [view], 0))
if case == "replaced":
    start(os.dup2, another, direct)
time.sleep(0.2)
os.close(go)
taking = start(os.waitpid, mapper, 0) if case.startswith("remapped") else start(os.pread, theirs, 1, 0)
taking.join(None if may_fail else 0.5)
os.kill(node, signal.SIGCONT), reading.join(), taking.join()
try:
    view.flush()
    count = sum(found != due for found, due in zip(os.pread(theirs, PAGE, 0), b"x" * SHORT + b"o" * (PAGE - SHORT)))
except OSError:
    count = 0 if may_fail else PAGE
print(count, flush=True), os._exit(0)
