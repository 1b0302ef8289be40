"""The trials of `leases.rs`. Each brings a cluster up in D, and must have a network namespace to itself."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def processes():
    return {process["name"]: process for process in json.loads(sh("shoal ps --dir D --json"))}


def eventually(what, holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.1)


def unequal_leases():
    sh("shoal up --dir D --nodes 2 --servers 1 --set lease=12s --set lock_idle_time=1h")
    with open("successor.log", "w") as log:
        successor = subprocess.Popen("shoal server --config D/shoal.toml --listen 127.0.0.1:0 --set lease=1s".split(), stderr=log)
    try:
        # Looked up first: starting a program would close its copy of the reader, and wait for the paused node.
        node, leader = (processes()[name]["pid"] for name in ["node-1", "server-0"])
        writer = os.open("D/mnt/0/file", os.O_CREAT | os.O_WRONLY)
        os.write(writer, b"old")
        reader = os.open("D/mnt/1/file", os.O_RDONLY)
        assert os.pread(reader, 9, 0) == b"old"
        os.kill(node, signal.SIGSTOP)
        try:
            time.sleep(0.3)
            os.kill(leader, signal.SIGTERM)
            os.pwrite(writer, b"new", 0)
            os.fsync(writer)
            # The read is waiting when the node wakes, so it comes before any word of the fence.
            read = ThreadPoolExecutor().submit(os.pread, reader, 9, 0)
            time.sleep(0.3)
        finally:
            os.kill(node, signal.SIGCONT)
        assert read.result() == b"new", read.result()
        assert "node_fenced" in open("successor.log").read()
        os.close(reader)
        os.close(writer)
        sh("shoal down --dir D")
    finally:
        successor.terminate()
        successor.wait()


sh("ip link set lo up")
try:
    globals()[sys.argv[1]]()
except BaseException:
    # Writers may be stuck on their mounts, and an ordinary exit would wait for them.
    sys.excepthook(*sys.exc_info())
    subprocess.run("nft flush ruleset; shoal down --dir D", shell=True)
    os._exit(1)
sh("shoal down --dir D")
