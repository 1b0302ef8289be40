"""Jobs for files in which every page names its file and offset. Short-lived programs map them under limits on memory, and end at any moment.

Whatever else a page is found to name is recorded as the value of a register that nobody sets.
"""

import contextlib
import functools
import mmap
import os
import select
import signal
import subprocess
from pathlib import Path

from client import Client

PAGE, STAMP, FILES = 4096, 64, 12
LIMITS = ["4M", "8M", "16M", "64M"]


def stamp(path: str, at: int) -> bytes:
    return f"{path} at {at}".encode().ljust(STAMP)


def stray_stamp(path: str, at: int, found: bytes) -> str | None:
    return None if found == stamp(path, at) else f"{found.strip()!r} at {at}"


def stamped_file(c: Client) -> tuple[str, int]:
    """Its path and size. It gets that name only once it is whole and synced."""
    number = c.random.randrange(FILES)
    path, size = f"copies/stamped.{number}", PAGE << 2 + number
    with c.call("make_stamped"), contextlib.suppress(FileExistsError):
        if not os.path.exists(path):
            with open(f"copies/{c.fresh()}", "xb") as file:
                file.writelines(stamp(path, at).ljust(PAGE) for at in range(0, size, PAGE))
                file.flush(), os.fsync(file)
            os.link(file.name, path)
    return path, size


@functools.cache
def memory_knob() -> Path:
    """The limit of a new control group, which is removed once this client has ended."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    own, knob = ("memory" + groups["memory"], "memory.limit_in_bytes") if "memory" in groups else (groups[""], "memory.max")
    group = Path(f"/sys/fs/cgroup/{own}/shoal-{os.urandom(8).hex()}")
    removal = 'read _; for _ in $(seq 600); do rmdir "$0" 2>/dev/null && break; sleep 0.1; done'
    ours, _kept_open = os.pipe()
    subprocess.Popen(["sh", "-c", removal, group], stdin=ours, cwd="/", start_new_session=True)
    group.mkdir()
    return group / knob


def touch_pages(c: Client, path: str, size: int, finding: mmap.mmap) -> None:
    """A store makes the kernel write the whole page back, so one that is another's would reach the file."""
    may_store = c.chance(0.7)
    for _ in range(c.random.randint(1, 3)):
        with open(path, "r+b" if may_store else "rb") as file:
            memory = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_WRITE if may_store else mmap.ACCESS_READ)
        memory.madvise(c.random.choice([mmap.MADV_NORMAL, mmap.MADV_RANDOM, mmap.MADV_SEQUENTIAL, mmap.MADV_WILLNEED]))
        for at in range(c.random.randrange(0, size, PAGE), size, PAGE * c.random.choice([1, 1, 7, 64])):
            if stray := stray_stamp(path, at, memory[at : at + STAMP]):
                finding.write(stray.encode())
                return
            if may_store:
                memory[at + STAMP] ^= 1
        if c.chance(0.2):
            memory.flush()


def map_stamped(c: Client) -> None:
    """The program may be killed, by us or for its memory. Any other failure is an error."""
    (path, size), knob = stamped_file(c), memory_knob()
    with contextlib.suppress(OSError):  # It can't be lowered beneath what the last program's pages still take.
        knob.write_text(c.random.choice(LIMITS))
    with mmap.mmap(-1, PAGE) as finding, c.call("map_stamped") as call:
        if not (program := os.fork()):
            try:
                knob.with_name("cgroup.procs").write_text("0")
                touch_pages(c, path, size, finding)
            except OSError as error:
                os._exit(error.errno)
            os._exit(0)
        select.select([end := os.pidfd_open(program)], [], [], c.random.choice([0.01, 0.1, 10]) * c.random.random())
        os.kill(program, signal.SIGKILL), os.close(end)
        code = os.waitstatus_to_exitcode(os.waitpid(program, 0)[1])
        stray = finding[:].rstrip(b"\0").decode() or None
        if not stray and code not in (0, -signal.SIGKILL):
            raise OSError(code, f"the program ended with {code}")
        call["saw"] = {f"bytes:{path}:stray": stray}


def read_stamped(c: Client) -> None:
    path, size = stamped_file(c)
    with c.call("read_stamped") as call:
        data = Path(path).read_bytes()
        strays = (stray_stamp(path, at, data[at : at + STAMP]) for at in range(0, size, PAGE))
        call["saw"] = {f"bytes:{path}:stray": next(filter(None, strays), None)}
