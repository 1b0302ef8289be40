#!/usr/bin/env python3
"""Times jobs in which nodes use one another's files, and checks every byte.

    bench/sharing.py [--only REGEX] [--files N] [--records N] MOUNT MOUNT...

The mounts are of one volume, such as D/mnt/* after `shoal up --dir D --nodes 4`. Each has one process at work.
"""

import argparse
import multiprocessing
import os
import random
import re
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

# That of IO500's ior-hard. Neighbours share sectors.
RECORD = 47008
SMALL_FILE = 4096
FILES_IN_A_DIRECTORY = 500
TURNS = 1000

Rows = Iterator[tuple[str, float]]


def contents(number: int, length: int) -> bytes:
    return (number + 1).to_bytes(8, "little") * (length // 8)


def seconds_for(calls: list[Callable[[], None]]) -> float:
    """Runs them side by side."""
    processes = [multiprocessing.Process(target=call) for call in calls]
    began = time.monotonic()
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert not any(process.exitcode for process in processes)
    return time.monotonic() - began


def write_records(path: Path, numbers: range) -> None:
    with open(path, "r+b", 0) as file:
        for number in numbers:
            os.pwrite(file.fileno(), contents(number, RECORD), number * RECORD)
        os.fsync(file)


def one_file(places: list[Path], records: int, is_sized: bool) -> Rows:
    with open(places[0] / "file", "wb") as file:
        file.truncate(records * RECORD * is_sized)
    took = seconds_for([partial(write_records, at / "file", range(n, records, len(places))) for n, at in enumerate(places)])
    with open(places[0] / "file", "rb") as written:
        assert all(written.read(RECORD) == contents(number, RECORD) for number in range(records)) and not written.read()
    yield "MiB/s", records * RECORD / 2**20 / took


def by_turns(places: list[Path]) -> Rows:
    """Each write waits for the last, so to keep the lock for more would only cost time."""
    (places[0] / "file").write_bytes(bytes(8))
    with open(places[0] / "file", "r+b", 0) as one, open(places[1] / "file", "r+b", 0) as other:
        began = time.monotonic()
        for number in range(TURNS):
            os.pwrite((one, other)[number % 2].fileno(), contents(number, 8), 0)
        yield "writes/s", TURNS / (time.monotonic() - began)
        assert one.read() == contents(TURNS - 1, 8)


def log(places: list[Path], is_followed: bool) -> Rows:
    """A line that is followed needs a commit, as one that is synced does."""
    with open(places[0] / "log", "ab", 0) as file, open(places[is_followed] / "log", "rb") as reader:
        began = time.monotonic()
        for number in range(TURNS):
            file.write(contents(number, 16))
            if not is_followed:
                os.fsync(file)
        yield "lines/s", TURNS / (time.monotonic() - began)
        assert reader.read() == b"".join(contents(number, 16) for number in range(TURNS))


def small_file(place: Path, number: int) -> str:
    return f"{place}/{number // FILES_IN_A_DIRECTORY}/{number}"


def write_small_files(place: Path, numbers: list[int]) -> None:
    for number in numbers:
        if number % FILES_IN_A_DIRECTORY == 0:
            os.mkdir(os.path.dirname(small_file(place, number)))
        file = os.open(small_file(place, number), os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(file, contents(number, SMALL_FILE))
        if number == numbers[-1]:
            os.fsync(file)
        os.close(file)


def read_small_files(place: Path, numbers: list[int]) -> None:
    for number in random.sample(numbers, len(numbers)):
        file = os.open(small_file(place, number), os.O_RDONLY)
        assert os.read(file, 2 * SMALL_FILE) == contents(number, SMALL_FILE)
        os.close(file)


def small_files(places: list[Path], files: int) -> Rows:
    """Each node reads another's, in random order."""
    shares = [[n for n in range(files) if n // FILES_IN_A_DIRECTORY % len(places) == node] for node in range(len(places))]
    yield "written/s", files / seconds_for([partial(write_small_files, at, shares[n]) for n, at in enumerate(places)])
    for unit in "read/s", "read again/s":
        yield unit, files / seconds_for([partial(read_small_files, at, shares[n - 1]) for n, at in enumerate(places)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", default="")
    parser.add_argument("--files", type=int, default=20000)
    parser.add_argument("--records", type=int, default=4000)
    parser.add_argument("mounts", nargs="+", type=Path)
    options = parser.parse_args()
    if len(options.mounts) < 2 or not all(map(Path.is_dir, options.mounts)):
        parser.error("it takes two mounts or more")
    jobs: dict[str, Callable[[list[Path]], Rows]] = {
        "one file that grows": partial(one_file, records=options.records, is_sized=False),
        "one file, sized first": partial(one_file, records=options.records, is_sized=True),
        "by turns": by_turns,
        "log, synced": partial(log, is_followed=False),
        "log, followed": partial(log, is_followed=True),
        "small files": partial(small_files, files=options.files),
    }
    for name in filter(re.compile(options.only).search, jobs):
        with tempfile.TemporaryDirectory(dir=options.mounts[0]) as place:
            for unit, rate in jobs[name]([mount / Path(place).name for mount in options.mounts]):
                print(f"{name:22} {rate:8.0f} {unit}", flush=True)


if __name__ == "__main__":
    main()
