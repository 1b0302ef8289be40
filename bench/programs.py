#!/usr/bin/env python3
"""What ordinary programs get, by mount and under `shoal run`: the table in journal/measurements/performance.md, with a line for each part.

    bench/programs.py SHOAL DIR [PART ...]

It takes root, a quiet machine of 32 cores, libshoal_preload.so where `shoal run` finds it, and:

    apt-get install --no-install-recommends fuse3 rsync tar attr iproute2 git gcc libc6-dev make fio sqlite3 xz-utils \\
        python3-venv linux-source-6.1 moosefs-master moosefs-chunkserver moosefs-client

DIR should be on ext4. It holds each cluster in turn, and keeps the full reports. Each part takes under five minutes.

    preload        the main job unpaced, by library and under `shoal run`
    preload-paced  the same under `shoal run` at 400,000 files a second. The target is for SECS=300, which takes longer
    ceiling        the main job by mount, against mounts that do nothing
    one-process    tar, rsync, cp and Python by mount, under `shoal run`, and on DIR's own disk
    everyday       bench/everyday against that disk. The first time, it has pip fetch numpy and the like
    moosefs        the same on MooseFS, against the table that `everyday` left
    small-reads    files of 4 KiB that another node wrote
    1000-mounts    the main job on them, and their memory

NODES (240), SECS (each part has its own) and PARTS (for bench/everyday: "fs kernel net scripts") can be set.
"""
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
NODES = os.environ.get("NODES", "240")
WRITE_TAGGED_FILES = """
import os, sys
for number in range(int(sys.argv[2])):
    if number % 1000 == 0:
        os.mkdir(directory := f"{sys.argv[1]}/{number // 1000}")
    with open(path := f"{directory}/cast-{number:06}.dat", "wb") as file:
        file.write(bytes(64 if number % 20 else 4096))
    for tag, values in ("survey", 7), ("station", 300), ("instrument", 12):
        os.setxattr(path, f"user.tag.{tag}", b"%d" % (number % values))
"""


def run(*command, limit=280, **variables):
    """Gives what it printed. Files take that, since a pipe would stay open in whatever it leaves running."""
    with open(TOP / "output", "w+") as output, open(TOP / "errors", "w+") as errors:
        environment = {**os.environ, **variables}
        child = subprocess.Popen([*map(str, command)], stdout=output, stderr=errors, env=environment, start_new_session=True)
        try:
            code = child.wait(limit)
        except (subprocess.TimeoutExpired, KeyboardInterrupt):
            os.killpg(child.pid, signal.SIGKILL)
            raise
    said = (TOP / "output").read_text()
    if code != 0:
        raise RuntimeError(f"{Path(command[0]).name} gave {code}: " + " ".join(((TOP / "errors").read_text() or said).split())[-300:])
    return said


def take_down():
    if CLUSTER.exists():
        subprocess.run([SHOAL, "down", "--dir", CLUSTER], capture_output=True, timeout=120)
        subprocess.run(["rm", "-rf", "--one-file-system", CLUSTER], timeout=120)


def bench(name, flags, secs=None):
    """A wrong answer or an unclean volume is a failure."""
    secs = secs and int(os.environ.get("SECS", secs))
    timed = ["--secs", secs, "--seed", random.randrange(1 << 32)] if secs else []
    try:
        said = run(SHOAL, "bench", *flags.split(), *timed, "--dir", CLUSTER, "--json", limit=280 + 3 * (secs or 0))
    finally:
        take_down()
    (TOP / f"{name}.json").write_text(said)
    return json.loads(said.splitlines()[-1])


def summary(report):
    quarters = "/".join(f"{rate / 1000:.0f}" for rate in report["files_per_s_by_quarter"])
    cpu = "/".join(f"{role} {seconds * 1e6 / max(report['files'], 1):.0f}" for role, seconds in report["cpu_s"].items())
    return (
        f"{report['files_per_s']:.0f} ({quarters}k) sync {report['sync_p99_ms'] or 0:.0f} search {report['search_p99_ms'] or 0:.0f} "
        f"lag {report['max_merge_lag_s'] or 0:.1f} us {cpu}"
    )


def preload():
    library, ours = (bench(via, f"ingest --nodes {NODES} --via {via}", 30) for via in ("library", "preload"))
    return f"{ours['files_per_s'] / library['files_per_s']:.0%} of the library: {summary(ours)}; library {summary(library)}"


def preload_paced():
    return summary(bench("paced", f"ingest --nodes {NODES} --via preload --rate 400000", 100))


def ceiling():
    own, whole = bench("ceiling", f"ceiling --nodes {NODES}", 10), bench("mount", f"ingest --nodes {NODES}", 30)
    most = own["ceiling_files_per_s"]
    return f"{whole['files_per_s'] / most:.0%} of {most:.0f}, and {own['ratio']:.0%} in own directories: {summary(whole)}"


