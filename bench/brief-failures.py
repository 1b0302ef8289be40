#!/usr/bin/env python3
"""Times what one node's trouble costs another: `tests/isolated 200 bench/brief-failures.py PATH-OF-SHOAL`."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def list_beside_a_copy(top: str) -> None:
    """Node 0 has a slow link. A listing is given up after 12 s."""
    os.mkdir(f"{top}/mnt/0/dir")
    copy = subprocess.Popen(["dd", "if=/dev/urandom", f"of={top}/mnt/0/dir/large", "bs=1M", "count=16", "status=none"])
    times = []
    for _ in range(3):
        time.sleep(1.5)
        began = time.monotonic()
        subprocess.run(["timeout", "12", "ls", "-l", f"{top}/mnt/1/dir"], stdout=subprocess.DEVNULL, check=False)
        times.append(round(time.monotonic() - began, 2))
    print("seconds for ls -l beside a copy at 10 Mbit/s:", *times)
    copy.wait()


def read_after_kills(shoal: str, top: str) -> None:
    subprocess.run([shoal, "up", "--dir", top, "--nodes", "4"], stdout=subprocess.DEVNULL, check=True)
    pids = {it["name"]: it["pid"] for it in json.loads(subprocess.check_output([shoal, "ps", "--dir", top, "--json"]))}
    times = []
    for node in [1, 2]:
        appending = ["sh", "-c", 'while echo x >> "$0"; do :; done', f"{top}/mnt/{node}/log"]
        with subprocess.Popen(appending, stderr=subprocess.DEVNULL):
            time.sleep(1.5)
            began = time.monotonic()
            os.kill(pids[f"node-{node}"], signal.SIGKILL)
            Path(f"{top}/mnt/0/log").read_bytes()
            times.append(round(time.monotonic() - began, 3))
    print("seconds to read a killed node's file:", *times)
    subprocess.run([shoal, "down", "--dir", top], capture_output=True, check=False)


if sys.argv[1] == "--inside":
    list_beside_a_copy(sys.argv[2])
else:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        slow = ["--dir", f"{scratch}/slow", "--nodes", "2", "--network", "rtt=2ms", "--link", "node-0,bytes=1250KB"]
        subprocess.run([sys.argv[1], "bench", "network", *slow, "--", __file__, "--inside", slow[1]], check=True)
        read_after_kills(sys.argv[1], f"{scratch}/killed")
