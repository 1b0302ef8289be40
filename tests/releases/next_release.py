"""usage: python3 tests/releases/next_release.py DIR

Turns a copy of the source into a make-believe next release, by the rules in CONTRIBUTING.md. Each new field comes first in
its message and isn't zero, so a peer that is sent one in the wrong protocol misreads all that follows.
"""

import re
import sys
from pathlib import Path


def edit(root: Path) -> None:
    def change(path: str, pattern: str, replacement: str) -> None:
        text, count = re.subn(pattern, replacement, (root / path).read_text(), count=1)
        if not count:
            raise SystemExit(f"{path} no longer has `{pattern}`; bring tests/releases/next_release.py up to date")
        (root / path).write_text(text)

    limits = "crates/format/src/limits.rs"
    last = int(re.findall(r"PROTOCOL_VERSION: u32 = (\d+)", (root / limits).read_text())[0])
    change(limits, r"(PROTOCOL_VERSION: u32 =) \d+", rf"\1 {last + 1}")
    change(limits, r"(OLDEST_PROTOCOL: u32 =) \d+", rf"\1 {last}")
    change("Cargo.toml", r'(?m)^version = ".*"', 'version = "99.0.0"')

    for module, message, maker in [
        ("wire", "Hello", "disk/src/volume.rs"),
        ("wire", "News", "server/src/backlog.rs"),
        ("status", "Status", "server/src/status.rs"),
        ("reservation", "Welcome", "store/src/handshake.rs"),
        ("reservation", "Answer", "store/src/gate.rs"),
    ]:
        field = f"pub novelty: crate::release::Since<{last + 1}, u64>,"
        change(f"crates/format/src/{module}.rs", rf"pub struct {message} \{{", rf"\g<0> {field}")
        change(f"crates/{maker}", rf"(?<!-> )\b{message} \{{", r"\g<0> novelty: shoal_format::release::Since(u64::MAX),")

    # A request to a store, which may be sent again to one of the other release.
    change("crates/format/src/reservation.rs", r"TakeLead \{", rf"\g<0> novelty: crate::release::Since<{last + 1}, u64>,")
    change("crates/disk/src/nbd/mod.rs", r"Control::TakeLead \{", r"\g<0> novelty: shoal_format::release::Since(u64::MAX),")
    change("crates/store/src/gate.rs", r"Control::TakeLead \{(?=[^.}]*\})", r"\g<0> novelty: _,")

    features = "crates/format/src/features.rs"
    change(features, r"const KNOWN: &\[&str\] =\s*&\[", r'\g<0>"novelty", ')
    change(features, r"fn of_new_volume[^\[]*\[", r'\g<0>"novelty", ')


if __name__ == "__main__":
    edit(Path(sys.argv[1]))
