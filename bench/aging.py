#!/usr/bin/env python3
"""What merging costs for a file, from the second minute of the main job to the eightieth. See journals 58 and 84.

    bench/aging.py SHOAL SECONDS [FLAG ...]    830 seconds reach the eightieth minute, on a volume of 1.6 GB

Six writers stand for 480 that make 200,000 files a second. A merge begins when about 1,025 files from each are waiting,
which is half of `backlog_bytes`. So a busy machine changes the processor time, but not the bytes.
"""
import json
import os
import re
import subprocess
import sys
import tempfile
from datetime import datetime
from itertools import accumulate
from pathlib import Path

WRITERS = 6
JOB = (
    "--nodes 3 --servers 1 --via library --rate 15000 --payload 64 --no-scan --no-searches --json "
    "--set merge_delay=100s --set backlog_bytes=3000KB --set heartbeat=50ms "
    "--set commit_item_bytes=64KiB --set rest_time=1s"
)
# Of one writer in the real job.
FILES_PER_MINUTE = 25_000


def merges(log):
    """When each ended, the bytes that it wrote, and the processor time of all so far."""
    found = re.findall(r"^(\S+)Z .* merged .* written=(\d+) .* cpu_ns_so_far=(\d+)", log, re.MULTILINE)
    return [(datetime.fromisoformat(at).timestamp(), int(written), int(cpu)) for at, written, cpu in found]


def main(shoal, secs, *flags):
    with tempfile.TemporaryDirectory() as volume:
        command = [shoal, *f"bench ingest --dir {volume} --secs {secs} {JOB}".split(), *flags]
        environment = os.environ | {"SHOAL_LOG": "shoal_server::merge=debug"}
        report = json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout)
        all_merges = merges("".join(log.read_text() for log in Path(volume, "log").glob("server*")))
    made = [0, *accumulate(second["files"] for second in report["series"])]

    def files_by(merge):
        second, fraction = divmod(min(merge[0] - all_merges[0][0], len(made) - 1.001), 1)
        return made[int(second)] * (1 - fraction) + made[int(second) + 1] * fraction

    print("minute,bytes_a_file,cpu_us_a_file")
    for minute in 2, 10, 20, 30, 40, 60, 80:
        minutes_off = lambda merge: abs(files_by(merge) / WRITERS / FILES_PER_MINUTE - minute)
        near = [merge for merge in all_merges if minutes_off(merge) < min(0.3 * minute, 1.6)]
        if near:
            files, cpu_ns = files_by(near[-1]) - files_by(near[0]), near[-1][2] - near[0][2]
            print(f"{minute},{sum(merge[1] for merge in near[1:]) / files:.0f},{cpu_ns / 1000 / files:.2f}")


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
