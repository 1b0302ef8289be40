#!/usr/bin/env python3
"""Queries, `shoal tag` and the Python package, under faults and changes to the cluster.

    bench/queries/run.py SHOAL DIR [--secs 300] [--nodes 12] [--seed 1] [--small] [--set NAME=VALUE]
    bench/queries/judge.py DIR/record            judges the record again
    bench/queries/doctor.py DIR/record           spoils it in one way after another; the judge must notice each

It needs root, NumPy and the package (docs/python.md). Exit 1: a promise was broken.
"""
import argparse
import contextlib
import ctypes
import json
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1, SIGUSR2
from time import monotonic as now

import judge
from clients import Mount, Record, Searcher, Writer
from language import SHARED

# Deep trees, many tiers, blocks reused at once, and searches that soon give up.
SMALL = """lease=1500ms heartbeat=100ms leader_timeout=700ms page_bytes=512 list_entries=8 rest_time=0s merge_delay=200ms
compact_delay=50ms compact_fan_in=3 compact_slice_entries=3000 backlog_chunks=40 search_restarts=2 search_window_bytes=512
search_tried_files=64 node_cache_bytes=64KiB space_grant_bytes=1MiB inode_grant=64""".split()
DISK_BYTES = 1 << 30
PR_SET_CHILD_SUBREAPER = 36


class Cluster:
    """What clients share with whoever does the harm. `mounts` has each node's pid, or 0 if it is not to be used."""

    def __init__(self, options):
        self.shoal, self.dir, self.seed = options.shoal.resolve(), options.dir.resolve(), options.seed
        self.mounts, self.over = multiprocessing.RawArray("i", options.nodes), multiprocessing.RawValue("i")
        self.ready, self.audit = multiprocessing.Semaphore(0), multiprocessing.Event()

    def command(self, *words, where="--dir"):
        place = self.dir if where == "--dir" else self.dir / "shoal.toml"
        return subprocess.run([self.shoal, *words, where, place], capture_output=True, text=True, timeout=300)

    def ps(self):
        return json.loads(self.command("ps", "--json").stdout)

    def status(self):
        while (done := self.command("status", "--json")).returncode:
            time.sleep(0.5)
        return json.loads(done.stdout)


