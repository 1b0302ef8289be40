#!/usr/bin/env python3
"""The rows of the table of targets in journal/measurements/performance.md, once each, with a line for each.

    bench/targets.py SHOAL DIR [NAME ...]

DIR holds each cluster in turn, and must not exist. Rates are for a machine of 32 cores.
"""
import json
import os
import random
import shutil
import subprocess
import sys

OWN = "--shared-percent 0 --change-percent 0 --no-searches --no-scan --no-reads"
LIBRARY = "--nodes 240 --via library"
ROWS = {
    "main": "ingest --nodes 240 --secs 60",
    "main-long": "ingest --nodes 240 --secs 300",
    "paced": "ingest --nodes 240 --secs 20 --rate 60000",
    "ceiling": "ceiling --nodes 240 --secs 10",
    "one-directory": "ingest --nodes 240 --secs 15 --shared-percent 100 --shared-dirs 1",
    "one-mount": "ingest --nodes 1 --writers 1 --secs 5 --no-scan",
    "library": f"ingest {LIBRARY} --secs 20",
    "library-paced": f"ingest {LIBRARY} --secs 20 --rate 400000",
    "library-empty": f"ingest {LIBRARY} --secs 20 --payload 0 {OWN}",
    "retags": f"ingest {LIBRARY} --secs 15 --shared-percent 0 --change-percent 50 --delete-percent 0",
    "1000-mounts": "ingest --nodes 1000 --secs 15",
    "1000-library": "ingest --nodes 1000 --via library --secs 15",
    "leader-killed": "ingest --nodes 240 --secs 15 --kill-leader-at 7",
    "leader-paused": "ingest --nodes 240 --secs 15 --pause-leader-at 5",
    "node-killed": "ingest --nodes 240 --secs 15 --kill-node-at 7",
}


def line(report):
    if "ours" in report:
        return f"{line(report['ours'])} ceiling {report['ceiling_files_per_s']:.0f}"

    def whole(*keys):
        return "/".join(f"{report.get(key) or 0:.0f}" for key in keys)

    quarters = "/".join(f"{rate / 1000:.0f}" for rate in report["files_per_s_by_quarter"])
    return (
        f"{whole('files_per_s')} ({quarters}k) changes {whole('changes_per_s')} sync {whole('sync_p99_ms', 'sync_max_ms')} "
        f"search {whole('search_p99_ms', 'search_max_ms')} refused {whole('search_retries')} read {whole('read_p99_ms')} "
        f"lag {report['max_merge_lag_s']:.1f} MiB {whole('server_rss_mib', 'node_rss_mib')}"
    )


def main(shoal, directory, *names):
    failures = 0
    for name in names or ROWS:
        command = [shoal, "bench", *ROWS[name].split(), "--dir", directory, "--json", "--seed", str(random.randrange(1 << 32))]
        run = subprocess.run(command, capture_output=True, text=True)
        # A wrong answer or an unclean volume is a failure.
        failures += run.returncode != 0
        outcome = f"FAILED {run.stderr[-300:]}" if run.returncode else line(json.loads(run.stdout.splitlines()[-1]))
        print(name, outcome, flush=True)
        if subprocess.run([shoal, "down", "--dir", directory], capture_output=True).returncode == 0:
            shutil.rmtree(directory)
    return failures


if __name__ == "__main__":
    if len(sys.argv) < 3 or os.path.exists(sys.argv[2]):
        sys.exit(__doc__)
    sys.exit(main(*sys.argv[1:]))
