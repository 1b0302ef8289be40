"""A volume through its mount, by ordinary system calls."""

from __future__ import annotations

import errno
import os
import select
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple

from . import _native
from ._copy import Copied, copied
from ._values import Tags
from ._volume import AnyPath, Volume

if TYPE_CHECKING:
    from typing_extensions import Self

_PREFIX = "user.tag."
_ROOT_INODE = 1
# In a snapshot, these bits of an inode's number are the file's own.
_OWN_NUMBER = (1 << 46) - 1


class _Closer:
    """Closes a descriptor along with its owner.

    A daemon thread that used `weakref.finalize` could break that module's exit handler, which also closes each `Node`.
    """

    def __init__(self, fd: int) -> None:
        self._fd, self._close = fd, os.close

    def __del__(self) -> None:
        self._close(self._fd)


class _Directory:
    """An open directory. Each call and search holds this, so that its number goes to no other file meanwhile."""

    def __init__(self, path: Path) -> None:
        self.fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._closer = _Closer(self.fd)
        self.link, self.status, self._last_path = f"/proc/self/fd/{self.fd}", os.fstat(self.fd), path

    def path(self) -> Path:
        """The kernel follows its moves. A path that hasn't changed isn't tried again."""
        last = self._last_path
        return last if os.readlink(self.link) == str(last) else self.tried_path()

    def tried_path(self) -> Path:
        # Asking for its attributes has the kernel catch up with a move.
        with suppress(OSError):
            os.stat(self.fd)
        tried = None
        while (path := os.readlink(self.link)) != tried:
            tried = path
            try:
                is_right = os.path.samestat(os.stat(path), self.status)
            except OSError as error:
                # We may have given up the right to follow it.
                is_right = error.errno == errno.EACCES
            if is_right:
                self._last_path = found = Path(path)
                return found
        raise OSError(errno.ESTALE, "no path leads to this directory any more; open it again", str(self._last_path))


class _Paths:
    """Makes one search's hits absolute. A mount can cover the directory and leave its path unchanged, so this watches for those."""

    def __init__(self, top: _Directory) -> None:
        self._top, self._is_tried, self._mounts = top, False, select.poll()
        table = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._closer = _Closer(table)
        self._mounts.register(table, select.POLLPRI)

    def __call__(self, found: bytes) -> Path:
        if self._mounts.poll(0):
            self._is_tried = False
        root = self._top.path() if self._is_tried else self._top.tried_path()
        self._is_tried = True
        return root / os.fsdecode(found)


class Backup(NamedTuple):
    """What `Mount.backup` has done."""

    #: The destination has all changes up to this one.
    snapshot: str
    #: What had to be copied.
    files: int
    bytes: int


