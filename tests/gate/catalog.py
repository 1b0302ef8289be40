"""Finds all that can be run: the linters, the shipped builds, the trials, each Rust test, and the soak's searches with new seeds."""

import json
import os
import re
import subprocess
from pathlib import Path

from .job import ROOT, TARGET, Job, Refusal, rows
from .times import Line

TRIALS = ROOT / "tests/trials"
E2E = ROOT / "crates/cli/tests/e2e"
# Words in a test's source, and what `./test` must install for it.
NEEDS = {"target/python": "python", "target/suites": "suites", "${OLD:-}/lib": "older glibc"}
# The Python source that is type-checked here. The package checks its own.
TYPED = ["tests/gate", "packaging/settings.py", "bench/record-machine.py", "bench/where-time-goes.py"]


def needs_of(source: str) -> set[str]:
    releases = {f"release {commit}" for commit in re.findall(r"\$\{?RELEASES[^/\s]*/([0-9a-f]{7,})", source)}
    return releases | {need for words, need in NEEDS.items() if words in source}


def linters() -> list[Job]:
    tools = str(TARGET / "linters/bin")
    commands = {
        "format": ["cargo", "fmt", "--all", "--check"],
        "clippy": ["cargo", "clippy", "--locked", "--workspace", "--all-targets", "--", "-D", "warnings"],
        "doctests": ["cargo", "test", "--locked", "--workspace", "--doc"],
        "ruff": [f"{tools}/ruff", "check", "--no-cache"],
        "mypy": [f"{tools}/mypy", "--strict", "--cache-dir=/dev/null", "--scripts-are-modules", *TYPED],
        "settings": ["sh", "-c", "python3 packaging/settings.py markdown | diff docs/settings.md -"],
        "other-settings": ["sh", "-c", "python3 packaging/settings.py internals | diff docs/internals/settings.md -"],
        "promises": ["tests/promises/selftest"],
    }
    return [
        Job(f"lint/{name}", command, is_isolated=False, needs={"linters"} if tools in command[0] else set())
        for name, command in commands.items()
    ]


def shipped() -> list[Job]:
    """Each builds on its own cores beside the tests, and isolates what it then runs."""
    script = str(ROOT / "tests/shipped")
    return [Job(f"shipped/{what}", [script, what], is_isolated=False) for what in ("release", "package")]


def trial_source(path: Path) -> str:
    """With that of the scripts beside it that it sources or runs."""
    source = path.read_text(errors="replace")
    named = {TRIALS / name for name in re.findall(r'(?:dirname "\$0"\)/\.\.|\$here)"?/(?!programs)([\w./-]+)', source)} - {path}
    return source + "".join(other.read_text(errors="replace") for other in named if other.is_file())


def trials(shoal: Path) -> list[Job]:
    environment = {"SHOAL": str(shoal), "OLD": str(TARGET / "older-glibc")}
    environment["RELEASES"] = os.environ.get("RELEASES", str(TARGET / "releases"))
    jobs = {
        path.name: Job(f"trial/{path.name}", [str(path)], environment=environment, needs=needs_of(trial_source(path)))
        for path in sorted(TRIALS.glob("*/*"))
        if path.parent.name != "programs" and os.access(path, os.X_OK)
    }
    for row in rows(ROOT / "tests/expected-failures"):
        if len(row) < 2 or row[2:] not in ([], ["race"]):
            raise Refusal(f"tests/expected-failures has a bad line: {' '.join(row)}")
        if row[1] in jobs:
            jobs[row[1]].bug, jobs[row[1]].is_race = row[0], row[2:] == ["race"]
        else:
            print(f"tests/expected-failures names a trial that is gone: {row[1]}")
    return list(jobs.values())


def is_for_soak(trial: Job, line: Line) -> bool:
    """It passes on either outcome, takes minutes, or needs the history."""
    return trial.is_race or "soak" in line.marks or any(need.startswith("release ") for need in trial.needs)


def rust_tests(messages: Path, seed: int) -> list[Job]:
    """One job for each test of each program that Cargo's `messages` say it built."""
    jobs = []
    for message in map(json.loads, messages.read_text().splitlines()):
        if not (message.get("executable") and message["profile"]["test"]):
            continue
        program, target = message["executable"], message["target"]
        directory = Path(message["manifest_path"]).parent
        prefix = target["name"] if target["kind"] == ["test"] else f"unit/{directory.name}"
        for name in sorted(listed(program) - listed(program, "--ignored")):
            command = [program, "--exact", name, "--nocapture"]
            if prefix in ("store", "e2e") and "ceph" in name:
                command = [str(ROOT / "bench/ceph"), "run", *command]
            module = E2E / f"{name.split('::')[0]}.rs"
            needs = needs_of(module.read_text()) if prefix == "e2e" and module.exists() else set()
            environment = {"PROPTEST_RNG_SEED": str(seed), "SHOAL_SEED": str(seed)}
            jobs.append(Job(f"{prefix}/{name}", command, directory, environment, needs=needs))
    return jobs


def draws_from_a_seed(test: Job) -> bool:
    """The programs that have property tests are quick, so the soak runs them whole."""
    if module := re.match(r"e2e/posix::(\w+)::", test.name):
        source = E2E / f"posix/{module[1]}.py"
        return source.exists() and "SEED" in source.read_text()
    return not test.name.startswith(("e2e/", "sim/")) and "ceph" not in test.name


def listed(program: str, *flags: str) -> set[str]:
    lines = subprocess.check_output([program, "--list", "--format=terse", *flags], text=True).splitlines()
    return {line.removesuffix(": test") for line in lines if line.endswith(": test")}


def new_seeds(seed: int, shoal: Path) -> list[Job]:
    """The simulation, in each range of seeds that plan.rs names, and each profile of the check of the promises."""
    powers = re.findall(r"_SEEDS: [\w<>]+ = 1 << (\d+)", (ROOT / "crates/sim/src/plan.rs").read_text())
    simulate = [str(TARGET / "debug/shoal-sim"), "--seeds", "200", "--from"]
    starts = [start + seed for start in (0, *(1 << int(power) for power in powers))]
    jobs = [Job(f"seeds/sim-{start}", [*simulate, str(start)], like="seeds/sim") for start in starts]

    promises = ROOT / "tests/promises"
    script = "import profiles; print(*profiles.PROFILES.keys() - {'selftest'})"
    for profile in sorted(subprocess.check_output(["python3", "-Bc", script], cwd=promises, text=True).split()):
        job = Job(f"seeds/promises-{profile}-{seed}", [], needs={"python"}, like="seeds/promises")
        job.code_of_listed_bugs = 3
        job.command = [str(promises / "run"), f"--profile={profile}", f"--seed={seed}", "--secs=60"]
        job.command.append(f"--keep={job.kept_logs}/record")
        # A release build has no misdeeds.
        job.environment["SHOAL"] = str(TARGET / "debug/shoal" if profile == "misdeeds" else shoal)
        if profile == "rolling":
            job.needs = {"next release"}
        jobs.append(job)
    return jobs
