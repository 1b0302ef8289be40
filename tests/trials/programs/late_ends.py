"""usage: late_ends.py CASE [ARGUMENT]

Each case starves a thread, and exits with 1 if a read then stops short of an end that had been shown. It runs beside the cluster `D`.
"""

import contextlib, mmap, os, shutil, signal, sys, threading
from concurrent.futures import ThreadPoolExecutor, wait

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
import aio
from cluster import *
from pages import paused
from paused import outcome
from setters import chmod, mount_that_sees_nobody, starved
from sizes import append

log, pool = f"{M[0]}/log", ThreadPoolExecutor(2)


def opened(mount):
    return os.open(f"{mount}/log", os.O_RDONLY | os.O_DIRECT)


def unseen_setter():
    """Its node is paused until the lease is over."""

    def prepare():
        own = opened(mount)
        return lambda: (os.fchmod(own, 0o600), found.__setitem__(0, is_appended[0] and not aio.read(own, 100, 5)))

    found, is_appended = mmap.mmap(-1, 1), mmap.mmap(-1, 1)
    with mount_that_sees_nobody() as (mount, node), starved(node, prepare) as let_run:
        os.stat(log)
        with paused(node):
            is_appended[0] = len(wait([pool.submit(append, log, b"second")], 8).done)
            let_run(), time.sleep(1)
    return found[0]


def unseen_setter_of_the_dead(replacer=None):
    """The node isn't its namespace's first process, so its warden outlives it. `replacer` is a program to mount it again with."""
    os.mkdir("bin"), write("bin/shoal", f'#!/bin/sh\n{shutil.which("shoal")} "$@"; sleep 100'.encode()), os.chmod("bin/shoal", 0o755)
    os.environ["PATH"] = f"{os.path.abspath('bin')}:{os.environ['PATH']}"
    mounting = mount_that_sees_nobody()
    mount, shell = mounting.__enter__()
    node, file = int(read(f"/proc/{shell}/task/{shell}/children").split()[0]), opened(mount)
    with starved(node, chmod(mount)):
        os.kill(node, signal.SIGKILL)
        again = replacer and subprocess.Popen([replacer, "mount", mount, "--config", "D/shoal.toml", "-d", "--log-file", "own/again"])
        wait([appending := pool.submit(append, log, b"second")], 8)
    appending.result()
    if again:
        same((again.wait(), read(f"{mount}/log")), (0, b"firstsecond"))
    is_wrong = outcome(lambda: aio.read(file, 100, 5)) == b""
    os.kill(shell, signal.SIGKILL)
    return is_wrong


def unseen_setter_of_two_dead():
    """The same, and the warden is killed too. Another node is then killed amid such calls that don't starve, which must hold nobody up."""

    def children(pid):
        return [int(it) for task in os.listdir(f"/proc/{pid}/task") for it in read(f"/proc/{pid}/task/{task}/children").split()]

    def start():
        mount, shell = (mounting := mount_that_sees_nobody()).__enter__()
        # Once the mount answers, it has its warden.
        os.listdir(mount)
        return mounting, mount, shell, children(shell)[0]

    def keep_changing(number):
        own = opened(mount)
        calls = lambda: os.fchmod(own, 0o644), lambda: os.close(os.open(f"{mount}/{time.time_ns()}", os.O_RDWR | os.O_CREAT))
        while outcome(calls[number % 2]) != "failed":
            has_begun[0] = 1

    os.mkdir("bin"), write("bin/shoal", f'#!/bin/sh\n{shutil.which("shoal")} "$@"; sleep 100'.encode()), os.chmod("bin/shoal", 0o755)
    os.environ["PATH"], has_begun = f"{os.path.abspath('bin')}:{os.environ['PATH']}", mmap.mmap(-1, 1)
    _first, mount, shell, node = start()
    file, [warden] = opened(mount), children(node)
    with starved(node, chmod(mount)):
        os.kill(node, signal.SIGSTOP), os.kill(warden, signal.SIGKILL), os.kill(node, signal.SIGKILL)
        wait([appending := pool.submit(append, log, b"second")], 5)
    appending.result()
    is_wrong = outcome(lambda: aio.read(file, 100, 5)) == b""
    os.kill(shell, signal.SIGKILL), os.mkdir("again"), os.chdir("again"), os.symlink("../D", "D")
    _second, mount, shell, node = start()
    changers = [Child(keep_changing, number) for number in range(4)]
    eventually(lambda: has_begun[0]), time.sleep(0.2), os.kill(node, signal.SIGKILL)
    assert wait([pool.submit(append, log, b"third")], 40).done, "a killed node held an append up"
    [it.result() for it in changers], os.kill(shell, signal.SIGKILL)
    return is_wrong


def detached_setter():
    with mount_that_sees_nobody() as (mount, node):
        file = opened(mount)
        with starved(node, chmod(mount)):
            checked(libc.umount2(mount.encode(), 2))
            wait([appending := pool.submit(append, log, b"second")], 14)
        appending.result()
        return aio.read(file, 100, 5) == b""