class Harm:
    """Faults and changes, from several threads. Whoever holds a process's lock may end it, and must start it again."""

    def __init__(self, cluster):
        self.cluster, self.record, self.recording = cluster, Record(cluster, "harm"), threading.Lock()
        self.pids, self.locks, self.added, self.adding = {}, {}, {}, threading.Lock()
        for process in cluster.ps():
            self.locks[process["name"]] = threading.Lock()
            self.started(process["name"], process["pid"])
            if process["role"] == "store":
                self.host = process["address"].split(":")[0]

    def note(self, kind, **fields):
        with self.recording:
            self.record.add({"kind": kind, "t": now(), **fields})

    def publish(self, name, pid):
        if name.startswith("node-"):
            self.cluster.mounts[int(name[5:])] = pid

    def started(self, name, pid):
        self.pids[name] = pid
        self.publish(name, pid)

    def exited(self, name, wait=0):
        deadline = now() + wait
        while self.pids[name]:
            pid, status = os.waitpid(self.pids[name], os.WNOHANG)
            if pid:
                self.note("exit", name=name, pid=pid, code=os.waitstatus_to_exitcode(status))
                self.pids[name] = None
            elif now() >= deadline:
                return False
            else:
                time.sleep(0.01)
        return True

    def signal(self, name, number):
        if self.pids[name]:
            os.kill(self.pids[name], number)

    def end(self, name, number):
        self.signal(name, number)
        if not self.exited(name, wait=90):
            self.note("failure", what=f"{name} outlived signal {number} by 90 s")
            self.end(name, SIGKILL)

    def start(self, name):
        self.publish(name, 0)
        if name in self.added:
            disk, address = self.cluster.dir / name, self.added[name]
            words = ["--disk", disk, f"--size={DISK_BYTES}", "--listen", address, "--log-file", self.cluster.dir / f"log/{name}.log"]
            done = self.cluster.command("store", "--background", "--power-loss", *words, where="--config")
            return self.started(name, int(done.stdout))
        self.cluster.command("restart", name)
        self.pids[name] = next(process["pid"] for process in self.cluster.ps() if process["name"] == name)
        # It may be left waiting for a store or a server.
        while name.startswith("node-") and not os.path.ismount(self.cluster.dir / f"mnt/{name[5:]}"):
            if self.exited(name, wait=0.1):
                return self.start(name)
        self.publish(name, self.pids[name])

    def revive(self):
        """Starts whatever has ended by itself, such as a node that was fenced."""
        for name, lock in list(self.locks.items()):
            if lock.acquire(blocking=False):
                if self.exited(name):
                    threading.Thread(target=lambda name=name, lock=lock: (self.start(name), lock.release())).start()
                else:
                    lock.release()

    def run(self, writer):
        rng = writer.rng
        choices = [(act, role) for act in ("kill", "stop", "pause") for role in ("node", "node", "leader", "store")]
        choices += [(act, "node") for act in ("evict", "umount")] + [("hold", "leader"), ("stop", "leader")]
        choices += [("compact", None), ("compact", None), ("add_disk", None)]
        while not self.cluster.over.value:
            time.sleep(rng.uniform(0, 3))
            act, role = rng.choice(choices)
            if role is None:
                getattr(self, act)(rng)
                continue
            names = [name for name in list(self.locks) if name.startswith(role)]
            names += [process["name"] for process in self.cluster.ps() if process["leader"] and role == "leader"]
            if names and self.locks[name := rng.choice(names)].acquire(blocking=False):
                if not self.exited(name):
                    self.note("fault", what=f"{act} {role}", name=name, pid=self.pids[name])
                    with contextlib.suppress(ConnectionError):
                        getattr(self, act)(name, writer)
                if self.exited(name):
                    time.sleep(rng.choice([0, 0, 1]))
                    self.start(name)
                self.locks[name].release()

    def kill(self, name, _):
        self.end(name, SIGKILL)

    def pause(self, name, writer):
        self.signal(name, SIGSTOP)
        time.sleep(writer.rng.choice([0.3, 1, 2.5, 5]))
        self.signal(name, SIGCONT)

    def hold(self, name, writer):
        number = writer.rng.choice([SIGUSR1, SIGUSR2, SIGUSR2])
        self.signal(name, number)
        time.sleep(writer.rng.uniform(1, 6))
        self.signal(name, number)

    def stop(self, name, writer):
        """A node is first given changes that nobody syncs."""
        if not name.startswith("node-"):
            return self.end(name, SIGTERM)
        with Mount(self.cluster, writer.rng, int(name[5:])) as mount:
            writer.change(mount, 5)
            self.end(name, SIGTERM)
        writer.finish()

    def umount(self, name, writer):
        """Likewise, and it is killed the moment `umount` returns."""
        with Mount(self.cluster, writer.rng, int(name[5:])) as mount:
            self.publish(name, 0)
            time.sleep(2)
            writer.change(mount, 5)
            device = os.fstat(mount.fd).st_dev
        for _ in range(100):
            if done := subprocess.run(["umount", mount.path], capture_output=True).returncode == 0:
                break
            time.sleep(0.05)
        self.signal(name, SIGKILL)
        # A copy of the mount in another namespace keeps it alive, and then `umount` promises nothing.
        copied = done and is_mounted_anywhere(device, mount.path)
        self.exited(name, wait=90)
        self.note("unmounted" if done and not copied else "unmounted here only" if done else "not unmounted", pid=mount.pid)
        writer.finish()

    def evict(self, name, writer):
        pid, paused = self.pids[name], writer.rng.random() < 0.5
        if paused:
            self.signal(name, SIGSTOP)
        done = self.cluster.command("evict", name)
        self.note("evicted" if done.returncode == 0 else "not evicted", pid=pid, said=done.stdout + done.stderr)
        self.signal(name, SIGCONT)
        self.exited(name, wait=5)
        time.sleep(1)  # Clients go on trying it.

    def compact(self, _):
        self.note("fault", what="compact", code=self.cluster.command("compact", where="--config").returncode)

    def add_disk(self, rng):
        """Half the time the leader is killed in the middle. Either way the order is given until it has succeeded twice."""
        if len(self.added) >= 4 or not self.adding.acquire(blocking=False):
            return
        name = f"store-added-{len(self.added)}"
        self.added[name] = f"{self.host}:{9000 + len(self.added)}"
        self.note("fault", what="add disk", name=name)
        self.start(name)
        self.locks[name] = threading.Lock()
        if rng.random() < 0.5:
            threading.Timer(rng.uniform(0, 0.08), self.kill_leader).start()
        answers = []
        while [code for code, _ in answers].count(0) < 2 and len(answers) < 20:
            done = self.cluster.command("add-disk", self.added[name])
            answers.append((done.returncode, done.stderr))
        self.note("added" if answers[-1][0] == 0 else "failure", what=name, answers=answers)
        self.adding.release()

    def kill_leader(self):
        for name in [process["name"] for process in self.cluster.ps() if process["leader"]]:
            with self.locks[name]:
                self.note("fault", what="kill leader", name=name)
                self.end(name, SIGKILL)
                self.start(name)

    def crash(self):
        """Kills everything at once, and starts it again."""
        for name, lock in self.locks.items():
            lock.acquire()
        for name in self.locks:
            self.signal(name, SIGKILL)
        for name in sorted(self.locks, key=lambda name: ("added" not in name, name[:2] != "st", name[:2] != "se")):
            self.exited(name, wait=90)
            self.start(name)

    def look_at_the_index(self):
        """At rest, `shoal compact` must leave one file with an entry for each tag, and each disk must count once."""
        for _ in range(60):
            self.cluster.command("compact", where="--config")
            time.sleep(1)
            status = self.cluster.status()
            files, entries = (sum(tier[field] for tier in status["tiers"]) for field in ("files", "entries"))
            if (files, entries) == (1, status["tags"]):
                break
        else:
            self.note("failure", what=f"compact left {files} files of {entries} entries for {status['tags']} tags")
        if not len(self.added) < status["total_bytes"] / DISK_BYTES / 0.85 or status["total_bytes"] > (len(self.added) + 1) * DISK_BYTES:
            self.note("failure", what=f"{status['total_bytes']} bytes after adding {len(self.added)} disks")

    def check(self):
        """With the stores running, since `check --dir` doesn't know the added ones."""
        for name in sorted(name for name in self.pids if not name.startswith("store")):
            self.end(name, SIGTERM)
        done = self.cluster.command("check", "--json", where="--config")
        self.note("failure" if done.returncode else "checked", what=done.stdout + done.stderr * bool(done.returncode))


