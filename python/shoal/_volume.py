"""What a mount and a node have in common."""

from __future__ import annotations

import os
import warnings
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from datetime import datetime
from functools import partial
from pathlib import PurePath
from types import EllipsisType
from typing import TYPE_CHECKING, Generic, Literal, NamedTuple, TypeAlias, TypeVar

from . import _native
from ._changes import as_change
from ._contents import Contents, load
from ._native import Changes, Index, Search, tag_name, xattrs
from ._table import Table, typed
from ._values import Tags

if TYPE_CHECKING:
    from typing_extensions import Self

AnyPath: TypeAlias = str | os.PathLike[str]
Files: TypeAlias = Iterable[tuple[AnyPath, Contents, Tags]]
P = TypeVar("P", bound=PurePath)


def skipping_existing(skips: bool) -> AbstractContextManager[None]:
    """Goes around a write. Asking first isn't enough, since somebody else can take the name meanwhile."""
    return suppress(FileExistsError) if skips else nullcontext()


class CheckReport(NamedTuple):
    """What `check` has found. The volume is clean if there are no problems."""

    files: int
    directories: int
    tags: int
    problems: list[str]
    #: Of the files that those affect, from the volume's root.
    paths: list[str]


class Snapshot(NamedTuple):
    """One of a volume's snapshots."""

    name: str
    created: datetime
    #: What deleting it gives back, once no earlier snapshot is left.
    held_bytes: int


class Usage(NamedTuple):
    """How much a directory holds."""

    #: Everything but directories, each once however many names it has.
    files: int = 0
    directories: int = 0
    #: The sizes of those files.
    bytes: int = 0


class Quota(NamedTuple):
    """A limit on what a user owns, or on what a directory holds, and how much of it is used."""

    user: int | None
    #: Relative, as `set_quota` takes it.
    tree: str | None
    files: int
    bytes: int
    max_files: int | None
    max_bytes: int | None


class Moved(NamedTuple):
    """What `release` or `stage` has done."""

    files: int
    bytes: int
    #: The files that had to be left as they were, by path, each with the reason.
    left: dict[str, str]


