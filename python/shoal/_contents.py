"""What can be a file's contents."""

from __future__ import annotations

import os
from collections.abc import Iterator
from itertools import chain
from typing import TYPE_CHECKING, TypeAlias

from ._native import PIECE

if TYPE_CHECKING:
    from typing_extensions import Buffer

#: Bytes, anything with a buffer such as a NumPy array, or the path of a file to copy.
Contents: TypeAlias = "Buffer | os.PathLike[str]"


def load(contents: Contents) -> bytes | Iterator[bytes]:
    """All of them if they fit in one piece, and otherwise the pieces."""
    if type(contents) is bytes and len(contents) <= PIECE:
        return contents
    if isinstance(contents, str):
        raise TypeError("contents can't be a str: encode it, or give a pathlib.Path to copy a file")
    pieces = _of_file(contents) if isinstance(contents, os.PathLike) else _of_buffer(contents)
    first, second = next(pieces, b""), next(pieces, b"")
    return chain((first, second), pieces) if second else first


def _of_file(path: os.PathLike[str]) -> Iterator[bytes]:
    with open(path, "rb") as source:
        yield from iter(lambda: source.read(PIECE), b"")


def _of_buffer(contents: Buffer) -> Iterator[bytes]:
    view = memoryview(contents)
    flat = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
    return (flat[start : start + PIECE].tobytes() for start in range(0, len(flat), PIECE))
