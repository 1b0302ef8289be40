"""Attributes that the kernel keeps for a while are never stale."""

import itertools
import mmap

from cluster import *
from modes import spare_a_core

A, B = M[:2]


def waits():
    return int(read("/proc/thread-self/status").partition(b"\nvoluntary_ctxt_switches:")[2].split()[0])


def lent(fd):
    """Returns once the kernel answers `fstat` by itself."""

    def is_lent():
        before = waits()
        for _ in range(20):
            os.fstat(fd)
        return waits() == before

    eventually(is_lent, 0)
    return fd


def directory(name):
    os.mkdir(f"{A}/{name}")
    return os.open(f"{A}/{name}", os.O_PATH)


def a_lent_directory_shows_each_change_at_once():
    changes = [
        lambda top: os.chmod(f"/proc/self/fd/{top}", 0o700),
        lambda top: os.utime(f"/proc/self/fd/{top}", (7, 7)),
        lambda top: os.mkdir("new", dir_fd=top),
        lambda top: os.symlink("x", "new", dir_fd=top),
        lambda top: os.unlink("link", dir_fd=top),
        lambda top: os.rmdir("sub", dir_fd=top),
    ]
    for name, (mount, change) in enumerate(itertools.product([B, A], changes)):
        ours = directory(name)
        os.mkdir("sub", dir_fd=ours), os.symlink("x", "link", dir_fd=ours), lent(ours)
        change(ours if mount == A else os.open(f"{B}/{name}", os.O_PATH))
        same(*[(it.st_mode, it.st_nlink, it.st_mtime_ns, it.st_ctime_ns) for it in map(os.stat, [ours, f"{B}/{name}"])])


def a_lent_directory_shows_a_change_that_its_kernel_does_not_make():
    """Under `shoal run` a program makes files through its ring."""
    ours = directory("dir")
    script = f"import sys\nfor name in sys.stdin: open('{A}/dir/' + name.strip(), 'x').close(), print(flush=True)"
    command = ["shoal", "run", "--", "python3", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as maker:
        for number in range(20):
            before = [os.fstat(ours).st_mtime_ns for _ in range(20)][-1]
            maker.stdin.write(b"%d\n" % number), maker.stdout.readline()
            assert os.fstat(ours).st_mtime_ns != before, number


def a_new_file_shows_each_change_at_once():
    changes = [
        lambda fd: os.write(fd, b"x"),
        lambda fd: os.setxattr(fd, "user.note", b"1"),
        lambda fd: os.posix_fallocate(fd, 0, 9),
        lambda fd: os.fchmod(fd, 0o600),
        lambda fd: write(f"{B}/{name}", b"theirs"),
    ]
    for name, change in enumerate(changes):
        os.fstat(ours := os.open(f"{A}/{name}", os.O_WRONLY | os.O_CREAT)), change(ours)
        same(*[(it.st_mode, it.st_size, it.st_mtime_ns, it.st_ctime_ns) for it in map(os.stat, [ours, f"{B}/{name}"])])


def a_loan_runs_out_before_a_stopped_nodes_lease():
    ours, node = directory("dir"), pid_of("node-0")
    lent(ours), os.fsync(os.open(A, os.O_RDONLY)), pause(node), os.utime(f"{B}/dir", (7, 7))
    same(stat_on_waking(node, f"/proc/{os.getpid()}/fd/{ours}").st_mtime, 7)


def the_kernel_keeps_no_attributes_that_another_node_could_change():
    """A timeout stands still while its machine is suspended. So it must not matter how much of one is left: here, many minutes."""
    node, top = pid_of("node-0"), os.open(A, os.O_RDONLY)
    for name, (make, uses) in enumerate(itertools.product([os.mknod, os.mkdir], [0, 100])):
        make(f"{A}/{name}")
        ours = lent(os.open(f"{A}/{name}", os.O_PATH))
        os.setxattr(f"/proc/self/fd/{ours}", "user.note", b"1")
        os.fsync(top), [os.fstat(ours) for _ in range(uses)], pause(node)
        asker = Child(os.access, f"/proc/{os.getpid()}/fd/{ours}", os.R_OK)
        eventually(lambda asker=asker: not asker.is_running() or b"fuse_do_getattr" in read(f"/proc/{asker.pid}/stack"))
        has_asked = asker.is_running()
        os.kill(node, signal.SIGCONT), asker.result()
        assert has_asked, (make, uses)


def stat_on_waking(node, path):
    """A `stat` that begins while the node is still stopped."""
    asker = Child(os.stat, path)
    eventually(lambda: not asker.is_running() or b"fuse_do_getattr" in read(f"/proc/{asker.pid}/stack"))
    os.kill(node, signal.SIGCONT)
    return asker.result()


def a_starved_caller_keeps_no_attributes_of_a_file_that_was_new():
    def call():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        os.stat(path)

    def hog():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
        is_hogging[0], end = 1, time.monotonic() + 60
        while time.monotonic() < end and is_hogging[0]:
            pass

    core, node, is_hogging = spare_a_core(), pid_of("node-0"), mmap.mmap(-1, 1)
    os.mknod(f"{A}/file")
    path = f"/proc/{os.getpid()}/fd/{os.open(f'{A}/file', os.O_PATH)}"
    pause(node)
    caller = Child(call)
    eventually(lambda: b"fuse_do_getattr" in read(f"/proc/{caller.pid}/stack"), 0.001)
    hogging = Child(hog)
    eventually(lambda: is_hogging[0], 0.001), os.kill(node, signal.SIGCONT)
    eventually(lambda: b"State:\tR" in read(f"/proc/{caller.pid}/status"))
    os.fsync(os.open(A, os.O_RDONLY)), pause(node), os.utime(f"{B}/file", (7, 7))
    is_hogging[0] = 0
    hogging.result(), caller.result()
    same(stat_on_waking(node, path).st_mtime, 7)


def two_lookups_in_a_lent_directory_do_not_pass_for_a_rename():
    old, new = directory("old"), directory("new")
    write(f"{A}/old/file")
    lent(old), lent(new)
    found = os.open("file", os.O_PATH, dir_fd=old)
    Child(lambda: os.rename(f"{A}/old/file", f"{A}/new/file") or lent(os.open(f"{A}/new", os.O_PATH))).result()
    same(os.stat("file", dir_fd=new).st_ino, os.fstat(found).st_ino)
