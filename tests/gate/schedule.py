"""The queue: the quick jobs first and then the longest, each on cores that no other has."""

import contextlib
import os
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from . import times
from .job import ROOT, Job

# For tests/isolated to give up on a test that won't stop, and to clean up.
GRACE = 240
# Most tests take no more seconds than this, so most failures show in the first minutes.
QUICK = 8


@dataclass
class Outcome:
    job: Job
    verdict: str
    reason: str
    seconds: float

    def __str__(self) -> str:
        return f"{self.verdict:6} {self.seconds:5.0f} s  {self.job.name}{': ' * bool(self.reason)}{self.reason}"


def set_records_aside(job: Job) -> None:
    """A run that failed with a record of its calls may never fail again, so the next run must not take its place."""
    if any(job.kept_logs.glob("record*")):
        aside = job.kept_logs.rename(f"{job.kept_logs}-{time.time_ns()}")
        with contextlib.suppress(FileNotFoundError):
            job.log.rename(aside / "output.log")


class Running:
    def __init__(self, job: Job, line: times.Line, cores: list[int]) -> None:
        self.job, self.cores, self.began = job, cores, time.monotonic()
        # This only catches a hang. Each test has stricter limits of its own.
        self.limit = round(max(900, 5 * line.cpu_seconds / len(cores)))
        set_records_aside(job)
        shutil.rmtree(job.kept_logs, ignore_errors=True)
        job.log.parent.mkdir(parents=True, exist_ok=True)

        settings = {"PATH": os.environ["PATH"], "KEEP_LOGS": str(job.kept_logs), **job.environment}
        command = ["env", *(f"{name}={value}" for name, value in settings.items())]
        command += ["taskset", "--cpu-list", ",".join(map(str, cores))]
        if job.is_isolated:
            sudo = ["sudo", "--non-interactive", "--preserve-env"] if os.geteuid() else []
            disk = [] if "disk" in line.marks else [str(ROOT / "tests/own-disk")]
            command = [*sudo, *command, str(ROOT / "tests/isolated"), str(self.limit), *disk]
        else:
            command += ["timeout", str(self.limit)]
        with job.log.open("w") as log:
            self.process = subprocess.Popen(
                command + job.command, cwd=job.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def outcome(self) -> Outcome | None:
        """Nothing, while it runs."""
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        seconds = time.monotonic() - self.began
        if pid:
            self.process.returncode = os.waitstatus_to_exitcode(status)
        elif seconds < self.limit + GRACE:
            return None
        verdict, reason = self.job.verdict(self.process.returncode if seconds < self.limit else None)
        times.record(self.job, verdict, seconds, usage.ru_utime + usage.ru_stime if pid else 0, len(self.cores))
        if verdict != "FAILED":
            shutil.rmtree(self.job.kept_logs, ignore_errors=True)
        return Outcome(self.job, verdict, reason, seconds)


def is_memory_short() -> bool:
    """The tests' disks are in memory, and there may be no swap."""
    sizes = {line.split(":")[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
    return sizes["MemAvailable"] < sizes["MemTotal"] / 3


def run(jobs: list[Job], cores_each: int | None) -> list[Outcome]:
    table, free = times.read(), sorted(os.sched_getaffinity(0))
    total = len(free)
    seconds = {job.name: times.line_of(job, table).seconds for job in jobs}
    waiting = sorted(jobs, key=lambda job: (seconds[job.name] <= QUICK, seconds[job.name]))
    running: list[Running] = []
    outcomes = []
    try:
        while waiting or running:
            # Nothing overtakes a job that waits for more cores, or it would never get them.
            while waiting:
                line = times.line_of(waiting[-1], table)
                count = min(cores_each or line.cores, total)
                if count > len(free) or (running and is_memory_short()):
                    break
                running.append(Running(waiting.pop(), line, free[:count]))
                free = free[count:]
            time.sleep(0.02)
            for each in list(running):
                if outcome := each.outcome():
                    running.remove(each)
                    free = sorted(free + each.cores)
                    outcomes.append(outcome)
                    print(outcome)
    finally:
        for each in running:
            # Only the terminal can signal `sudo`.
            with contextlib.suppress(PermissionError):
                each.process.terminate()
        for each in running:
            each.process.wait(GRACE)
    return outcomes
