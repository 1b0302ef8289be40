"""usage: python3 tests/releases/wire_rules.py [--record]

Holds the source's serialised types against those of the last release, by the rules in CONTRIBUTING.md.
`--record` notes today's as those of the last release. It reads declarations, so it can't see a change of meaning.
"""

import json
import re
import sys
from pathlib import Path
from typing import TypedDict

ROOT = Path(__file__).resolve().parents[2]
RECORD = Path(__file__).with_name("last_release.json")
PLACES = ("format/src", "disk/src", "store/src", "node/src", "fuse/src/ioctl", "fuse/src/snapshots")
# These, and all that they contain, are on a disk.
STORED = ("State", "Record", "Inode", "Superblock", "Label", "Signpost", "Progress", "Written", "Lead", "Fork")

# The variants of an enum, each its name and then its fields. A struct has one, with no name.
Layout = list[list[str]]


class Wire(TypedDict):
    protocol: int
    oldest: int
    features: list[str]
    types: dict[str, list[Layout]]


def parts(text: str) -> list[str]:
    """What is between the commas, up to the bracket that closes the first."""
    found, depth = [""], 0
    for letter in text:
        depth += (letter in "([{<") - (letter in ")]}>")
        if depth == 0:
            break
        if depth == 1 and letter == ",":
            found.append("")
        else:
            found[-1] += letter
    return [part for part in [found[0][1:], *found[1:]] if part]


def read(root: Path) -> Wire:
    types: dict[str, list[Layout]] = {}
    for path in sorted(path for place in PLACES for path in (root / "crates" / place).rglob("*.rs")):
        source = re.sub(r'//.*|"(?:[^"\\]|\\[\s\S])*"|\'"\'', "", path.read_text())
        for name in re.findall(r"impl Serialize for (\w+)", source):
            source = re.sub(rf"(struct|enum) {name}\b", r"derive(Serialize) \g<0>", source)
        for found in re.finditer(r"derive\([^)]*\bSerialize\b.*?\b(struct|enum) (\w+)[^({;]*", source, re.DOTALL):
            body = parts(re.sub(r"#\[.*?\]|\bpub\b(\(\w+\))?|\s", "", source[found.end() :], flags=re.DOTALL))
            variants = [re.findall(r"(\w+)(.*)", part)[0] for part in body] if found[1] == "enum" else None
            layout = [["", *body]] if variants is None else [[name, *parts(fields)] for name, fields in variants]
            types.setdefault(found[2], []).append(layout)
    limits, features = ((root / f"crates/format/src/{name}.rs").read_text() for name in ("limits", "features"))
    protocol, oldest = (int(re.findall(rf"{name}: u32 = (\d+)", limits)[0]) for name in ("PROTOCOL_VERSION", "OLDEST_PROTOCOL"))
    return Wire(protocol=protocol, oldest=oldest, features=sorted(re.findall(r'"(\w+)"[;,]', features)), types=types)


def stored(wire: Wire) -> list[str]:
    names = list(STORED)
    for name in names:
        fields = [field for layout in wire["types"].get(name, []) for variant in layout for field in variant[1:]]
        names += set(re.findall(r"\w+", " ".join(fields))) - set(names)
    return names


def breaches(last: Wire, now: Wire) -> list[str]:
    def is_later(field: str) -> bool:
        since = re.match(r"(?:\w+:)?(?:\w+::)*Since<(\d+),", field)
        return bool(since and last["protocol"] < int(since[1]) <= now["protocol"])

    found, on_disk = [], stored(last)
    for name, layouts in last["types"].items():
        candidates = now["types"].get(name, [])
        if name not in on_disk:
            candidates = [[[it for it in variant if not is_later(it)] for variant in layout] for layout in candidates]
        if not all(any(candidate[: len(layout)] == layout for candidate in candidates) for layout in layouts):
            allowed = "variants at its end" if name in on_disk else "`Since` fields, and variants at its end"
            found.append(f"`{name}` may only gain {allowed}")
    if (now["types"], now["features"]) != (last["types"], last["features"]) and now["protocol"] <= last["protocol"]:
        found.append("a message or a feature is new, so raise PROTOCOL_VERSION")
    if now["oldest"] > last["protocol"]:
        found.append(f"OLDEST_PROTOCOL may not exceed {last['protocol']}, which the last release speaks")
    return found


if __name__ == "__main__":
    if sys.argv[1:] == ["--record"]:
        RECORD.write_text(json.dumps(read(ROOT), sort_keys=True).replace("]]], ", "]]],\n") + "\n")
    elif sys.argv[1:]:
        sys.exit(__doc__)
    elif not RECORD.exists():
        print("no release has been recorded yet")
    elif wrongs := breaches(json.loads(RECORD.read_text()), read(ROOT)):
        sys.exit("\n".join([*wrongs, "See `Changing a message` in CONTRIBUTING.md."]))
