#!/usr/bin/env python3
"""Says where the machines' time went in one phase of a benchmark, from the records of bench/record-machine.py.

    bench/where-time-goes.py BEGAN ENDED NAME.jsonl...

The times are in seconds since 1970. Each record is named for its machine, as the peers call it.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

MADE = "node_inodes_made_total"


@dataclass
class Machine:
    name: str
    lines: list[dict[str, Any]]

    @property
    def seconds(self) -> float:
        return float(self.lines[-1]["time"] - self.lines[0]["time"])

    @property
    def role(self) -> str:
        """A server's is by what it mostly did."""
        if self.lines[0]["role"] != "server":
            return str(self.lines[0]["role"])
        if mean(line["metrics"][0].get("leader", 0) for line in self.lines) > 0.5:
            return "leader"
        if self.metric_rate("lock_grants_total") > 100:
            return "lock server"
        return "searching server" if self.threads(0)["server/search"] > 30 else "merging server"

    def rate(self, counter: str) -> float:
        return float(self.lines[-1]["machine"][counter] - self.lines[0]["machine"][counter]) / self.seconds

    def share(self, *states: str) -> float:
        """Of its cores' time, in percent."""
        return 100 * sum(map(self.rate, states)) / int(self.lines[0]["cores"])

    def metric_rate(self, name: str) -> float:
        pairs = zip(self.lines[0]["metrics"], self.lines[-1]["metrics"], strict=True)
        return float(sum(last.get(name, 0) - first.get(name, 0) for first, last in pairs)) / self.seconds

    def threads(self, column: int) -> Counter[str]:
        """Milliseconds in each second that they ran (0), or waited for a core (1)."""
        first, last = self.lines[0]["threads"], self.lines[-1]["threads"]
        spent = {name: times[column] - first.get(name, [0, 0])[column] for name, times in last.items()}
        return Counter({name: round(1000 * seconds / self.seconds) for name, seconds in spent.items()})


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def table(header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print("|", " | ".join(f"{it:,.{int(it < 10)}f}" if isinstance(it, float) else str(it) for it in row), "|")


def usage(group: list[Machine]) -> list[float]:
    shares = [("user",), ("system",), ("interrupts",), ("stolen",), ("idle", "iowait")]
    means = [mean(it.share(*states) for it in group) for states in shares]
    busiest = max(100 - it.share("idle", "iowait") for it in group)
    scales = {"disk_busy": 100, "bytes": 1e-6, "segments": 1e-3, "resent": 1}
    return [*means, busiest, *(mean(it.rate(name) for it in group) * scale for name, scale in scales.items())]


def busiest_threads(group: list[Machine]) -> str:
    ran, queued = (sum((it.threads(column) for it in group), Counter[str]()) for column in (0, 1))
    return ", ".join(f"{name} {ms / 1000:.1f} ({queued[name] / 1000:.1f})" for name, ms in ran.most_common(7) if ms >= 50)


def finishes(machine: Machine, files: float) -> list[float]:
    """When each of its mounts had made so many, between the two lines on either side."""
    times = []
    for mount, first in enumerate(machine.lines[0]["metrics"]):
        made = [(line["time"], line["metrics"][mount][MADE] - first[MADE]) for line in machine.lines if line["metrics"][mount]]
        after = next(at for at, (_, count) in enumerate(made) if count >= files)
        (early, fewer), (late, more) = made[after - 1 : after + 1]
        times.append(early + (late - early) * (files - fewer) / (more - fewer) - made[0][0])
    return times


def mounts(clients: list[Machine]) -> None:
    """The work that is timed is as many files as the slowest mount made in the whole phase."""
    ends = [pair for it in clients for pair in zip(it.lines[0]["metrics"], it.lines[-1]["metrics"], strict=True)]
    files = min(last.get(MADE, 0) - first.get(MADE, 0) for first, last in ends)
    if files <= 0:
        return
    times = {it.name: finishes(it, files) for it in clients}
    marks = [quantile((time for each in times.values() for time in each), share) for share in (0.5, 0.9, 1)]
    table("Files for each mount | Half had made them at, s | 90% | The last", [[files, *(f"{it:.1f}" for it in marks)]])
    causes = ("lock", "read", "space", "commit", "backlog", "lease")

    def row(it: Machine) -> list[object]:
        waits = [it.metric_rate(f'node_wait_seconds_total{{cause="{cause}"}}') for cause in causes]
        cores = [it.share("user", "system", "interrupts"), it.share("stolen")]
        return [it.name, f"{max(times[it.name]):.1f}", *cores, *(1000 * wait / len(times[it.name]) for wait in waits)]

    ordered = sorted(clients, key=lambda it: max(times[it.name]))
    shown = [ordered[0], ordered[len(ordered) // 2], *ordered[-3:]]
    table(f"Machine | Done at, s | Busy, % | Stolen | A mount's waits, ms a second: {' | '.join(causes)}", map(row, shown))


def links(machines: list[Machine]) -> None:
    trips: dict[str, list[float]] = defaultdict(list)
    for line in (line for it in machines for line in it.lines):
        for peer, ms in line["round_trips"].items():
            trips[peer.rpartition(":")[0]].append(500.0 if ms is None else ms)
    reached = sorted((it for it in machines if trips[it.name]), key=lambda it: quantile(trips[it.name], 0.9))
    shown = [reached[len(reached) // 2], *reached[-4:]] if reached else []
    rows = ([it.name, it.role, *(quantile(trips[it.name], q) for q in (0.5, 0.9, 0.99)), it.share("stolen")] for it in shown)
    table("The median and slowest to reach | Role | Bare round trip, ms: p50 | p90 | p99 | Stolen, %", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("began", type=float)
    parser.add_argument("ended", type=float)
    parser.add_argument("records", nargs="+", type=Path)
    options = parser.parse_args()
    machines = []
    for path in options.records:
        lines = [it for it in map(json.loads, path.read_text().splitlines()) if options.began <= it["time"] <= options.ended]
        if len(lines) < 2:
            parser.error(f"{path} has no record of that time")
        machines.append(Machine(path.stem, lines))
    groups: dict[str, list[Machine]] = defaultdict(list)
    for machine in machines:
        groups[machine.role].append(machine)

    header = "Programs, % | Kernel | Interrupts | Stolen | Idle | Busiest machine | Disk busy | MB/s | 1,000 segments/s | Resent/s"
    table(f"Role | Machines | {header}", ([role, len(group), *usage(group)] for role, group in sorted(groups.items())))
    rows = ([role, busiest_threads(group)] for role, group in sorted(groups.items()))
    table("Role | Cores in all, by thread (and waiting for one)", rows)
    if clients := [it for it in machines if any(MADE in metrics for metrics in it.lines[0]["metrics"])]:
        mounts(clients)
    links(machines)


if __name__ == "__main__":
    main()
