"""Programs under `shoal run`. A child begins with no ring, and so sees what the kernel does."""

import collections
import fcntl
import itertools
import mmap
import random
import re
import resource
import select
import socket
import stat
import struct
import threading

from cluster import *
from shuffle import SEED, describe

NEW = os.O_CREAT | os.O_EXCL | os.O_RDWR
serials = itertools.count()


class Plain(ctypes.CDLL):
    """The C library's own functions, found without the preloaded library's knowing. It would stand aside."""

    def __getitem__(self, name):
        address, text = ctypes.c_void_p, ctypes.c_char_p
        dlvsym = ctypes.CFUNCTYPE(address, address, text, text)(("dlvsym", ctypes.CDLL(None)))
        dlsym = ctypes.CFUNCTYPE(address, address, text)(dlvsym(None, b"dlsym", b"GLIBC_2.2.5"))
        return self._FuncPtr(dlsym(self._handle, name.encode()))


plain = Plain("libc.so.6", use_errno=True)


def is_placeholder(fd):
    return bool(plain.fcntl(fd, fcntl.F_GETFL) & os.O_PATH)


def fast(directory, mode=0o644):
    """A descriptor and a path of a new file that was made through the ring."""
    for _ in range(2000):
        path = f"{directory}/{os.getpid()}-{next(serials):08}"
        if is_placeholder(fd := os.open(path, NEW, mode)):
            return fd, path
        os.close(fd)
    raise AssertionError("no file went through the ring")


def directory(name, mode=0o777):
    os.mkdir(path := f"{M[0]}/{name}")
    os.chmod(path, mode)
    return path


def there(path):
    return path.replace(M[0], M[1])


def become(uid):
    """Without the library's knowing, as if the process had been started so."""
    for result in plain.setgroups(0, None), plain.setresgid(uid, uid, uid), plain.setresuid(uid, uid, uid):
        checked(result)
    plain.prctl(4, 1)  # PR_SET_DUMPABLE


def as_user(uid, function):
    return Child(lambda: become(uid) or function()).result()


def whole(found):
    return [getattr(found, name) for name in dir(found) if name.startswith("st_") and name != "st_dev"]


