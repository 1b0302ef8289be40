"""The kernel starts an answer's timeout only when its caller runs. So it must be given none."""

import mmap

from cluster import *
from modes import spare_a_core

A, B = M[:2]
# Longer than a node remembers a lookup.
STARVED_FOR, CHANGED_AFTER = 3, 2.5


def after_a_late_lookup(name, change, ask, cores_left, blow=None):
    """Looks `name` up on one node, by a thread that is then starved while the other node makes a `change`.
    Gives what `ask` says once both are done. With a `blow`, that signal goes to the node once it has answered.
    It leaves the last few cores to tests that run beside it."""

    def call():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        held = os.open(name, os.O_PATH)
        eventually(lambda: is_changed[0])
        is_changed[0] = 2
        return ask(held)

    def hog():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
        is_hogging[0], end = 1, time.monotonic() + (60 if blow else STARVED_FOR)
        while time.monotonic() < end and not (blow and is_changed[0]):
            pass

    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: max(2, len(cores) - cores_left)])
    other = pid_of("node-1")
    core, node, is_changed, is_hogging = spare_a_core(), pid_of("node-0"), mmap.mmap(-1, 1), mmap.mmap(-1, 1)
    # The lookup is the caller's only request that needs a lock from the other node, and waits while that is paused.
    os.fsync(os.open(B, os.O_RDONLY)), time.sleep(3), os.chdir(f"{A}/dir")
    os.utime(f"{B}/dir/{name}"), os.stat("."), pause(other)
    caller = Child(call)
    eventually(lambda: b"fuse_lookup_name" in read(f"/proc/{caller.pid}/stack"))
    hogging = Child(hog)
    eventually(lambda: is_hogging[0]), os.kill(other, signal.SIGCONT)
    eventually(lambda: b"State:\tR" in read(f"/proc/{caller.pid}/status"))
    os.kill(node, blow) if blow else time.sleep(CHANGED_AFTER)
    change()
    is_changed[0] = 1
    hogging.result()
    if blow == signal.SIGSTOP:
        eventually(lambda: is_changed[0] == 2 and (not caller.is_running() or b"fuse" in read(f"/proc/{caller.pid}/stack")))
        os.kill(node, signal.SIGCONT)
    return caller.result()


def a_starved_lookup_keeps_no_former_attributes():
    os.mkdir(f"{B}/dir"), write(f"{B}/dir/file")
    found = after_a_late_lookup("file", lambda: os.utime(f"{B}/dir/file", (7, 7)), os.stat, 1)
    same(found.st_mtime, 7)


def is_there(_):
    with contextlib.suppress(FileNotFoundError):
        return bool(os.open(f"{A}/dir/old", os.O_PATH))
    return False


def a_starved_lookup_keeps_no_former_name():
    os.makedirs(f"{B}/dir/old")
    same(after_a_late_lookup("old", lambda: os.rename(f"{B}/dir/old", f"{B}/dir/new"), is_there, 2), False)


def a_starved_lookup_keeps_no_former_attributes_on_a_paused_node():
    os.mkdir(f"{B}/dir"), write(f"{B}/dir/file")
    same(after_a_late_lookup("file", lambda: os.utime(f"{B}/dir/file", (7, 7)), os.stat, 3, signal.SIGSTOP).st_mtime, 7)


def a_starved_lookup_keeps_no_former_name_on_a_paused_node():
    os.makedirs(f"{B}/dir/old")
    same(after_a_late_lookup("old", lambda: os.rename(f"{B}/dir/old", f"{B}/dir/new"), is_there, 4, signal.SIGSTOP), False)


def a_starved_lookup_keeps_no_former_attributes_on_a_dead_mount():
    def ask(held):
        with fails("ENOTCONN"):
            os.stat(held)

    os.mkdir(f"{B}/dir"), write(f"{B}/dir/file")
    after_a_late_lookup("file", lambda: os.utime(f"{B}/dir/file", (7, 7)), ask, 5, signal.SIGKILL)
