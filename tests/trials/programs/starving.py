"""The steps by which a trial keeps a caller from its core, just as its request is answered. Each waits until it has happened."""

import time
from collections.abc import Callable
from pathlib import Path


def until(check: Callable[[], object]) -> None:
    end = time.monotonic() + 15
    while not check():
        assert time.monotonic() < end, "it never happened"
        time.sleep(0.005)


def until_in_state(pid: int, states: str) -> None:
    until(lambda: Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] in states)


def until_asking(pid: int) -> None:
    until(lambda: "fuse_" in Path(f"/proc/{pid}/stack").read_text())