def random_calls_give_what_a_local_directory_does():
    def play(uid):
        dice, taken, history = random.Random(SEED + uid), collections.Counter(), collections.deque(maxlen=20)
        roots, fds, names = [f"{M[0]}/{uid}", os.path.abspath(f"{uid}")], [[-1] * 3, [-1] * 3], ["a"]
        for step in range(6000):
            slot, mode = dice.randrange(3), dice.choice([0o644, 0o666, 0o600, 0o755, 0o444, 0o200, 0o4755])
            offset, length = [dice.randrange(dice.choice([9, 9, 600, 9000, 300_000])) for _ in range(2)]
            data, new, old = dice.randbytes(length), f"/{dice.random()}", "/" + dice.choice(names[-2:])
            key, owner = dice.choice(["user.a", "user.b", "user.tag.c", "user.tag.d", "user."]), dice.choice([-1, uid, 7])
            flags = dice.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]) | dice.choice([0, os.O_EXCL, os.O_TRUNC, os.O_CLOEXEC])

            def reopen(path, flags, fds):
                fd = os.open(path, flags, mode)
                fds[slot] < 0 or os.close(fds[slot])
                fds[slot] = fd

            def facts(found):
                return oct(found.st_mode), found.st_uid, found.st_gid, found.st_size, found.st_nlink, found.st_mtime_ns == offset

            usual = {
                "create": lambda root, fds: reopen(root + new, flags | os.O_CREAT, fds),
                "mknod": lambda root, _: os.mknod(root + new, mode),
                "reopen": lambda root, fds: reopen(root + old, flags & ~os.O_EXCL, fds),
                "rename": lambda root, _: os.rename(root + old, root + new),
                "write": lambda _, fds: os.write(fds[slot], data),
                "pwrite": lambda _, fds: os.pwrite(fds[slot], data, offset),
                "seek": lambda _, fds: os.lseek(fds[slot], offset - 5, length % 3),
                "fstat": lambda _, fds: facts(os.fstat(fds[slot])),
                "stat": lambda root, _: facts(os.stat(root + (old if slot else new))),
                "fchmod": lambda _, fds: os.chmod(fds[slot], mode),
                "chmod": lambda root, _: os.chmod(root + old, mode),
                "fchown": lambda _, fds: os.chown(fds[slot], owner, -1),
                "chown": lambda root, _: os.chown(root + old, -1, owner),
                "futimens": lambda _, fds: os.utime(fds[slot], ns=(length, offset)),
                "utime": lambda root, _: os.utime(root + old, ns=(-length, offset)),
                "fsetxattr": lambda _, fds: os.setxattr(fds[slot], key, data[:600], slot),
                "setxattr": lambda root, _: os.setxattr(root + old, key, data[:600]),
                "listxattr": lambda root, _: sorted(os.listxattr(root + old)),
            }
            rare = {
                "recreate": lambda root, fds: reopen(root + old, flags | os.O_CREAT, fds),
                "replace": lambda root, _: os.rename(root + old, f"{root}/{names[-3:][0]}"),
                "unlink": lambda root, _: os.unlink(root + old),
                "read": lambda _, fds: os.read(fds[slot], length),
                "truncate": lambda _, fds: os.ftruncate(fds[slot], offset),
                "umask": lambda *_: os.umask([0, 0o22, 0o77][slot]) * 0,
            }
            kind = dice.choice([*usual, "create", "create"] * 4 + [*rare])
            outcomes = []
            for root, own in zip(roots, fds):
                try:
                    outcomes.append(("ok", (usual | rare)[kind](root, own)))
                except OSError as error:
                    outcomes.append((errno.errorcode[error.errno], None))
            history.append(f"{kind} {old} {new} {slot=} {flags=:o} {mode=:o} {key} {owner=} {offset=} {length=}: {outcomes}")
            assert outcomes[0] == outcomes[1], "\n".join(history)
            names += [new[1:]] * (kind in ("create", "mknod", "rename") and outcomes[0][0] == "ok")
            if fds[0][slot] >= 0 and is_placeholder(fds[0][slot]) and outcomes[0][0] == "ok":
                taken[kind] += 1
                if step % 20 == 0:
                    # The library's answer, and then the mount's, to the nanosecond.
                    said = whole(os.fstat(fds[0][slot]))
                    fcntl.fcntl(fds[0][slot], fcntl.F_GETFL)
                    same(said, whole(os.fstat(fds[0][slot])))
        assert all(taken[kind] for kind in usual), taken

    for uid in 0, 1001:
        for root in f"{M[0]}/{uid}", f"{uid}":
            os.mkdir(root), os.chown(root, uid, uid)
        as_user(uid, lambda: play(uid))
        same(sorted(os.listdir(f"{M[1]}/{uid}")), sorted(os.listdir(f"{uid}")))
        for name in os.listdir(f"{uid}"):
            same(describe(f"{M[1]}/{uid}/{name}"), describe(f"{uid}/{name}"))


def every_call_counts_though_the_program_is_killed_or_stopped():
    def half_made(how):
        fd, path = fast(top)
        os.write(fd, b"half"), os.setxattr(fd, "user.tag.state", b"half"), os.rename(path, f"{top}/z{how}")
        os.kill(os.getpid(), how)

    top = directory("top")
    for how in signal.SIGKILL, signal.SIGSTOP:
        os.waitpid((child := Child(half_made, how)).pid, os.WUNTRACED)
        assert f"top/z{how}" in shoal("search", M[0], "state=half").split()
        same(read(there(f"{top}/z{how}")), b"half")
    # A file that only a dead program had open goes with it.
    inodes = os.statvfs(M[0]).f_files - os.statvfs(M[0]).f_ffree
    os.unlink(f"{top}/z{how}"), child.kill()
    eventually(lambda: (usage := os.statvfs(M[0])).f_files - usage.f_ffree == inodes - 1)