def unseen_seeker(is_crowded=False):
    def prepare():
        own = opened(mount)
        # Only the writer has the lock now, so the seek must ask.
        os.truncate(log, 5)
        return lambda: shown.__setitem__(0, os.lseek(own, 0, os.SEEK_END))

    behind, shown, appender = opened(M[1]), mmap.mmap(-1, 1), os.open(log, os.O_WRONLY | os.O_APPEND)
    with mount_that_sees_nobody() as (mount, node), starved(node, prepare, b"fuse_file_llseek") as let_run:
        with paused(pid_of("node-1")):
            if is_crowded:
                looker = threading.Timer(0.5, os.stat, [f"{mount}/log"])
                looker.start()
            wait([pool.submit(os.write, appender, b"second")], 2)
            let_run(), eventually(lambda: shown[0])
            wait([last_byte := pool.submit(aio.read, behind, 1, shown[0] - 1)], 1)
        if is_crowded:
            looker.join()
    return last_byte.result() == b""


def crossed_seekers():
    """Two nodes that see nobody each seek and tag one file, and append to the other. All must go on."""

    def repeat(call, file):
        while time.time() < until:
            call(file)

    calls = lambda it: os.lseek(it, 0, os.SEEK_END), lambda it: os.setxattr(it, "user.a", b"1"), os.fstat, lambda it: os.sendfile(null, it, 0, 1)
    write(f"{M[0]}/other", b"first"), os.mkdir("again"), os.symlink("../D", "again/D")
    with mount_that_sees_nobody() as (one, _), contextlib.chdir("again"), mount_that_sees_nobody() as (two, _):
        until, many, loops, null = time.time() + 3, ThreadPoolExecutor(10), [], os.open("/dev/null", os.O_WRONLY)
        for mount, sought, appended in (one, "log", "other"), (two, "other", "log"):
            loops += [(call, os.open(f"{mount}/{sought}", os.O_RDWR)) for call in calls]
            loops += [(lambda it: os.write(it, b"x"), os.open(f"{mount}/{appended}", os.O_WRONLY | os.O_APPEND))]
        ended, stuck = wait([many.submit(repeat, *loop) for loop in loops], 40)
        assert not stuck, "the calls wait for one another"
        [it.result() for it in ended], [os.close(file) for _, file in loops]
    return False


def seeker_at_a_page():
    """Its kernel has just had a larger size. By the time that it runs, a read of the file's page is waiting for the writer."""

    def prepare():
        own = opened(M[1])
        os.truncate(log, 5)
        return lambda: shown.__setitem__(0, os.lseek(own, 0, os.SEEK_END))

    def send_page():
        senders.append(threading.get_native_id()), os.sendfile(os.pipe()[1], plain, 0, 1)

    write(log, b"first" * 2000)
    behind, shown, appender = opened(M[2]), mmap.mmap(-1, 1), os.open(log, os.O_WRONLY | os.O_APPEND)
    plain, senders, more = os.open(f"{M[1]}/log", os.O_RDONLY), [], ThreadPoolExecutor(1)
    with starved(pid_of("node-1"), prepare, b"fuse_file_llseek") as let_run, paused(pid_of("node-2")):
        wait([pool.submit(os.write, appender, b"second")], 1)
        sending = more.submit(send_page)
        eventually(lambda: sending.done() or senders and b"fuse" in read(f"/proc/{senders[0]}/stack"))
        let_run(), time.sleep(1)
        print("the seek gave", shown[0])
        if not shown[0]:
            return False
        wait([last_byte := pool.submit(aio.read, behind, 1, shown[0] - 1)], 1)
    return last_byte.result() == b""


def held_notice(delay="4", is_evicted=False):
    """The follower waits for a starved setter. The writer dies, and so many seconds later the leader does, or `never`."""
    behind, writer, leader = opened(M[1]), pid_of("node-0"), next(it["pid"] for it in processes() if it["leader"])
    evict = is_evicted and subprocess.Popen("read _; shoal evict --dir D node-0", shell=True, stdin=subprocess.PIPE)
    with starved(pid_of("node-1"), chmod(M[1])):
        wait([pool.submit(append, log, b"second")], 3)
        os.kill(writer, signal.SIGKILL)
        if evict:
            evict.stdin.close()
        if delay != "never":
            time.sleep(int(delay)), os.kill(leader, signal.SIGKILL)
        if not wait([looking := pool.submit(os.stat, f"{M[2]}/log")], 10).done:
            return False
        return looking.result().st_size > 5 and aio.read(behind, 100, 5) == b""


write(log, b"first")
is_wrong = globals()[sys.argv[1]](*sys.argv[2:])
print("a read stopped at the old end" if is_wrong else "no read stopped short", flush=True), os._exit(is_wrong)
