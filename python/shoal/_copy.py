"""What `Mount.copy` gives or raises."""

from pathlib import Path
from typing import NamedTuple


class Copied(NamedTuple):
    """What `Mount.copy` has done, or in a dry run would do."""

    #: All that were compared.
    names: int
    #: What had to be copied.
    files: int
    bytes: int
    #: In a dry run, up to 10,000 of the paths that would be copied or changed, from the top of either tree.
    paths: list[Path]


class CopyError(OSError):
    """Some names couldn't be copied as they are. The rest have been, and are synced."""

    #: Up to 10,000 of them, each with the reason.
    faults: list[tuple[Path, str]]
    #: How many there are in all.
    count: int
    copied: Copied


def copied(counts: list[int], faults: list[tuple[str, str]], paths: list[str]) -> Copied:
    names, files, size, count = counts
    done = Copied(names, files, size, sorted(map(Path, paths)))
    if not count:
        return done
    path, why = min(faults)
    error = CopyError(f"the copy is incomplete: {path!r}: {why}" + (f"; and {count - 1} more" if count > 1 else ""))
    error.faults, error.count, error.copied = sorted((Path(path), why) for path, why in faults), count, done
    raise error