def each_name_has_one_maker_however_programs_are_stopped():
    def race(mount, order):
        made, through_ring = [], 0
        for number in range(6000):
            path = f"{order[number // 500 % 2]}/{number:05}"
            with contextlib.suppress(FileExistsError):
                fd = os.open(f"{mount}/{path}", NEW)
                through_ring += is_placeholder(fd)
                os.write(fd, b"%d" % os.getpid()), os.close(fd), made.append(path)
        write(f"{os.getpid()}.done")
        return made, through_ring

    directory("a"), directory("b")
    racers, dice = [Child(race, M[node], order) for node in (0, 0, 1) for order in ("ab", "ba")], random.Random(SEED)
    while running := [racer for racer in racers if not os.path.exists(f"{racer.pid}.done")]:
        os.kill(pid := dice.choice(running).pid, signal.SIGSTOP)
        # This recalls all that it holds, and can't wait for it.
        os.listdir(f"{dice.choice(M)}/{dice.choice('ab')}"), time.sleep(0.02)
        os.kill(pid, signal.SIGCONT), time.sleep(0.02)
    results = {racer.pid: racer.result() for racer in racers}
    same(sorted(path for made, _ in results.values() for path in made), [f"{d}/{n:05}" for d in "ab" for n in range(6000)])
    assert sum(through_ring for _, through_ring in results.values()) > 0
    for pid, (made, _) in results.items():
        same({read(f"{M[1]}/{path}") for path in made[::7]} - {b"%d" % pid}, set())


def the_kernel_keeps_nothing_that_a_ring_changes():
    def kernel_stat(path):
        found = (ctypes.c_int64 * 18)()
        return plain.stat(path.encode(), found) == 0 and found[11] * 10**9 + found[12]

    top = directory("top")
    early = f"{top}/early"
    assert not kernel_stat(early) and kernel_stat(top)
    for number in range(20):
        os.close(fast(top)[0])
        before, path = kernel_stat(top), f"{top}/new{number}"
        assert not kernel_stat(path) and path not in os.listdir(top)
        write(path)
        assert kernel_stat(top) > before and kernel_stat(path) and f"new{number}" in os.listdir(top)
    write(early)
    assert kernel_stat(early)

    # A path is followed afresh for every file.
    other = directory("other")
    os.symlink("top", link := f"{M[0]}/link")
    os.close(fast(other)[0]), os.close(fast(link)[0])
    os.unlink(link), os.symlink("other", link), write(f"{link}/through-link")
    os.close(fast(top)[0]), os.rename(there(top), there(f"{top}-moved"))
    with fails("ENOENT"):
        write(f"{top}/lost")
    assert os.path.exists(there(f"{other}/through-link"))

    # A name that the mount has made, and one that another node has.
    for maker in other, there(other):
        os.close(fast(other)[0]), os.mkdir(f"{maker}/z{len(maker)}{maker == other}")
        with fails("EEXIST"):
            os.open(f"{other}/z{len(maker)}{maker == other}", NEW)


def series(top):
    """Long enough for the library to follow this path by itself."""
    os.makedirs(top, exist_ok=True)
    for _ in range(50):
        os.close(fast(top)[0])


def a_long_series_of_files_needs_no_request():
    def waits():
        return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw

    def descriptors():
        return {number for number in range(4096) if plain.fcntl(number, fcntl.F_GETFD) >= 0}

    os.chdir(M[0])
    own = descriptors()
    for top in f"{M[0]}/a/b/c/d", "./e//f/g":
        series(top)
        before = waits()
        for number in range(300):
            write(path := f"{top}/z{number}", b"x"), os.chmod(path, 0o600), os.setxattr(path, "user.a", b"1")
        assert waits() - before < 300, waits() - before
        same(read(f"{there(os.path.abspath(top))}/z299"), b"x")
    fd, path = fast(top)
    os.fsync(fd), same(os.readlink(f"/proc/self/fd/{fd}"), os.path.abspath(path)), os.close(fd)
    # What it keeps meanwhile gives way to the program.
    series(top)
    with fails("EBADF"):
        os.close(min(descriptors() - own))
    same(descriptors(), own)


