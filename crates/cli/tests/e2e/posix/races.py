"""Two users make one change each, on two nodes, at the same moment."""

import fcntl
import itertools
import multiprocessing
import random
import struct
import tempfile

from cluster import *

OWNER, OTHER, KEEPER, FOREIGN_GROUP = 1001, 1002, 1003, 42
ROUNDS = 3


def acl(*rules):
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *rule) for rule in rules)


FOR_OTHER = acl((1, 7, -1), (2, 7, OTHER), (4, 5, -1), (16, 7, -1), (32, 0, -1))
NOT_FOR_OWNER = acl((1, 7, -1), (2, 5, OWNER), (4, 7, -1), (16, 7, -1), (32, 7, -1))
CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)

# A descriptor of `shared/empty`, wherever that goes.
EMPTY = [None]


def is_changed_in_bulk(tags, keys):
    """Asks the mount as `shoal tag` does, for `shared/file` alone."""

    def listed(items):
        return bytes([len(items)]) + b"".join(bytes([len(item)]) + item for item in items)

    size, retag, retagged, complete = (1 << 14) - 1, 3, 16, 3
    send, receive = (way << 30 | size << 16 | ord("S") << 8 | number for way, number in [(1, 0xE0), (2, 0xE1)])
    ask, answers = bytes([retag, 1]) + listed(tags) + listed(keys) + b"\x0cshared/file\0", b""
    top = os.open(".", os.O_RDONLY)
    try:
        fcntl.ioctl(top, send, bytearray((struct.pack("<H", len(ask)) + ask).ljust(size, b"\0")))
        while not answers.endswith(struct.pack("<IB", 1, complete)):
            fcntl.ioctl(top, receive, packet := bytearray(size))
            answers += packet[2:][: struct.unpack_from("<H", packet)[0]]
        # The end of an answer's length, and a list of one file that was changed.
        return bytes([0, 0, 0, retagged, 1, 1]) in answers
    except OSError as error:
        same(error.errno, errno.ENOTTY)
    finally:
        os.close(top)


def untag_in_bulk(_):
    try:
        is_changed_in_bulk([], [b"old"]) or os.removexattr("shared/file", "user.tag.old")
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise


