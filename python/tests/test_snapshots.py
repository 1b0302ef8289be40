"""Snapshots, through a mount and through a node."""

import errno
from datetime import datetime, timedelta, timezone

import pytest
from conftest import OTHER, relative


def test_a_snapshot_is_made_listed_read_and_deleted(volume, own):
    volume.write(f"{own}/cast", b"old", {"test": own})
    volume.create_snapshot(own)
    volume.remove(f"{own}/cast")
    [snapshot] = volume.snapshots()
    assert snapshot.name == own and snapshot.held_bytes > 0
    assert abs(snapshot.created - datetime.now(timezone.utc)) < timedelta(minutes=10)
    assert (OTHER / ".snapshots" / own / own / "cast").read_bytes() == b"old"

    with volume.open_snapshot(own) as old:
        [path] = old.search({"test": own}, under=own)
        assert (relative(old, path), old.read(path), old.tags(path)) == (f"{own}/cast", b"old", {"test": own})
        assert old.tag_counts("test") == {own: 1}
        with pytest.raises(OSError) as refusal:
            old.write("new", b"")
        assert refusal.value.errno == errno.EROFS
    assert volume.count({"test": own}) == 0

    with pytest.raises(FileExistsError):
        volume.create_snapshot(own)
    with pytest.raises(ValueError, match="name"):
        volume.create_snapshot("a/b")
    volume.delete_snapshot(own)
    for call in volume.delete_snapshot, volume.open_snapshot:
        with pytest.raises(FileNotFoundError):
            call(own)
    assert volume.snapshots() == []