def a_path_that_the_library_follows_obeys_every_change():
    def after(change, error):
        series(deep := f"{(above := f'{top}/{os.getpid()}-{next(serials)}')}/b/c")
        change(above)
        with fails(error):
            write(f"{deep}/z")

    def closed_or_moved():
        shut = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 7, 7, 4, 7, -1, 16, 7, -1, 32, 7, -1)
        for where in str, there:
            after(lambda it: os.chmod(where(it), 0o600), "EACCES")
            after(lambda it: os.setxattr(where(it), "system.posix_acl_access", shut), "EACCES")
            after(lambda it: os.rename(where(it), where(f"{it}-moved")), "ENOENT")
            after(lambda it: os.rename(where(f"{it}/b/c"), where(f"{it}/c")), "ENOENT")

    def covered():
        checked(plain.unshare(0x20000)), checked(plain.mount(None, b"/", None, 1 << 18 | 1 << 14, None))
        after(lambda it: checked(plain.mount(b"none", it.encode(), b"tmpfs", 0, None)), "ENOENT")
        after(lambda _: checked(plain.mount(None, M[0].encode(), None, 32 | 4096 | 1, None)), "EROFS")

    top = directory("top")
    as_user(1001, closed_or_moved), Child(covered).result()
    os.symlink(top, "link"), series("link/linked"), os.unlink("link")
    with fails("ENOENT"):
        write("link/linked/z")


def a_descriptor_becomes_real_wherever_its_file_has_gone():
    def through_socket(fd):
        ours, theirs = socket.socketpair()
        socket.send_fds(ours, [b"x"], [fd])
        os.write(socket.recv_fds(theirs, 1, 1)[1][0], b"2")

    def forked(fd):
        if (pid := os.fork()) == 0:
            os._exit(os.write(fd, b"2") - 1)
        same(os.waitpid(pid, 0)[1], 0)

    def at_the_limit(fd):
        hoard = []
        with fails("EMFILE"):
            while True:
                hoard.append(plain.dup(0))
                checked(hoard[-1])
        os.fsync(fd), os.write(fd, b"2"), [os.close(it) for it in hoard[:-1]]

    uses = [
        forked,
        through_socket,
        at_the_limit,
        lambda fd: os.write(os.dup(fd), b"2"),
        lambda fd: subprocess.run(["printf", "2"], stdout=fd, check=True),
        lambda fd: fcntl.flock(fd, fcntl.LOCK_EX) or os.write(fd, b"2"),
        lambda fd: same(mmap.mmap(fd, 1)[:], b"1") or os.write(fd, b"2"),
        lambda fd: same(select.select([], [fd], [], 0)[1], [fd]) or os.writev(fd, [b"2"]),
        lambda fd: same(stat.S_ISREG(os.stat(f"/proc/self/fd/{fd}").st_mode), True) or os.write(fd, b"2"),
    ]
    fates = [
        lambda path: None,
        lambda path: os.rename(there(path), there(path) + ".moved") or os.mkfifo(there(path)),
        lambda path: os.unlink(there(path)),
        lambda path: os.chmod(there(path), 0) or os.chmod(there(os.path.dirname(path)), 0),
        lambda path: [os.unlink(it.path) for it in os.scandir(os.path.dirname(path))] and os.rmdir(os.path.dirname(path)),
    ]

    def try_all():
        resource.setrlimit(resource.RLIMIT_NOFILE, (200, 400))
        for number, (use, fate) in enumerate(itertools.product(uses, fates)):
            fd, path = fast(directory(f"top/{number}"))
            os.write(fd, b"1"), fate(path), use(fd), os.write(fd, b"3")
            same((os.pread(fd, 9, 0), os.get_inheritable(fd), os.get_blocking(fd)), (b"123", False, True))
            fate is not fates[0] or same(os.readlink(f"/proc/self/fd/{fd}"), path)
            os.close(fd)

    directory("top")
    as_user(1001, try_all)


def a_call_that_goes_past_the_library_changes_nothing():
    def facts(path):
        return [getattr(os.stat(there(path)), name) for name in ("st_uid", "st_gid", "st_mode", "st_mtime_ns")]

    empty_path, top = 0x1000, directory("top")
    fd, _ = fast(top)
    before, found = facts(top), (ctypes.c_int64 * 18)()
    for call in lambda: plain.fchownat(fd, b"", 7, 7, empty_path), lambda: plain.utimensat(fd, b"", None, empty_path):
        with fails("EPERM"):
            checked(call())
    assert plain.fstat(fd, found) < 0 or found[0] != os.stat(top).st_dev
    same(facts(top), before)
    os.close(fd)

    # The descriptor that the library keeps beside a placeholder goes with it, and gives way to the program.
    def descriptors():
        return {number for number in range(4096) if plain.fcntl(number, fcntl.F_GETFD) >= 0}

    def close_it(anchor):
        with fails("EBADF"):
            os.close(anchor)

    def take_it_unseen(anchor):
        return plain.dup2(0, anchor)

    for use in lambda _: None, close_it, lambda anchor: os.dup2(0, anchor), take_it_unseen:
        before = descriptors()
        fd, path = fast(top)
        (anchor,) = descriptors() - before - {fd}
        os.write(fd, b"1")
        taken = use(anchor)
        os.write(fd, b"2"), use is take_it_unseen and os.fsync(fd), os.close(fd)
        same((descriptors() - before, read(there(path))), ({taken} - {None}, b"12"))
        taken and os.close(taken)


