#!/usr/bin/env python3
"""Times `shoal tag import` of three tags for each file, on a mount that has seen none of them, and checks the result.

    bench/tag-import.py DIR [FILES]

DIR must be new. The files are those of the main job. $SHOAL names the program.
"""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

SHOAL = os.environ.get("SHOAL", "target/release/shoal")


def shoal(*arguments: object) -> str:
    return subprocess.run([SHOAL, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(top: Path, node: int, name: str, paths: list[str]) -> None:
    manifest = top / "manifest.csv"
    rows = (f"{path},{n},{random.uniform(-90, 90):.4f},q{n % 5}\n" for n, path in enumerate(paths))
    manifest.write_text(f"path,{name},lat,qc\n" + "".join(rows))
    began = time.monotonic()
    shoal("tag", "import", top / f"mnt/{node}", manifest)
    rate = len(paths) / (time.monotonic() - began)
    sample = random.randrange(len(paths))
    assert int(shoal("search", top / "mnt/0", "--count", f"has {name}")) == len(paths)
    assert shoal("search", top / "mnt/0", f"{name}={sample}") == paths[sample] + "\n"
    print(f"{name}: {len(paths)} files, {rate:.0f} files/s", flush=True)


def main(top: Path, files: int) -> None:
    shoal("bench", "ingest", "--dir", top, "--via", "library", "--nodes", 4, "--secs", 6, "--rate", files // 5)
    shoal("up", "--dir", top, "--nodes", 3)
    try:
        paths = shoal("search", top / "mnt/0", "has survey", "--limit", files).splitlines()
        measure(top, 1, "ordered", paths)
        measure(top, 2, "shuffled", random.sample(paths, len(paths)))
    finally:
        shoal("down", "--dir", top)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 500_000)
