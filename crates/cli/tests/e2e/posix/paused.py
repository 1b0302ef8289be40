"""Nodes that lose their lease. No process is started while one is paused: it would close our files, and wait."""

import ctypes
import mmap
import os
import re
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from cluster import *

ACL = "system.posix_acl_access"


def outcome(call):
    try:
        return call()
    except FileNotFoundError:
        return "absent"
    except OSError:
        return "failed"


def ask_then_resume(pid, calls, waits_in=b"fuse"):
    """Makes each call on a thread, and resumes the node once each has returned or waits for it."""

    def ask(name):
        threads[name] = threading.get_native_id()
        return outcome(calls[name])

    def waits_for_node(name):
        return name in threads and re.search(waits_in, read(f"/proc/self/task/{threads[name]}/stack"))

    threads, asked = {}, {}
    with ThreadPoolExecutor(len(calls)) as pool:
        for name in calls:
            asked[name] = pool.submit(ask, name)
            eventually(lambda: asked[name].done() or waits_for_node(name))
        os.kill(pid, signal.SIGCONT)
    return {name: answer.result() for name, answer in asked.items()}


def a_paused_nodes_kernel_cache_never_answers_with_what_has_changed():
    here, there, pid = M[0], M[1], pid_of("node-0")
    os.mkdir(f"{here}/dir")
    for name in "grown", "rewritten", "removed", "replaced", "dir/moved":
        write(f"{here}/{name}", b"old")
    grown, rewritten = (os.open(f"{here}/{name}", os.O_RDONLY) for name in ("grown", "rewritten"))
    os.fsync(grown)
    calls = {
        "stat": lambda: os.stat(f"{here}/grown").st_size,
        "fstat": lambda: os.fstat(grown).st_size,
        "pread": lambda: os.pread(rewritten, 9, 0),
        "removed": lambda: os.stat(f"{here}/removed").st_size,
        "replaced": lambda: os.stat(f"{here}/replaced").st_size,
        "moved": lambda: os.stat(f"{here}/dir/moved").st_size,
        "created": lambda: os.stat(f"{here}/created").st_size,
    }
    same([outcome(call) for call in calls.values()], [3, 3, b"old", 3, 3, 3, "absent"])

    pause(pid)
    for name in "grown", "rewritten", "created", "draft":
        write(f"{there}/{name}", b"newer")
    os.unlink(f"{there}/removed")
    os.rename(f"{there}/draft", f"{there}/replaced")
    os.rename(f"{there}/dir", f"{there}/elsewhere")
    same(ask_then_resume(pid, calls), dict(zip(calls, [5, 5, b"newer", "absent", 5, "absent", 5])))


def is_resident(path):
    return read("/proc/self/smaps").split(path.encode())[1].split(b"Rss:")[1].split()[0] != b"0"


def a_paused_nodes_mapped_pages_and_acls_are_never_read_stale():
    here, there, pid, page = f"{M[0]}/mapped", f"{M[1]}/mapped", pid_of("node-0"), mmap.PAGESIZE
    write(here, b"o" * 300 * page)
    write(f"{M[0]}/acl"), setfacl("-m", "u:5:r", f"{M[0]}/acl"), write(f"{M[0]}/other"), setfacl("-m", "u:6:r", f"{M[0]}/other")
    old, new = (os.getxattr(f"{M[0]}/{name}", ACL) for name in ("acl", "other"))
    file, with_acl = os.open(here, os.O_RDWR), os.open(f"{M[0]}/acl", os.O_RDONLY)
    mapping = mmap.mmap(file, 0)
    os.fsync(file)
    same((mapping[:], os.getxattr(with_acl, ACL)), (b"o" * 300 * page, old))
    mapping[0] = mapping[40 * page] = ord("d")
    mapping.flush()
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))

    def byte_at(offset):
        """Python would keep its other threads from running during the fault."""
        into = ctypes.create_string_buffer(1)
        return ctypes.memmove(into, address + offset, 1) and into.raw

    pause(pid)
    os.pwrite(os.open(there, os.O_WRONLY), b"n" * 200 * page, 100 * page)
    os.setxattr(f"{M[1]}/acl", ACL, new)
    calls = {"page": lambda: byte_at(100 * page), "last": lambda: byte_at(299 * page), "acl": lambda: os.getxattr(with_acl, ACL)}
    same(ask_then_resume(pid, calls, b"fuse|filemap_fault"), {"page": b"n", "last": b"n", "acl": new})
    mapping.flush()
    same(read(there)[:: 20 * page], b"dodoo" + b"n" * 10)