# Each is one system call, in a working directory that `prepare` has filled. `file` is a descriptor of `shared/file`.
CHANGES = {
    "chown": (0, lambda file: os.fchown(file, 0, 0)),
    "chgrp": (0, lambda file: os.fchown(file, -1, 43)),
    "close the file": (0, lambda file: os.fchmod(file, 0o4700)),
    "give it a capability": (0, lambda file: os.setxattr(file, "security.capability", CAPABILITY)),
    "set-user-ID": (OWNER, lambda file: os.fchmod(file, 0o4755)),
    "set-group-ID": (OWNER, lambda file: os.fchmod(file, 0o2755)),
    "keep the group": (OWNER, lambda file: os.fchown(file, -1, FOREIGN_GROUP)),
    "take the group": (OWNER, lambda file: os.fchown(file, -1, OWNER)),
    "keep the owner": (OWNER, lambda file: os.fchown(file, OWNER, -1)),
    "set an ACL": (OWNER, lambda file: os.setxattr(file, "system.posix_acl_access", FOR_OTHER)),
    "set the times": (OWNER, lambda file: os.utime(file, (7, 7))),
    "touch": (OTHER, lambda file: os.utime(file)),
    "tag": (OTHER, lambda file: os.setxattr(file, "user.new", b"1")),
    "untag": (OTHER, lambda file: os.removexattr(file, "user.old")),
    "write": (OTHER, lambda file: os.pwrite(file, b"new", 0)),
    "truncate": (OTHER, lambda file: os.ftruncate(file, 2)),
    "punch": (OTHER, lambda file: fallocate(file, PUNCH_HOLE | KEEP_SIZE, 0, 2)),
    "close the directory": (KEEPER, lambda _: os.chmod("shared", 0o3755)),
    "close it by an ACL": (KEEPER, lambda _: os.setxattr("shared", "system.posix_acl_access", NOT_FOR_OWNER)),
    "chgrp the directory": (0, lambda _: os.chown("shared", -1, 43)),
    "close what is moved": (0, lambda _: os.chmod("shared/empty", 0o555)),
    "create": (OWNER, lambda _: os.close(os.open("shared/new", os.O_CREAT | os.O_EXCL, 0o2755))),
    "open or create": (OTHER, lambda _: os.close(os.open("open/new", os.O_CREAT | os.O_RDWR, 0o600))),
    "open or create for all": (OWNER, lambda _: os.close(os.open("open/new", os.O_CREAT | os.O_RDWR, 0o666))),
    "mkdir": (OWNER, lambda _: os.mkdir("shared/new")),
    "symlink": (OTHER, lambda _: os.symlink("file", "shared/new")),
    "link": (OTHER, lambda _: os.link("shared/others", "shared/new")),
    "unlink": (OWNER, lambda _: os.unlink("shared/file")),
    "rmdir": (OWNER, lambda _: os.rmdir("shared/empty")),
    "claim": (OWNER, lambda _: os.rename("shared/file", "open/claimed")),
    "replace": (OWNER, lambda _: os.rename("open/spare", "shared/file")),
    "replace as the keeper": (KEEPER, lambda _: os.rename("shared/others", "shared/file")),
    "move a directory": (OWNER, lambda _: os.rename("shared/empty", "open/moved")),
    "exchange directories": (KEEPER, lambda _: rename("shared/empty", "shared/full", RENAME_EXCHANGE)),
    "append": (OTHER, lambda file: os.pwritev(file, [b"more"], 0, os.RWF_APPEND)),
    "copy": (OTHER, lambda file: os.copy_file_range(file, file, 1, 0, 4096)),
    "allocate": (OTHER, lambda file: fallocate(file, 0, 0, 100)),
    "link the file": (OWNER, lambda file: os.link(f"/proc/self/fd/{file}", "open/claimed", src_dir_fd=file)),
    "give it a default ACL": (KEEPER, lambda _: os.setxattr("shared", "system.posix_acl_default", FOR_OTHER)),
    "mknod": (OTHER, lambda _: os.mknod("shared/new", 0o102755)),
    "create with no name": (OWNER, lambda _: os.close(os.open("shared", os.O_TMPFILE | os.O_RDWR))),
    "fill what is removed": (OWNER, lambda _: os.mkdir("inside", dir_fd=EMPTY[0])),
    "claim a free name": (OWNER, lambda _: rename("shared/file", "open/claimed", RENAME_NOREPLACE)),
    "claim with a whiteout": (0, lambda _: rename("shared/file", "open/claimed", RENAME_WHITEOUT)),
    "exchange files": (OWNER, lambda _: rename("shared/file", "open/spare", RENAME_EXCHANGE)),
    "replace a directory": (KEEPER, lambda _: os.rename("shared/full", "shared/empty")),
    "tag in bulk": (OTHER, lambda _: is_changed_in_bulk([b"old\0b\0\0"], []) or os.setxattr("shared/file", "user.tag.old", b"b")),
    "untag in bulk": (OTHER, untag_in_bulk),
}


def prepare(top):
    os.mkdir(top), os.mkdir(f"{top}/open"), os.mkdir(f"{top}/shared")
    os.mkdir(f"{top}/shared/empty"), os.mkdir(f"{top}/shared/full")
    owners = {"shared/file": OWNER, "open/spare": OWNER, "shared/others": OTHER, "shared/full/inside": OTHER}
    for name, owner in owners.items():
        write(f"{top}/{name}", name.encode()), os.chown(f"{top}/{name}", owner, FOREIGN_GROUP)
    os.setxattr(f"{top}/shared/file", "user.old", b"1"), os.setxattr(f"{top}/shared/file", "user.tag.old", b"a")
    os.chown(f"{top}/shared/empty", OWNER, OWNER), os.chown(f"{top}/shared/full", OTHER, OTHER)
    os.chown(f"{top}/shared", KEEPER, FOREIGN_GROUP), os.chmod(f"{top}/shared", 0o3777)


def contents(top):
    def describe(path):
        found = os.lstat(path)
        is_file = os.path.isfile(path) and not os.path.islink(path)
        names = sorted(name for name in os.listxattr(path, follow_symlinks=False) if name != "security.selinux")
        xattrs = [(name, os.getxattr(path, name)) for name in names]
        return oct(found.st_mode), found.st_uid, found.st_gid, found.st_mtime == 7, xattrs, is_file and read(path)

    paths = [f"{above}/{name}" for above, directories, files in os.walk(top) for name in directories + files]
    return {path.removeprefix(top): describe(path) for path in paths}


@contextlib.contextmanager
def entered(top):
    os.chdir(top)
    file, EMPTY[0] = os.open("shared/file", os.O_RDWR), os.open("shared/empty", os.O_PATH)
    yield file
    os.close(file), os.close(EMPTY[0]), os.chdir("/")


