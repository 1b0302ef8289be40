#!/usr/bin/env python3
"""Times `shoal du` and `shoal quota` on a volume of so many files. Run it as root, from the project's root.

    bench/quotas.py --files 1000000
    bench/quotas.py --files 1000000 --made-by /path/to/an/earlier/shoal
"""

import argparse
import json
import os
import subprocess
import tempfile
import time

from snapshots import SHOAL, spread, timed

MOUNT = "D/mnt/0"


def inodes(path: str) -> int:
    counted = json.loads(subprocess.check_output([SHOAL, "du", path, "--json"]))
    return int(counted["files"] + counted["directories"])


def rate(what: str, path: str, seconds: float) -> None:
    count = inodes(path)
    print(f"{what}: {count} inodes in {seconds:.3f} s, {count / seconds:.0f} a second")


def measure() -> None:
    began = time.monotonic()
    timed(SHOAL, "upgrade", "--dir", "D")
    while subprocess.run([SHOAL, "quota", "list", MOUNT], check=False).returncode == os.EX_TEMPFAIL:
        pass
    rate("until the totals are exact", MOUNT, time.monotonic() - began)
    names = os.listdir(MOUNT)
    os.mkdir(f"{MOUNT}/tree")
    for name in names:
        os.rename(f"{MOUNT}/{name}", f"{MOUNT}/tree/{name}")

    spread("du of the volume", [timed(SHOAL, "du", MOUNT) for _ in range(9)])
    rate("du by a scan, cold", f"{MOUNT}/tree", timed(SHOAL, "du", "D/mnt/1/tree"))
    listed = subprocess.run(["timeout", "10", "du", "-a", "D/mnt/2/tree"], stdout=subprocess.PIPE, check=False)
    print("GNU du, cold:", listed.stdout.count(b"\n"), "inodes in at most 10 s")
    rate("a quota on all of it", f"{MOUNT}/tree", timed(SHOAL, "quota", "set", "--tree", "tree", "--bytes", "1P", MOUNT))
    spread("du of that tree", [timed(SHOAL, "du", f"{MOUNT}/tree") for _ in range(9)])
    spread("a user's quota", [timed(SHOAL, "quota", "set", "--user", uid, "--bytes", "1P", MOUNT) for uid in range(100)])
    spread("list", [timed(SHOAL, "quota", "list", MOUNT) for _ in range(9)])
    os.mkdir(f"{MOUNT}/empty")
    spread("du of an empty directory", [timed(SHOAL, "du", f"{MOUNT}/empty") for _ in range(9)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--made-by", type=os.path.abspath, default=SHOAL)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        timed(arguments.made_by, "bench", "fill", "--dir", "D", "--files", arguments.files, "--nodes", 3)
        timed(SHOAL, "up", "--dir", "D", "--nodes", 3)
        try:
            measure()
        finally:
            timed(SHOAL, "down", "--dir", "D")
