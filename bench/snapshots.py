#!/usr/bin/env python3
"""Times snapshots: `use` on a volume of so many files, or `job` beside the main job. Run it as root, from the project's root.

    bench/snapshots.py use --files 1000000
    bench/snapshots.py job --snapshots 100      # and with 0, to compare
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time

SHOAL = os.path.abspath(os.environ.get("SHOAL", "target/release/shoal"))


def timed(*command: object) -> float:
    began = time.monotonic()
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - began


def spread(what: str, seconds: list[float]) -> None:
    print(f"{what}: median {statistics.median(seconds) * 1e3:.0f} ms, worst {max(seconds) * 1e3:.0f} ms, of {len(seconds)}")


def use(files: int, nodes: int) -> None:
    timed(SHOAL, "bench", "fill", "--dir", "D", "--files", files, "--nodes", nodes)
    timed(SHOAL, "up", "--dir", "D", "--nodes", 3)
    timed("sh", "-ec", "cd D/mnt/0; head -c 512M /dev/urandom > large; mkdir small; cd small; seq 5000 | split -l 1 -a 4")
    spread("create", [timed(SHOAL, "snapshot", "create", "D/mnt/0", number) for number in range(100)])
    spread("list", [timed(SHOAL, "snapshot", "list", "D/mnt/0") for _ in range(5)])
    for what, script in {
        "read 512 MiB": "cat $0/large",
        "tar 5,000 files": "tar -C $0 -c small | cat",
        "cp -a them": "cp -a $0/small $1/copy$$",
        "the same under `shoal run`": f"{SHOAL} run -- cp -a $0/small $1/copy$$",
        "search for 100 paths": f"{SHOAL} search $0 'instrument=*' --limit 100",
        "search for a million": f"{SHOAL} search $0 'instrument=*' --limit 1000000",
    }.items():
        live, then = timed("sh", "-c", script, "D/mnt/1", "D/mnt/1"), timed("sh", "-c", script, "D/mnt/2/.snapshots/0", "D/mnt/2")
        print(f"{what}: live {live:.3f} s, in a snapshot {then:.3f} s")
    timed("rm", "-r", "D/mnt/0/large", "D/mnt/0/small")
    spread("delete, newest first", [timed(SHOAL, "snapshot", "delete", "D/mnt/0", number) for number in range(99, -1, -1)])


def job(snapshots: int, nodes: int, secs: int, via: str) -> None:
    """So many exist from the start. Once a second the oldest is replaced, which is far more than any schedule asks."""
    timed(SHOAL, "up", "--dir", "D", "--nodes", nodes)
    for number in range(snapshots):
        timed(SHOAL, "snapshot", "create", "D/mnt/0", number)
    timed(SHOAL, "down", "--dir", "D")
    command = [SHOAL, "bench", "ingest", "--dir", "D", "--nodes", str(nodes), "--secs", str(secs), "--via", via, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as ingest:
        creates, end = [], time.monotonic() + secs
        time.sleep(3)
        os.mkdir("own")
        timed(SHOAL, "mount", "--config", "D/shoal.toml", "--background", "own")
        while snapshots and time.monotonic() < end - 3:
            creates.append(timed(SHOAL, "snapshot", "create", "own", snapshots + len(creates)))
            timed(SHOAL, "snapshot", "delete", "own", len(creates) - 1)
            time.sleep(1)
        if creates:
            newest = f"own/.snapshots/{snapshots + len(creates) - 1}"
            spread("search in the newest", [timed(SHOAL, "search", newest, "cast=*", "--limit", 100) for _ in range(3)])
        timed("umount", "own")
        report = json.loads(ingest.communicate()[0].splitlines()[-1])
    if creates:
        spread("create", creates)
    print({key: report[key] for key in ("sync_p99_ms", "search_p99_ms", "wrong_answers", "check_clean")})
    print(f"{report['files_per_s']:.0f} files/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["use", "job"])
    parser.add_argument("--via", default="library")
    for name, default in {"files": 1_000_000, "snapshots": 100, "nodes": 8, "secs": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        try:
            if given.what == "use":
                use(given.files, given.nodes)
            else:
                job(given.snapshots, given.nodes, given.secs, given.via)
        finally:
            subprocess.run([SHOAL, "down", "--dir", "D"], check=False, capture_output=True)


if __name__ == "__main__":
    main()