def outcome(name, file, wait=lambda: None, changes=CHANGES):
    uid, change = changes[name]
    with user(uid):
        wait()
        try:
            change(file)
        except OSError as error:
            return errno.errorcode[error.errno]


def one_after_the_other(pair, orders=([0, 1], [1, 0]), changes=CHANGES):
    for order in orders:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as local:
            prepare(top := f"{local}/top")
            with entered(top) as file:
                outcomes = {side: outcome(pair[side], file, changes=changes) for side in order}
            yield [outcomes[0], outcomes[1]], contents(top)


# On any file system, `chmod` holds no lock between following its path and making its change. So the rename can come in between.
STRADDLING = ("close what is moved", "move a directory")


def with_the_rename_in_between():
    path_followed = {STRADDLING[0]: (0, lambda _: os.chmod(f"/proc/self/fd/{EMPTY[0]}", 0o555))}
    return next(one_after_the_other(STRADDLING, [[1, 0]], CHANGES | path_followed))


def was_closed_last(top):
    """A rename gives the directory and its new parent one time, so only a later `chmod` makes them differ."""
    return os.stat(f"{top}/open/moved").st_ctime_ns > os.stat(f"{top}/open").st_ctime_ns


def race(quarter):
    """Each pair must end as it could have on one local file system."""

    def run(side):
        results = []
        for number, pair in enumerate(pairs):
            top = f"{M[side]}/{number}"
            number % 2 == side and prepare(top)
            together.wait()
            with entered(top) as file:
                # Both nodes then hold everything shared, so both kernels make their checks before either change is made.
                [os.stat(name) for name in ["shared/empty", "shared/full", "shared/others", "open/spare"]]
                wait = lambda: (together.wait(), time.sleep(random.choice([0, 0, 0.002]) * random.random()))
                result = outcome(pair[side], file, wait)
                together.wait()
            results.append((result, contents(top)))
        return results

    def wrong(number, pair, first, second):
        found = [first[0], second[0]], first[1]
        straddles = pair == STRADDLING and found == with_the_rename_in_between() and was_closed_last(f"{M[0]}/{number}")
        if first[1] != second[1] or found not in allowed[pair] and not straddles:
            return f"{pair}: {found}\n  on the other node: {second[1]}\n  allowed: {allowed[pair]}"

    os.umask(0), prepare(f"{M[0]}/bulk")
    with entered(f"{M[0]}/bulk"), user(OTHER):
        assert is_changed_in_bulk([b"new\0b\0\0"], [b"old"])
    all_pairs = list(itertools.combinations_with_replacement(CHANGES, 2))
    allowed = {pair: list(one_after_the_other(pair)) for pair in all_pairs[quarter::4]}
    # Where the order makes no difference, once will do.
    pairs = [pair for pair, ends in allowed.items() for _ in range(1 if ends[0] == ends[1] else ROUNDS)]
    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    wrongs = list(filter(None, map(wrong, itertools.count(), pairs, *on_every_node(run))))
    assert not wrongs, f"{len(wrongs)} of {len(pairs)}: {[it.split(':')[0] for it in wrongs]}\n" + "\n".join(wrongs[:8])


def a_rename_can_come_between_the_path_of_a_chmod_and_its_change():
    os.umask(0), prepare(f"{M[0]}/top")
    held = os.open(f"{M[0]}/top/shared/empty", os.O_PATH)
    with entered(f"{M[1]}/top") as file:
        same(outcome(STRADDLING[1], file), None)
    assert not was_closed_last(f"{M[0]}/top")
    os.chmod(f"/proc/self/fd/{held}", 0o555)
    assert was_closed_last(f"{M[0]}/top")
    same(([None, None], contents(f"{M[0]}/top")), with_the_rename_in_between())
    # The other order must not pass for that one. Only root may make it.
    prepare(f"{M[0]}/other"), os.chmod(f"{M[0]}/other/shared/empty", 0o555)
    os.rename(f"{M[1]}/other/shared/empty", f"{M[1]}/other/open/moved")
    assert not was_closed_last(f"{M[0]}/other")


def the_first_quarter_of_all_pairs_of_changes():
    race(0)


def the_second_quarter_of_all_pairs_of_changes():
    race(1)


def the_third_quarter_of_all_pairs_of_changes():
    race(2)


def the_last_quarter_of_all_pairs_of_changes():
    race(3)
