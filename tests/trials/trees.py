"""Random trees, and their comparison, for the trials of `shoal copy`. It shares no code with that command."""

import hashlib
import os
import random
import stat
import struct
import sys

SIZES = [0, 1, 100, 512, 513, 4096, 5000, 70_000, 120 << 10, (120 << 10) + 1]


def acl(rng):
    rules = [(1, 7, -1), (2, rng.randrange(8), rng.randrange(1, 9)), (4, rng.randrange(8), -1), (16, rng.randrange(8), -1), (32, rng.randrange(8), -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *rule) for rule in rules)


def decorate(rng, path):
    mode = os.lstat(path).st_mode
    os.lchown(path, rng.choice([0, 0, 1000, 65534]), rng.choice([0, 50, 65534]))
    if not stat.S_ISLNK(mode):
        os.chmod(path, rng.choice([0o644, 0o755, 0o600, 0o444, 0o2775, 0o4755, 0]))
    if stat.S_ISREG(mode) or stat.S_ISDIR(mode):
        for key in rng.sample(["user.tag.a", "user.tag.b", "user.note", "trusted.x"], rng.choice([0, 1, 1, 2, 3])):
            os.setxattr(path, key, rng.randbytes(rng.choice([0, 5, 5, 5, 600])))
        if rng.random() < 0.1:
            os.setxattr(path, "system.posix_acl_access", acl(rng))
    if stat.S_ISDIR(mode) and rng.random() < 0.2:
        os.setxattr(path, "system.posix_acl_default", acl(rng))
    os.utime(path, ns=(0, rng.randrange(-10**18, 2 * 10**18)), follow_symlinks=False)


def create(rng, path, files):
    draw = rng.random()
    if draw < 0.03 and files:
        os.link(rng.choice(files), path, follow_symlinks=False)
        return
    if draw < 0.08:
        os.symlink(rng.choice([b"..", b"/etc", b"nowhere", b"x" * 3000]), path)
    elif draw < 0.09:
        os.mknod(path, rng.choice([stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR]), os.makedev(1, 3))
    else:
        with open(path, "xb") as file:
            if draw < 0.1:
                file.seek(rng.randrange(1, 3) << 16)
                file.write(rng.randbytes(4096))
                file.truncate(rng.choice([200_000, 1 << 22]))
            else:
                file.write(rng.randbytes(1_500_000 if draw < 0.103 else rng.choice(SIZES if draw < 0.25 else SIZES[:6])))
    files.append(path)
    decorate(rng, path)


def grow(top, seed, count):
    """Adds to a tree, and changes or replaces some of what it has. It leaves no name of the old tree unused."""
    rng, dirs, files = random.Random(seed), [top], []
    os.makedirs(top, exist_ok=True)
    for path in sorted(walk(top)):
        whole = os.path.join(top, path)
        mode = os.lstat(whole).st_mode
        draw = rng.random()
        if stat.S_ISDIR(mode):
            dirs.append(whole)
        elif draw < 0.03:
            os.unlink(whole)
            create(rng, whole, files)
        elif draw < 0.04:
            os.unlink(whole)
            os.mkdir(whole)
        elif draw < 0.06:
            decorate(rng, whole)
        elif draw < 0.08 and stat.S_ISREG(mode):
            before = os.stat(whole)
            with open(whole, "r+b") as file:
                file.write(rng.randbytes(min(before.st_size, 9)))
            os.utime(whole, ns=(0, before.st_mtime_ns))
        elif draw < 0.1 and stat.S_ISREG(mode):
            for name in os.listxattr(whole):
                os.removexattr(whole, name)
        elif draw < 0.2:
            files.append(whole)
    for number in range(count):
        parent = dirs[0] if rng.random() < 0.2 else rng.choice(dirs)
        path = os.path.join(parent, b"%s-%d" % (seed, number) + rng.choice([b"", b"", b" \n\xff", b"y" * 200]))
        if rng.random() < 0.1 and len(path) < 2000:
            os.mkdir(path)
            dirs.append(path)
        else:
            create(rng, path, files)
    for path in dirs:
        if rng.random() < 0.3:
            decorate(rng, path)


def walk(top):
    yield b"."
    for parent, dirs, files in os.walk(top):
        yield from (os.path.relpath(os.path.join(parent, name), top) for name in dirs + files)


def describe(path):
    status, contents = os.lstat(path), None
    if stat.S_ISREG(status.st_mode):
        with open(path, "rb") as file:
            holes = status.st_size > 4096 and file.seek(0, os.SEEK_HOLE) < status.st_size
            file.seek(0)
            contents = hashlib.sha1(file.read()).hexdigest(), holes
    elif stat.S_ISLNK(status.st_mode):
        contents = os.readlink(path)
    xattrs = {name: os.getxattr(path, name, follow_symlinks=False) for name in os.listxattr(path, follow_symlinks=False)}
    mtime = status.st_mtime_ns
    return {"mode": status.st_mode, "owner": (status.st_uid, status.st_gid), "rdev": status.st_rdev, "mtime": mtime, "xattrs": xattrs, "contents": contents}


def links(top):
    names = {}
    for path in walk(top):
        names.setdefault(os.lstat(os.path.join(top, path)).st_ino, set()).add(path)
    return {frozenset(it) for it in names.values()}


def differences(source, dest, is_finished=True):
    """Before the end, whatever has its name must be whole, but for a directory's time."""
    for path in walk(dest):
        original, copy = os.path.join(source, path), os.path.join(dest, path)
        if not is_finished and (os.path.basename(path).startswith(b".shoal-copy-") or os.path.isdir(copy) and not os.path.islink(copy)):
            continue
        if not os.path.lexists(original):
            yield f"{path!r} is extra"
            continue
        wanted, found = describe(original), describe(copy)
        yield from (f"{path!r}: {key} is {found[key]!r:.200}, not {wanted[key]!r:.200}" for key in wanted if wanted[key] != found[key])
    if is_finished:
        yield from (f"these names are missing, or not those of one file: {sorted(it)}" for it in links(source) - links(dest))


if __name__ == "__main__":
    command, *paths = map(os.fsencode, sys.argv[1:])
    if command == b"grow":
        grow(paths[0], paths[1], int(paths[2]))
    else:
        found = list(differences(*paths, is_finished=command == b"equal"))
        sys.exit("\n".join(found[:10]) or None)
