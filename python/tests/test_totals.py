"""How much a directory holds, through a mount and through a node."""

import os

import pytest
from conftest import OTHER


def test_du_counts_what_any_node_has_made(volume, own):
    before = volume.du()
    volume.write(f"{own}/a/cast", b"12345")
    (OTHER / own / "b").write_bytes(b"123")
    os.link(OTHER / own / "b", OTHER / own / "c")
    os.chown(OTHER / own / "b", 1000, 0)
    assert volume.du(own) == (2, 2, 8)
    assert volume.du_by_user(own) == {0: (1, 2, 5), 1000: (1, 0, 3)}
    assert volume.du().bytes == before.bytes + 8
    with pytest.raises(NotADirectoryError):
        volume.du(f"{own}/b")
    with pytest.raises(FileNotFoundError):
        volume.du(f"{own}/none")
