"""Jobs in which nodes and users race for one name, one file's owner, or one page."""

import contextlib
import os
import struct
import time

import layout
import syscalls
from client import Failed, now
from jobs import NEW, mapping, read_word

BEAT = 40_000_000


def next_beat(c):
    beat = (now() - c.start) // BEAT + 1
    time.sleep(max(0, c.start + beat * BEAT - now()) / 1e9)
    return beat


def deal(c):
    """Puts a ticket in the queue, for a little later."""
    ticket = next_beat(c) + 2
    with c.call("deal", ticket=ticket):
        os.close(os.open(f"queue/{ticket}", NEW))


def claim(c):
    """All try to take the same ticket at about the same moment, mostly by the very same rename."""
    ticket, number = next_beat(c), c.fresh()
    time.sleep(c.random.uniform(0, 0.003))
    how = c.random.choice(["rename"] * 6 + ["rename_apart", "unlink"])
    with c.call("claim", how=how, ticket=ticket, sets={f"claim:{ticket}": number}):
        if how == "unlink":
            os.unlink(f"queue/{ticket}")
        else:
            os.rename(f"queue/{ticket}", f"taken/{ticket if how == 'rename' else number}")


def sticky_name(c):
    """A new one each second, since a client that is killed leaves its file."""
    return f"sticky/{(now() - c.start) // 10**9}"


def guard(c):
    """Makes a file in a sticky directory. Nobody else of this user touches it, so it must keep its name."""
    path = sticky_name(c)
    with c.call("occupy"):
        fd = os.open(path, NEW, 0o600)
    try:
        time.sleep(0.01)
        with c.call("guard", file=path) as call:
            call["nlink"] = os.fstat(fd).st_nlink
        if call["nlink"]:
            with c.call("vacate"):
                os.unlink(path)
    finally:
        with c.call("close", file=path):
            os.close(fd)


def squat(c):
    """Another user makes that name its own for a moment."""
    path = sticky_name(c)
    with c.call("occupy"):
        os.mknod(path)
    time.sleep(0.002), oust(c, path)


def oust(c, path=None):
    """And removes whatever has it, which it may do only to its own."""
    path, how = path or sticky_name(c), c.random.choice(["unlink", "unlink", "rename"])
    with c.call("oust", how=how):
        os.unlink(path) if how == "unlink" else os.rename(path, f"sticky/aside-{c.number}")


def share_name(c):
    """A lock file that anybody may make, open and remove."""
    with c.call("share"):
        os.close(os.open("common/lock", os.O_CREAT | os.O_RDWR, 0o666))
    with c.call("unshare"):
        os.unlink("common/lock")


def take_over(c):
    """Root lends a file to a user, and takes it back. Root never makes it set-user-ID."""
    with c.call("lend"):
        os.chmod("lent", 0o755), os.chown("lent", layout.USER, layout.USER)
    time.sleep(c.random.uniform(0.002, 0.02))
    with c.call("take_over") as call:
        os.chown("lent", 0, 0)
        found = os.stat("lent")
        call.update(uid=found.st_uid, mode=found.st_mode)


def make_set_id(c):
    with c.call("make_set_id"):
        os.chmod("lent", c.random.choice([0o755, 0o4755]))


def shut_out(c):
    """Root closes a directory in which a user is busy. Nothing in it may change from then on."""
    with c.call("chmod"):
        os.chmod("drop", 0o777)
    time.sleep(0.03)
    with c.call("shut_out") as call:
        os.chmod("drop", 0o700)
        before = os.listdir("drop")
        time.sleep(0.05)
        call["late"] = sorted(set(os.listdir("drop")) ^ set(before))


def intrude(c):
    """It is slow to go on from the kernel's check to its request, if the machine has other work."""
    c.state["nice"] = c.state.get("nice") or os.nice(19)
    old, new = (f"drop/{c.random.randrange(20)}" for _ in range(2))
    with c.call("intrude"):
        for how in c.random.choices(["mkdir", "rmdir", "rename"], k=20):
            with contextlib.suppress(PermissionError, FileNotFoundError, FileExistsError):
                os.rename(old, new) if how == "rename" else getattr(os, how)(old)


def look_on(c):
    """A node that can't see its callers may take this for the start of their calls."""
    with c.call("look_on"):
        for path in c.random.choices([".", "drop", "queue", "taken"], k=20):
            os.stat(path)


def bursts():
    """The clients of a node go flat out at the same moments."""
    time.sleep(0.25 - time.monotonic() % 0.25)
    end = now() + 30_000_000
    while now() < end:
        yield


def store_beside(c):
    """Stores to the first word of a page, and has it written back."""
    path = f"beside/{c.node}"
    words, key = mapping(c, path, True), f"word:{path}:0"
    for _ in bursts():
        with c.call("store", sets={key: (number := c.fresh())}, file=path):
            words[0] = number
        with c.call("msync", flushes=path):
            words.obj.flush()
        read_word(c, (path, key, 0))


def churn_beside(c):
    """Keeps that page dirty and on its way back, by a word that nobody reads."""
    path = f"beside/{c.node}"
    words = mapping(c, path, True)
    with c.opened(path, os.O_RDONLY, keep=1) as fd, c.call("churn", file=path):
        for _ in bursts():
            words[1] += 1
            syscalls.start_write_back(fd)


def change_beside(c):
    """Meanwhile other bytes of that page are written, copied to or punched out. A few of these calls are on another node's page."""
    path, at = f"beside/{c.node if c.chance(0.9) else 'node-' + str(c.random.randrange(4))}", layout.BESIDE
    key, how = f"bytes:{path}:{at}", c.random.choice(["copy_in", "punch"])
    with c.opened(path, os.O_RDWR, keep=0.9) as fd:
        for _ in bursts():
            data = struct.pack("Q", number := c.fresh())
            if how == "copy_in":
                with c.call("write"):
                    os.pwrite(syscalls.copy_target(), data, 0)
                with c.call(how, sets={key: number}):
                    syscalls.whole(os.copy_file_range(syscalls.copy_target(), fd, 8, 0, at), data)
            else:
                with c.call("pwrite", sets={key: number}):
                    os.pwrite(fd, data, at)
                with c.call(how, sets={key: 0}):
                    syscalls.punch(fd, at, 8)
            read_word(c, (path, key, at))


def commute(c):
    """Goes by the mount's path, and so meets whatever is there while a dead mount is replaced. A file may be refused, but not land elsewhere."""
    path, end, error = f"{c.place}/by-path", now() + 50_000_000, None
    bare = os.stat(os.path.dirname(c.place)).st_dev
    with c.call("commute", is_bare=False) as call:
        while now() < end and not call["is_bare"]:
            try:
                with open(path, "ab") as file:
                    call["is_bare"] = os.fstat(file.fileno()).st_dev == bare
                if call["is_bare"]:
                    with contextlib.suppress(OSError):
                        os.unlink(path)
                break
            except OSError as it:
                error = it
        else:
            raise error or Failed
