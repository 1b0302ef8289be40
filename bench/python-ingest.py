#!/usr/bin/env python3
"""Ingests files shaped like the main job's through the Python package, then searches for them.

    bench/python-ingest.py MOUNT|CONFIG.toml SECONDS

Compare with `shoal bench ingest --mounts MOUNT|--config CONFIG.toml --nodes 1 --writers 1 --no-searches --no-scan
--no-reads --shared-percent 0 --change-percent 0`. The time includes making the files up, as it does there.
"""

import itertools
import json
import os
import random
import sys
import time

import shoal


def files(run, until):
    contents = [random.randbytes(4096 if n % 20 == 0 else random.randrange(129)) for n in range(1000)]
    instruments = [f"i{random.randrange(50)}" for _ in contents]
    for batch in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count()):
        survey = f"{run}-{random.randrange(20)}"
        for n, data, instrument in zip(itertools.count(1000 * batch), contents, instruments):
            tags = {"survey": survey, "instrument": instrument, "station": n // 100}
            if n % 3 == 0:
                tags["cast"] = n
            yield f"{run}/{survey}/{batch}/{n:09}.dat", data, tags


def timed(work):
    clocks = time.monotonic, time.process_time, time.thread_time
    starts = [clock() for clock in clocks]
    count = work()
    wall, cpu, ours = ((clock() - start) / count for clock, start in zip(clocks, starts))
    return {"per_s": round(1 / wall), "cpu_us": round(cpu * 1e6, 1), "pythons_thread_us": round(ours * 1e6, 1)}


where, seconds, run = sys.argv[1], float(sys.argv[2]), os.urandom(3).hex()
with shoal.Node(where) if where.endswith(".toml") else shoal.Mount(where) as volume:
    print(json.dumps({
        "making_up": timed(lambda: sum(1 for _ in files(run, time.monotonic() + 0.5))),
        "ingest": timed(lambda: volume.ingest(files(run, time.monotonic() + seconds))),
        "search": timed(lambda: sum(1 for _ in volume.search(f"survey={run}-*", limit=500_000))),
    }))
