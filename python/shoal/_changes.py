"""What `Volume.changes` gives."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import PurePath
from typing import Generic, Literal, TypeAlias, TypeVar

Kind: TypeAlias = Literal["created", "modified", "moved", "deleted"]
P = TypeVar("P", bound=PurePath)


@dataclass(frozen=True, slots=True)
class Change(Generic[P]):
    """What has become of one of a file's names."""

    change: Kind
    inode: int
    #: Where it is afterwards, or where a deleted one was before.
    path: P
    #: Where a moved one was before.
    old_path: P | None
    #: Whether a modified file has been written or resized.
    contents: bool
    #: Whether the file matches afterwards, if there is a query.
    matches: bool | None
    #: The changes of one round take effect together. Only a follower has more than one.
    round: int


def as_change(
    as_path: Callable[[bytes], P], kind: Kind, inode: int, path: bytes, old_path: bytes | None, contents: bool, matches: bool | None, number: int
) -> Change[P]:
    return Change(kind, inode, as_path(path), as_path(old_path) if old_path else None, contents, matches, number)
