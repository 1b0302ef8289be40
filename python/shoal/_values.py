"""What can be a tag's value. It is stored as the text that a query compares as a number or a date."""

from collections.abc import Mapping
from datetime import date
from decimal import Decimal
from numbers import Real
from typing import SupportsFloat, TypeAlias

Value: TypeAlias = str | bytes | SupportsFloat | date
Tags: TypeAlias = Mapping[str, Value]


def as_text(value: object) -> str:
    """For all but str, bytes, int and float, which the compiled part deals with itself."""
    if isinstance(value, date):
        return value.isoformat()
    is_numpy_scalar = getattr(value, "shape", None) == () and type(value).__module__ == "numpy"
    if isinstance(value, (Real, Decimal)) or is_numpy_scalar:
        return str(value)
    raise TypeError(f"a tag's value is text, bytes, a number or a date, not {type(value).__name__}")
