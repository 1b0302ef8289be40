"""Builds and installs, all at once, before any test has a core."""

import os
import shlex
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor

from .job import RESULTS, ROOT, Job, Refusal

STEPS = {
    "packages": "tests/install-packages",
    # Those of other platforms too: tests that run Cargo have no network.
    "crates": "cargo fetch --locked",
    "older glibc": "tests/older-glibc target/older-glibc",
    # The tests look for these here, since `sudo` resets the path.
    "suites": "cargo install --locked --quiet --root target/suites pjdfstest@0.2.2 fsx@0.3.2",
    # As users build it. Its dependencies have other features than the program's, so it gets a directory of its own.
    "python": "python3 -m venv target/python"
    " && CARGO_TARGET_DIR=$PWD/target/python-build target/python/bin/pip install --quiet './python[test]'",
    "linters": "python3 -m venv target/linters && target/linters/bin/pip install --quiet -r tests/gate/linters.txt",
    "true release": "cargo build --locked --release",
    "next release": "tests/build-release next",
}
TIME_LIMIT = 1800 + 14400 // len(os.sched_getaffinity(0))


class Preparations:
    """Each step is started once, and runs in the background."""

    def __init__(self) -> None:
        self.pool = ThreadPoolExecutor(32)
        self.started: dict[str, Future[None]] = {}
        self.start(["packages", "crates"])

    def start(self, names: Iterable[str]) -> None:
        for name in sorted(set(names) - self.started.keys()):
            self.start_script(name, STEPS.get(name) or f"tests/build-release {name.removeprefix('release ')}")

    def start_script(self, name: str, script: str) -> None:
        self.started[name] = self.pool.submit(self.run, name, script)

    def build(self, targets: list[str], messages: str) -> None:
        """Always the whole workspace, so that each crate has the same features whatever is asked for."""
        command = ["cargo", "test", "--locked", "--workspace", "--no-run", "--message-format=json-render-diagnostics"]
        print(f"building; the output of each step is in {RESULTS.relative_to(ROOT)}/prepare/")
        self.start_script("build", f"{shlex.join(command + targets)} > {shlex.quote(messages)}")
        self.started["build"].result()

    def run(self, name: str, script: str) -> None:
        if name == "older glibc":
            # Both would want apt's lock.
            self.started["packages"].result()
        step, began = Job(f"prepare/{name.replace(' ', '-')}", []), time.monotonic()
        (RESULTS / "prepare").mkdir(parents=True, exist_ok=True)
        with step.log.open("w") as log:
            command = ["timeout", "--foreground", str(TIME_LIMIT), "bash", "-c", script]
            code = subprocess.call(command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        if code != 0:
            raise Refusal("\n".join([*step.last_lines(80), f"FAILED  {step.name}: `{script}` ended with {code}"]))
        print(f"ready  {time.monotonic() - began:5.0f} s  {name}")

    def finish(self) -> None:
        for step in self.started.values():
            step.result()
