"""Jobs for what the kernel does by itself, or keeps from its node: programs, working directories, last pages, and flags of writes.

A call with a `limit_s` must end within that time while no fault is in force.
"""

import os
import struct
import subprocess
import time

import layout
import syscalls
from client import Failed, now
from jobs import NEW, cell, known, log, mapping, sync
from layout import RAGGED, RAGGED_LEAST, RAGGED_WORD, block, digest, object_of

RAGGED_KEY, RWF_NOAPPEND = f"word:{RAGGED}:{RAGGED_WORD}", 0x20


def keep_nameless(c):
    """Seldom makes a file that has no name, and syncs, so that its node can join again after a fence. Reads those that it has."""
    held = c.state.setdefault("nameless", [])
    if now() > c.state.get("next", 0):
        c.state["next"] = now() + c.random.uniform(0.2, 4) * 1e9
        path, data, is_temporary = f"copies/{c.fresh()}", c.random.randbytes(c.random.choice([100, 5000, 200_000])), c.chance(0.5)
        with c.call("open"):
            fd = os.open("copies", os.O_TMPFILE | os.O_RDWR) if is_temporary else os.open(path, NEW & ~os.O_WRONLY | os.O_RDWR)
        with c.call("write", sets={"nameless:" + path: digest(data)}):
            syscalls.whole(os.write(fd, data), data)
            is_temporary or os.unlink(path)
        held.append((path, fd)), sync(c)
    if len(held) > 8:
        with c.call("close", file=held[0][0]):
            os.close(held.pop(0)[1])
    for path, fd in list(held):
        try:
            with c.call("reread", file=path) as call:
                call["saw"] = {"nameless:" + path: digest(os.pread(fd, 1 << 19, 0))}
        except Failed:
            held.remove((path, fd))


def run_program(c):
    """It was surely running from `since` to `until`."""
    path = c.random.choice(layout.PROGRAMS)
    with c.call("run", program=path, takes=True) as call:
        with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
            call["since"] = now()
            time.sleep(c.random.choice([0.005, 0.05, 0.3]))
            call["until"] = now()
            if child.communicate(b"alive")[0] != b"alive" or child.returncode:
                raise OSError(None, f"it ended with {child.returncode}")
    time.sleep(c.random.uniform(0, 0.3))


def open_program(c):
    path = c.random.choice(layout.PROGRAMS)
    with c.call("open_program", program=path, takes=True):
        os.close(os.open(path, os.O_WRONLY))


def chmod_program(c):
    with c.call("chmod_program"):
        os.chmod(layout.PROGRAMS[0], c.random.choice([0o644, 0o755, 0o755]))


def reside(c):
    """Stays in a directory that others may move or remove, and keeps asking where that is."""
    path = known(c, "D")
    with c.opened(".", os.O_PATH) as home:
        with c.call("chdir", paths=[path]):
            os.chdir(path)
        try:
            for _ in range(20):
                with c.call("getcwd", directory=object_of(path), found=None) as call:
                    try:
                        call["found"] = os.getcwd().removeprefix(c.place + "/")
                    except FileNotFoundError:
                        break
                time.sleep(0.01)
        finally:
            try:
                with c.call("enter"):
                    os.fchdir(home)
            except Failed:
                raise SystemExit(3) from None


def append_by_uring(c):
    (path, size), number = log(c), c.fresh()
    with c.opened(path, c.random.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND, keep=0.9) as fd:
        with c.call("append", log=path, entry=number, how="io_uring"):
            syscalls.uring_write(fd, block(path, number, size))


def write_in_place(c):
    """Through a descriptor that would append."""
    (path, key, offset, length), number = cell(c), c.fresh()
    data = block(key, number, length)
    with c.opened(path, os.O_WRONLY | os.O_APPEND, keep=0.7) as fd, c.call("write_in_place", sets={key: number}):
        syscalls.whole(os.pwritev(fd, [data], offset, RWF_NOAPPEND), data)


def resize(c):
    how = c.random.choice(["truncate"] * 6 + ["grow"] * 3 + ["pwrite"])
    with c.opened(RAGGED, os.O_WRONLY | (os.O_APPEND if how == "grow" else 0), keep=0.99) as fd:
        with c.call(how, limit_s=10, **({"sets": {RAGGED_KEY: (number := c.fresh())}} if how == "pwrite" else {})):
            if how == "truncate":
                os.ftruncate(fd, c.random.randrange(RAGGED_LEAST, 8000, 8))
            elif how == "grow":
                os.write(fd, b"x" * c.random.randrange(8, 3000, 8))
            else:
                os.pwrite(fd, struct.pack("Q", number), RAGGED_WORD)


def load_last_page(c):
    words = mapping(c, RAGGED, False, RAGGED_LEAST)
    with c.call("load", limit_s=10) as call:
        call["saw"] = {RAGGED_KEY: words[RAGGED_WORD // 8]}


def send_last_page(c):
    way = c.random.choice(["sendfile", "splice"])
    with c.opened(RAGGED, os.O_RDONLY, keep=0.99) as fd, c.call(way, limit_s=10) as call:
        call["saw"] = {RAGGED_KEY: int.from_bytes(syscalls.READS[way](fd, 1 << 16, RAGGED_WORD)[:8], "little")}
