#!/usr/bin/env python3
"""The benchmarks of journal/measurements/archive.md.

    bench/archive.py run SHOAL DIR FILES...      on one machine: fills to each size in turn, and measures there
    bench/archive.py mount SHOAL CONFIG          times mounting, up to the first read of an old file
    bench/archive.py stall SHOAL CONFIG SECS     syncs without a break; kill the leader meanwhile
    bench/archive.py check SHOAL --config CONFIG times the checker, and takes its memory
    bench/archive.py memory PID                  records a server's memory, where no fill runs beside it
    bench/archive.py plot OUT.svg RECORD...      draws those, and what `shoal bench fill --json` printed on each machine
    bench/archive.py sizes OUT.svg RECORD...     draws what `run` printed, or the same from elsewhere; a line for each
    bench/archive.py status SHOAL CONFIG         records what the leader says, every ten seconds
    bench/archive.py held DISK                   records the room that a store's disk really takes
    bench/archive.py job OUT.svg STATUS MEMORY HELD...   draws those against time
"""
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from statistics import mean, median

from chart import chart

STEPS = 150


@contextmanager
def mounted(shoal, config):
    at = tempfile.mkdtemp()
    node = subprocess.Popen([shoal, "mount", at, "--config", config], stderr=subprocess.DEVNULL)
    try:
        while not os.path.ismount(at):
            assert node.poll() is None, "the mount failed"
            time.sleep(0.001)
        yield Path(at)
    finally:
        # A signal would leave the directory sealed.
        if subprocess.run(["umount", at]).returncode:
            node.terminate()
        node.wait()
        os.rmdir(at)


def mount(shoal, config):
    def once():
        began = time.monotonic()
        with mounted(shoal, config) as at:
            (at / "run-fill/survey-0000/shared" / next(os.scandir(at / "run-fill/survey-0000/shared")).name).read_bytes()
            return round(time.monotonic() - began, 3)

    return {"mount_s": sorted(once() for _ in range(5))}


def stall(shoal, config, secs, meanwhile=lambda: None):
    with mounted(shoal, config) as at, tempfile.NamedTemporaryFile(dir=at, buffering=0) as file:
        threading.Timer(1, meanwhile).start()
        times = [time.monotonic()]
        while times[-1] < times[0] + float(secs):
            file.write(b".")
            os.fsync(file.fileno())
            times.append(time.monotonic())
    return {"stall_s": round(max(after - before for before, after in zip(times, times[1:])), 2)}


def check(shoal, *where):
    began, checker = time.monotonic(), subprocess.Popen([shoal, "check", "--json", *where], stdout=subprocess.PIPE)
    report, (_, status, used) = checker.stdout.read(), os.wait4(checker.pid, 0)
    assert status == 0, report
    return {"check": json.loads(report), "check_s": round(time.monotonic() - began, 1),
            "check_cpu_s": round(used.ru_utime + used.ru_stime, 1), "check_mib": used.ru_maxrss >> 10}


def room(folder):
    return sum(file.stat().st_blocks * 512 for file in Path(folder).rglob("chunk-*"))


def run(shoal, folder, *counts):
    def ask(*words):
        return subprocess.run([shoal, *words, "--dir", folder], stdout=subprocess.PIPE, check=True).stdout

    def kill_leader():
        os.kill(next(it["pid"] for it in json.loads(ask("ps", "--json")) if it["leader"]), signal.SIGKILL)

    for size in counts:
        sys.stdout.buffer.write(ask("bench", "fill", "--files", size, "--nodes", "16", "--json"))
        sys.stdout.buffer.write(ask("bench", "search", "--secs", "3", "--nodes", "8", "--json"))
        ask("up", "--nodes", "0")
        config = f"{folder}/shoal.toml"
        facts = mount(shoal, config) | stall(shoal, config, 6, kill_leader)
        ask("down")
        facts |= check(shoal, "--dir", folder)
        facts["store_bytes"] = room(folder)
        print(json.dumps(facts), flush=True)