def is_mounted_anywhere(device, path):
    ours, mount = os.readlink("/proc/self/ns/mnt"), f" {os.major(device)}:{os.minor(device)} / {path} "
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/mnt") != ours and mount in (process / "mountinfo").read_text():
                return True
    return False


def client(cluster, make):
    client = make()
    cluster.ready.release()
    client.run()
    cluster.ready.release()
    cluster.audit.wait()
    client.audit()


def exercise(cluster, harm, options):
    with Mount(cluster, random) as mount:
        for directory in SHARED:
            os.makedirs(mount.at(directory))
        os.fsync(mount.fd)
    makers = [lambda n=n: Writer(cluster, f"w{n}", options.files) for n in range(options.nodes)]
    ways = ["command"] * 4 + ["mount"] * 3 + ["node"]
    makers += [lambda n=n, via=via: Searcher(cluster, f"searcher{n}", via) for n, via in enumerate(ways)]
    clients = [multiprocessing.Process(target=client, args=(cluster, make), daemon=True) for make in makers]
    for process in clients:
        process.start()
        cluster.ready.acquire()
    writers = [Writer(cluster, f"h{n}", 100) for n in range(options.lanes)]
    lanes = [threading.Thread(target=harm.run, args=(writer,), daemon=True) for writer in writers]
    for lane in lanes:
        lane.start()
    end, running = now() + options.secs, len(clients)
    while running or any(lane.is_alive() for lane in lanes):
        if now() > end + 180:
            raise TimeoutError("clients are stuck three minutes after the last fault")
        cluster.over.value = now() > end
        running -= cluster.ready.acquire(timeout=0.2)
        harm.revive()
    harm.crash()
    harm.look_at_the_index()
    cluster.audit.set()
    for writer in writers:
        writer.audit()
    for process in clients:
        process.join(300)
        if process.exitcode != 0:
            harm.note("failure", what=f"a client ended with {process.exitcode}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shoal", type=Path)
    parser.add_argument("dir", type=Path)
    for flag, default in {"--secs": 300, "--nodes": 12, "--seed": 1, "--files": 600, "--lanes": 2}.items():
        parser.add_argument(flag, type=int, default=default)
    parser.add_argument("--small", action="store_true")
    parser.add_argument("--set", action="append", default=[])
    options = parser.parse_args()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # To learn the daemons' exit codes.
    cluster = Cluster(options)
    settings = [f"--set={setting}" for setting in SMALL * options.small + options.set]
    if (done := cluster.command("up", f"--nodes={options.nodes}", f"--size={DISK_BYTES}", "--power-loss", *settings)).returncode:
        sys.exit(done.stderr)
    (cluster.dir / "record").mkdir()
    harm = Harm(cluster)
    try:
        exercise(cluster, harm, options)
    finally:
        cluster.over.value = True
        harm.check()
        cluster.command("down")
        for name in harm.added:
            harm.end(name, SIGKILL)
        harm.record.file.close()
    sys.exit(judge.report(cluster.dir / "record"))


if __name__ == "__main__":
    main()
