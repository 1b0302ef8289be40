"""The trials of `leases.rs`. Each brings a cluster up in D, and must have a network namespace to itself."""

import fcntl
import json
import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

# By this group the firewall knows one server's packets from the others'.
GROUP = 4242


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


def drop(*matches):
    """Drops packets as they arrive, so that their sender learns nothing. Those from GROUP have the mark 1."""
    rules = f"""table ip trial {{
        chain marking {{ type filter hook output priority 0; meta skgid {GROUP} meta mark set 1; }}
        chain cutting {{ type filter hook input priority 0; {"".join(f"{match} drop; " for match in matches)} }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def both_ways(*names):
    ports = [it["address"].rsplit(":")[-1] for name, it in processes().items() if name.startswith(names)]
    return [f"tcp {end} {port}" for port in ports for end in ["sport", "dport"]]


def heal():
    sh("nft flush ruleset")


def events(name):
    return sh("cat D/log/server-*.log").count(f'event="{name}"')


class Writers:
    """One on each mount. They fill one directory, append to one file, and sync now and then."""

    def __init__(self, nodes):
        os.mkdir("D/mnt/0/shared")
        self.written, self.stops = [0] * nodes, False
        pool = ThreadPoolExecutor(nodes)
        self.threads = [pool.submit(self.write, node) for node in range(nodes)]
        self.go_on()

    def write(self, node):
        while not self.stops:
            line = f"{node}-{self.written[node]}"
            for name in [line, "all"]:
                with open(f"D/mnt/{node}/shared/{name}", "ab", buffering=0) as file:
                    file.write(f"{line}\n".encode())
                    if self.written[node] % 4 == 3:
                        os.fsync(file.fileno())
            self.written[node] += 1
            time.sleep(0.01)

    def go_on(self):
        """Waits until each has synced again."""
        before = list(self.written)

        def have_synced():
            for thread in self.threads:
                assert not thread.done(), f"a writer failed: {thread.exception()}"
            return all(now > then + 4 for now, then in zip(self.written, before))

        eventually("every writer syncs", have_synced)

    def lost_nothing(self):
        self.go_on()
        self.stops = True
        for thread in self.threads:
            thread.result()
        lines = sorted(f"{node}-{number}" for node, count in enumerate(self.written) for number in range(count))
        assert sorted(open("D/mnt/0/shared/all").read().split()) == lines
        assert sorted(os.listdir("D/mnt/0/shared")) == lines + ["all"]
        assert all(open(f"D/mnt/0/shared/{line}").read() == f"{line}\n" for line in lines)
        assert events("node_fenced") == 0


def outage(seconds, *names):
    """Nothing reaches the processes whose names begin so."""
    sh("shoal up --dir D --nodes 12 --servers 3 --stores 2")
    rules, writers = both_ways(*names), Writers(12)
    drop(*rules)
    time.sleep(seconds - 1)
    stalled = list(writers.written)
    time.sleep(1)
    assert writers.written == stalled, "the outage is none"
    heal()
    writers.lost_nothing()


def servers_unreachable():
    outage(10, "server")


def total_outage():
    outage(30, "server", "store")


def second_store_unreachable():
    outage(20, "store-1")
    # Once for the start, and once if a standby was the first to find the store again.
    assert events("leading") <= 2


def leader_cut_off_from_second_store():
    sh("shoal up --dir D --nodes 4 --servers 3 --stores 2")
    servers = [f"server-{number}" for number in range(3)]
    for name in servers:
        os.kill(processes()[name]["pid"], signal.SIGTERM)
    eventually("the servers stop", lambda: not any(processes()[name]["alive"] for name in servers))
    sh(f"setpriv --regid {GROUP} --keep-groups shoal restart --dir D server-0")
    eventually("the first server leads", lambda: processes()["server-0"]["leader"])
    sh("shoal restart --dir D server-1 && shoal restart --dir D server-2")
    writers, terms = Writers(4), events("leading")
    drop(f"meta mark 1 {both_ways('store-1')[1]}")
    eventually("a standby leads", lambda: events("leading") > terms)
    writers.lost_nothing()
    assert events("leading") == terms + 1
    heal()


def busy_node_cut_off():
    sh("shoal up --dir D --nodes 2 --servers 2 --stores 2 --set lock_idle_time=1h")
    os.kill(processes()["node-1"]["pid"], signal.SIGTERM)
    eventually("the node stops", lambda: not processes()["node-1"]["alive"])
    sh(f"setpriv --regid {GROUP} --keep-groups shoal restart --dir D node-1")
    sh("cd D/mnt/1 && mkdir own && echo old > other && head -c 65536 /dev/zero > mapped && sync .")
    # Programs are started by this one, since each would otherwise close a copy of our files, and wait for their node.
    shell = subprocess.Popen("sh", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def apart(command):
        print(f"{command} && echo done || echo failed", file=shell.stdin)
        assert shell.stdout.readline() == "done\n", command

    drop()
    apart("nft add rule ip trial marking meta mark 1 ct mark set 1")
    with open("D/mnt/1/mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        fcntl.flock(file, fcntl.LOCK_EX)
        mapping[:5] = b"early"
        sh("touch D/mnt/1/own/first")
        apart("nft add rule ip trial cutting ct mark 1 drop")
        mapping[:5] = b"store"
        for number in range(20):
            with open(f"D/mnt/1/own/{number}", "w") as new:
                new.write(str(number))
        apart("echo new > D/mnt/0/other")
        assert events("node_fenced") == 1
        apart("nft flush ruleset")
        assert open("D/mnt/1/other").read() == "new\n"
        os.fsync(file.fileno())
        apart("! flock -n D/mnt/0/mapped true")
    assert open("D/mnt/0/mapped", "rb").read(5) == b"store"
    assert all(open(f"D/mnt/0/own/{number}").read() == str(number) for number in range(20))
    assert events("node_restored") == 1


sh("ip link set lo up")
try:
    globals()[sys.argv[1]]()
except BaseException:
    # Writers may be stuck on their mounts, and an ordinary exit would wait for them.
    sys.excepthook(*sys.exc_info())
    subprocess.run("nft flush ruleset; shoal down --dir D", shell=True)
    os._exit(1)
sh("shoal down --dir D")
