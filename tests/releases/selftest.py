"""Shows that wire_rules.py passes the make-believe next release, and reports each of some planted breaches."""

import shutil
import tempfile
from pathlib import Path

import next_release
from wire_rules import ROOT, breaches, read

PLANTED = [
    ("wire", "pub struct Grant {", "pub struct Grant { pub more: u64,", "`Grant`"),
    ("wire", "pub struct Grant {", "pub struct Grant { pub more: Since<1, u64>,", "`Grant`"),
    ("wire", "pub enum Reply {", "pub enum Reply { First,", "`Reply`"),
    ("wire", "Evict(Incarnation)", "Evict(Incarnation, bool)", "`Order`"),
    ("reservation", "pub link: u64", "pub link: i64", "`Hello`"),
    ("record", "pub struct Commit {", "pub struct Commit { pub more: Since<NEXT, u64>,", "`Commit`"),
    ("limits", "PROTOCOL_VERSION: u32 = NEXT", "PROTOCOL_VERSION: u32 = 1", "raise PROTOCOL_VERSION"),
    ("limits", "OLDEST_PROTOCOL: u32 = ", "OLDEST_PROTOCOL: u32 = 9", "OLDEST_PROTOCOL"),
]

with tempfile.TemporaryDirectory() as directory:
    copy, last = Path(directory), read(ROOT)
    shutil.copytree(ROOT / "crates", copy / "crates", ignore=shutil.ignore_patterns("tests"))
    shutil.copy(ROOT / "Cargo.toml", copy)
    next_release.edit(copy)
    assert read(copy) != last
    assert breaches(last, read(copy)) == []
    for module, before, after, expected in PLANTED:
        path, protocol = copy / f"crates/format/src/{module}.rs", str(last["protocol"] + 1)
        source = path.read_text()
        path.write_text(source.replace(before.replace("NEXT", protocol), after.replace("NEXT", protocol)))
        assert expected in " ".join(breaches(last, read(copy))), f"`{after}` isn't reported"
        path.write_text(source)
print(f"all {len(PLANTED)} breaches are reported")
