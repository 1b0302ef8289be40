#!/usr/bin/env python3
"""The rare operations of journal/measurements/performance.md, once each, with a line for each. It takes five minutes on 32 cores.

    bench/rare.py SHOAL DIR [GROUP ...] [--files N] [--nodes N] [--secs S]

DIR holds each cluster in turn, and must not exist. The groups:

    tags      `shoal search | shoal tag set` on one mount, and `shoal bench retag`, both on a fill
    listing   `ls -f` and `ls -l` of 200,000 random names, while all other nodes add to them
    names     random names by full path in shared directories, against own directories

A row that fails says so, and the rest go on. The exit status counts those.
"""
import argparse
import json
import mmap
import os
import shutil
import signal
import subprocess
import sys
import time

ALONE = "--change-percent 0 --no-searches --no-scan --no-reads"
RANDOM = "--random-names --full-paths"
NAMES = 200_000
# Files a second for each writer, where they are paced.
PACE = 50
LISTING_PATIENCE = 30

failures = 0


def shoal(words, timeout=120):
    run = subprocess.run([args.shoal, *words.split()], capture_output=True, text=True, timeout=timeout)
    if run.returncode:
        raise RuntimeError(f"`{words}` gave {run.returncode}: {run.stderr[-200:].strip()}")
    return run.stdout


def row(name, measure):
    global failures
    try:
        outcome = measure()
    except Exception as error:
        failures, outcome = failures + 1, f"FAILED {error}"
    print(name, " ".join(str(outcome).split()), flush=True)


def down(remove=True):
    if os.path.exists(args.dir):
        subprocess.run([args.shoal, "down", "--dir", args.dir], capture_output=True, timeout=120)
        if remove and f" {args.dir}/" not in open("/proc/mounts").read():
            shutil.rmtree(args.dir)


def fill():
    lines = shoal(f"bench fill --dir {args.dir} --nodes {max(2, args.nodes // 2)} --files {args.files} --secs 70 --json", 200)
    return f"{json.loads(lines.splitlines()[-1])['files']} files"


def tag_set(query):
    """A short run says how many files take a few seconds. The time includes the search and the sync."""
    mount, limit = f"{args.dir}/mnt/0", 10_000
    for _ in range(2):
        tag, began = f"qc={time.time_ns()}", time.time()
        search = subprocess.Popen([args.shoal, "search", "-0", mount, query, "--limit", str(limit)], stdout=subprocess.PIPE)
        with search:
            subprocess.run([args.shoal, "tag", "set", "-0", "-C", mount, tag], stdin=search.stdout, check=True, timeout=60)
        took, tagged = time.time() - began, int(shoal(f"search {mount} {tag} --count"))
        if tagged != int(shoal(f"search {mount} {query} --count --limit {limit}")):
            raise RuntimeError(f"only {tagged} files have the tag")
        limit = int(tagged / took * args.secs / 2)
    return f"{tagged / took:.0f}/s ({tagged} files)"


def retag(way):
    if subprocess.run([args.shoal, "bench", "retag", "--help"], capture_output=True).returncode:
        return "not in this build"
    line = json.loads(shoal(f"bench retag --dir {args.dir} --nodes {max(2, args.nodes // 2)} --secs {args.secs} --way {way} --json"))
    return f"{line['retags_per_s']}/s lag {line['merge_lag_s']:.1f}"


def tags():
    row("fill", fill)
    shoal(f"up --dir {args.dir} --nodes 1")
    row("tag-set-whole-directories", lambda: tag_set("survey=fill-0000"))
    row("tag-set-1-in-45", lambda: tag_set("instrument=probe-09"))
    row("tag-set-1-in-225", lambda: tag_set("instrument=probe-49"))
    down(remove=False)
    for way in "numbers", "paths", "singly":
        row(f"retag-all-over-{way}", lambda: retag(way))


