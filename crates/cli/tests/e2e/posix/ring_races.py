"""As `races`, but one of the two changes goes through a ring. Its file is new, and the other user comes to that by its name."""

import itertools
import multiprocessing
import random
import tempfile

from cluster import *
from preload import NEW, become, is_placeholder
from races import CAPABILITY, CHANGES, EMPTY, FOR_OTHER, OTHER, OWNER, contents, prepare

FILE = "shared/file"
THROUGH_RING = {
    "create": lambda _: os.close(os.open("shared/new", NEW, 0o755)),
    "mknod": lambda _: os.mknod("shared/new", 0o644),
    "open again": lambda _: os.close(os.open(FILE, os.O_WRONLY)),
    "write": lambda file: os.pwrite(file, b"new", 0),
    "chmod": lambda file: os.fchmod(file, 0o700),
    "chgrp": lambda file: os.fchown(file, -1, OWNER),
    "set the times": lambda file: os.utime(file, (7, 7)),
    "tag": lambda file: os.setxattr(file, "user.new", b"ring"),
    "rename": lambda _: os.rename(FILE, "shared/new"),
}
# On any file system these first find the file, and then change it. A rename can come in between.
BY_PATH = {
    "chown": (0, lambda path: os.chown(path, 0, 0)),
    "close the file": (0, lambda path: os.chmod(path, 0o4500)),
    "give it a capability": (0, lambda path: os.setxattr(path, "security.capability", CAPABILITY)),
    "set an ACL": (OWNER, lambda path: os.setxattr(path, "system.posix_acl_access", FOR_OTHER)),
    "touch": (OTHER, lambda path: os.utime(path)),
    "tag": (OTHER, lambda path: os.setxattr(path, "user.new", b"1", os.XATTR_CREATE)),
    "truncate": (0, lambda path: os.truncate(path, 2)),
}
RIVALS = {name: change for name, change in CHANGES.items() if change[1].__code__.co_varnames[0] == "_"} | BY_PATH


def make_file():
    file = os.open(FILE, NEW, 0o666)
    os.write(file, b"first"), os.setxattr(file, "user.tag.old", b"a")
    return file


def outcome(change, file):
    try:
        change(file)
    except OSError as error:
        return errno.errorcode[error.errno]


def set_up(top):
    prepare(top), os.unlink(f"{top}/{FILE}"), os.chdir(top)
    EMPTY[0] and os.close(EMPTY[0])
    EMPTY[0] = os.open("shared/empty", os.O_PATH)


def end_of(top):
    return {path: found for path, found in contents(top).items() if not path.endswith("-filler")}


def one_after_the_other(ours, theirs):
    found_first = [([0, 1], "shared/new")] if ours == "rename" and theirs in BY_PATH else []
    for order, path in [([0, 1], FILE), ([1, 0], FILE), *found_first]:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as local:
            set_up(top := f"{local}/top")
            with user(OWNER):
                file = make_file()
            outcomes = [None, None]
            for side in order:
                uid, change = RIVALS[theirs] if side else (OWNER, THROUGH_RING[ours])
                with user(uid):
                    outcomes[side] = outcome(change, path if side else file)
            os.close(file), os.chdir("/")
            yield outcomes, end_of(top)


def all_pairs_with_a_change_through_a_ring():
    def through_ring():
        become(OWNER)
        results, leased = [], set()
        for number, (ours, _) in enumerate(pairs):
            together.wait(), os.chdir(f"{M[0]}/{number}")
            # The first files are made through the mount, and bring the lease.
            for name in "abcd":
                os.close(os.open(f"shared/{name}-filler", NEW))
            file = make_file()
            together.wait(), time.sleep(random.random() * 0.003)
            results.append((outcome(THROUGH_RING[ours], file), time.monotonic()))
            is_placeholder(file) and leased.add(ours)
            together.wait(), os.close(file)
        same(leased, set(THROUGH_RING))
        return results

    def rival():
        results = []
        for number, (_, theirs) in enumerate(pairs):
            set_up(top := f"{M[1]}/{number}")
            uid, change = RIVALS[theirs]
            together.wait()
            with user(uid):
                together.wait()
                began = time.monotonic()
                result = outcome(change, FILE)
            together.wait()
            results.append((result, began, end_of(top), end_of(f"{M[0]}/{number}")))
        return results

    os.umask(0)
    all_pairs = list(itertools.product(THROUGH_RING, RIVALS))
    # In a child, since a process that has changed its user gets no ring.
    allowed = Child(lambda: {pair: list(one_after_the_other(*pair)) for pair in all_pairs}).result()
    pairs = [pair for pair, ends in allowed.items() for _ in range(1 if ends[0] == ends[1] else 2)]
    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    wrongs = []
    for pair, (ours, returned), (theirs, began, *ends) in zip(pairs, *(child.result() for child in [Child(through_ring), Child(rival)])):
        # A call that began after the rename had returned can't have found the file first.
        possible = allowed[pair] if began < returned else allowed[pair][:2]
        if ends[0] != ends[1] or ([ours, theirs], ends[0]) not in possible:
            wrongs.append(f"{pair}: {ours}, {theirs}, {ends}\n  allowed: {possible}")
    assert not wrongs, f"{len(wrongs)} of {len(pairs)}: {[it.split(':')[0] for it in wrongs]}\n" + "\n".join(wrongs[:8])
