"""One thing to run, and what its exit code means."""

import os
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / "target"
RESULTS = TARGET / "tests"


class Refusal(Exception):
    """The run can't go on. The message says why."""


@dataclass
class Job:
    name: str
    command: list[str]
    directory: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    # Runs as root, under tests/isolated. Only the linters and the shipped builds don't.
    is_isolated: bool = True
    # Names from `prepare.STEPS`, or `release COMMIT`.
    needs: set[str] = field(default_factory=set)
    # A trial's line in tests/expected-failures.
    bug: str = ""
    is_race: bool = False
    # With this code it says that it met only bugs that are listed.
    code_of_listed_bugs: int | None = None
    # Its line in tests/times, if it has none of its own.
    like: str = ""

    @property
    def log(self) -> Path:
        return RESULTS / f"{self.name}.log"

    @property
    def kept_logs(self) -> Path:
        return RESULTS / f"{self.name}.logs"

    def last_lines(self, count: int) -> list[str]:
        with self.log.open("rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - (1 << 20)))
            return [line for line in log.read().decode(errors="replace").splitlines() if line.strip()][-count:]

    def verdict(self, code: int | None) -> tuple[str, str]:
        """A word, of which only FAILED fails the run, and a reason. No code means that time ran out."""
        if code in (124, None):
            return "FAILED", "it didn't end in time"
        if code == 0 and self.bug:
            if self.is_race:
                return "lucky", f"{self.bug} didn't show this time"
            return "FAILED", "it passes, so take it off tests/expected-failures"
        if code == 0:
            return "ok", ""
        if code == 1 and self.bug:
            return "known", self.bug
        if code == self.code_of_listed_bugs:
            return "known", self.last_lines(2)[0][:200]
        lines = self.last_lines(5000)
        panics = [after for line, after in pairwise(lines) if " panicked at " in line]
        said = (panics[:1] or lines[-1:] or [""])[0][:200]
        return "FAILED", said if code in (1, 101) else f"it could not test (exit {code}). {said}"


def rows(path: Path) -> list[list[str]]:
    """The words of each line that is neither blank nor a comment."""
    return [line.split() for line in path.read_text().splitlines() if line.strip() and not line.lstrip().startswith("#")]
