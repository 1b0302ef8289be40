"""Runs the linters, the tests and the trials, each on cores of its own, from among those that this process may use.

    ./test                               all that decides a landing
    ./test old-parent sqlite-wal         these trials
    ./test e2e/posix::locks sim/         whatever has these words in its name, and builds only what that takes
    taskset -c 6-9 ./test 'trial/up-*'   whatever fits the pattern, on these cores
    SHOAL=PATH ./test old-parent         a trial, on a build that you have
    ./test --soak                        what can't decide a landing
"""

import argparse
import fnmatch
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from . import catalog, schedule, times
from .job import RESULTS, ROOT, TARGET, Job, Refusal
from .prepare import Preparations


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./test", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME")
    add("--trials", action="store_true", help="only trials")
    either = parser.add_mutually_exclusive_group().add_argument
    either("--soak", action="store_true", help="new seeds, and every trial on the true release build")
    add("--seed", type=positive, help="for the tests that draw from one; 1 by default, and a new one for --soak")
    add("--list", action="store_true", help="print the names, and run nothing")
    add("--cores", type=positive, metavar="N", help="give each test this many, whatever tests/times says")
    add("--repeat", type=positive, default=1, metavar="N", help="run each test N times; each must pass")
    either("--save-times", nargs="?", const=times.RECORD, type=Path, metavar="FILE", help="refresh tests/times from a run")
    return parser.parse_intermixed_args()


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError
    return int(text)


def matching(name: str, jobs: list[Job]) -> list[Job]:
    exact = [job for job in jobs if job.name in (name, f"trial/{name}")]
    pattern = f"{name}*" if "/" in name else f"*{name}*"
    return exact or [job for job in jobs if fnmatch.fnmatchcase(job.name, pattern)]


def names_trials(name: str, trials: list[Job]) -> bool:
    return name.startswith("trial/") or any(job.name == f"trial/{name}" for job in trials)


def cargo_targets(names: list[str], trials: list[Job]) -> list[str]:
    """The least that Cargo must build for these names. An empty list means everything."""
    programs = {path.stem for path in ROOT.glob("crates/*/tests/*") if path.suffix == ".rs" or (path / "main.rs").exists()}
    targets = set()
    for name in names:
        prefix = name.partition("/")[0] if "/" in name else ""
        if prefix in ("lint", "shipped") or names_trials(name, trials):
            # Any program of tests brings the binaries with it.
            targets.add("--test=e2e")
        elif prefix in programs:
            targets.add(f"--test={prefix}")
        elif prefix == "seeds":
            targets.add("--test=sim")
        elif prefix == "unit":
            targets |= {"--lib", "--bins"}
        else:
            return []
    return sorted(targets)


def gather(options: argparse.Namespace) -> list[Job]:
    """Builds and installs what the chosen jobs need."""
    names: list[str] = options.names
    if options.trials:
        names = [f"trial/{name}" for name in names or [""]]
    given = os.environ.get("SHOAL")
    shoal = Path(given).resolve() if given else TARGET / ("release" if options.soak else "debug") / "shoal"
    if given and not (shoal.is_file() and os.access(shoal, os.X_OK)):
        raise Refusal(f"SHOAL names no program: {given}")
    seed = options.seed or (random.randrange(2, 1 << 30) if options.soak else 1)
    trials = catalog.trials(shoal)
    jobs = trials + (catalog.new_seeds(seed, shoal) if options.soak else catalog.linters() + catalog.shipped())
    if options.save_times:
        names = []
    elif not options.soak and (not names or names == ["trial/"]):
        table = times.read()
        jobs = [job for job in jobs if not catalog.is_for_soak(job, times.line_of(job, table))]

    def chosen() -> list[Job]:
        return list({job.name: job for name in names or [""] for job in matching(name, jobs)}.values())

    preparations = Preparations()

    def start(needs: set[str]) -> None:
        if not (options.list or options.save_times):
            preparations.start(need for need in needs if not ("RELEASES" in os.environ and need.startswith("release ")))

    start({"true release"} if options.soak and not given else set())
    start({need for job in chosen() for need in job.needs} | (set() if names else {"python", "suites"}))
    if not (given and names and all(names_trials(name, trials) for name in names)):
        with tempfile.NamedTemporaryFile() as messages:
            preparations.build(cargo_targets(names, trials), messages.name)
            tests = catalog.rust_tests(Path(messages.name), seed)
        jobs += [test for test in tests if not options.soak or catalog.draws_from_a_seed(test)]
    if unknown := [name for name in names if not matching(name, jobs)]:
        raise Refusal(f"nothing is called {' or '.join(unknown)}: see ./test --list")
    start({need for job in chosen() for need in job.needs})
    preparations.finish()
    if options.soak:
        print(f"To repeat a test of this run, add --seed {seed}.")
    return chosen()


def report(outcomes: list[schedule.Outcome], seconds: float) -> bool:
    """A log's end is what gets read, so it says what failed and why."""
    failures = [outcome for outcome in outcomes if outcome.verdict == "FAILED"]
    for failure in failures[:20]:
        lines = failure.job.last_lines(5000)
        panic = next((at for at, line in enumerate(lines) if " panicked at " in line), None)
        print(f"\n---- from {failure.job.log.relative_to(ROOT)}")
        print(*(line[:300] for line in (lines[-20:] if panic is None else lines[panic : panic + 30])), sep="\n")
    print()
    for failure in failures:
        print(failure)
    if failures:
        print(f"Each one's output is in {RESULTS.relative_to(ROOT)}/NAME.log, and its clusters' logs are in NAME.logs/.")
    known, lucky = (sum(outcome.verdict == word for outcome in outcomes) for word in ("known", "lucky"))
    print(f"It took {seconds:.0f} s. {known} trials showed a known bug, and {lucky} missed one by luck.")
    print(f"{len(outcomes) - len(failures)} passed, {len(failures)} failed")
    return not failures


def main() -> bool:
    options, began = parse(), time.monotonic()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if os.geteuid() and not (options.list or options.save_times):
        subprocess.run(["sudo", "true"], check=True)
    times.read()
    jobs = gather(options)
    if options.save_times:
        times.refresh(options.save_times, {job.name for job in jobs} | {"seeds/sim", "seeds/promises"})
        return True
    if options.list:
        print(*sorted(job.name for job in jobs), sep="\n")
        return True
    if options.repeat > 1:
        rounds = range(options.repeat)
        jobs = [replace(job, name=f"{job.name}.{n}", like=job.like or job.name) for job in jobs for n in rounds]
    if not options.names:
        # Some tests flush the machine's disk, which would still be writing the build.
        subprocess.run(["sync", "--file-system", TARGET], check=True)
    print(f"running {len(jobs)} tests on {len(os.sched_getaffinity(0))} cores, after {time.monotonic() - began:.0f} s")
    return report(schedule.run(jobs, options.cores), time.monotonic() - began)


if __name__ == "__main__":
    try:
        sys.exit(0 if main() else 1)
    except Refusal as refusal:
        print(refusal, file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(130)
