"""tests/times, which says how long each test takes and how many cores it gets, and the record that refreshes it."""

import math
from dataclasses import dataclass, replace
from pathlib import Path

from .job import RESULTS, ROOT, Job, Refusal, rows

TABLE = ROOT / "tests/times"
# Every run appends to it: a name, a verdict, the seconds on the clock and on the processors, and the cores.
RECORD = RESULTS / "times"
MARKS = {"disk", "soak"}


@dataclass(frozen=True)
class Line:
    """The defaults are for a test that has no line."""

    cores: int = 3
    seconds: float = 60
    cpu_seconds: float = 0
    # From `MARKS`.
    marks: tuple[str, ...] = ()


def read() -> dict[str, Line]:
    table = {}
    for row in rows(TABLE):
        try:
            name, cores, seconds, cpu_seconds, *marks = row
            table[name] = Line(int(cores), float(seconds), float(cpu_seconds), tuple(marks))
            if int(cores) < 1 or not MARKS.issuperset(marks):
                raise ValueError
        except ValueError:
            raise Refusal(f"tests/times has a bad line: {' '.join(row)}") from None
    return table


def line_of(job: Job, table: dict[str, Line]) -> Line:
    return table.get(job.like or job.name, Line())


def record(job: Job, verdict: str, seconds: float, cpu_seconds: float, cores: int) -> None:
    with RECORD.open("a") as file:
        print(job.like or job.name, verdict, f"{seconds:.1f}", f"{cpu_seconds:.1f}", cores, file=file)


def refresh(measured: Path, existing: set[str]) -> None:
    """Takes the latest times of what passed, and drops the lines of tests that are gone. Nobody's cores change."""
    if not measured.is_file():
        raise Refusal(f"there is no {measured}: run some tests first")
    table = read()
    for name, verdict, seconds, cpu_seconds, _ in rows(measured):
        if verdict != "FAILED":
            table[name] = replace(table.get(name, Line()), seconds=float(seconds), cpu_seconds=float(cpu_seconds))
    lines = [line for line in TABLE.read_text().splitlines() if line.startswith("#")]
    for name in sorted(table.keys() & existing):
        line = table[name]
        numbers = f"{line.cores} {math.ceil(line.seconds)} {math.ceil(line.cpu_seconds)}"
        lines.append(" ".join([name, numbers, *line.marks]))
    TABLE.write_text("\n".join(lines) + "\n")