class Mount(Volume[Path]):
    """What lies beneath `root`, which is any directory of a mount, with the rights of whoever runs this.

    Searches give absolute paths, which any library can open, and the other methods take those too.
    It keeps to the directory that it opened, even if that is moved or unmounted. Absolute paths go by where that is now.
    """

    def __init__(self, root: AnyPath) -> None:
        self._opened = Path(os.path.realpath(root, strict=True))
        # Every call starts from this, and never from `root`. That may come to be the bare directory, or another mount,
        # which our sync wouldn't cover.
        top = _Directory(self._opened)
        self._fd, self._device = top.fd, top.status.st_dev
        if not _is_shoal(self._device):
            raise OSError(errno.EINVAL, "not a Shoal mount", os.fspath(root))
        self._top: _Directory | None = top
        self._is_closing = False
        self._failure: int | None = None

    @property
    def root(self) -> Path:
        """The directory's present path. It raises OSError if there is none."""
        top = self._top
        return top.tried_path() if top else self._opened

    def __repr__(self) -> str:
        return f"shoal.Mount({str(self._opened)!r})"

    def __reduce__(self) -> tuple[type[Mount], tuple[Path]]:
        return type(self), (self.root,)

    def tags(self, path: AnyPath) -> dict[str, str]:
        tags = {}
        with self._at(path) as place:
            for name in os.listxattr(place):
                try:
                    if name.startswith(_PREFIX):
                        key = os.fsencode(name.removeprefix(_PREFIX)).decode("utf-8", "surrogateescape")
                        tags[key] = os.getxattr(place, name).decode("utf-8", "surrogateescape")
                except OSError as error:
                    # Unless it has just been removed.
                    if error.errno != errno.ENODATA:
                        raise
        return tags

    def read(self, path: AnyPath) -> bytes:
        with self._at(path) as place, open(place, "rb", buffering=0) as file:
            return file.read()

    def exists(self, path: AnyPath) -> bool:
        try:
            with self._at(path) as place:
                os.lstat(place)
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def remove(self, path: AnyPath) -> None:
        with self._at(path) as place:
            self._check_leads_here(os.path.dirname(place), place)
            os.unlink(place)

    def open_snapshot(self, name: str) -> Self:
        if all(snapshot.name != name for snapshot in self.snapshots()):
            raise FileNotFoundError(errno.ENOENT, "there is no such snapshot", name)
        root = self.root
        for top in root, *root.parents:
            status = top.stat()
            if (status.st_dev, status.st_ino) == (self._device, _ROOT_INODE):
                return type(self)(self._place_in(top / ".snapshots" / name, root.relative_to(top)))
        raise OSError(errno.ENOENT, "the volume's root, which has `.snapshots`, isn't mounted above this directory", str(root))

    def _place_in(self, snapshot: Path, present: Path) -> Path:
        """Where our directory was then. Another may have had its `present` path."""
        inode = self._hold().status.st_ino & _OWN_NUMBER | snapshot.stat().st_ino & ~_OWN_NUMBER
        with suppress(OSError):
            if (snapshot / present).stat().st_ino == inode:
                return snapshot / present
        for found in _native.Index(snapshot).paths(inode, None):
            return snapshot / os.fsdecode(found)
        raise FileNotFoundError(errno.ENOENT, f"the snapshot {snapshot.name} doesn't have this directory", str(self.root))

    def backup(self, dest: AnyPath, *, jobs: int | None = None, quick: bool = False, repair: bool = False) -> Backup:
        """Makes an ordinary directory equal to a fresh snapshot of this one, as `shoal backup` does. Only root may."""
        top = self._hold()
        return Backup(*_native.backup(top.tried_path(), dest, jobs, quick, repair))

    def copy(
        self,
        source: AnyPath,
        dest: AnyPath = ".",
        *,
        tags: AnyPath | None = None,
        decimal: Literal["comma", "point"] | None = None,
        verbatim: bool = False,
        part: tuple[int, int] | None = None,
        dry_run: bool = False,
        verify: bool = False,
        rate: int | None = None,
        jobs: int | None = None,
    ) -> Copied:
        """Makes `dest`, beneath this directory, hold all that is beneath `source`, and syncs, as `shoal copy` does.

        `part` is (K, N), and `rate` is in bytes a second. If some files can't be copied the rest are, and it raises `CopyError`.
        """
        given = {"tags": tags, "decimal": decimal, "verbatim": verbatim, "part": part, "dry_run": dry_run, "verify": verify, "rate": rate, "jobs": jobs}
        with self._at(dest) as place:
            return copied(*_native.copy(source, place, dict(given)))

    def sync(self) -> None:
        top = self._hold()
        os.fsync(top.fd)

    def close(self) -> None:
        self._is_closing = True
        # If this is interrupted, the next call syncs again.
        if top := self._top:
            try:
                os.fsync(top.fd)
            except OSError as error:
                self._failure = error.errno
            self._top = top = None
        if self._failure:
            raise OSError(self._failure, os.strerror(self._failure))

    def _hold(self) -> _Directory:
        top = self._top
        if self._is_closing or not top:
            raise ValueError("the volume is closed")
        return top

    @contextmanager
    def _at(self, path: AnyPath) -> Iterator[str]:
        """The way to `path` from our descriptor. An error about that names the path instead."""
        top = self._hold()
        root = os.path.join(top.path() if os.path.isabs(path) else self._opened, "")
        whole = inside = os.path.join(root, path)
        if not whole.startswith(root):
            # An absolute path may lead here through a symbolic link.
            above = (os.path.join(os.path.realpath(it), whole[len(it) :].lstrip("/")) for it in _beginnings(whole))
            inside = next((it for it in above if it.startswith(root)), "")
            if not inside or not (os.path.realpath(whole) + "/").startswith(root):
                raise ValueError(f"{whole} is not under {Path(root)}")
        start = f"/proc/self/fd/{self._fd}/"
        try:
            yield start + (inside[len(root) :] or ".")
        except OSError as error:
            if isinstance(error.filename, str) and error.filename.startswith(start):
                raise OSError(error.errno, error.strerror, whole) from None
            raise
        # The sync of a `close` that has overtaken this call may not cover it.
        self._hold()

    def _create(self, path: AnyPath, contents: bytes, tags: Tags) -> None:
        try:
            super()._create(path, contents, tags)
        except OSError as error:
            # A fence took the file before it had a name. The mount has joined again.
            if error.errno != errno.ESTALE:
                raise
            super()._create(path, contents, tags)

    def _create_in_pieces(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None:
        xattrs = _native.xattrs(tags)
        with self._at(path) as place:
            try:
                fd = self._open_unnamed(os.path.dirname(place))
            except OSError as error:
                raise OSError(error.errno, error.strerror, place) from None
            try:
                for piece in pieces:
                    while piece:
                        piece = piece[os.write(fd, piece) :]
                for name, value in xattrs:
                    os.setxattr(fd, name, value)
                self._hold()
                try:
                    # Only with a descriptor does Python ask for the link in /proc to be followed.
                    os.link(f"/proc/self/fd/{fd}", place, dst_dir_fd=self._fd)
                except OSError as error:
                    raise OSError(error.errno, error.strerror, place) from None
            finally:
                os.close(fd)

    def _open_unnamed(self, directory: str) -> int:
        try:
            fd = os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o666)
        except FileNotFoundError:
            self._make_directories(directory)
            fd = os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o666)
        try:
            self._check_is_ours(fd)
        except BaseException:
            os.close(fd)
            raise
        return fd

    def _make_directories(self, directory: str) -> None:
        """Like `os.makedirs`, for what `_at` gives, but it makes none on another file system."""
        above = os.dup(self._fd)
        try:
            for name in filter(None, directory.removeprefix(f"/proc/self/fd/{self._fd}").split("/")):
                try:
                    below = os.open(name, os.O_PATH | os.O_DIRECTORY, dir_fd=above)
                except FileNotFoundError:
                    self._check_is_ours(above)
                    with suppress(FileExistsError):
                        os.mkdir(name, dir_fd=above)
                    below = os.open(name, os.O_PATH | os.O_DIRECTORY, dir_fd=above)
                above, passed = below, above
                os.close(passed)
        finally:
            os.close(above)

    def _check_is_ours(self, fd: int) -> None:
        # A link or a mount may have led elsewhere, and our sync would vouch for a file that it doesn't cover.
        if os.fstat(fd).st_dev != self._device:
            raise OSError(errno.EXDEV, "not on this Shoal mount")

    def _check_leads_here(self, way: str, place: str) -> None:
        """The same, for a change to `place`."""
        try:
            device = os.stat(way).st_dev
        except OSError as error:
            raise OSError(error.errno, error.strerror, place) from None
        if device != self._device:
            raise OSError(errno.EXDEV, "not on this Shoal mount", place)

    def _change(self, path: AnyPath, xattrs: Sequence[tuple[bytes, bytes | None]]) -> None:
        with self._at(path) as place:
            self._check_leads_here(place, place)
            for name, value in xattrs:
                try:
                    os.removexattr(place, name) if value is None else os.setxattr(place, name, value)
                except OSError as error:
                    if error.errno != errno.ENODATA:
                        raise

    def _import_tags(self, manifest: AnyPath, decimal: str | None, verbatim: bool) -> int:
        top = self._hold()
        return _native.import_tags(top.link, manifest, decimal, verbatim)

    def _index(self) -> _native.Index:
        top = self._hold()
        return _native.Index(Path(top.link))

    def _index_at(self, path: AnyPath) -> tuple[_native.Index, int]:
        inode = self._directory(path)
        with self._at(path) as place:
            return _native.Index(Path(place)), inode

    def _directory(self, path: AnyPath) -> int:
        with self._at(path) as place:
            found = os.stat(os.path.join(place, ""))
            is_beneath = Path(place).resolve().is_relative_to(Path(f"/proc/self/fd/{self._fd}").resolve())
        if found.st_dev != self._device or not is_beneath:
            raise ValueError(f"{os.fspath(path)} is not a directory of {self._opened}")
        return found.st_ino

    def _paths(self) -> Callable[[bytes], Path]:
        return _Paths(self._hold())


def _beginnings(path: str) -> Iterator[str]:
    """Of an absolute path, each that ends with one of its names, shortest first."""
    return (path[:end] for end in range(1, len(path) + 1) if path[end : end + 1] in ("", "/"))


def _is_shoal(device: int) -> bool:
    number = f"{os.major(device)}:{os.minor(device)}".encode()
    with open("/proc/self/mountinfo", "rb") as table:
        mounts = (line.split() for line in table)
        return any(m[2] == number and m[m.index(b"-") + 1].endswith(b".shoal") for m in mounts)
