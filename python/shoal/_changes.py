"""What `Volume.changes` gives."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import PurePath
from typing import TYPE_CHECKING, Generic, Literal, TypeVar

from . import _native

if TYPE_CHECKING:
    from typing_extensions import Self

P = TypeVar("P", bound=PurePath)


@dataclass(frozen=True, slots=True)
class Change(Generic[P]):
    """What has become of one of a file's names."""

    change: Literal["created", "modified", "moved", "deleted"]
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


class Changes(Generic[P]):
    """Changes as they come. After a TimeoutError it can go on."""

    def __init__(self, source: _native.Changes, as_path: Callable[[bytes], P]) -> None:
        self._source = source
        # It is dropped at the end, since it keeps a mount busy.
        self._as_path: Callable[[bytes], P] | None = as_path

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change[P]:
        fields, as_path = self._source.take(), self._as_path
        if fields is None or as_path is None:
            self._as_path = None
            raise StopIteration
        change, inode, path, old_path, contents, matches, number = fields
        return Change(change, inode, as_path(path), as_path(old_path) if old_path else None, contents, matches, number)

    def close(self) -> None:
        """Ends the list early, as dropping it does."""
        self._source.close()
        self._as_path = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
