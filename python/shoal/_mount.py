"""A volume through its mount, by ordinary system calls."""

from __future__ import annotations

import errno
import os
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

from . import _native
from ._values import Tags
from ._volume import AnyPath, Volume

_PREFIX = "user.tag."


class Mount(Volume[Path]):
    """What lies beneath `root`, which is any directory of a mount, with the rights of whoever runs this.

    Searches give absolute paths, which any library can open, and the other methods take those too.
    """

    def __init__(self, root: AnyPath) -> None:
        self.root = Path(os.path.realpath(root, strict=True))
        # If the mount dies with our changes and another takes its place, it is this one that we sync,
        # and that fails.
        self._fd = os.open(self.root, os.O_RDONLY | os.O_DIRECTORY)
        self._release = weakref.finalize(self, os.close, self._fd)
        # Other threads and exit handlers may still be using it then.
        self._release.atexit = False
        if not _is_shoal(self._fd):
            raise OSError(errno.EINVAL, "not a Shoal mount", os.fspath(root))

    def __repr__(self) -> str:
        return f"shoal.Mount({str(self.root)!r})"

    def __reduce__(self) -> tuple[type[Mount], tuple[Path]]:
        return type(self), (self.root,)

    def tags(self, path: AnyPath) -> dict[str, str]:
        path, tags = self._locate(path), {}
        for name in os.listxattr(path):
            try:
                if name.startswith(_PREFIX):
                    tags[name.removeprefix(_PREFIX)] = os.getxattr(path, name).decode("utf-8", "surrogateescape")
            except OSError as error:
                # Unless it has just been removed.
                if error.errno != errno.ENODATA:
                    raise
        return tags

    def read(self, path: AnyPath) -> bytes:
        with open(self._locate(path), "rb", buffering=0) as file:
            return file.read()

    def exists(self, path: AnyPath) -> bool:
        try:
            os.lstat(self._locate(path))
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def remove(self, path: AnyPath) -> None:
        os.unlink(self._locate(path))

    def sync(self) -> None:
        self._check_open()
        os.fsync(self._fd)

    def close(self) -> None:
        try:
            if self._release.alive:
                self.sync()
        finally:
            self._release()

    def _check_open(self) -> None:
        if not self._release.alive:
            raise ValueError("the volume is closed")

    def _locate(self, path: AnyPath) -> str:
        self._check_open()
        root = os.path.join(self.root, "")
        whole = os.path.join(root, path)
        # An absolute path may lead here through a symbolic link.
        if not whole.startswith(root) and not (os.path.realpath(whole) + "/").startswith(root):
            raise ValueError(f"{whole} is not under {self.root}")
        return whole

    def _create(self, path: AnyPath, contents: bytes, tags: Tags) -> None:
        try:
            super()._create(path, contents, tags)
        except OSError as error:
            # A fence took the file before it had a name. The mount has joined again.
            if error.errno != errno.ESTALE:
                raise
            super()._create(path, contents, tags)

    def _create_in_pieces(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None:
        path, xattrs = self._locate(path), _native.xattrs(tags)
        try:
            fd = _open_unnamed(os.path.dirname(path))
        except OSError as error:
            raise OSError(error.errno, error.strerror, path) from None
        try:
            for piece in pieces:
                while piece:
                    piece = piece[os.write(fd, piece) :]
            for name, value in xattrs:
                os.setxattr(fd, name, value)
            try:
                # Only with a descriptor does Python ask for the link in /proc to be followed.
                os.link(f"/proc/self/fd/{fd}", path, dst_dir_fd=self._fd)
            except OSError as error:
                raise OSError(error.errno, error.strerror, path) from None
        finally:
            os.close(fd)

    def _change(self, path: AnyPath, xattrs: Sequence[tuple[bytes, bytes | None]]) -> None:
        path = self._locate(path)
        for name, value in xattrs:
            try:
                os.removexattr(path, name) if value is None else os.setxattr(path, name, value)
            except OSError as error:
                if error.errno != errno.ENODATA:
                    raise

    def _index(self) -> _native.Index:
        self._check_open()
        return _native.Index(self.root)

    def _directory(self, path: AnyPath) -> int:
        place = os.path.join(self._locate(path), "")
        found = os.stat(place)
        if found.st_dev != os.fstat(self._fd).st_dev or not Path(place).resolve().is_relative_to(self.root):
            raise ValueError(f"{os.fspath(path)} is not a directory of {self.root}")
        return found.st_ino

    def _as_path(self, found: str) -> Path:
        return self.root / found


def _open_unnamed(directory: str) -> int:
    try:
        return os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o666)
    except FileNotFoundError:
        os.makedirs(directory, exist_ok=True)
        return os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o666)


def _is_shoal(fd: int) -> bool:
    device = os.fstat(fd).st_dev
    number = f"{os.major(device)}:{os.minor(device)}".encode()
    with open("/proc/self/mountinfo", "rb") as table:
        mounts = (line.split() for line in table)
        return any(m[2] == number and m[m.index(b"-") + 1].endswith(b".shoal") for m in mounts)
