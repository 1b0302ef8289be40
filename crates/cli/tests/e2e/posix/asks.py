"""What a program under `shoal run` asks its node for, past the kernel."""

import random
import resource
import struct

from cluster import *
from preload import NEW, as_user, directory, fast, is_placeholder, plain, series, there, whole
from shuffle import SEED


def kernel_stat(path):
    """All but the device."""
    checked(plain.stat(path.encode(), found := (ctypes.c_int64 * 18)()))
    return list(found)[1:]


def random_calls_on_directories_give_what_local_ones_do():
    def play(uid):
        dice, roots, made = random.Random(SEED + uid), [f"{M[0]}/{uid}", os.path.abspath(f"{uid}")], [""]
        series(f"{roots[0]}/series"), os.mkdir(f"{roots[1]}/series")

        def take(step):
            old, mode = dice.choice(made[-3:] + made[:2]), dice.choice([0o755, 0o755, 0o700, 0o777, 0o500, 0o600, 0o3777])
            new, owner, time = f"{old}/{dice.choice([step, step, 1])}", dice.choice([-1, uid, 7]), dice.randrange(10**12)

            def facts(found):
                return oct(found.st_mode), found.st_uid, found.st_gid, found.st_nlink, min(found.st_mtime_ns, 10**13)

            calls = {
                "mkdir": lambda root: os.mkdir(root + new, mode),
                "create": lambda root: write(f"{root}{new}.file") and 0,
                "stat": lambda root: facts(os.stat(root + old)),
                "chmod": lambda root: old and os.chmod(root + old, mode),
                "chown": lambda root: old and os.chown(root + old, *[owner, -1][:: step % 2 or -1]),
                "utime": lambda root: os.utime(root + old, ns=(1, time)),
                "umask": lambda _: os.umask([0, 0o22, 0o77][step % 3]) * 0,
            }
            kind, outcomes = dice.choices([*calls], [30, 20, 30, 5, 5, 10, 1])[0], []
            for root in roots:
                try:
                    outcomes.append(calls[kind](root))
                except OSError as error:
                    outcomes.append(errno.errorcode[error.errno])
            assert outcomes[0] == outcomes[1], (kind, old, new, oct(mode), owner, outcomes)
            made.extend([new] * (kind == "mkdir" and not outcomes[0]))
            if step % 100 == 0 and os.path.exists(roots[1] + old):
                same(whole(os.stat(roots[0] + old)), whole(os.stat(there(roots[0] + old))))

        for step in range(3000):
            take(step)

    for uid in 0, 1001:
        for root in f"{M[0]}/{uid}", f"{uid}":
            os.mkdir(root), os.chown(root, uid, uid)
        as_user(uid, lambda uid=uid: play(uid))


def new_directories_take_one_wait_each_and_their_first_files_none():
    series(top := f"{M[0]}/a/b/c/d")
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for number in range(300):
        os.mkdir(f"{top}/{number}"), write(f"{top}/{number}/first", b"x")
    assert (waits := resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before) < 900, waits
    same(read(there(f"{top}/299/first")), b"x")


def a_shared_directory_takes_any_name_and_keeps_exact_times():
    top, dice, leased = directory("top"), random.Random(SEED), 0
    for _ in range(100):
        checked(plain.mknod(f"{there(top)}/{dice.getrandbits(64):x}".encode(), 0o644, 0))
        leased += is_placeholder(fd := os.open(path := f"{top}/{dice.getrandbits(64):x}", NEW))
        os.close(fd), os.close(os.open(path, os.O_RDONLY)), os.unlink(path)
        same(kernel_stat(top), kernel_stat(there(top)))
    assert leased > 50, leased


def calls_that_fall_back_on_the_mount_ask_for_no_times():
    def tallies() -> int:
        return status()["marks"].get("tally", 0)

    top, dice, counts = directory("top"), random.Random(SEED), {}
    write(f"{top}/old")
    handle, own = os.open(top, os.O_PATH), directory("own")

    def take_turns() -> None:
        for mount in M[1:]:
            os.close(os.open(f"{dice.getrandbits(64):x}", NEW, dir_fd=handle))
            checked(plain.mknod(f"{mount}/top/{dice.getrandbits(64):x}".encode(), 0o644, 0))

    def create() -> None:
        with fails("EEXIST"):
            os.open("old", NEW, dir_fd=handle)

    def make_real() -> None:
        os.read(fd := os.open(f"{dice.getrandbits(64):x}", NEW, dir_fd=handle), 1), os.close(fd)

    def beside_a_placeholder() -> None:
        fd, _ = fast(own)
        os.close(os.open("old", os.O_RDONLY, dir_fd=handle)), os.close(os.open("old", os.O_PATH, dir_fd=handle))
        with fails("ENOENT"):
            os.unlink("missing", dir_fd=handle)
        os.close(fd)

    def stat() -> None:
        kernel_stat(top)

    for call in create, make_real, beside_a_placeholder, stat:
        for _ in range(5):
            take_turns()
        before = tallies()
        for _ in range(20):
            call()
        counts[call.__name__] = tallies() - before
    assert [name for name in counts if counts[name]] == ["stat"], counts


def a_sandbox_that_forbids_directories_gets_none():
    def confined():
        make_directory = 1 << 7
        if (rules := plain.syscall(444, struct.pack("Q", make_directory), 8, 0)) < 0:
            return print("this kernel has no Landlock")
        checked(plain.syscall(446, rules, 0))
        series(top)
        for number in range(5):
            with fails("EACCES"):
                os.mkdir(f"{top}/{number}")
        os.close(fast(top)[0])

    top = directory("top")
    Child(confined).result()
