"""The clients that have one errand: the first, the last, and those that a fault or a calm sends."""

import contextlib
import errno
import os
import signal
import stat
import struct

import layout
import snapshots
import syscalls
from client import Failed
from jobs import change, count_tags, create, empty, entries, find, get, get_attribute, get_tag, listing, mapping, move, put
from jobs import read_replaced, read_slot, read_word, retag, shoal_tag, sync, tag_key, word, write_word
from layout import block, digest, name_key, number_of, object_of


def prepare(c):
    with c.call("prepare", sets={}, apart=True) as call:
        sets = call["sets"]
        for path in ["cells", "swap", "logs", "locks", "race", "pool", "gates", "copies", "fill", "alone", *layout.TOPS]:
            os.mkdir(path, layout.HIDDEN.get(path, 0o755))
        for path, mode in layout.PLACES.items():
            os.mkdir(path, mode)
        for path in layout.PAGES:
            put(path, struct.pack("Q", 1) * 1024)
            sets |= {f"word:{path}:0": 1, f"bytes:{path}:{layout.BESIDE}": 1}
        for node in layout.ROOM_NODES:
            put(f"rooms/{node}", bytes(8192)), put(f"holes/{node}", b""), os.truncate(f"holes/{node}", layout.ROOM_BYTES)
            put(f"lengths/{node}", b"1"), put(f"direct/{node}", b""), os.truncate(f"direct/{node}", 1 << 32)
            sets[f"size:lengths/{node}"] = 1
        put(layout.LIMITED, b"")
        sets["over:" + layout.LIMITED] = False
        for path in layout.PROGRAMS:
            put(path, get("/bin/cat"), 0o755)
        put(layout.RAGGED, struct.pack("Q", 1) * (layout.RAGGED_LEAST // 8))
        sets[f"word:{layout.RAGGED}:{layout.RAGGED_WORD}"] = 1
        for epoch in range(c.epochs):
            for top in ["alone", *layout.TOPS]:
                os.mkdir(f"{top}/{epoch}", 0o755)
            for size in layout.LOG_ENTRY:
                put(f"logs/{epoch}.{size}", b"")
        for path, blocks in layout.CELLS.items():
            data = b""
            for offset, length in blocks:
                data = data.ljust(offset, b"\0") + block(f"cell:{path}:{offset}", 1, length)
                sets[f"cell:{path}:{offset}"] = 1
            put(path, data)
        for path, offsets in layout.WORDS.items():
            put(path, struct.pack("Q", 1) * 8192)
            sets |= {f"word:{path}:{offset}": 1 for offset in offsets}
        for kind in layout.LOCKS:
            put(f"locks/{kind}", b""), put(f"locks/{kind}.counter", struct.pack("Q", 1))
            sets[f"counter:{kind}"] = 1
        for path in ["idle", "linked", "lent", "gates/owned", "cells/size", "cells/mtime", "cells/xattr"]:
            put(path, b"1")
        os.utime("cells/mtime", ns=(1, 1)), os.setxattr("cells/xattr", "user.x", block("cells/xattr", 1, 108))
        put("swap/file", block("swap/file", 1, 700)), os.symlink("1", "swap/link")
        sets |= dict.fromkeys(["size:cells/size", "mtime:cells/mtime", "xattr:cells/xattr", "swap:swap/file", "swap:swap/link"], 1)
        sets["own:owned"] = False
        for way in layout.GATES:
            os.mkdir(f"gates/{way}", 0o755)
        for path in [*layout.POOL, *layout.GATES.values()]:
            group, may = "pool" if path in layout.POOL else "gate", not path.startswith(("gates/acl", "gates/group"))
            put(path, b"", 0o644 if may else 0o640), os.setxattr(path, "user.tag.g", group.encode())
            sets |= {name_key(path): True, tag_key(path, "g"): group, "may:" + object_of(path): may, "data:" + object_of(path): digest(b"")}
    sync(c)


def probe(c):
    """`ENOSPC` is an answer, and so no hang. The judge says whether it was due."""
    try:
        with c.call("probe"):
            os.utime("idle")
    except Failed as failed:
        if failed.__cause__.errno != errno.ENOSPC:
            raise
    sync(c)


def martyr(c):
    """Kills its node, and perhaps more, the moment that a sync has returned."""
    c.kind = "hermit"
    path, key, offset = word(c)
    words, number = mapping(c, path, True), c.fresh()
    how = c.random.choice(["fsync", "fdatasync", "syncfs", "msync", "O_SYNC", "shoal_tag", "store, syncfs", "store, munmap"])
    c.kind = "alone"
    made = [create(c) for _ in range(3)]
    change(c), retag(c), move(c, made[0])
    if not words and (how == "msync" or how.startswith("store")):
        write_word(c, (path, key, offset))
        how = "syncfs" if how == "store, syncfs" else "fsync"
    elif how == "msync" or how.startswith("store"):
        with c.call("store", sets={key: number}, file=path):
            words[offset // 8] = number
    if how == "shoal_tag":
        shoal_tag(c)
    elif how == "msync":
        with c.call("msync", flushes=path):
            words.obj.flush()
    elif how == "store, munmap":
        # As one call, since it owes only the stores from before the `munmap`.
        with c.opened("idle", os.O_RDONLY, keep=1) as fd, c.call("munmap, fsync", flushes=path, saves="sync-saves"):
            del words, c.state[path, True]
            os.fsync(fd)
    elif how == "O_SYNC":
        with c.opened(path, os.O_WRONLY | os.O_SYNC, keep=1) as fd, c.call("pwrite", sets={key: number}, saves="sync-saves"):
            os.pwrite(fd, struct.pack("Q", number), offset)
    else:
        how = how.removeprefix("store, ")
        with c.opened("idle", os.O_RDONLY, keep=1) as fd, c.call(how, saves="syncfs-saves" if how == "syncfs" else "sync-saves"):
            getattr(syscalls if how == "syncfs" else os, how)(fd)
    for victim in c.victims:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            signal.pidfd_send_signal(victim, signal.SIGKILL)
    os._exit(0)


def read_back(c):
    with contextlib.suppress(Failed):
        empty(c)
        with c.call("refill"):
            put("fill/last", c.random.randbytes(1 << 20))
    steps = [(get_attribute, what) for what in ["size", "mtime", "xattr"]] + [(read_replaced, "swap/file"), (read_replaced, "swap/link")]
    steps += [(read_word, (path, f"word:{path}:{at}", at)) for path, offsets in layout.WORDS.items() for at in offsets]
    steps += [(read_word, (path, f"{kind}:{path}:{at}", at)) for path in layout.PAGES for kind, at in [("word", 0), ("bytes", layout.BESIDE)]]
    steps += [(read_word, (layout.RAGGED, f"word:{layout.RAGGED}:{layout.RAGGED_WORD}", layout.RAGGED_WORD))]
    steps += [(read_slot, path) for path in layout.SLOTS]
    steps += [(read_word, (f"locks/{kind}.counter", f"counter:{kind}", 0)) for kind in layout.LOCKS]
    steps += [(read_cells, path) for path in layout.CELLS] + [(walk, top) for top in ["pool", "gates", "race", "alone", *layout.TOPS]]
    steps += [(read_log, f"logs/{epoch}.{size}") for epoch in range(c.epochs) for size in layout.LOG_ENTRY]
    steps += [(snapshots.read_snapshots, None)]
    queries = [["has", "g"], ["=", "c", "red"], ["prefix", "g", "1"], ["range", "n", 0, 1 << 60], ["and", ["has", "g"], ["not", ["has", "n"]]]]
    searches = [(find, query) for query in queries] + [(count_tags, ".")]
    for step, argument in steps + searches + [(compact, os.environ["CONFIG"])] + searches:
        c.board.begin(c.number)
        with contextlib.suppress(Failed):
            step(c, argument)


def read_cells(c, path):
    with c.call("pread") as call:
        data, keys = get(path), {f"cell:{path}:{at}": (at, length) for at, length in layout.CELLS[path]}
        call["saw"] = {key: number_of(key, data[at : at + length], length) for key, (at, length) in keys.items()}


def read_log(c, path):
    with c.call("read_log", log=path) as call:
        call["entries"] = entries(path, get(path), int(path.partition(".")[2]))


def walk(c, directory):
    for path in [f"{directory}/{name}" for name in listing(c, directory)]:
        c.board.begin(c.number)
        with contextlib.suppress(Failed):
            with c.call("walk", paths=[path]) as call:
                found = os.lstat(path)
                if stat.S_ISREG(found.st_mode) and directory != "race" and "~" in path:
                    call["saw"] = {tag_key(path, key): get_tag(path, key) for key in layout.TAGS}
                    call["saw"]["data:" + object_of(path)] = digest(get(path))
                    call["links"] = found.st_nlink
            if stat.S_ISDIR(found.st_mode):
                walk(c, path)


def compact(c, config):
    with c.call("compact"):
        c.shoal("compact", "--wait", "--config", config)
