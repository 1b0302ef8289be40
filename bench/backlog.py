#!/usr/bin/env python3
"""The backlog benchmarks of journal/measurements/performance.md.

    bench/backlog.py run SHOAL RESULTS [NAME ...]    runs each once more, keeping its JSON in RESULTS
    bench/backlog.py show RESULTS                    sums up every run
    bench/backlog.py plot RESULTS DIR                draws the first run of each

Rates and limits are for a machine of 8 cores, which holds the whole cluster.
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import mean, median, pstdev

from chart import chart

MAIN = "--nodes 240 --writers 1 --no-scan"
HOLD = f"{MAIN} --rate 10000 --secs 60 --gauge --hold-at 15"
# Twice what the server is allowed to take, with the limits scaled down as the rate is.
OVER = f"{MAIN} --rate 20000 --secs 60"
POLICY = f"{MAIN} --rate 10000 --secs 28"
OWN = "--nodes 16 --writers 1 --secs 45 --shared-percent 0 --no-searches --no-scan --no-reads"
BIG = f"{OWN} --change-percent 0 --files-per-dir 1000000"
RETAGS = f"{OWN} --change-percent 5 --delete-percent 0"
# The same for a machine of 16 cores or more.
FAST = ("--nodes 240 --writers 1 --payload 0 --shared-percent 0 --change-percent 0 --no-searches --no-scan --no-reads "
        "--rate 400000 --set compact_entries_per_s=667000")
STRAIGHT, MIDDLE = "--set deferral=never", "--set deferral=by_cost"
BENCHMARKS = {
    "hold-merging": f"{HOLD} --hold merging",
    "hold-compaction": f"{HOLD} --hold compaction --set backlog_chunks=15000",
    "overload-merging": f"{OVER} --set merge_bytes_per_s=2500KB --set backlog_bytes=16MiB --set shard_bytes=3MiB",
    "overload-few": "--nodes 4 --writers 1 --no-scan --shared-percent 0 --change-percent 0 --rate 100000 --secs 30 "
    "--set merge_bytes_per_s=12MB --set backlog_bytes=64MiB --set shard_bytes=12MiB",
    "overload-compaction": f"{OVER} --set compact_entries_per_s=34000 --set backlog_entries=100000",
    "overload-fast-compaction": f"{FAST} --secs 60 --set backlog_entries=2000000",
    "overload-unscaled-compaction": f"{FAST} --secs 70",
    "policy-little": f"{POLICY} --set merge_delay=0s --set shard_bytes=128KiB",
    "policy-much": f"{POLICY} --set merge_delay=12s",
    "policy-clocked": f"{POLICY} --set merge_delay=0s",
    "policy-default": POLICY,
    "serial": BIG,
    "random-straight": f"{BIG} --random-names {STRAIGHT}",
    "random-middle": f"{BIG} --random-names {MIDDLE}",
    "retags-straight": f"{RETAGS} {STRAIGHT}",
    "retags-middle": f"{RETAGS} {MIDDLE}",
    "empty": "--nodes 240 --writers 1 --secs 180 --payload 0 --no-scan",
}


def run(shoal, results, *names):
    Path(results).mkdir(exist_ok=True)
    for name in names or BENCHMARKS:
        with tempfile.TemporaryDirectory() as volume:
            command = f"{shoal} bench ingest --dir {volume} --via library --json {BENCHMARKS[name]}"
            report = subprocess.run(command.split(), stdout=subprocess.PIPE, check=True).stdout
        Path(results, f"{name}.{len(reports(results, name)) + 1}.json").write_bytes(report)


def reports(results, name):
    return [json.loads(path.read_text()) for path in sorted(Path(results).glob(f"{name}.*.json"))]


def backlog(report, part):
    return [second["backlog"] and second["backlog"][part] for second in report["series"]]


def of_hold(report, part):
    """Ten seconds before the hold, against its last five."""
    series, waiting = report["series"], backlog(report, part)
    held = [at for at, second in enumerate(series) if second["held"]]
    spans = series[held[0] - 10 : held[0]], series[held[-1] - 4 : held[-1] + 1]
    usual = max(filter(None, waiting[: held[0]]))
    drained = next((at for at in range(held[-1], len(series)) if (waiting[at] or usual + 1) <= usual), None)
    facts = {"waiting": waiting[held[-1]], "drain_s": drained and drained - held[-1]}
    for key in "stats_us", "requests_us":
        facts[key] = [median(us for second in span for us in second.get(key, [])) for span in spans]
    for key in "sync_ms", "search_ms":
        facts[key] = [median(second[key] for second in span if second[key]) for span in spans]
    return facts


def of_overload(report):
    rates = [second["files"] for second in report["series"][report["secs"] // 2 :]]
    spread = round(pstdev(rates) / mean(rates), 2)
    return {"late": [min(rates), round(mean(rates)), max(rates)], "spread": spread, "nodes": report["node_files_per_s"]}


def show(results):
    for name in BENCHMARKS:
        for report in reports(results, name):
            keys = "files_per_s changes_per_s max_unmerged_runs max_merge_lag_s merge_rounds disk_bytes_written_per_file"
            facts = {key: round(report[key], 1) for key in keys.split() + ["server_rss_mib", "node_rss_mib"]}
            facts["server_us_per_file"] = round(report["cpu_s"]["server"] / report["files"] * 1e6, 2)
            if name.startswith("hold"):
                facts = of_hold(report, "runs" if name == "hold-merging" else "chunks")
            elif name.startswith("overload"):
                facts = of_overload(report)
            print(name, facts, "retries", report["search_retries"], "search p99", report["search_p99_ms"])


def plot(results, folder):
    first = {name: report for name in BENCHMARKS for report in reports(results, name)[:1]}
    each = lambda report, value: [value(second) for second in report["series"]]
    for name, report in first.items():
        part = "chunks" if name.endswith("compaction") else "runs"
        panels = [(f"Waiting {part}", {"": backlog(report, part)}),
                  ("Durable files a second", {"": each(report, lambda second: second["files"])})]
        if name.startswith("hold"):
            ms = lambda key: each(report, lambda second: key in second and median(second[key]) / 1000 or None)
            lines = {"cold stat": ms("stats_us"), "request": ms("requests_us")}
            lines |= {key: each(report, lambda second: second[f"{key}_ms"]) for key in ("sync", "search")}
            chart(Path(folder, f"{name}.svg"), panels + [("Milliseconds", lines)])
        elif name.startswith("overload") and name != "overload-few":
            chart(Path(folder, f"{name}.svg"), panels + [("Pressure", {"": backlog(report, "pressure")})])
        elif name == "empty":
            roles = {role: each(report, lambda second: second["rss_mib"][role]) for role in ("server", "node")}
            chart(Path(folder, "memory.svg"), [(f"Largest {role}, MiB", {"": mib}) for role, mib in roles.items()])
    policies = {name[7:]: backlog(report, "runs") for name, report in first.items() if name.startswith("policy")}
    if not policies:
        return
    pairs = {"with a wait": ("much", "default"), "without": ("little", "clocked")}
    panels = [(f"Waiting runs, {title}", {name: policies[name] for name in pair}) for title, pair in pairs.items()]
    chart(Path(folder, "merge-policies.svg"), panels)


if __name__ == "__main__":
    {"run": run, "show": show, "plot": plot}[sys.argv[1]](*sys.argv[2:])
