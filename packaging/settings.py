"""usage: python3 packaging/settings.py markdown | internals | man

Describes the settings from their definitions. `markdown` gives docs/settings.md, `internals` gives
docs/internals/settings.md, and `man` the end of shoal.toml(5).
"""

import math
import re
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[1] / "crates/format/src/settings.rs"
UNITS = {"KIB": "KiB", "MIB": "MiB", "ms(": "ms", "from_micros": "us", "from_hours": "h"}
HEAD = """# Settings

    shoal server --set lease=5s        # or lease = "5s" under [settings] in shoal.toml

The defaults suit a cluster of a few hundred nodes. No setting can make an answer wrong, and processes may differ in any of them.
Each process reads its own as it starts, so restart it after a change.
`KiB` and `MiB` multiply any number, whether or not it counts bytes.

This page has the settings that an operator may have a reason to change. [The others](internals/settings.md) are for tests and tuning.
`man shoal.toml` has them all."""
INTERNALS_HEAD = """# Settings for tests and tuning

These are given like [the operator's settings](../settings.md).
`packaging/settings.py` generates both pages from `crates/format/src/settings.rs`."""
# A heading of docs/settings.md, and the settings under it.
FOR_OPERATORS = {
    "Failures": ["lease", "leader_timeout", "absence_timeout", "commit_interval"],
    "Memory and cores": ["data_cache_bytes", "node_cache_bytes", "item_cache_bytes", "server_cache_bytes", "server_threads"],
    "Background work": ["merge_delay", "merge_bytes_per_s", "compact_entries_per_s", "scrub_interval", "scrub_bytes_per_s"],
    "Snapshots": ["snapshot_schedule"],
}


def as_typed(default: str) -> str:
    """A Rust expression, as a user would give that value."""
    numbers = re.findall(r"\d[\d_]*", default)
    if numbers or default in UNITS:
        return str(math.prod(map(int, numbers))) + "".join(unit for word, unit in UNITS.items() if word in default)
    variant = default.rpartition("::")[2]
    return '""' if variant == "default()" else re.sub(r"\B(?=[A-Z])", "_", variant).lower()


def settings() -> list[tuple[str, str, str]]:
    """The name, default and description of each that isn't hidden."""
    definitions = SOURCE.read_text().split("\nsettings! {")[1].split("\n}")[0]
    return [
        (name, as_typed(default), " ".join(re.findall(r"/// (.*)", above)))
        for above, name, default in re.findall(r"^((?: +[/#].*\n)*) +(\w+): \w+ = (.*),$", definitions, re.MULTILINE)
        if "doc(hidden)" not in above
    ]


def table(names: list[str]) -> str:
    rows = {name: f"| `{name}` | `{default}` | {text} |" for name, default, text in settings()}
    return "\n".join(["| Setting | Default | What it does |", "|---|---|---|", *(rows[name] for name in names)])


if sys.argv[1:] == ["markdown"]:
    print(HEAD, *(f"## {heading}\n\n{table(names)}" for heading, names in FOR_OPERATORS.items()), sep="\n\n")
elif sys.argv[1:] == ["internals"]:
    others = [name for name, _, _ in settings() if not any(name in names for names in FOR_OPERATORS.values())]
    print(INTERNALS_HEAD, table(others), sep="\n\n")
elif sys.argv[1:] == ["man"]:
    for name, default, text in settings():
        print(f".TP\n\\fB{name}\\fR = {default}\n\\&{text.replace('`', '')}")
else:
    sys.exit(__doc__)