def a_look_that_goes_past_the_library_is_refused_and_not_misled():
    top, found = directory("top"), (ctypes.c_int64 * 32)()
    for user in 0, 1001:

        def look():
            fd, _ = fast(top)
            link, empty_path, basic = b"/proc/self/fd/%d" % fd, 0x1000, 0x7FF
            assert plain.fstat(fd, found) < 0 and plain.statx(fd, b"", empty_path, basic, found) < 0
            assert plain.stat(link, found) < 0 and plain.open(link, os.O_RDONLY) < 0 and plain.fchdir(fd) < 0
            assert plain.openat(fd, b"status", os.O_RDONLY) < 0 and plain.getxattr(link, b"security.a", found, 8) < 0
            assert plain.linkat(-100, link, -100, f"{top}/link".encode(), 0x400) < 0
            assert plain.setxattr(link, b"trusted.a", b"", 0, 0) < 0 and is_placeholder(fd)

        as_user(user, look)


def a_program_that_begins_under_a_filter_of_its_own_makes_no_call_of_the_librarys():
    def confined():
        load, equals, give, kill, allow = 0x20, 0x15, 0x06, 0x80000000, 0x7FFF0000
        statx, setxattr, socket_call = 332, 188, 41
        rules = [(load, 0, 0, 0)]
        for call in statx, setxattr, socket_call:
            rules += [(equals, 0, 1, call), (give, 0, 0, kill)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules + [(give, 0, 0, allow)]))
        checked(plain.prctl(38, 1, 0, 0, 0))  # PR_SET_NO_NEW_PRIVS
        checked(plain.prctl(22, 2, struct.pack("HP", len(rules) + 1, ctypes.addressof(code))))  # PR_SET_SECCOMP
        return subprocess.run(["/bin/sh", "-c", "for name in 1 2 3 4 5; do echo >$name; done"], cwd=top).returncode

    top = directory("top")
    same((Child(confined).result(), len(os.listdir(there(top)))), (0, 5))


def a_mount_that_is_made_read_only_ends_its_leases():
    def remount(how):
        checked(plain.mount(None, M[0].encode(), None, 32 | how, None))

    def refuses_soon():
        # A lease that is left alone lasts for more calls than this, unless it is idle or ten seconds old.
        for _ in range(300):
            try:
                os.mknod(f"{top}/{os.getpid()}-{next(serials):08}"), time.sleep(0.01)
            except OSError as error:
                return error.errno == errno.EROFS

    def inside():
        read_only, bind = 1, 4096
        checked(plain.unshare(0x20000)), checked(plain.mount(None, b"/", None, 1 << 18 | 1 << 14, None))
        for _ in range(3):
            os.close(fast(top)[0]), remount(bind | read_only)
            assert refuses_soon()
            remount(bind)

    top = directory("top")
    Child(inside).result()


def a_mount_that_is_made_read_only_takes_no_further_call():
    def remount(how):
        checked(plain.mount(None, M[0].encode(), None, 32 | 4096 | how, None))

    def inside():
        checked(plain.unshare(0x20000)), checked(plain.mount(None, b"/", None, 1 << 18 | 1 << 14, None))
        handle = os.open(top, os.O_PATH)
        calls = [
            lambda name: os.mknod(f"{name}-new", dir_fd=handle),
            lambda name: os.open(f"{name}-new", NEW, dir_fd=handle),
            lambda name: os.open(name, os.O_WRONLY, dir_fd=handle),
            lambda name: os.chmod(name, 0, dir_fd=handle),
            lambda name: os.rename(name, f"{name}-new", src_dir_fd=handle, dst_dir_fd=handle),
        ]
        for call in calls * 10:
            fd, path = fast(top)
            os.close(fd), remount(1)
            with fails("EROFS"):
                call(os.path.basename(path))
            remount(0)

    top = directory("top")
    Child(inside).result()