def a_paused_nodes_stores_go_with_its_lock_and_its_other_pages_are_never_read_stale():
    """The first pages are dirty, so dropping them waits for the node. Those behind them must go all the same."""
    here, there, pid, page = f"{M[0]}/mapped", f"{M[1]}/mapped", pid_of("node-0"), mmap.PAGESIZE
    write(here, b"o" * 300 * page)
    mapping = mmap.mmap(file := os.open(here, os.O_RDWR), 0)
    os.fsync(file)
    same(mapping[:], b"o" * 300 * page)
    mapping[0] = mapping[40 * page] = ord("d")
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))

    def touch(offset):
        """The kernel does it, and gives an error where we would get a signal."""
        return checked(libc.write(os.pipe()[1], ctypes.c_void_p(address + offset), 1))

    pause(pid)
    theirs = os.open(there, os.O_WRONLY)
    os.pwrite(theirs, b"n" * 200 * page, 100 * page), os.pwrite(theirs, b"n", 1), os.fsync(theirs)
    calls = {"page": lambda: touch(100 * page), "last": lambda: touch(299 * page), "sync": lambda: os.fsync(file)}
    same(ask_then_resume(pid, calls, b"fuse|filemap_fault"), dict.fromkeys(calls, "failed"))
    found = read(there)
    same((found[:2], found[:: 20 * page]), (b"on", b"ooooo" + b"n" * 10))
    eventually(lambda: not any(process["alive"] for process in processes() if process["pid"] == pid))