def memory(pid):
    while (statm := Path(f"/proc/{pid}/statm")).exists():
        mib = int(statm.read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        print(json.dumps({"time": int(time.time()), "rss_mib": {"server": mib}}), flush=True)
        time.sleep(2)


def status(shoal, config):
    while said := subprocess.run([shoal, "status", "--json", "--config", config], stdout=subprocess.PIPE).stdout:
        print(json.dumps({"time": time.time(), "status": json.loads(said)}), flush=True)
        time.sleep(10)


def held(disk):
    while True:
        print(json.dumps({"time": time.time(), "bytes": room(disk)}), flush=True)
        time.sleep(5)


def plot(out, *records):
    lines = [json.loads(line) for record in records for line in open(record)]
    lines = sorted((line for line in lines if "time" in line), key=lambda line: line["time"])
    end = max(line["volume"]["inodes"] for line in lines if line.get("volume"))
    steps, last = [[] for _ in range(STEPS)], None
    for line in lines:
        if volume := line.get("volume"):
            # Not across a pause in the fill.
            if last and 0 < (secs := line["time"] - last["time"]) < 30:
                line["rate"] = (volume["inodes"] - last["volume"]["inodes"]) / secs
            last = line
        if last and line["time"] - last["time"] < 30:
            steps[min(STEPS - 1, last["volume"]["inodes"] * STEPS // end)].append(line)

    def each(summary, values):
        found = ([value for line in step for value in values(line) if value is not None] for step in steps)
        return [summary(values) if values else None for values in found]

    of_volume = lambda summary, value: each(summary, lambda line: [line.get("volume") and value(line["volume"])])
    search = lambda share: each(lambda ms: sorted(ms)[int(len(ms) * share)], lambda line: line.get("searches_ms", []))
    rss = lambda role: each(max, lambda line: [line["rss_mib"].get(role)])
    kept = lambda key: of_volume(min, lambda volume: volume[key] / volume["inodes"])
    chart(Path(out), [
        ("Thousands of files a second", {"": each(lambda rates: mean(rates) / 1000, lambda line: [line.get("rate")])}),
        ("Bytes kept for each file", {"all": kept("used_bytes"), "index": kept("index_bytes")}),
        ("Longest merge lag, s", {"": of_volume(max, lambda volume: volume["backlog"]["merge_lag_s"])}),
        ("Most sorted files", {"": of_volume(max, lambda volume: sum(volume["files_by_tier"][1:]))}),
        ("Largest process, MiB", {"server": rss("server"), "node": rss("node")}),
        ("A station's paths, ms", {"median": search(0.5), "p99": search(0.99)}),
    ], lambda step: f"{end * step / STEPS / 1e9:.1f} bn")


def sizes(out, *records):
    def by_size(record, value):
        values = [None] * 36
        for line in map(json.loads, open(record)):
            if (found := value(line)) is not None:
                values[round(10 * math.log10(line.get("check", line)["files"] / 1e6)) - 1] = found
        return values

    panel = lambda title, value: (title, {Path(record).stem: by_size(record, value) for record in records})
    of_check = lambda value: lambda line: value(line) if "check" in line else None
    search = lambda name: lambda line: line["whole_ms"]["p50"] if line.get("name") == name else None
    chart(Path(out), [
        panel("A station's paths, at rest, median ms", search("rare-paths")),
        panel("Mounting and reading a file, ms", of_check(lambda line: 1000 * median(line["mount_s"]))),
        panel("Longest sync when the leader is killed, s", of_check(lambda line: line["stall_s"])),
        panel("Checker, millions of files a second", of_check(lambda line: line["check"]["files"] / line["check_s"] / 1e6)),
        panel("Checker, MiB", of_check(lambda line: line["check_mib"])),
    ], lambda step: f"{10 ** (step // 10):,}M")


def job(out, *records):
    lines, memories, *stores = ([json.loads(line) for line in open(record)] for record in records)
    each = lambda value: {"": [value(before, line) for before, line in zip(lines, lines[1:])]}
    rate = lambda a, b: (b["status"]["inodes"] - a["status"]["inodes"]) / (b["time"] - a["time"])
    rss = lambda a, b: max(it["rss_mib"]["server"] for it in memories if a["time"] <= it["time"] <= b["time"])
    taken = lambda line: sum(min(store, key=lambda it: abs(it["time"] - line["time"]))["bytes"] for store in stores)
    used = lambda line: line["status"]["total_bytes"] - line["status"]["free_bytes"]
    gib = lambda value: [value(line) / 2**30 for line in lines[1:]]
    chart(Path(out), [
        ("Thousands of files a second", each(lambda a, b: rate(a, b) / 1000)),
        ("Merge lag, s", each(lambda _, line: line["status"]["backlog"]["merge_lag_s"])),
        ("Sorted files", each(lambda _, line: sum(tier["files"] for tier in line["status"]["tiers"][1:]))),
        ("The leader, MiB", each(rss)),
        ("GiB", {"in use": gib(used), "on the stores": gib(taken)}),
    ], lambda step: f"{(lines[step]['time'] - lines[0]['time']) / 60:.0f} min")


if __name__ == "__main__":
    commands = {it.__name__: it for it in (run, mount, stall, check, memory, status, held, plot, sizes, job)}
    facts = commands[sys.argv[1]](*sys.argv[2:])
    if facts:
        print(json.dumps(facts))