def the_library_calls_no_hook_of_its_own_and_no_old_form_of_a_function():
    source = os.path.join(os.path.dirname(__file__), "preload_spy.c")
    subprocess.run(["cc", "-O", "-w", "-rdynamic", "-o", "program", source], check=True)
    subprocess.run([os.path.abspath("program")], cwd=directory("top"), check=True)

    def forms(file):
        """The addresses of each function that a library gives out."""
        found = collections.defaultdict(set)
        for line in subprocess.check_output(["nm", "-D", "--defined-only", file], text=True).splitlines():
            found[line.split()[2].split("@")[0]].add(line.split()[0])
        return found

    # A new hook on a function with two forms must be added to `NEWER`, in `preload/entry.rs`, and here.
    files = read("/proc/self/maps").decode().split()
    ours, theirs = (forms(next(it for it in files if it.endswith(name))) for name in ("_preload.so", "/libc.so.6"))
    known = {"realpath", "posix_spawn", "posix_spawnp", "lio_listio", "lio_listio64"}
    same({name for name in ours if len(theirs[name]) > 1} - known, set())


def streams_signals_threads_and_bad_pointers():
    source = os.path.join(os.path.dirname(__file__), "preload.c")
    subprocess.run(["cc", "-O", "-w", "-pthread", "-o", "program", source], check=True)
    subprocess.run([os.path.abspath("program")], cwd=directory("top"), check=True)


def permissions_and_limits_are_the_kernels():
    def is_refused(path, error):
        with fails(error):
            write(f"{path}/refused")

    def after_a_chmod():
        os.close(fast(top := directory("top/own"))[0])
        os.chmod(there(top), 0o555), is_refused(top, "EACCES")
        os.chmod(top, 0o777), os.close(fast(top)[0])
        os.chmod(there(f"{M[0]}/top"), 0), is_refused(top, "EACCES")

    def after_a_change_of_user():
        os.close(fast(top := directory("private", 0o755))[0])
        with user(1001):
            is_refused(top, "EACCES")

    def through_a_read_only_mount():
        checked(plain.unshare(0x20000)), checked(plain.mount(None, b"/", None, 1 << 18 | 1 << 14, None))
        os.mkdir("view"), subprocess.run(["mount", "-o", "bind,ro", top := directory("bound"), "view"], check=True)
        for _ in range(5):
            os.close(fast(top)[0]), is_refused("view", "EROFS")

    def under_a_limit_on_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        fd, _ = fast(top := directory("limited"))
        resource.setrlimit(resource.RLIMIT_FSIZE, (2, 2))
        same({os.write(it, b"four") for it in [fd] + [os.open(f"{top}/z{i}", NEW) for i in range(5)]}, {2})

    def with_what_a_directory_imposes():
        os.chown(top := directory("imposing"), 0, 77), os.chmod(top, 0o2777)
        for mask in 0o22, 0o77:
            os.umask(mask), write(f"{top}/{mask}")
            same(os.stat(there(f"{top}/{mask}")).st_mode & 0o777, 0o666 & ~mask)
            found = os.stat(there(fast(top, 0o666)[1]))
            same((found.st_gid, found.st_mode & 0o777), (77, 0o666 & ~mask))
        fast(top), setfacl("-dm", "u:1001:rw", there(top))
        for number in range(5):
            write(f"{top}/z{number}"), os.getxattr(f"{top}/z{number}", "system.posix_acl_access")

    os.chown(directory("top"), 1001, 1001)
    as_user(1001, after_a_chmod)
    for case in after_a_change_of_user, through_a_read_only_mount, under_a_limit_on_size, with_what_a_directory_imposes:
        Child(case).result()


