"""What the scenarios share. They run in the scratch directory, where the cluster's directory is `D`."""

import contextlib
import ctypes
import errno
import json
import os
import pickle
import signal
import subprocess
import time
import traceback

MiB = 1 << 20
M = [os.path.abspath(f"D/mnt/{i}") for i in range(len(os.listdir("D/mnt")))]


def shoal(*arguments):
    return subprocess.run(["shoal", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def processes():
    return json.loads(shoal("ps", "--dir", "D", "--json"))


def pid_of(name):
    return next(process["pid"] for process in processes() if process["name"] == name)


@contextlib.contextmanager
def holder_of_answers(node):
    """Gives a call after which the node runs, but each of its threads stops as it answers its kernel.

    That call starts no process, which would close its copies of our descriptors, and so have their stores written back."""
    delay = f"strace -f -P /dev/fuse -e trace=writev -e inject=writev:delay_enter=100s -o trace -p {node}"
    tracer = subprocess.Popen(f"read _; exec {delay}", shell=True, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        yield lambda: (tracer.stdin.close(), tracer.stderr.readline())
    finally:
        tracer.kill(), tracer.wait()


def status():
    return json.loads(shoal("status", "--dir", "D", "--json"))


def kill_leader():
    leader = eventually(lambda: [process for process in processes() if process["leader"]])[0]
    os.kill(leader["pid"], signal.SIGKILL)
    eventually(lambda: any(p["leader"] and p["name"] != leader["name"] for p in processes()))
    shoal("restart", "--dir", "D", leader["name"])


def pause(pid):
    """The signal only wakes one thread, and the others carry on until that one has had a turn to stop them."""

    def state(task):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return read(f"/proc/{pid}/task/{task}/status").partition(b"State:\t")[2][:1]

    os.kill(pid, signal.SIGSTOP)
    # A node's thread may be waiting in the kernel for its own mount. It stops if it ever gets out.
    eventually(lambda: {state(task) for task in os.listdir(f"/proc/{pid}/task")} - {b"D", None} == {b"T"})


def eventually(check, rest=0.02):
    deadline = time.monotonic() + 120
    while not (found := check()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(rest)
    return found


def same(found, expected):
    assert found == expected, f"found {found!r:.2000}, expected {expected!r:.2000}"


@contextlib.contextmanager
def fails(name):
    try:
        yield
    except OSError as error:
        same(errno.errorcode[error.errno], name)
    else:
        raise AssertionError(f"expected {name}")


def read(path):
    with open(path, "rb", buffering=0) as file:
        return file.read()


def write(path, data=b""):
    with open(path, "wb") as file:
        file.write(data)


def free_bytes(mount):
    usage = os.statvfs(mount)
    return usage.f_bavail * usage.f_frsize


class Child:
    """Runs a function in a process of its own, which has none of our files open."""

    def __init__(self, function, *arguments):
        self.results, result = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                os.closerange(3, result)
                os.closerange(result + 1, 4096)
                with open(result, "wb") as pipe:
                    pickle.dump(function(*arguments), pipe)
                os._exit(0)
            except BaseException:
                traceback.print_exc()
                os._exit(1)
        os.close(result)

    def result(self):
        with open(self.results, "rb") as pipe:
            result = pipe.read()
        same(os.waitpid(self.pid, 0)[1], 0)
        return pickle.loads(result)

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)
        os.close(self.results)

    def is_running(self):
        return not os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)


def holding(take):
    """A process that has called `take`, and keeps what that opened until it is killed."""

    def hold():
        kept = take()  # noqa: F841
        os.kill(os.getpid(), signal.SIGSTOP)

    child = Child(hold)
    assert os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1])
    return child


def on_every_node(function):
    return [child.result() for child in [Child(function, i) for i in range(len(M))]]


@contextlib.contextmanager
def user(uid, groups=()):
    """Acts as a user whose primary group has the same number. The scratch directory must be open to it."""
    os.setgroups(list(groups))
    os.setresgid(uid, uid, 0)
    os.setresuid(uid, uid, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)


libc = ctypes.CDLL(None, use_errno=True)
RENAME_NOREPLACE, RENAME_EXCHANGE, RENAME_WHITEOUT = 1, 2, 4
KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 1, 2, 16


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def rename(old, new, flags):
    checked(libc.renameat2(-100, old.encode(), -100, new.encode(), flags))


def fallocate(fd, how, offset, length):
    checked(libc.fallocate(fd, how, ctypes.c_long(offset), ctypes.c_long(length)))


def setfacl(*arguments):
    subprocess.run(["setfacl", *arguments], check=True)