def write(directory, counts, node, pace):
    """In a child, until it is killed."""
    at, due = os.open(directory, os.O_RDONLY), None
    while True:
        os.close(os.open(os.urandom(16).hex(), os.O_CREAT | os.O_EXCL | os.O_WRONLY, dir_fd=at))
        counts[node] += 1
        if pace and counts[0]:
            due = max((due or 0) + 1 / pace, time.time() - 0.1)
            time.sleep(max(0, due - time.time()))


def list_busy(option, pace):
    name = f"drop{time.time_ns()}"
    os.mkdir(f"{args.dir}/mnt/0/{name}")
    # Each writer's files. The first says that there are enough.
    counts, writers = memoryview(mmap.mmap(-1, 8 * args.nodes)).cast("q"), []
    made = lambda: (sum(counts[1:]), time.time())
    try:
        for node in range(1, args.nodes):
            if (pid := os.fork()) == 0:
                try:
                    write(f"{args.dir}/mnt/{node}/{name}", counts, node, pace)
                finally:
                    os._exit(1)
            writers.append(pid)
        began = before = made()
        while (now := made())[0] < NAMES and now[1] < began[1] + 30:
            before = now if now[0] < NAMES / 2 else before
            time.sleep(0.02)
        counts[0], rate = 1, pace * len(writers) or (now[0] - before[0]) / (now[1] - before[1])
        try:
            ls = subprocess.run(["ls", option, f"{args.dir}/mnt/0/{name}"], capture_output=True, check=True, timeout=LISTING_PATIENCE)
            listed = ls.stdout.count(b"\n")
        except subprocess.TimeoutExpired:
            listed = None
        end = made()
    finally:
        for pid in writers:
            os.kill(pid, signal.SIGKILL)
        statuses = [os.waitpid(pid, 0)[1] for pid in writers]
    if not all(map(os.WIFSIGNALED, statuses)) or listed is not None and listed < now[0]:
        raise RuntimeError(f"a writer failed, or {listed} names were listed of {now[0]}")
    took = end[1] - now[1]
    return f"{took:.1f} s, {listed or 'unfinished,'} names; writers {(end[0] - now[0]) / took:.0f}/s of {rate:.0f}"


def listing():
    shoal(f"up --dir {args.dir} --nodes {args.nodes}")
    row("ls-f", lambda: list_busy("-f", 0))
    row("ls-l-paced", lambda: list_busy("-l", PACE))
    row("ls-l", lambda: list_busy("-l", 0))


def names():
    def ingest(name, flags, against=None):
        def measure():
            down()
            report = shoal(f"bench ingest --dir {args.dir} --nodes {args.nodes} --secs {args.secs} --json {flags}")
            rate = rates[name] = json.loads(report.splitlines()[-1])["files_per_s"]
            return f"{rate:.0f}/s" + (f" {100 * rate / rates[against]:.0f}%" if against in rates else "")

        row(name, measure)

    rates = {}
    for via in "mount", "library":
        ingest(f"{via}-own", f"--via {via} {ALONE} --shared-percent 0")
        for count in 2000, 1:
            flags = f"--via {via} {ALONE} {RANDOM} --shared-percent 100 --shared-dirs {count}"
            ingest(f"{via}-shared-{count}", flags, f"{via}-own")
    ingest("main", "")
    ingest("main-random", RANDOM, "main")


GROUPS = {"tags": tags, "listing": listing, "names": names}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("shoal", type=os.path.abspath)
    parser.add_argument("dir", type=os.path.realpath)
    parser.add_argument("groups", nargs="*")
    parser.add_argument("--files", type=int, default=100_000_000, help="in the fill, which also stops after 70 s")
    parser.add_argument("--nodes", type=int, default=64, help="half as many fill and retag")
    parser.add_argument("--secs", type=int, default=7, help="for each rate")
    args = parser.parse_intermixed_args()
    if os.path.exists(args.dir) or not set(args.groups) <= set(GROUPS):
        parser.error("DIR exists, or there is no such group")
    for group in args.groups or GROUPS:
        began = time.time()
        row(f"({group})", lambda: GROUPS[group]() or f"{time.time() - began:.0f} s")
        down()
    sys.exit(failures)
