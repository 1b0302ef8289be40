"""The tags that the clients use, random queries over them, and what a condition means according to the documents.

A query is ["and", a, b], ["or", a, b], ["not", a], or a condition [operator, key, operand...].
"""
import re
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from functools import cache

AREAS = [f"a{n}" for n in (1, 10, 2, 3)]  # One name is a prefix of another.
SHARED = [f"{area}/s{n}" for area in AREAS for n in range(2)]
DAYS = [f"2024-{month:02}-{day:02}" for month in (1, 2, 3, 12) for day in (1, 2, 15, 28, 29)]
TIMES = ["", "T00:00Z", "T12:00", "T23:59:59Z", "T01:00+02:00", "T23:30-01:00"]
NUMBERS = [spelling.format(n) for n in range(-40, 120) for spelling in ("{}", "{}.0", "{}.25", "{}e1")]
VALUES = {
    "survey": [f"{ship}-{n}" for ship in ("NR", "NS", "N") for n in (1, 2, 10, 11, 100)] + ["North Sea", "NR*", "N*"],
    "depth": NUMBERS + ["200m", "NaN", "1,5"],
    "time": [day + time for day in DAYS for time in TIMES] + ["2024", "soon"],
    "qc": ["good", "bad", "badly"],
}


def condition(rng):
    key = rng.choice(list(VALUES))
    value = rng.choice(VALUES[key])
    if key in ("depth", "time") and rng.random() < 0.7:
        bounds = NUMBERS if key == "depth" else DAYS + ["2024-02", "2024-03", "2024-03-01T12:00Z"]
        low, high = sorted(rng.sample(bounds, 2), key=lambda bound: span(bound)[0])
        return rng.choice([["..", key, low, high], [rng.choice(["<", "<=", ">", ">="]), key, low]])
    return rng.choice([["=", key, value], ["=", key, value], ["!=", key, value], ["has", key], ["*", key, value[: rng.randint(1, 4)].split(" ")[0].split(",")[0].rstrip("*")]])


def query(rng, depth=3):
    if depth == 0 or rng.random() < 0.3:
        return condition(rng)
    word = rng.choice(["and", "and", "or", "not"])
    return [word] + [query(rng, depth - 1) for _ in range(1 if word == "not" else 2)]


def argument(query):
    """A lone tag goes without quotes, spaces and all, unless it would then read as a query."""
    match query:
        case ["=", key, value] if "*" not in value: return f"{key}={value}"
    return text(query)


def text(query):
    match query:
        case ["not", a]: return f"not ({text(a)})"
        case ["and" | "or" as word, a, b]: return f"({text(a)}) {word} ({text(b)})"
        case ["has", key]: return f"has {key}"
        case ["*", key, prefix]: return f"{key}={prefix}*"
        case ["..", key, low, high]: return f"{key}={low}..{high}"
        case ["=" | "!=" as sign, key, value]: return f'{key}{sign}"{value}"'
        case [sign, key, bound]: return f"{key}{sign}{bound}"


@cache
def span(word):
    """The first and last number or moment that a word stands for, or None if it is neither."""
    if re.fullmatch(r"-?\d+(\.\d+)?(e\d+)?", word):
        return Decimal(word), Decimal(word)
    if not re.match(r"\d{4}-\d\d", word):
        return None
    first = datetime.fromisoformat(word + "-01" * (len(word) == 7))
    first = first.replace(tzinfo=first.tzinfo or timezone.utc)
    after = {7: (first + timedelta(32)).replace(day=1), 10: first + timedelta(1)}.get(len(word))
    return first, after - timedelta(microseconds=1) if after else first


def holds(operator, operands, value):
    """Whether a file that has this value for the key meets the condition."""
    match operator:
        case "has": return True
        case "=": return value == operands[0]
        case "*": return value.startswith(operands[0])
    (first, _), (_, last) = span(operands[0]), span(operands[-1])
    if span(value) is None or type(at := span(value)[0]) is not type(first):
        return False
    return {"..": first <= at <= last, "<": at < first, "<=": at <= last, ">": at > last, ">=": at >= first}[operator]
