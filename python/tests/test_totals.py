"""How much a directory holds, and quotas, through a mount and through a node."""

import errno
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


def test_a_quota_is_set_listed_met_and_removed(volume, own):
    volume.write(f"{own}/0", b"12345")
    volume.set_quota(tree=own, files=3)
    volume.set_quota(tree=own, bytes=1000)
    volume.set_quota(user=4321, bytes=7)
    assert volume.quotas() == [(4321, None, 0, 0, None, 7), (None, own, 1, 5, 3, 1000)]
    with pytest.raises(OSError) as refusal:
        volume.ingest((f"{own}/{name}", b"x", {}) for name in range(1, 9))
    assert refusal.value.errno == errno.EDQUOT and volume.du(own).files == 3
    volume.set_quota(tree=own, files=None)
    volume.write(f"{own}/more", b"")
    volume.remove_quota(tree=own)
    volume.remove_quota(user=4321)
    with pytest.raises(FileNotFoundError):
        volume.remove_quota(user=4321)
    with pytest.raises(ValueError, match="negative"):
        volume.set_quota(tree=own, files=-1)
    with pytest.raises(TypeError):
        volume.set_quota(tree=own, user=1, files=1)
    assert volume.quotas() == []