class Volume(ABC, Generic[P]):
    """A `Mount` or a `Node`. Paths start at a Mount's directory, or at the volume's root. Threads may share one.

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

        Text that reads as a query is one, and any other `key=value` is that tag. A dict is always exact tags.

        A search that is refused or cut short goes on by itself where it stopped. With `timeout`, it
        raises TimeoutError if the next path takes more seconds than that.
        """
        return self._index().search(query, self._under(under), limit, timeout, self._paths())

    def count(self, query: str | Tags, *, under: AnyPath | None = None, timeout: float | None = None) -> int:
        """How many paths `search` would give."""
        return self._index().count(query, self._under(under), timeout)

    def table(
        self,
        query: str | Tags,
        columns: Sequence[str],
        *,
        under: AnyPath | None = None,
        limit: int | None = None,
        numbers: bool = True,
        timeout: float | None = None,
    ) -> Table:
        """A row for each file that `search` would give. Call `to_pandas` or `to_arrow` on it.

        A column is `path`, `@size`, `@mtime`, `@ctime`, `@uid`, `@gid`, `@type`, `@name`, `@offline`, `@inode` or a tag's key. Paths are relative.
        A tag whose values are all numbers becomes a column of numbers, unless `numbers` is false.
        """
        found = zip(columns, self._index().table(query, columns, self._under(under), limit, timeout), strict=True)
        table = Table({name: typed(values) if is_tag and numbers else values for name, (values, is_tag) in found})
        if "@offline" in table:
            table["@offline"] = [text == "true" for text in table["@offline"]]
        return table

    def paths(self, inode: int, *, timeout: float | None = None) -> list[P]:
        """Every path of the file with this inode number that you could find."""
        return list(map(self._paths(), self._index().paths(inode, timeout)))

    def explain(self, query: str | Tags, *, under: AnyPath | None = None, timeout: float | None = None) -> list[str]:
        """Why a query finds nothing, such as a misspelt key. The list is empty if it does find something."""
        return self._index().explain(query, self._under(under), timeout)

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

    def import_tags(
        self, manifest: AnyPath, *, decimal: Literal["comma", "point"] | None = None, verbatim: bool = False
    ) -> int:
        """Tags files from a CSV file, as `shoal tag import` does, syncs, and says how many it tagged.

        A bad row raises ValueError, and a file that can't be tagged raises OSError, before anything is changed.
        """
        tagged = self._import_tags(manifest, decimal, verbatim)
        self.sync()
        return tagged

    def write(self, path: AnyPath, contents: Contents, tags: Tags = {}) -> None:
        """Makes a new file, and any directories that it lacks. It appears whole, with its tags, or not at all."""
        data = load(contents)
        if isinstance(data, bytes):
            self._create(path, data, tags)
        else:
            self._create_in_pieces(path, data, tags)

    def ingest(self, files: Files, *, skip_existing: bool = False) -> int:
        """Writes each (path, contents, tags) in turn, syncs, and says how many it wrote.

        It stops at the first failure. With `skip_existing`, running it again finishes the job.
        A `Node` takes files from the iterable a little ahead of writing them.
        """
        written = self._write_all(files, skip_existing)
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

    def du(self, path: AnyPath = ".") -> Usage:
        """What `find` would count from a directory, which itself is counted too."""
        return Usage(*map(sum, zip(*self.du_by_user(path).values(), strict=True)))

    def du_by_user(self, path: AnyPath = ".") -> dict[int, Usage]:
        """The same, by the owner's number."""
        by_user, shut = _native.du(*self._index_at(path))
        if shut:
            warnings.warn(f"{path}: the count leaves out what is in directories that you may not enter ({shut})", stacklevel=2)
        return {uid: Usage(*fields) for uid, fields in by_user.items()}

    def set_quota(
        self,
        *,
        user: int | None = None,
        tree: AnyPath | None = None,
        files: int | EllipsisType | None = ...,
        bytes: int | EllipsisType | None = ...,
    ) -> None:
        """Limits a user or a directory. A limit that isn't given stays, and None lifts it. Through a mount, only root may."""
        if (user is None) == (tree is None) or files is bytes is ...:
            raise TypeError("give either user or tree, and files or bytes")
        limits = [(False, None) if limit is ... else (True, limit) for limit in (files, bytes)]
        try:
            _native.change_quota(*self._index_at("." if tree is None else tree), user, limits)
        except OverflowError:
            raise ValueError("the user or a limit is negative, or too large") from None

    def remove_quota(self, *, user: int | None = None, tree: AnyPath | None = None) -> None:
        """Raises FileNotFoundError if there is none."""
        self.set_quota(user=user, tree=tree, files=None, bytes=None)

    def quotas(self) -> list[Quota]:
        """Your own, and those of the directories that you can enter. Root gets all, from the volume's top."""
        return [Quota(it[0], os.fsdecode(it[1]) or None, *it[2:]) for it in _native.quotas(self._index())]

    def check(self, *, data: bool = False, rate: int | None = None) -> CheckReport:
        """Checks the whole volume while it is in use, and with `data` the files' contents too.

        `rate` is the most bytes to read a second. Through a mount, only root may.
        """
        return CheckReport(*_native.check(self._index(), data, rate))

    def release(self, query: str | Tags, *, under: AnyPath | None = None) -> Moved:
        """Moves the data of the files that match to S3, and frees their blocks. Through a mount, only root may."""
        return self._move_data(query, under, releases=True)

    def stage(self, query: str | Tags = "@offline", *, under: AnyPath | None = None) -> Moved:
        """Brings the data of the files that match back from S3, so that opening them doesn't wait."""
        return self._move_data(query, under, releases=False)

    def _move_data(self, query: str | Tags, under: AnyPath | None, *, releases: bool) -> Moved:
        [(inodes, _)] = self._index().table(query, ["@inode"], self._under(under), None, None)
        files, size, left = _native.move_data(self._index(), inodes, releases)
        return Moved(files, size, {str(path): why for inode, why in left for path in self.paths(inode)})

    def create_snapshot(self, name: str) -> None:
        """Keeps all that any node has done to the whole volume so far. Through a mount, only root may."""
        _native.create_snapshot(self._index(), name)

    def snapshots(self) -> list[Snapshot]:
        """The volume's snapshots, oldest first."""
        return [Snapshot(*fields) for fields in _native.snapshots(self._index())]

    def delete_snapshot(self, name: str) -> None:
        """Frees the space that no other snapshot uses. Through a mount, only root may."""
        _native.delete_snapshot(self._index(), name)

    def changes(
        self,
        since: str,
        query: str | Tags | None = None,
        *,
        until: str | None = None,
        follow: bool = False,
        directory_times: bool = False,
        timeout: float | None = None,
    ) -> Changes[P]:
        """What has changed since a snapshot, up to another or to the present, as `shoal changes` lists it.

        With `follow` it never ends. With `timeout`, it raises TimeoutError if the next change takes more seconds than that.
        """
        return Changes(self._index(), (since, until, follow), query, directory_times, timeout, partial(as_change, self._paths()))

    @abstractmethod
    def open_snapshot(self, name: str) -> Self:
        """The same directory as it was in a snapshot, to read and to search."""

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

    def _under(self, path: AnyPath | None) -> int | None:
        return None if path is None else self._directory(path)

    def _index_at(self, path: AnyPath) -> tuple[Index, int]:
        """Whom to ask about a directory, and its inode number."""
        return self._index(), self._directory(path)

    def _write_all(self, files: Files, skip_existing: bool) -> int:
        written = 0
        for path, contents, tags in files:
            if not (skip_existing and self.exists(path)):
                with skipping_existing(skip_existing):
                    self.write(path, contents, tags)
                    written += 1
        return written

    def _create(self, path: AnyPath, contents: bytes, tags: Tags) -> None:
        self._create_in_pieces(path, iter((contents,)), tags)

    @abstractmethod
    def _create_in_pieces(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None: ...

    @abstractmethod
    def _change(self, path: AnyPath, xattrs: Sequence[tuple[bytes, bytes | None]]) -> None: ...

    @abstractmethod
    def _import_tags(self, manifest: AnyPath, decimal: str | None, verbatim: bool) -> int: ...

    @abstractmethod
    def _index(self) -> Index: ...

    @abstractmethod
    def _directory(self, path: AnyPath) -> int:
        """Its inode number."""

    @abstractmethod
    def _paths(self) -> Callable[[bytes], P]:
        """Makes the path of each hit of a search, and keeps open what that search needs."""
