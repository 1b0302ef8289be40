"""ended_reads.py CASE SOURCE MAPPED OTHER: a thread seems to be in a direct read into a mapping, and isn't. Says how many pages are wrong.

OTHER is the mapped file on another node. Reading it has the mapping written back."""

import ctypes, mmap, os, signal, sys, threading, time

case, source, mapped, other = sys.argv[1:]
libc, SIZE, PAGE = ctypes.CDLL(None), 1 << 20, 4096
data = os.urandom(2 * SIZE)
with open(source, "wb") as file:
    file.write(data), file.flush(), os.fsync(file)
direct, ours = os.open(source, os.O_RDONLY | os.O_DIRECT), os.open(mapped, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.write(ours, b"o" * SIZE)
view, theirs = mmap.mmap(ours, SIZE), os.open(other, os.O_RDONLY)
view[:] = b"s" * SIZE


def wrong_pages(expected):
    found = os.pread(theirs, SIZE, 0)
    return sum(found[at : at + PAGE] != expected[at : at + PAGE] for at in range(0, SIZE, PAGE))


def await_call(thread, descriptor):
    while open(f"/proc/{thread}/syscall").read().split()[1:2] != [hex(descriptor)]:
        time.sleep(0.01)


def stopped():
    """As by Ctrl-Z or a debugger, on its way out of the call. The file's position has moved on by then."""
    if (child := os.fork()) == 0:
        libc.prctl(1, signal.SIGKILL), libc.ptrace(0, 0, 0, 0), os.kill(os.getpid(), signal.SIGSTOP)
        os.readv(direct, [view]), os._exit(0)
    os.waitpid(child, 0)
    while os.lseek(direct, 0, os.SEEK_CUR) == 0:
        libc.ptrace(24, child, 0, 0), os.waitpid(child, 0)
    return wrong_pages(data)


def swapped():
    """It waits for a pipe, whose number is then given to the source."""
    out, _ = os.pipe()
    (thread := threading.Thread(target=os.readv, args=(out, [view]), daemon=True)).start()
    await_call(thread.native_id, out), os.dup2(direct, out)
    return wrong_pages(b"s" * SIZE)


print(globals()[case](), flush=True), os._exit(0)
