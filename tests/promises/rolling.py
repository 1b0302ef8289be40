"""A rolling upgrade to $NEXT_SHOAL under load: a mixture under faults, all the way back, all the way forward, and `shoal upgrade`."""

import json
import random
import signal
import time

import faults
from cluster import background, run, wait_until

PROMISE = "rolling-upgrade"


class Upgrade:
    def __init__(self, cluster, new):
        self.cluster, self.old, self.new, self.random = cluster, cluster.program, new, random.Random(cluster.seed)
        self.versions = {program: run(program, "--version").stdout.split()[1] for program in (self.old, new)}

    def shoal(self, program, *words):
        return run(program, *words, "--config", self.cluster.config, check=False)

    def restart(self, process, program):
        process.programs, life = [program], process.life
        fault = faults.Faults(self.cluster, None, life.name)
        fault.kind, fault.duration = "reinstall", lambda: 0
        with fault.undo:
            fault.end([process], self.random.choice([signal.SIGTERM] * 3 + [signal.SIGKILL]))
        is_back = wait_until(faults.PATIENCE_S, lambda: process.life is not life and process.ready())
        self.cluster.fact(PROMISE, is_back, f"{process.name} didn't come back on {self.versions[program]}")

    def expect(self, behind, is_upgraded):
        """Each release's command must get the right status through each mount."""
        cluster = self.cluster
        wanted = {it.address or it.name: self.versions[self.old if it in behind else self.new] for it in cluster.processes}
        wanted = (wanted, self.versions[self.new if is_upgraded else self.old], is_upgraded)

        def told(program, node):
            done = run(program, "status", "--json", node.place, check=False)
            if done.returncode:
                return done.stderr
            status = json.loads(done.stdout)
            running = {it["name"]: it["release"] and it["release"]["version"] for it in status["processes"]}
            return running, status["upgraded_to"]["version"], "novelty" in status["features"]

        for way in [(program, node) for program in self.versions for node in cluster.of("node")]:
            is_right = wait_until(faults.PATIENCE_S, lambda way=way: told(*way) == wanted)
            if not cluster.fact(PROMISE, is_right, is_right or f"the status has {told(*way)}, and not {wanted}"):
                return

    def roll(self, processes, program):
        for process in self.random.sample(processes, len(processes)):
            self.restart(process, program)
        faults.settle(self.cluster)

    def refused_for(self, process):
        self.restart(process, self.old)
        self.expect([process], is_upgraded=False)
        done = self.shoal(self.new, "upgrade")
        is_named = done.returncode == 1 and f"{process.role} {process.address or process.name}" in done.stderr
        self.cluster.fact(PROMISE, is_named, f"with {process.name} on the old release, `shoal upgrade` said {done.stdout + done.stderr}")
        self.restart(process, self.new)

    def play(self, firewall, secs):
        cluster, everybody = self.cluster, list(self.cluster.processes)
        self.roll(self.random.sample(everybody, len(everybody) // 2), self.new)
        for process in everybody:
            process.programs = [self.old, self.new]
        faults.torment(cluster, firewall, secs * 2 / 3)

        # Even a cluster that has run on the new release alone can go back.
        for program, behind in [(self.new, []), (self.old, everybody), (self.new, [])]:
            self.roll(everybody, program)
            self.expect(behind, is_upgraded=False)
        for role in ("store", "server", "node"):
            self.refused_for(self.random.choice(cluster.of(role)))

        # A node that was killed counts until it is fenced.
        wait_until(faults.PATIENCE_S, lambda: self.shoal(self.new, "status", "--json").stdout.count('"role"') == len(everybody))
        outcomes = []
        upgrading = background(lambda: outcomes.append(self.shoal(self.new, "upgrade")))
        time.sleep(self.random.uniform(0, 0.1))
        fault = faults.Faults(cluster, firewall, "upgrade")
        with fault.undo:
            fault.kind = "kill during the upgrade"
            fault.end([cluster.leader()], signal.SIGKILL)
        upgrading.join()
        cluster.fact(PROMISE, outcomes[0].returncode == 0, f"`shoal upgrade` failed: {outcomes[0].stderr}")
        cluster.program = self.new
        self.expect([], is_upgraded=True)

        (place := cluster.directory / "old-mount").mkdir()
        for words in [("mount", place), ("server", "--listen", "127.0.0.1:7499", "--state-dir", cluster.directory / "seen")]:
            done = self.shoal(self.old, *words)
            cluster.fact(PROMISE, done.returncode == 1 and "use a newer `shoal`" in done.stderr, f"an old {words[0]} said {done.stderr[-300:]}")
        faults.torment(cluster, firewall, secs / 3)