def one_process(files=20_000, rounds=3):
    source, local = TOP / "source", TOP / "local"
    commands = {
        "tar": lambda to: ["tar", "--xattrs", "-xf", f"{source}/all.tar", "-C", to],
        "rsync": lambda to: ["rsync", "-aX", f"{source}/tree/", to],
        "cp": lambda to: ["cp", "-aT", f"{source}/tree", to],
        "python": lambda to: [sys.executable, "-c", WRITE_TAGGED_FILES, to, files],
    }
    ways = {"mount": ([], CLUSTER / "mnt/0"), "run": ([SHOAL, "run", "--"], CLUSTER / "mnt/0"), "local": ([], local)}
    times = {(name, way): [] for name in commands for way in ways}
    try:
        (source / "tree").mkdir(parents=True)
        run(*commands["python"](source / "tree"))
        run("tar", "--xattrs", "-cf", source / "all.tar", "-C", source / "tree", ".")
        run(SHOAL, "up", "--dir", CLUSTER, "--nodes", 1)
        for turn in range(rounds):
            for name, way in times:
                before, top = ways[way]
                (to := top / f"{name}-{way}-{turn}").mkdir(parents=True)
                began = time.perf_counter()
                # With a time limit, Python would poll for the end.
                subprocess.run(["timeout", "-s", "KILL", "100", *map(str, before + commands[name](to))], check=True)
                times[name, way].append(time.perf_counter() - began)
                run("sync", "-f", to)
    finally:
        take_down()
        run("rm", "-rf", source, local)

    def result(name):
        mount, fast, disk = (files / statistics.median(times[name, way]) for way in ways)
        return f"{name} {fast:.0f}/s, {fast / mount:.1f}x the mount's {mount:.0f}, {disk / fast:.2f} of the disk's time"

    return "; ".join(map(result, commands))


def table_of(system, is_fresh):
    """Each job's seconds locally and on the volume, and whether it was right."""
    path = TOP / f"{system}.txt"
    if is_fresh or not path.exists():
        run(HERE / "everyday", "--prepare")
        path.write_text(run(HERE / "peers", "everyday", system, limit=600, SHOAL=SHOAL, TMPDIR=str(TOP), LIMIT="120"))
    rows = ((row[:34].strip(), row[34:].split()) for row in path.read_text().splitlines()[2:] if row)
    return {job: (float(words[0]), float(words[1]), words[3] == "ok") for job, words in rows}


def everyday():
    table = table_of("shoal", True)
    ratios = {job: shared / local for job, (local, shared, _) in table.items()}
    worst = ", ".join(f"{job} {ratios[job]:.0f}" for job in sorted(ratios, key=ratios.get, reverse=True)[:6])
    line = (
        f"mean {statistics.geometric_mean(ratios.values()):.2f} of {len(ratios)} jobs, {sum(it > 30 for it in ratios.values())} over 30; "
        f"{worst}; followed append {table['append under tail -f on B'][1]:.2f} s"
    )
    if wrong := [job for job, (_, _, is_right) in table.items() if not is_right]:
        raise RuntimeError(f"wrong in {wrong}; {line}")
    return line


def moosefs():
    ours, theirs = table_of("shoal", False), table_of("moosefs", True)
    ratios = {job: ours[job][1] / theirs[job][1] for job in ours}
    slower = [job for job in sorted(ratios, key=ratios.get, reverse=True) if ratios[job] > 1]
    jobs = ", ".join(f"{job} {ratios[job]:.1f}{'' if theirs[job][2] else ' (it was wrong)'}" for job in slower)
    return f"we take {statistics.geometric_mean(ratios.values()):.2f} of its time, and are slower in {len(slower)} of {len(ratios)}: {jobs}"


def small_reads():
    reports = [bench("data", "data --nodes 4 --small 20000 --synced 10 --large 16MiB") for _ in range(3)]
    rates = [row["files_mb_per_s"] for report in reports for row in report["bandwidths"] if row["work"].startswith("read 4 KiB")]
    return ", ".join(f"{rate:.0f}" for rate in rates) + " MB/s"


def thousand_mounts():
    report = bench("thousand", "ingest --nodes 1000", 15)
    return f"{summary(report)}; the largest node {report['node_rss_mib']:.0f} MiB, server {report['server_rss_mib']:.0f}"


PARTS = {
    "preload": preload,
    "preload-paced": preload_paced,
    "ceiling": ceiling,
    "one-process": one_process,
    "everyday": everyday,
    "moosefs": moosefs,
    "small-reads": small_reads,
    "1000-mounts": thousand_mounts,
}

if __name__ == "__main__":
    if len(sys.argv) < 3 or not set(sys.argv[3:]) <= set(PARTS):
        sys.exit(__doc__)
    SHOAL, TOP = os.path.abspath(sys.argv[1]), Path(sys.argv[2]).resolve()
    CLUSTER, failures = TOP / "cluster", 0
    os.environ["PATH"] += ":/usr/sbin"
    os.environ.setdefault("PARTS", "fs kernel net scripts")
    if CLUSTER.exists():
        sys.exit(f"{CLUSTER} is in the way")
    TOP.mkdir(parents=True, exist_ok=True)
    for part in sys.argv[3:] or PARTS:
        try:
            print(f"{part}: {PARTS[part]()}", flush=True)
        except Exception as error:
            failures += 1
            print(f"{part}: FAILED {error!r}", flush=True)
    sys.exit(failures)
