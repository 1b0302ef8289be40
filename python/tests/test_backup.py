"""Backups of a mount's directory."""

import os

import pytest
from conftest import OTHER

import shoal


def test_a_backup_copies_what_has_changed(own, tmp_path):
    (OTHER / own).mkdir(exist_ok=True)
    with shoal.Mount(OTHER / own) as mount:
        mount.write("dir/cast", b"data", {"test": own})
        assert mount.backup(tmp_path / "copy")[1:] == (1, 4)
        (OTHER / own / "dir").rename(OTHER / own / "moved")
        done = mount.backup(tmp_path / "copy", jobs=2, quick=True)
        assert (done.files, [it.name for it in mount.snapshots()]) == (0, [done.snapshot])
        assert os.getxattr(tmp_path / "copy/moved/cast", "user.tag.test") == own.encode()
        with pytest.raises(FileExistsError):
            mount.backup(tmp_path)
        mount.delete_snapshot(done.snapshot)