def nothing_is_taken_for_a_node_that_is_dead_or_past_its_lease():
    top, pid = directory("top"), pid_of("node-0")
    os.fsync(fd := fast(top)[0]), os.close(fd)
    fd, path = fast(top)
    os.write(fd, b"unsynced"), pause(pid)
    # This waits until the node has been fenced, and shows that the name is free.
    write(there(path), b"another's")
    outcome = []
    writer = threading.Thread(target=lambda: outcome.append(libc.write(fd, b"late", 4)))
    writer.start()
    eventually(lambda: outcome or b"fuse" in read(f"/proc/self/task/{writer.native_id}/stack"))
    os.kill(pid, signal.SIGCONT), writer.join()
    same(outcome, [-1])
    same(libc.close(fd), -1), eventually(lambda: not next(it for it in processes() if it["name"] == "node-0")["alive"])
    shoal("restart", "--dir", "D", "node-0")
    same(read(path), b"another's")

    pid, handle = pid_of("node-0"), os.open(top, os.O_PATH)
    ended, (fd, path) = os.pidfd_open(pid), fast(top)
    os.kill(pid, signal.SIGKILL), select.select([ended], [], [])
    assert is_placeholder(fd) and libc.write(fd, b"late", 4) < 0 and libc.fsync(fd) < 0 and libc.openat(handle, b"z", NEW, 0o644) < 0
    same(libc.close(fd), -1), os.close(handle), shoal("restart", "--dir", "D", "node-0")
    fd, path = fast(top)
    os.write(fd, b"anew"), os.fsync(fd)
    same(read(there(path)), b"anew")


def what_survives_a_crash_is_a_prefix_across_rings():
    def take_turns(first):
        with contextlib.suppress(OSError):
            for number in itertools.count(first, 2):
                while turn[0] != first:
                    os.sched_yield()
                    if turn[0] == 9:
                        return
                write(f"{tops[first]}/{number:08}", b"x")
                turn[0] = 1 - first
        turn[0] = 9

    tops, turn, pid = [directory("even"), directory("odd")], mmap.mmap(-1, 1), pid_of("node-0")
    takers = [Child(take_turns, first) for first in (0, 1)]
    handle = os.open(M[0], os.O_RDONLY)
    while len(os.listdir(tops[0])) < 300:
        [os.fsync(handle) for _ in range(20)]
    [os.fsync(handle) for _ in range(20)], os.kill(pid, signal.SIGKILL), [taker.result() for taker in takers]
    kept = sorted(int(name) for top in tops for name in os.listdir(there(top)))
    same(kept, list(range(max(len(kept), 599))))


def a_full_volume_refuses_the_call_that_does_not_fit():
    top, written = directory("top"), {}
    os.close(fast(top)[0])
    with fails("ENOSPC"):
        for number in itertools.count():
            fd = os.open(path := f"{top}/z{number:06}", NEW)
            written[path] = 0
            written[path] = os.write(fd, b"%06d" % number * 10_000)
            os.close(fd)
    os.fsync(os.open(top, os.O_RDONLY))
    same({path: os.stat(there(path)).st_size for path in written}, written)
    assert len(written) > 500


def ring_calls():
    address = next(it["metrics"] for it in processes() if it["name"] == "node-0")
    with socket.create_connection(address.rsplit(":", 1)) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        return int((re.findall(r'"ring_call"} (\d+)', connection.makefile().read()) or [0])[0])


def archivers_go_through_the_ring_and_leave_the_same_tree():
    dice = random.Random(SEED)
    for number in range(600):
        os.makedirs(f"tree/{number % 3}", exist_ok=True)
        write(path := f"tree/{number % 3}/{dice.random()}", dice.randbytes(dice.choice([0, 50, 50, 5000, 9000])))
        os.setxattr(path, "user.tag.n", b"%d" % (number % 2)), os.chown(path, number % 5, number % 7)
        os.chmod(path, dice.choice([0o644, 0o444, 0o750]))
    subprocess.run("tar --xattrs --format=posix -C tree -cf tree.tar .", shell=True, check=True)
    python = "python3 -c 'import shutil, sys; shutil.copytree(\"tree\", sys.argv[1], dirs_exist_ok=True)'"
    for number, command in enumerate(["tar --xattrs -xf tree.tar -C", "rsync -aX --modify-window=-1 tree/", "cp -aT tree", python]):
        before = ring_calls()
        subprocess.run(f"{command} {directory(number)}", shell=True, check=True)
        same(shoal("search", f"{M[0]}/{number}", "n=1", "--count"), "300\n")
        assert ring_calls() - before > (300 if command is python else 1500), (command, ring_calls() - before)
        compare = "rsync -rlptX --checksum --modify-window=-1 --delete -ni" + " -go" * (command is not python)
        same(subprocess.check_output(f"{compare} tree/ {M[1]}/{number}", shell=True), b"")


