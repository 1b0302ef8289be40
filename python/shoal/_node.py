"""A volume through a node inside this process."""

from __future__ import annotations

import copy
import functools
import multiprocessing.util
import os
import socket
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path, PurePosixPath
from typing import TYPE_CHECKING

from ._contents import load
from ._native import LAST_SYNC, Index, Library, import_tags, order
from ._values import Tags
from ._volume import AnyPath, Files, Volume, skipping_existing

if TYPE_CHECKING:
    from typing_extensions import Self


class Node(Volume[PurePosixPath]):
    """Joins the cluster that the file `config` describes, waiting up to `timeout` seconds for it.

    This needs the cluster's keys, and so checks no permissions. Symbolic links are not followed.
    `shoal status` lists it as `name`.
    """

    _member: Node | None = None

    def __init__(self, config: AnyPath, *, name: str | None = None, timeout: float | None = 30) -> None:
        self.config = Path(config)
        name = name or f"{socket.gethostname()}:python-{os.getpid()}"
        self._library = Library(config, name, (os.geteuid(), os.getegid(), _umask()), timeout)
        self._last_sync = weakref.finalize(self, self._library.close, LAST_SYNC)
        # A worker forgets what was registered before it began, as while it imported the main module.
        multiprocessing.util.register_after_fork(self, Node._close_with_worker)
        if multiprocessing.parent_process():
            self._close_with_worker()

    def _close_with_worker(self) -> None:
        """A worker of `multiprocessing` may end by `os._exit`, and run no exit handlers but those of that module."""
        if _is_spawned():
            return
        # The finalizer itself does nothing once `atexit` has been through `weakref`.
        close = functools.partial(self._library.close, LAST_SYNC)
        multiprocessing.util.Finalize(None, _after_other_threads, (self._last_sync, close), exitpriority=-100)
        # A thread that outlasts the worker's target comes too late for those.
        if multiprocessing.util.is_exiting():
            _LastThread(target=close, daemon=False).start()

    def __repr__(self) -> str:
        return f"shoal.Node({str(self.config)!r})"

    def tags(self, path: AnyPath) -> dict[str, str]:
        return self._library.tags(os.fspath(path))

    def read(self, path: AnyPath) -> bytes:
        return self._library.read(os.fspath(path))

    def exists(self, path: AnyPath) -> bool:
        return self._library.exists(os.fspath(path))

    def remove(self, path: AnyPath) -> None:
        self._library.remove(os.fspath(path))

    def open_snapshot(self, name: str) -> Self:
        view = copy.copy(self)
        # We are kept, since only a member hears of the snapshot's deletion.
        view._library, view._member = self._library.open_snapshot(name), self
        return view

    def scrub(self) -> None:
        """Has the leader start to verify the whole volume in the background, as `shoal scrub` does."""
        order(self._index(), "scrub")

    def upgrade(self) -> None:
        """Turns on what this release adds, as `shoal upgrade` does. It raises while an older process is there."""
        order(self._index(), "upgrade")

    def sync(self) -> None:
        self._library.sync()

    def close(self) -> None:
        self._library.close(None)

    def _write_all(self, files: Files, skip_existing: bool) -> int:
        conveyor, large = self._library.conveyor(skip_existing), 0
        try:
            for path, contents, tags in files:
                # The conveyor would skip it too, but only after its source was read.
                if skip_existing and type(contents) is not bytes and self.exists(path):
                    continue
                data = load(contents)
                if isinstance(data, bytes):
                    conveyor.put(os.fspath(path), data, tags)
                    continue
                conveyor.drain()
                if not (skip_existing and self.exists(path)):
                    with skipping_existing(skip_existing):
                        self._create_in_pieces(path, data, tags)
                        large += 1
        except Exception:
            # The files before this one are still written, and a failure among them comes first.
            conveyor.drain()
            raise
        else:
            return conveyor.drain() + large
        finally:
            conveyor.stop()

    def _create(self, path: AnyPath, contents: bytes, tags: Tags) -> None:
        self._library.create(os.fspath(path), contents, tags)

    def _create_in_pieces(self, path: AnyPath, pieces: Iterator[bytes], tags: Tags) -> None:
        self._library.create_in_pieces(os.fspath(path), pieces, tags)

    def _change(self, path: AnyPath, xattrs: Sequence[tuple[bytes, bytes | None]]) -> None:
        self._library.change(os.fspath(path), xattrs)

    def _import_tags(self, manifest: AnyPath, decimal: str | None, verbatim: bool) -> int:
        return import_tags(self._library, manifest, decimal, verbatim)

    def _index(self) -> Index:
        return self._library.index()

    def _directory(self, path: AnyPath) -> int:
        return self._library.directory(os.fspath(path))

    def _paths(self) -> Callable[[bytes], PurePosixPath]:
        return self._as_path

    def _as_path(self, found: bytes) -> PurePosixPath:
        return PurePosixPath(found.decode("utf-8", "surrogateescape"))


class _LastThread(threading.Thread):
    """Runs once only daemons are left."""

    def run(self) -> None:
        is_awaited = lambda it: it.is_alive() and not it.daemon and not isinstance(it, _LastThread)
        while other := next(filter(is_awaited, threading.enumerate()), None):
            other.join()
        super().run()


def _after_other_threads(finalizer: weakref.finalize[..., Node], close: Callable[[], None]) -> None:
    """Some versions of Python wait for a worker's threads only after its exit handlers. They may still need the node."""
    if finalizer.alive and threading.main_thread().is_alive():
        _LastThread(target=close, daemon=False).start()
    else:
        close()


def _is_spawned() -> bool:
    """Whether this worker ends like any program, and so runs `atexit` handlers, which may still need the node.

    The start method doesn't tell, since a worker may set another for its own children. But a forked one never leaves the call that forked it.
    """
    frame, callee = sys._current_frames().get(threading.main_thread().ident or 0), ""
    while frame:
        call = frame.f_globals.get("__name__"), frame.f_code.co_name
        if call == ("multiprocessing.forkserver", "_serve_one") or (call[0], callee) == ("multiprocessing.popen_fork", "_bootstrap"):
            return False
        frame, callee = frame.f_back, call[1]
    return "--multiprocessing-fork" in sys.orig_argv


def _umask() -> int:
    """`os.umask` can read it only by changing it, for all threads."""
    with open("/proc/self/status", "rb") as status:
        return next(int(line.split()[1], 8) for line in status if line.startswith(b"Umask:"))
