#!/usr/bin/env python3
"""Adds up the reports of one `shoal bench ingest --json --start DATE` from all its machines.

    bench/add-up.py REPORT...
"""

import collections
import itertools
import json
import sys


def quantile(counts, share):
    times = sorted(counts)
    so_far = itertools.accumulate(counts[time] for time in times)
    return next((time for time, count in zip(times, so_far) if count >= share * counts.total()), None)


reports = [json.load(open(path)) for path in sys.argv[1:]]
if len({(report["run"], report["secs"]) for report in reports}) != 1:
    sys.exit("give the reports of one run, and of no other")
total = {"machines": len(reports)}
for field in "nodes", "files_per_s", "changes_per_s", "searches", "search_retries", "answers_checked", "wrong_answers":
    total[field] = round(sum(report[field] for report in reports))
total["files_per_s_by_quarter"] = [round(sum(rates)) for rates in zip(*(r["files_per_s_by_quarter"] for r in reports))]
for kind in "sync", "search", "read":
    counts = collections.Counter()
    for report in reports:
        counts.update({int(time): count for time, count in report["latencies_ms"][kind].items()})
    for name, share in ("p50", 0.5), ("p99", 0.99), ("max", 1):
        total[f"{kind}_{name}_ms"] = quantile(counts, share)
for field in "max_unmerged_runs", "max_merge_lag_s", "max_pressure", "failovers":
    total[field] = max((report[field] for report in reports if report[field] is not None), default=None)
total["files_by_second"] = [sum(second["files"] for second in all) for all in zip(*(r["series"] for r in reports))]
print(json.dumps(total))