def a_mount_that_root_did_not_make_gives_rings_and_real_descriptors():
    def inside():
        checked(plain.unshare(0x20000))
        subprocess.run(
            "mount --make-rslave / && mkdir own && mount -t tmpfs none own && mknod -m 666 own/fuse c 10 229"
            " && mount --bind own/fuse /dev/fuse && mkdir own/mnt && cp -r $(which shoal) D/shoal.toml D/keys own"
            " && chown -R 1000:1000 own",
            shell=True,
            check=True,
        )
        directory("top"), become(1000)
        mount = "own/shoal mount own/mnt --background --only-fsync-saves --config own/shoal.toml --log-file own/log"
        node = int(subprocess.check_output(mount.split(), env={"PATH": os.environ["PATH"]}))
        try:
            fd, path = fast("own/mnt/top", 0o400)
            os.write(fd, b"1"), os.unlink(path), os.fsync(fd)
            same(os.pread(fd, 9, 0), b"1")
        finally:
            os.kill(node, signal.SIGKILL)

    Child(inside).result()


def a_hostile_ring_harms_only_its_own_files():
    def scribble(seed):
        dice = random.Random(seed)
        fd, _ = fast(shared)
        start, end = next(it for it in read("/proc/self/maps").decode().splitlines() if "shoal-ring" in it).split()[0].split("-")
        words = (ctypes.c_uint64 * ((int(end, 16) - int(start, 16)) // 8)).from_address(int(start, 16))
        # The calls take 32,768 words, and after them comes up to a page that isn't used.
        for _ in range(4000):
            at = dice.choice([512 + dice.randrange(48), dice.randrange(len(words)), len(words) - 33_280 + dice.randrange(1200)])
            words[at] = dice.choice([dice.getrandbits(64), words[at] + dice.randrange(9), words[at] ^ 1 << dice.randrange(64)])
            plain.access(b"%s/%d" % (shared.encode(), at), 0)
        # A ticket leads only to a file that the ring has made.
        assert plain.open(b"%s/%s%016x/x" % (shared.encode(), b"#" * 256, secret), os.O_CREAT | os.O_RDWR, 0o600) < 0

    shared, private = directory("shared", 0o1777), directory("private", 0o700)
    fd, path = fast(private)
    os.write(fd, b"secret")
    secret, before = os.fstat(fd).st_ino, os.listdir(private)
    for seed in range(10):
        as_user(1001, lambda: scribble(seed))
    same((read(there(path)), os.listdir(there(private))), (b"secret", before))
    same({it.stat().st_uid for it in os.scandir(there(shared))}, {1001})
    fast(private)


def a_file_that_is_open_for_writing_through_a_ring_cannot_be_run():
    def runner():
        """It is started first, since starting a process makes all placeholders real."""
        for path in open("requests"):
            try:
                outcome = str(subprocess.run(path.strip()).returncode)
            except OSError as error:
                outcome = errno.errorcode[error.errno]
            os.write(os.open("outcomes", os.O_WRONLY), outcome.encode())

    def run(path):
        os.write(requests, f"{path}\n".encode())
        return os.read(outcomes, 100).decode()

    def only_for_reading():
        fd, path = fast(top, 0o755)
        os.write(fd, b"#!/bin/sh\n")
        reader = os.open(path, os.O_RDONLY)
        os.close(fd)
        return is_placeholder(reader) and path

    os.mkfifo("requests"), os.mkfifo("outcomes")
    top, running = directory("programs"), Child(runner)
    requests, outcomes = os.open("requests", os.O_WRONLY), os.open("outcomes", os.O_RDWR)
    for where in str, there:
        fd, path = fast(top, 0o755)
        os.write(fd, b"#!/bin/sh\n")
        same(run(where(path)), "ETXTBSY")
        os.close(fd)
        same(run(where(path)), "0")
        same(run(where(eventually(only_for_reading))), "0")
    os.close(requests), running.result()
