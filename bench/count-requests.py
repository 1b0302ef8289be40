#!/usr/bin/env python3
"""Counts the FUSE requests that everyday jobs cause for each file, and times them.

    bench/count-requests.py DIR [FILES]

Run it as root, with DIR on a mount. It counts by the tracepoint `fuse:fuse_request_send` (Linux 6.12), so it includes the hidden
mount's requests, and works on any FUSE file system.
"""

import ctypes
import fcntl
import os
import platform
import re
import struct
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}[platform.machine()]
TRACEPOINT, INHERIT, SET_FILTER = 2, 2, 0x40082406


def open_counters() -> dict[str, int]:
    """One for each kind of request, from this process and its children."""
    script = "mount -t tracefs none /mnt && cat /mnt/events/fuse/fuse_request_send/format"
    layout = subprocess.check_output(["unshare", "--mount", "sh", "-c", script], text=True)
    event = struct.pack("IIQ24xQ16x", TRACEPOINT, 64, int(re.findall(r"ID: (\d+)", layout)[0]), INHERIT)
    counters = {}
    for opcode, name in re.findall(r'{(\d+), "FUSE_(\w+)"}', layout):
        counters[name] = ctypes.CDLL(None, use_errno=True).syscall(PERF_EVENT_OPEN, event, 0, -1, -1, 0)
        if counters[name] < 0:
            sys.exit(f"can't count requests: {os.strerror(ctypes.get_errno())}")
        fcntl.ioctl(counters[name], SET_FILTER, f"opcode == {opcode}\0".encode())
    return counters


def jobs(place: Path, count: int, archive: str) -> dict[str, Callable[[], object]]:
    """In order. Their files are at depth 6 if `place` is in the mount's top directory."""
    deep, names, data = place / "a/b/c/d", [f"file-{number}" for number in range(count)], os.urandom(4096)
    deep.mkdir(parents=True)
    directory = os.open(deep, os.O_PATH)
    with tarfile.open(archive, "w") as packed, open("/dev/urandom", "rb") as source:
        for entry in map(tarfile.TarInfo, names):
            entry.size = len(data)
            packed.addfile(entry, source)

    def create() -> None:
        for name in names:
            file = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=directory)
            os.write(file, data)
            for key in "abc":
                os.setxattr(file, f"user.tag.{key}", b"1")
            os.close(file)

    def read() -> None:
        for name in names:
            file = os.open(name, os.O_RDONLY, dir_fd=directory)
            assert os.read(file, len(data)) == data
            os.close(file)

    return {
        "create": create,
        "stat": lambda: [os.stat(f"{deep}/{name}") for name in names],
        "ls": lambda: subprocess.check_output(["ls", "-l"], cwd=deep),
        "read": read,
        "tar": lambda: subprocess.check_call(["tar", "-xf", archive], cwd=place),
    }


def main() -> None:
    if len(sys.argv) < 2 or not os.path.isdir(sys.argv[1]):
        sys.exit(__doc__)
    counters, count = open_counters(), int(sys.argv[2]) if sys.argv[2:] else 2000

    def counts() -> dict[str, int]:
        return {name: struct.unpack("Q", os.read(counter, 8))[0] for name, counter in counters.items()}

    print("job     requests  µs each  of which")
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as place, tempfile.NamedTemporaryFile() as archive:
        for name, job in jobs(Path(place), count, archive.name).items():
            before, began = counts(), time.monotonic()
            job()
            took, each = time.monotonic() - began, {kind: (now - before[kind]) / count for kind, now in counts().items()}
            total, kinds = sum(each.values()), ", ".join(f"{kind} {part:.1f}" for kind, part in each.items() if part >= 0.05)
            print(f"{name:7} {total:8.1f} {took * 1e6 / max(total * count, 1):8.1f}  {kinds}", flush=True)


main()
