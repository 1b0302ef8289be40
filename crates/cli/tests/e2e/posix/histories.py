"""Random changes to a tree, and all that can be seen of one."""

import contextlib
import hashlib
import os
import random
import stat
import subprocess
import sys

from cluster import RENAME_EXCHANGE, MiB, checked, libc, write

NAMES = [b"a", b"b", b"c", b"d", b"e f", b"g\nh", b"\xff\xfe", "é".encode(), b"x" * 255]


def chance():
    seed = int(os.environ.get("SHOAL_SEED", "1"))
    print(f"seed {seed}", file=sys.stderr)
    return random.Random(seed)


def paths_in(top):
    found = subprocess.run(["find", ".", "-printf", r"%P\0"], cwd=top, stdout=subprocess.PIPE, check=True).stdout
    return sorted(path or b"." for path in found.split(b"\0")[:-1])


def describe(path):
    it, contents = os.lstat(path), None
    if stat.S_ISREG(it.st_mode):
        with open(path, "rb") as file:
            contents = hashlib.md5(file.read()).hexdigest()
    elif stat.S_ISLNK(it.st_mode):
        contents = os.readlink(path)
    names = set(os.listxattr(path, follow_symlinks=False)) - {"trusted.shoal.backup", "trusted.SGI_ACL_FILE", "trusted.SGI_ACL_DEFAULT"}
    xattrs = {name: os.getxattr(path, name, follow_symlinks=False) for name in names}
    return {"mode": it.st_mode, "owner": (it.st_uid, it.st_gid), "rdev": it.st_rdev, "contents": contents, "xattrs": xattrs, "mtime": it.st_mtime_ns}


def picture(top):
    """For each path, its inode number and its description."""
    top = os.fsencode(top)
    return {path: (os.lstat(top + b"/" + path).st_ino, describe(top + b"/" + path)) for path in paths_in(top)}


def differences(found, expected):
    return {path: (found.get(path), expected.get(path)) for path in {*found, *expected} if found.get(path) != expected.get(path)}


def rewrite_unnoticed(path, data):
    before = os.stat(path)
    with open(path, "r+b") as file:
        file.seek(max(0, before.st_size - len(data)))
        file.write(data[: before.st_size])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def write_at(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def rotate(first, second, third, spare):
    for old, new in (first, spare), (second, first), (third, second), (spare, third):
        os.rename(old, new)


def churn(tops, rng, steps):
    """`tops` are the same directory through different nodes."""
    for step in range(0, steps, 5):
        top = os.fsencode(rng.choice(tops))
        known = [top + b"/" + path for path in paths_in(top) if path != b"."]
        for _ in range(5):
            with contextlib.suppress(OSError, IndexError):
                change(top, known, rng, is_early=len(known) < 30 and step < steps // 2)


def change(top, known, rng, is_early):
    def some(test, also=()):
        return next((path for path in rng.sample([*known, *also], len(known) + len(also)) if test(path)), b"")

    def file():
        return some(os.path.isfile)

    def any_file():
        return some(os.path.lexists)

    def new():
        return some(os.path.isdir, [top]) + b"/" + rng.choice(NAMES)

    def create(path):
        os.close(os.open(path, os.O_CREAT | os.O_EXCL))
        write(path, data)

    data = rng.randbytes(rng.choice([0, 9, 3000, 300_000]))
    makers = [
        lambda: os.mkdir(new()),
        lambda: os.mkdir(new()),
        lambda: create(new()),
        lambda: create(new()),
        lambda: os.link(any_file(), new(), follow_symlinks=False),
        lambda: os.symlink(b"nowhere/" * rng.choice([1, 400]), new()),
        lambda: os.mknod(new(), rng.choice([stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR]) | 0o640, os.makedev(1, 3)),
    ]
    others = [
        lambda: os.rename(any_file(), new()),
        lambda: os.rename(some(os.path.isdir), new()),
        lambda: checked(libc.renameat2(-100, any_file(), -100, any_file(), RENAME_EXCHANGE)),
        lambda: rotate(any_file(), any_file(), any_file(), top + b"/spare"),
        lambda: os.link(file(), new()),
        lambda: os.unlink(any_file()),
        lambda: subprocess.run(["rm", "-rf", rng.choice(known)], check=False),
        lambda: rewrite_unnoticed(file(), data),
        lambda: write_at(file(), rng.choice([0, 5000, 3 * MiB]), data),
        lambda: os.truncate(file(), rng.choice([0, 100, 2 * MiB])),
        lambda: os.chmod(some(os.path.exists), rng.choice([0o700, 0o755, 0o755, 0o711, 0o6755])),
        lambda: os.lchown(any_file(), rng.choice([0, 1001]), rng.choice([0, 1002])),
        lambda: os.utime(any_file(), ns=(rng.randrange(10**18), rng.randrange(10**18)), follow_symlinks=False),
        lambda: os.setxattr(some(os.path.exists), "user.tag.k", rng.choice([b"1", b"2"])),
        lambda: [os.setxattr(path, f"user.tag.{key}", rng.randbytes(900)) for path in [file()] for key in "xy"],
        lambda: os.removexattr(file(), rng.choice(["user.tag.k", "user.tag.y"])),
        lambda: subprocess.run(["setfacl", "-m", rng.choice(["u:1001:rx", "d:u:1001:-"]), some(os.path.isdir, [top])], check=True),
    ]
    rng.choice(makers if is_early else makers + others)()
