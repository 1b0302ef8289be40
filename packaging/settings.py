"""usage: python3 packaging/settings.py markdown | man

Describes the settings from their definitions. `markdown` gives docs/settings.md, and `man` the end of shoal.toml(5).
"""

import math
import re
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[1] / "crates/format/src/settings.rs"
UNITS = {"KIB": "KiB", "MIB": "MiB", "ms(": "ms", "from_micros": "us", "from_hours": "h"}
HEAD = """# Settings

    shoal server --set lease=5s        # or lease = "5s" under [settings] in shoal.toml

No setting can make an answer wrong, and processes may differ in any of them. Each reads its own as it starts.
`KiB` and `MiB` multiply any number, whether or not it counts bytes. `packaging/settings.py` generates this page.

| Setting | Default | |
|---|---|---|"""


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


if sys.argv[1:] == ["markdown"]:
    print(HEAD, *(f"| `{name}` | `{default}` | {text} |" for name, default, text in settings()), sep="\n")
elif sys.argv[1:] == ["man"]:
    for name, default, text in settings():
        print(f".TP\n\\fB{name}\\fR = {default}\n\\&{text.replace('`', '')}")
else:
    sys.exit(__doc__)