def a_dead_nodes_mapped_pages_are_never_read_stale():
    def look():
        mapping = mmap.mmap(os.open(f"{M[0]}/mapped", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        same(mapping[:], b"old")
        os.kill(pid, signal.SIGKILL)
        write(f"{M[1]}/mapped", b"new")
        return mapping[:]

    pid = pid_of("node-0")
    write(f"{M[1]}/mapped", b"old")
    same(os.WTERMSIG(os.waitpid(Child(look).pid, 0)[1]), signal.SIGBUS)


def a_file_with_a_thousand_faults_keeps_no_other_mapped():
    """The warden can't go round them all, and ends the mount."""

    def fault():
        mapping = mmap.mmap(os.open(f"{M[0]}/busy", os.O_RDWR), 0)
        mapping.madvise(mmap.MADV_RANDOM), mapping[-1]
        address, into = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.create_string_buffer(1)
        pause(pid)
        for at in range(0, size, 8 * mmap.PAGESIZE):
            threading.Thread(target=ctypes.memmove, args=(into, address + at, 1)).start()
        signal.pause()

    pid, size = pid_of("node-0"), 8000 * mmap.PAGESIZE
    write(f"{M[0]}/mapped", b"old"), write(f"{M[0]}/busy", b"o" * size)
    os.fsync(file := os.open(f"{M[0]}/mapped", os.O_RDONLY))
    mapping = mmap.mmap(file, 3, prot=mmap.PROT_READ)
    same(mapping[:], b"old")
    faulting = Child(fault)
    try:
        eventually(lambda: not is_resident(f"{M[0]}/mapped"))
    finally:
        os.kill(pid, signal.SIGKILL), faulting.kill()


def a_node_that_is_stopped_leaves_no_page_mapped():
    """So many that dropping them takes longer than leaving."""
    paths, pid = [f"{M[0]}/{number}" for number in range(400)], pid_of("node-0")
    for path in paths:
        write(path, b"o" * 64 * mmap.PAGESIZE)
    mappings = [mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ) for path in paths]
    same({mapping[:].strip(b"o") for mapping in mappings}, {b""})
    ended = os.pidfd_open(pid)
    os.kill(pid, signal.SIGTERM)
    select.select([ended], [], [])
    areas = re.findall(rb" r--s .*\n(?:.*\n)*?Rss: *(\d+)", read("/proc/self/smaps"))
    assert areas.count(b"0") >= len(paths), f"only {areas.count(b'0')} mappings are empty"


def a_node_whose_warden_is_killed_saves_all_and_leaves_no_page_mapped():
    path, node = f"{M[0]}/mapped", pid_of("node-0")
    write(path, b"unsynced")
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    same((mapping[:], is_resident(path)), (b"unsynced", True))
    ended = os.pidfd_open(node)
    (warden,) = (int(pid) for pid in os.listdir("/proc") if pid.isdigit() and parent_of(pid) == node)
    os.kill(warden, signal.SIGKILL)
    eventually(lambda: select.select([ended], [], [], 0)[0])
    same((is_resident(path), outcome(lambda: os.listdir(M[0])), read(f"{M[1]}/mapped")), (False, "failed", b"unsynced"))


def a_node_that_slept_through_a_chown_learns_of_it():
    def may_chmod(file):
        with user(1002):
            return outcome(lambda: os.chmod(file, 0o600)) is None

    write(f"{M[0]}/file"), write(f"{M[0]}/held")
    held = f"/proc/self/fd/{os.open(f'{M[0]}/held', os.O_PATH)}"
    file, pid = os.open(f"{M[0]}/file", os.O_RDONLY), pid_of("node-0")
    leader = next(process["pid"] for process in processes() if process["leader"])
    os.fsync(file), os.stat(file)
    pause(pid)
    os.chown(f"{M[1]}/file", 1002, 1002), os.chown(f"{M[1]}/held", 1002, 1002)
    # The notice goes with the leader, if the next has fenced the node by the time that it wakes.
    os.kill(leader, signal.SIGKILL)
    write(f"{M[1]}/other")
    os.kill(pid, signal.SIGCONT)
    eventually(lambda: may_chmod(file))
    eventually(lambda: may_chmod(held))


def a_paused_node_does_not_let_a_former_owner_touch_a_file():
    """Its kernel passes the calls on, as the owner's. The last two are allowed for other reasons."""
    files, pid = {}, pid_of("node-0")
    for name in ("plain", "group", "acl"):
        write(f"{M[0]}/{name}"), os.chown(f"{M[0]}/{name}", 1001, 7), os.chmod(f"{M[0]}/{name}", 0o644)
        files[name] = os.open(f"{M[0]}/{name}", os.O_RDONLY)
    os.chmod(files["group"], 0o664), setfacl("-m", "u:1001:w", f"{M[0]}/acl")
    os.fsync(files["plain"])
    pause(pid)
    for name in files:
        os.chown(f"{M[1]}/{name}", 1002, 7)

    def touch(file):
        """As another user, on this thread alone."""
        libc.setfsgid(1001), libc.setfsuid(1001)
        return os.utime(file)

    os.setgroups([7])
    calls = {name: lambda file=file: touch(file) for name, file in files.items()}
    same(ask_then_resume(pid, calls), {"plain": "failed", "group": None, "acl": None})


def a_node_that_is_cut_off_takes_back_mapped_pages():
    path, server = f"{M[0]}/mapped", pid_of("server-0")
    write(path, b"old")
    file = os.open(path, os.O_RDONLY)
    os.fsync(file)
    mapping = mmap.mmap(file, 3, prot=mmap.PROT_READ)
    same((mapping[:], is_resident(path)), (b"old", True))
    # For all that the node can tell, another leader is about to hand on its locks.
    pause(server)
    eventually(lambda: not is_resident(path))
    os.kill(server, signal.SIGCONT)
    same(mapping[:], b"old")
    os.pwrite(os.open(f"{M[1]}/mapped", os.O_WRONLY), b"new", 0)
    same(mapping[:], b"new")


def a_page_that_is_read_again_as_the_lease_ends_goes_too():
    """The warden drops it once, a little early, so the node must not bring it back."""
    path, node, server, into = f"{M[0]}/mapped", pid_of("node-0"), pid_of("server-0"), ctypes.create_string_buffer(3)
    write(path, b"old")
    os.fsync(file := os.open(path, os.O_RDWR))
    mapping = mmap.mmap(file, 3)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    same(mapping[:], b"old")
    pause(server)
    eventually(lambda: not is_resident(path))
    with ThreadPoolExecutor(1) as pool:
        try:
            wait([pool.submit(ctypes.memmove, into, address, 3)], timeout=5)
            pause(node)
            eventually(lambda: not is_resident(path))
        finally:
            os.kill(server, signal.SIGCONT), os.kill(node, signal.SIGCONT)
    same(into.raw, b"old")


def a_node_that_is_slow_to_leave_spares_the_next_mount():
    """That often has the device number which the last one has just given up."""
    old, server = pid_of("node-0"), pid_of("server-0")
    ended = os.pidfd_open(old)
    pause(server)
    checked(libc.umount(M[0].encode()))
    pause(old)
    os.kill(server, signal.SIGCONT)
    new = os.pidfd_open(int(shoal("mount", M[0], "--background", "--config", "D/shoal.toml", "--log-file", "new.log")))
    os.kill(old, signal.SIGCONT)
    select.select([ended], [], [])
    write(f"{M[0]}/file", b"kept")
    same(read(f"{M[1]}/file"), b"kept")
    signal.pidfd_send_signal(new, signal.SIGTERM)
    select.select([new], [], [])


def parent_of(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return int(read(f"/proc/{pid}/stat").rsplit(b")", 1)[1].split()[1])


def a_page_that_waits_for_the_store_keeps_no_other_cached(asked_ahead=()):
    """Pages are dropped in order, and the kernel can't drop one that is being filled. The warden mustn't help:
    it wouldn't if the node could still renew its lease."""

    def is_cached(page):
        checked(libc.mincore(ctypes.c_void_p(address + page * mmap.PAGESIZE), 1, found := ctypes.create_string_buffer(1)))
        return found.raw[0] & 1

    def fill():
        for page in asked_ahead:
            libc.madvise(ctypes.c_void_p(address + page * mmap.PAGESIZE), mmap.PAGESIZE, mmap.MADV_WILLNEED)
        ctypes.memmove(into, address + slow, 1)

    store, node, into = pid_of("store-0"), pid_of("node-0"), ctypes.create_string_buffer(1)
    (warden,) = (int(pid) for pid in os.listdir("/proc") if pid.isdigit() and parent_of(pid) == node)
    write(f"{M[1]}/mapped", content := os.urandom(9001 * mmap.PAGESIZE))
    mapping = mmap.mmap(os.open(f"{M[0]}/mapped", os.O_RDWR), 0)
    mapping.madvise(mmap.MADV_RANDOM)
    address, slow = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), 1000 * mmap.PAGESIZE
    others = 0, 1501, 9000
    for page in others:
        same((mapping[page * mmap.PAGESIZE], is_cached(page), is_cached(1000)), (content[page * mmap.PAGESIZE], 1, 0))
    pause(warden), pause(store)
    with ThreadPoolExecutor(1) as pool:
        try:
            filling = pool.submit(fill)
            eventually(lambda: not any(map(is_cached, others)))
            assert not filling.done()
        finally:
            os.kill(warden, signal.SIGCONT), os.kill(store, signal.SIGCONT)
    same(into.raw[0], content[slow])


def nor_do_more_pages_than_the_kernel_would_ask_for_at_once():
    a_page_that_waits_for_the_store_keeps_no_other_cached(range(500, 8500, 4))


def a_file_that_was_freed_behind_a_fence_fails_every_call_and_no_other_does():
    here, there, pid = M[0], M[1], pid_of("node-0")
    named, ours, theirs = (os.open(f"{here}/{name}", os.O_CREAT | os.O_RDWR) for name in ("named", "ours", "theirs"))
    unnamed = os.open(here, os.O_TMPFILE | os.O_RDWR)
    for file in named, ours, theirs, unnamed:
        os.write(file, b"x" * 6000)
    os.unlink(f"{here}/ours"), os.fsync(named)
    # In a process of its own, which has none of these files to close.
    def free():
        inodes = status()["inodes"]
        pause(pid)
        os.unlink(f"{there}/theirs")
        # The files are kept for as long as the warden is heard.
        os.kill(warden := int(subprocess.check_output(["pgrep", "-P", str(pid)])), signal.SIGSTOP)
        # Those that it left nameless itself then outlast `absence_timeout`.
        time.sleep(10)
        kept = status()
        same([node["name"] for node in kept["absent"]], ["node-0"])
        assert kept["inodes"] >= inodes - 1, kept["inodes"]
        # A mount in its name frees them as an eviction would, but lets it come back.
        os.mkdir("again")
        flags = "--name", "node-0", "--background", "--config", "D/shoal.toml", "--log-file", "again.log"
        again = os.pidfd_open(int(shoal("mount", "again", *flags)))
        eventually(lambda: status()["inodes"] == inodes - 3)
        subprocess.run(["umount", "again"], check=True), select.select([again], [], [])
        os.kill(warden, signal.SIGCONT), os.kill(pid, signal.SIGCONT)

    Child(free).result()
    calls = os.fsync, os.fdatasync, lambda file: os.pread(file, 1, 0), lambda file: os.write(file, b"y")
    same([[outcome(lambda: call(file)) for call in calls] for file in (ours, theirs, unnamed)], [["failed"] * 4] * 3)
    os.write(named, b"y"), os.fsync(named)
    same(read(f"{there}/named"), b"x" * 6000 + b"y")


def a_node_that_lost_changes_fails_every_form_of_sync():
    def syncfs():
        if ctypes.CDLL(None).syncfs(directory) != 0:
            raise OSError

    here, pid = M[0], pid_of("node-0")
    write(f"{here}/file", b"synced")
    # A file each, or all but the first would wait for the kernel's lock on it.
    a, b, c = (os.open(f"{here}/{name}", os.O_CREAT | os.O_WRONLY | os.O_SYNC) for name in "abc")
    directory = os.open(here, os.O_DIRECTORY)
    forms = {
        "fsync": lambda: os.fsync(a),
        "fdatasync": lambda: os.fdatasync(b),
        "O_SYNC": lambda: os.write(c, b"x"),
        "directory": lambda: os.fsync(directory),
        "syncfs": syncfs,
    }
    same([outcome(form) for form in forms.values()], [None, None, 1, None, None])

    write(f"{here}/file", b"never synced")
    pause(pid)
    same(read(f"{M[1]}/file"), b"synced")
    # Before it can know that it was fenced, when it is dead, and when it has been replaced.
    refusals = dict.fromkeys(forms, "failed")
    same(ask_then_resume(pid, forms), refusals)
    eventually(lambda: not any(process["alive"] for process in processes() if process["pid"] == pid))
    same({name: outcome(form) for name, form in forms.items()}, refusals)
    shoal("restart", "--dir", "D", "node-0")
    same({name: outcome(form) for name, form in forms.items()}, refusals)
    same(read(f"{here}/file"), b"synced")
