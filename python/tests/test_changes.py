"""The changes since a snapshot, through a mount and through a node."""

import pytest
from conftest import OTHER, relative


def test_changes_are_listed_and_followed(volume, own):
    def told(changes):
        return {(it.change, relative(volume, it.path), it.old_path and relative(volume, it.old_path)) for it in changes}

    for name in "gone", "retagged", "from\udcff":
        volume.write(f"{own}/{name}", b"old")
    volume.create_snapshot(own)
    volume.remove(f"{own}/gone")
    volume.tag(f"{own}/retagged", {"test": own})
    (OTHER / own / "from\udcff").rename(OTHER / own / "to")
    retagged = ("modified", f"{own}/retagged", None)
    assert told(volume.changes(own)) == {("deleted", f"{own}/gone", None), retagged, ("moved", f"{own}/to", f"{own}/from\udcff")}
    assert not told(volume.changes(own, until=own))

    with volume.changes(own, {"test": own}, follow=True, timeout=60) as followed:
        assert told([next(followed)]) == {retagged}
        volume.write(f"{own}/other", b"")
        volume.write(f"{own}/new", b"", {"test": own})
        new = next(followed)
        assert told([new]) == {("created", f"{own}/new", None)}
        assert (new.inode, new.matches, new.round > 0) == ((OTHER / own / "new").stat().st_ino, True, True)
    with pytest.raises(TimeoutError):
        next(volume.changes(own, "no=such", follow=True, timeout=0.3))
    with pytest.raises(ValueError, match="follow"):
        volume.changes(own, until=own, follow=True)
    volume.delete_snapshot(own)
    with pytest.raises(FileNotFoundError):
        next(volume.changes(own))
