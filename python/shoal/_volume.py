"""What a mount and a node have in common."""

from __future__ import annotations

import os
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import PurePath
from typing import TYPE_CHECKING, Generic, TypeAlias, TypeVar

from ._native import PIECE, Index, Search, tag_name, xattrs
from ._values import Tags

if TYPE_CHECKING:
    from typing_extensions import Buffer, Self

AnyPath: TypeAlias = str | os.PathLike[str]
#: Bytes, anything with a buffer such as a NumPy array, or the path of a file to copy.
Contents: TypeAlias = "Buffer | os.PathLike[str]"
P = TypeVar("P", bound=PurePath)


class Volume(ABC, Generic[P]):
    """A `Mount` or a `Node`. Paths start at the volume's root. Threads may share one.

    Changes are seen here at once. They are durable, and found by searches elsewhere, once `sync`,
    `ingest` or `close` has returned, and otherwise in about a second.
    """

    def search(
        self,
        query: str | Tags,
        *,
        under: AnyPath | None = None,
        limit: int | None = None,
        timeout: float | None = None,
    ) -> Search[P]:
        """The paths of the files that match a query, or have all of some tags. Each comes once, unsorted.

        A search that is refused or cut short goes on by itself where it stopped. With `timeout`, it
        raises TimeoutError if the next path takes more seconds than that.
        """
        inode = None if under is None else self._directory(under)
        # The bound method keeps this volume open for as long as the search lives.
        return self._index().search(query, inode, limit, timeout, self._as_path)

    def count(self, query: str | Tags, *, under: AnyPath | None = None, timeout: float | None = None) -> int:
        """How many paths `search` would give."""
        return self._index().count(query, None if under is None else self._directory(under), timeout)

    def tag_counts(self, key: str | None = None, *, timeout: float | None = None) -> dict[str, int]:
        """The values of `key`, or with none all keys, and how many files have each."""
        return self._index().tag_counts(key, timeout)

    @abstractmethod
    def tags(self, path: AnyPath) -> dict[str, str]:
        """A file's tags."""

    def tag(self, path: AnyPath, tags: Tags) -> None:
        """Gives a file these tags, in place of any other values that it has for their keys."""
        self._change(path, xattrs(tags))

    def untag(self, path: AnyPath, *keys: str) -> None:
        """Takes these tags off a file, if it has them."""
        self._change(path, [(tag_name(key), None) for key in keys])

    def write(self, path: AnyPath, contents: Contents, tags: Tags = {}) -> None:
        """Makes a new file, and any directories that it lacks. It appears whole, with its tags, or not at all."""
        if type(contents) is bytes and len(contents) <= PIECE:
            self._create(path, contents, tags)
        elif isinstance(contents, os.PathLike):
            with open(contents, "rb") as source:
                self._create_from(path, iter(lambda: source.read(PIECE), b""), tags)
        elif isinstance(contents, str):
            raise TypeError("contents can't be a str: encode it, or give a pathlib.Path to copy a file")
        else:
            self._create_from(path, _pieces(contents), tags)

    def ingest(self, files: Iterable[tuple[AnyPath, Contents, Tags]], *, skip_existing: bool = False) -> int:
        """Writes each (path, contents, tags) in turn, syncs, and says how many it wrote.

        It stops at the first failure. With `skip_existing`, running it again finishes the job.
        """
        written = 0
        for path, contents, tags in files:
            if not (skip_existing and self.exists(path)):
                self.write(path, contents, tags)
                written += 1
        self.sync()
        return written

    @abstractmethod
    def read(self, path: AnyPath) -> bytes:
        """A file's contents."""

    @abstractmethod
    def exists(self, path: AnyPath) -> bool:
        """Whether anything has this name."""

    @abstractmethod
    def remove(self, path: AnyPath) -> None:
        """Deletes a file."""

    @abstractmethod
    def sync(self) -> None:
        """Makes all changes so far durable, or raises."""

    @abstractmethod
    def close(self) -> None:
        """Syncs and lets go of the volume, as the end of a `with` block does."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _create_from(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None:
        first, second = next(pieces, b""), next(pieces, b"")
        if second:
            self._create_in_pieces(path, chain((first, second), pieces), tags)
        else:
            self._create(path, first, tags)

    def _create(self, path: AnyPath, contents: bytes, tags: Tags) -> None:
        self._create_in_pieces(path, iter((contents,)), tags)

    @abstractmethod
    def _create_in_pieces(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None: ...

    @abstractmethod
    def _change(self, path: AnyPath, xattrs: Sequence[tuple[bytes, bytes | None]]) -> None: ...

    @abstractmethod
    def _index(self) -> Index: ...

    @abstractmethod
    def _directory(self, path: AnyPath) -> int:
        """Its inode number."""

    @abstractmethod
    def _as_path(self, found: str) -> P: ...


def _pieces(contents: Buffer) -> Iterator[bytes]:
    view = memoryview(contents)
    flat = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
    return (flat[start : start + PIECE].tobytes() for start in range(0, len(flat), PIECE))
