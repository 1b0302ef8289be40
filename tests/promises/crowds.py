"""Jobs that pile things up: closes of locked files, tags and names on a full volume, and renames that wait to be merged."""

import contextlib
import fcntl
import os
import resource
import time

import layout
from client import Failed
from jobs import NEW, count, empty, fill, find, set_tag, sync

LOCKED_FILES, SHUFFLED_FILES, LONG_NAME = 1200, 260, "n" * 255


def close_many(c):
    """Closes a locked file behind a great many others, and soon locks it again."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * LOCKED_FILES,) * 2)
    os.sched_setaffinity(0, {c.random.choice(c.state.setdefault("cores", sorted(os.sched_getaffinity(0))))})  # So the kernel reuses its memory.
    others = []

    def close_others():
        with c.call("close_many"):
            while others:
                os.close(others.pop())

    try:
        with c.call("lock_many"):
            for number in range(LOCKED_FILES):
                c.board.begin(c.number)
                others.append(os.open(f"closes/{c.node}.{number}", os.O_RDWR | os.O_CREAT))
                fcntl.flock(others[-1], fcntl.LOCK_SH)
        count(c, "crowded", waits=1, unlocks=0, then=close_others)
        time.sleep(c.random.choice([0, 0, 0.3]))
        count(c, "crowded", waits=1, rest=0.3)
    finally:
        close_others()


def try_crowded(c):
    count(c, "crowded", waits=0)


def fill_with(c, make):
    with contextlib.suppress(Failed):
        while True:
            c.board.begin(c.number)
            with c.call("fill"):
                for _ in range(20):
                    make(f"fill/{c.fresh()}")
            if c.chance(0.1):
                sync(c)
    time.sleep(c.random.uniform(4, 10))
    empty(c, c.random.shuffle)
    time.sleep(c.random.uniform(0, 4))


def fill_with_tags(c):
    """Each value is used once, so the index grows as much as the tree."""

    def make(path):
        with open(path, "xb") as file:
            for key in range(8):
                os.setxattr(file.fileno(), f"user.tag.k{key}", c.random.randbytes(1024))

    fill_with(c, make)


def fill_behind_tags(c):
    """One file gets megabytes of tags, and then data takes the rest. It is the first to be deleted, by any filler."""
    with contextlib.suppress(Failed), c.call("fill"), open(f"fill/0{c.fresh()}", "xb") as file:
        for key in range(c.random.choice([1000, 4000, 4000])):
            c.board.begin(c.number)
            os.setxattr(file.fileno(), f"user.tag.{key}", c.random.randbytes(1024))
    fill(c)


def annotate(c):
    """Each commit has a long tag, and so adds much to the answers of a leader that is behind."""
    path = c.random.choice(layout.POOL)
    set_tag(c, path, path, "n", str(c.fresh()).ljust(1024, "x")), sync(c)


def ask_widely(c):
    query = ["has", "n"]
    for _ in range(6):
        query = ["or", query, query]
    find(c, query, "pool", limit_s=20)


def fill_with_names(c):
    """Small files with long names, which take more room once they are merged."""

    def make(path):
        with open(path.ljust(255, "n"), "xb", buffering=0) as file:
            file.write(c.random.randbytes(500) if c.number % 2 else b"x" * 500)

    fill_with(c, make)


def shuffle(c):
    """Moves long names between many directories, and syncs. Each such commit has many ranges of keys."""
    top = f"shuffled/{c.number}"
    if "round" not in c.state:
        with c.call("mkdir"):
            for number in range(4 * SHUFFLED_FILES):
                c.board.begin(c.number)
                os.makedirs(f"{top}/{number}", exist_ok=True)
                if number % 4 == 0:
                    os.close(os.open(f"{top}/{number}/{LONG_NAME}", NEW & ~os.O_EXCL))
        c.state["round"] = 0
    with c.call("rename"):
        for _ in range(SHUFFLED_FILES):
            c.board.begin(c.number)
            turn, number = divmod(c.state["round"], SHUFFLED_FILES)
            old, new = (4 * number + 2 * (it % 2) for it in (turn, turn + 1))
            os.rename(f"{top}/{old}/{LONG_NAME}", f"{top}/{new}/{LONG_NAME}")
            c.state["round"] += 1
    sync(c)
