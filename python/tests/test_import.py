import itertools

import pytest
import shoal
from conftest import OTHER, found_elsewhere


def test_a_manifest_tags_files_and_directories(volume, own, tmp_path):
    volume.ingest((f"{own}/{n}", b"", {"qc": "old"}) for n in range(100))
    rows = [f"{n},{own}/{n},\"{n},5\"," for n in range(100)]
    manifest = tmp_path / "m.csv"
    manifest.write_text("\r\n".join([f",Path,{own},qc", *rows, f"100,{own},,top"]), encoding="utf-8-sig")
    with pytest.raises(ValueError, match="row 2: .*the comma in `0,5`"):
        volume.import_tags(manifest)
    assert volume.import_tags(manifest, decimal="comma") == 101
    assert volume.tags(f"{own}/7") == {own: "7.5", "qc": "old"}
    assert volume.tags(own) == {"qc": "top"}
    assert found_elsewhere(f"{own}>99") == [f"{own}/99"]


def test_a_missing_file_changes_nothing(volume, own, tmp_path):
    volume.write(f"{own}/a", b"")
    manifest = tmp_path / "m.csv"
    manifest.write_text(f"path,k\n{own}/a,1\n{own}/b,2\n")
    with pytest.raises(FileNotFoundError, match=f"row 3: {own}/b"):
        volume.import_tags(manifest)
    assert volume.tags(f"{own}/a") == {}


def test_the_latest_row_wins_by_whatever_path_it_reaches_a_file(volume, own, tmp_path):
    paths = ["a", "hard", "sub/../a"] + ["soft"] * isinstance(volume, shoal.Mount)
    orders = list(itertools.product(paths, repeat=3))
    for n in range(len(orders)):
        (top := OTHER / own / str(n)).joinpath("sub").mkdir(parents=True)
        (top / "a").touch()
        (top / "hard").hardlink_to(top / "a")
        (top / "soft").symlink_to("a")
    cells = ["1,1,1", "2,2,", "3,,"]
    rows = [f"{own}/{n}/{order[turn]},{cells[turn]}" for turn in range(3) for n, order in enumerate(orders)]
    (manifest := tmp_path / "m.csv").write_text("\n".join(["path,x,y,z", *rows]))
    files = volume.import_tags(manifest)
    assert [order for n, order in enumerate(orders) if volume.tags(f"{own}/{n}/a") != {"x": "3", "y": "2", "z": "1"}] == []
    assert files == len(orders)
