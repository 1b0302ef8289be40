"""Copies onto a mount."""

import os
from pathlib import Path

import pytest
from conftest import MOUNT, OTHER, found_elsewhere

import shoal


def test_a_copy_brings_files_and_tags_and_then_only_what_has_changed(own, tmp_path):
    (tmp_path / "source/dir").mkdir(parents=True)
    (tmp_path / "source/dir/cast").write_bytes(b"data")
    (tmp_path / "tags.csv").write_text(f"path,test\ndir/cast,{own}\n")
    with shoal.Mount(MOUNT) as mount:
        assert mount.copy(tmp_path / "source", own, dry_run=True).paths == [Path(), Path("dir"), Path("dir/cast")]
        assert not mount.exists(own)
        assert mount.copy(tmp_path / "source", own, tags=tmp_path / "tags.csv", verify=True) == shoal.Copied(3, 1, 4, [])
        assert found_elsewhere(f"test={own}") == [f"{own}/dir/cast"]
        assert mount.copy(tmp_path / "source", own, part=(1, 1), jobs=1, rate=1000).files == 0


def test_faults_are_raised_once_the_rest_is_copied(own, tmp_path):
    for name in "bad", "good":
        (tmp_path / name).touch()
    os.setxattr(tmp_path / "bad", "user.tag.long", bytes(2000))
    with shoal.Mount(MOUNT) as mount:
        with pytest.raises(shoal.CopyError, match=r"'bad': its attribute user\.tag\.long") as raised:
            mount.copy(tmp_path, own)
        assert [path for path, _ in raised.value.faults] == [Path("bad")]
        assert (OTHER / own / "good").exists()
        for bad in {"part": (3, 2)}, {"jobs": 0}, {"rate": 0}, {"dest": tmp_path}:
            with pytest.raises(ValueError, match=r"part|jobs|not under"):
                mount.copy(tmp_path, **bad)
