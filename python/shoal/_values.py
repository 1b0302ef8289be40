"""What can be a tag's value. It is stored as the text that a query compares as a number or a date."""

import math
import re
from collections.abc import Mapping
from datetime import date
from decimal import Decimal
from enum import Enum
from numbers import Rational, Real
from typing import SupportsFloat, TypeAlias

Value: TypeAlias = str | bytes | SupportsFloat | date
Tags: TypeAlias = Mapping[str, Value]


def as_text(value: object) -> str:
    """For all but str, bytes, int and float, which the compiled part deals with itself."""
    if isinstance(value, date):
        return value.isoformat()
    is_numpy_scalar = getattr(value, "shape", None) == () and type(value).__module__ == "numpy"
    if is_numpy_scalar and getattr(getattr(value, "dtype", None), "kind", None) == "M":
        # A year or a month stands for its first day.
        return re.sub(r"^(\d{4})(-\d\d)?$", lambda it: f"{it[1]}{it[2] or '-01'}-01", str(value))
    if isinstance(value, (Rational, Enum)) and isinstance(value, Real) and not isinstance(value, bool) and not is_numpy_scalar:
        return str(math.floor(value) if value == math.floor(value) else float(value))
    if isinstance(value, Decimal):
        # A member of an enumeration would give its name.
        return str(Decimal(value))
    if isinstance(value, Real) or is_numpy_scalar:
        return str(value)
    raise TypeError(f"a tag's value is text, bytes, a number or a date, not {type(value).__name__}")
