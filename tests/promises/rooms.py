"""Jobs for mapped files that grow, get holes, or are new. Each word is used for one round only, so no later round hides its loss."""

import mmap
import os
import struct
import time

import syscalls
from client import Failed, now
from layout import ROOM_BYTES, ROOM_NODES
from rivals import bursts, next_beat


def window(c, path, fd):
    """The file's words, also those beyond its end."""
    if ("room", path) not in c.state:
        with c.call("mmap", file=path):
            c.state["room", path] = syscalls.writable_window(fd, ROOM_BYTES)
    return c.state["room", path]


def be_slow(c):
    """The kernel clears its pages once the caller runs again, which then takes a while if the machine has other work."""
    c.state["nice"] = c.state.get("nice") or os.nice(19)


def look_at(c, fd, path, at, blank=None, kind="word"):
    with c.call("pread") as call:
        value = int.from_bytes(os.pread(fd, 8, at), "little") or blank
        call["saw"] = {f"{kind}:{path}:{at}": value}
    return value


def put_word(c, fd, path, at, is_store):
    sets = {f"word:{path}:{at}": (number := c.fresh())}
    words = window(c, path, fd) if is_store else None
    with c.call("store" if is_store else "pwrite", sets=sets, file=path):
        if is_store:
            words[at // 8] = number
        else:
            os.pwrite(fd, struct.pack("Q", number), at)


def grow_room(c):
    """Only this client grows the file, and mostly within a page that is dirty."""
    path, how = f"rooms/{c.node}", c.random.choice(["ftruncate", "posix_fallocate"])
    be_slow(c)
    with c.opened(path, os.O_RDWR, keep=1) as fd:
        for _ in bursts():
            with c.call("fstat"):
                size = os.fstat(fd).st_size
            put_word(c, fd, path, size - 16, True)
            with c.call("grow_room", how=how, limit_s=10):
                os.ftruncate(fd, size + 64) if how == "ftruncate" else os.posix_fallocate(fd, size, 64)


def use_room(c):
    """Changes the last word as soon as it sees a new size, and reads it later."""
    path, is_store, used = f"rooms/{c.node if c.chance(0.7) else c.random.choice(ROOM_NODES)}", c.chance(0.7), []
    with c.opened(path, os.O_RDWR, keep=1) as fd:
        for _ in bursts():
            with c.call("fstat"):
                at = os.fstat(fd).st_size - 8
            if at not in used:
                put_word(c, fd, path, at, is_store), used.append(at)
        time.sleep(0.05)
        for at in used:
            look_at(c, fd, path, at)


def make_hole(c):
    """At each beat, stores to a word for a later beat, and punches out this beat's."""
    be_slow(c)
    path, beat = f"holes/{c.node}", next_beat(c)
    with c.opened(path, os.O_RDWR, keep=1) as fd:
        put_word(c, fd, path, (beat + 8) * 8 % ROOM_BYTES, True)
        time.sleep(0.005)
        with c.call("punch", sets={f"word:{path}:{(at := beat * 8 % ROOM_BYTES)}": 0}, limit_s=10):
            syscalls.punch(fd, at, 8)


def use_hole(c):
    """Writes or stores into a hole as soon as it sees it."""
    path, at = f"holes/{c.random.choice(ROOM_NODES)}", next_beat(c) * 8 % ROOM_BYTES
    with c.opened(path, os.O_RDWR, keep=1) as fd:
        with c.call("pread"):  # A word that was never stored to is zero too.
            is_filled = any(os.pread(fd, 8, at))
        end = now() + 50_000_000
        while is_filled and now() < end:
            if not look_at(c, fd, path, at, blank=0):
                put_word(c, fd, path, at, c.chance(0.5)), time.sleep(0.05)
                return look_at(c, fd, path, at, blank=0)
        raise Failed


def fill_by_mapping(c):
    """Asks how much space the file takes while it is still mapped. Then sets its time, which the write-back must leave alone."""
    path, length = f"copies/{c.fresh()}", c.random.choice([2, 5, 32]) * 4096
    with c.opened(path, os.O_RDWR | os.O_CREAT) as fd:
        with c.call("mmap", file=path):
            os.ftruncate(fd, length)
            memory = mmap.mmap(fd, length)
        with memory:
            with c.call("count_blocks", stored=length) as call:
                memory[:] = c.random.randbytes(length)
                call["blocks"] = os.fstat(fd).st_blocks
            with c.call("set_mtime", sets={"mtime:" + path: (number := c.fresh())}):
                os.utime(c.random.choice([fd, path]), ns=(number, number))
            if c.chance(0.5):
                with c.call("msync", flushes=path):
                    memory.flush()
    with c.call("get_mtime") as call:
        call["saw"] = {"mtime:" + path: os.stat(path).st_mtime_ns}
    with c.call("unlink"):
        os.unlink(path)
