"""A search's hits as columns, for pandas and Arrow."""

from __future__ import annotations

import math
import re
from importlib import import_module
from typing import Any

# With no leading zero, since `007` is a name.
_INTEGER = re.compile(r"[+-]?(0|[1-9][0-9]*)")
_NUMBER = re.compile(r"[+-]?(?P<digits>0|[1-9][0-9]{0,14}|(0|[1-9][0-9]*)\.[0-9]*|\.[0-9]+)([eE][+-]?[0-9]{1,3})?")
_INT64 = range(1 - 2**63, 2**63)


def _is_float(value: str) -> bool:
    """Not if a float would make it zero or infinite."""
    number = _NUMBER.fullmatch(value)
    return number is not None and (float(number["digits"]) == 0 or 0 < abs(float(value)) < math.inf)


def typed(values: list[str | None]) -> list[Any]:
    """A tag's values as integers, or else as floats, if all of them can be. Serial numbers lose no digits."""
    present = {value for value in values if value is not None}
    if all(map(_INTEGER.fullmatch, present)) and all(int(value) in _INT64 for value in present):
        return [None if value is None else int(value) for value in values]
    if all(map(_is_float, present)):
        return [None if value is None else float(value) for value in values]
    return values


class Table(dict[str, list[Any]]):
    """A list for each column, all of one length. A missing tag is None, and `@mtime` and `@ctime` are in nanoseconds."""

    def to_pandas(self) -> Any:
        """A `pandas.DataFrame`, in which `@mtime` and `@ctime` are times in UTC."""
        pandas = import_module("pandas")

        def column(name: str, values: list[Any]) -> Any:
            if name in ("@mtime", "@ctime"):
                times, unit = _times(values)
                return pandas.Series(times, dtype="int64").astype(f"datetime64[{unit}]").dt.tz_localize("UTC")
            if None in values and any(isinstance(value, int) for value in values):
                return pandas.Series(values, dtype="Int64")
            try:
                return pandas.Series(values)
            except UnicodeEncodeError:
                return pandas.Series(values, dtype=object)

        return pandas.DataFrame({name: column(name, values) for name, values in self.items()})

    def to_arrow(self) -> Any:
        """A `pyarrow.Table`, likewise. A column is binary if any of its text isn't UTF-8."""
        arrow = import_module("pyarrow")

        def column(name: str, values: list[Any]) -> Any:
            if name in ("@mtime", "@ctime"):
                times, unit = _times(values)
                return arrow.array(times, arrow.timestamp(unit, "UTC"))
            try:
                return arrow.array(values)
            except UnicodeEncodeError:
                return arrow.array([None if it is None else it.encode("utf-8", "surrogateescape") for it in values])

        return arrow.table({name: column(name, values) for name, values in self.items()})


def _times(nanoseconds: list[int]) -> tuple[list[int], str]:
    """With their unit. In 64 bits, nanoseconds reach only from 1677 to 2262."""
    if all(time in _INT64 for time in nanoseconds):
        return nanoseconds, "ns"
    return [time // 10**9 for time in nanoseconds], "s"
