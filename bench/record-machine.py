#!/usr/bin/env python3
"""Prints a line of JSON every two seconds with this machine's counters, for bench/where-time-goes.py. Run one on each machine.

    bench/record-machine.py ROLE [--metrics PORT...] [--peers HOST:PORT...] > NAME.jsonl

The ports are those of this machine's `--metrics`. Connecting to a peer times a bare round trip.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import re
import socket
import time
from collections import Counter
from pathlib import Path

PERIOD = 2
TICK = os.sysconf("SC_CLK_TCK")
KEPT = re.compile(
    r"shoal_(node_(inodes_made|wait_seconds|sync_seconds|search_seconds)|store_(flush|requests)"
    r"|leader|lock_grants|snapshots_total|merged_bytes|compaction_slices|takeovers|fences)"
)


def lines(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> dict[str, float]:
    """Seconds, bytes and packets since it booted."""
    user, nice, system, idle, iowait, irq, softirq, steal = (int(it) / TICK for it in lines("/proc/stat")[0][1:9])
    links = [row for row in lines("/proc/net/dev")[2:] if row[0] != "lo:"]
    disks = [row for row in lines("/proc/diskstats") if re.fullmatch(r"[sv]d[a-z]+|nvme\d+n\d+", row[2])]
    names, counts = (row for row in lines("/proc/net/snmp") if row[0] == "Tcp:")
    tcp = dict(zip(names, counts, strict=True))
    return {
        "user": user + nice,
        "system": system,
        "interrupts": irq + softirq,
        "idle": idle,
        "iowait": iowait,
        "stolen": steal,
        # A tunnel's traffic shows on two links.
        "bytes": max((int(row[1]) + int(row[9]) for row in links), default=0),
        "segments": int(tcp["InSegs"]) + int(tcp["OutSegs"]),
        "resent": int(tcp["RetransSegs"]),
        "disk_busy": max((int(row[12]) / 1000 for row in disks), default=0),
        "disk_bytes": sum(512 * (int(row[5]) + int(row[9])) for row in disks),
    }


class Threads:
    """The seconds that threads have run, and have waited for a core, by `program/thread`. Those that have ended still count."""

    def __init__(self) -> None:
        self.last: dict[str, list[int]] = {}
        self.ran: Counter[str] = Counter()
        self.queued: Counter[str] = Counter()

    def look(self) -> dict[str, list[float]]:
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                self.add(process)
        return {name: [round(ran / 1e9, 2), round(self.queued[name] / 1e9, 2)] for name, ran in self.ran.items() if ran > 5e7}

    def add(self, process: Path) -> None:
        words = (process / "cmdline").read_text(errors="replace").split("\0")
        is_ours = len(words) > 2 and (process / "exe").readlink().name == "shoal"
        for task in (process / "task").iterdir():
            thread = re.sub(r"[-\d\s]+$", "", (task / "comm").read_text(errors="replace"))
            name = f"{words[1]}/{thread}" if is_ours else f"other/{thread}" if words[0] else "other/kernel"
            now = [int(it) for it in (task / "schedstat").read_text().split()[:2]]
            before = self.last.get(task.name, [0, 0])
            self.last[task.name] = now
            self.ran[name] += max(0, now[0] - before[0])
            self.queued[name] += max(0, now[1] - before[1])


def scrape(port: int) -> dict[str, float]:
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=1)) as link:
        link.request("GET", "/metrics")
        rows = (line.rpartition(" ") for line in link.getresponse().read().decode().splitlines() if KEPT.match(line))
        return {name.removeprefix("shoal_"): round(float(value), 3) for name, _, value in rows}
    return {}


def round_trip_ms(peer: str) -> float | None:
    host, _, port = peer.rpartition(":")
    with contextlib.suppress(OSError):
        address, began = socket.gethostbyname(host), time.monotonic()
        with socket.create_connection((address, int(port)), timeout=0.5):
            return round((time.monotonic() - began) * 1000, 1)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role")
    parser.add_argument("--metrics", nargs="*", type=int, default=[])
    parser.add_argument("--peers", nargs="*", default=[])
    options = parser.parse_args()
    threads, peers = Threads(), itertools.cycle(options.peers)
    while True:
        time.sleep(PERIOD - time.time() % PERIOD)
        line = {"time": round(time.time(), 2), "role": options.role, "cores": os.cpu_count(), "machine": machine()}
        line["metrics"] = [scrape(port) for port in options.metrics]
        line["threads"] = threads.look()
        line["round_trips"] = {peer: round_trip_ms(peer) for peer in itertools.islice(peers, 6)}
        print(json.dumps(line, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
