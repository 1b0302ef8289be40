"""Searches by attributes, tables, the paths of an inode, and explanations."""

import os

import pandas as pd
import pyarrow as pa
import pytest
from conftest import OTHER, relative

import shoal


def sync_other():
    os.fsync(root := os.open(OTHER, os.O_RDONLY))
    os.close(root)


def test_attributes_find_files_and_an_inode_gives_its_paths(volume, own):
    volume.ingest([(f"{own}/a.nc", bytes(2000), {own: 1}), (f"{own}/b.txt", b"", {own: 1})])
    os.link(OTHER / own / "b.txt", OTHER / own / "c.csv")
    sync_other()
    assert [it.name for it in volume.search(f"{own}=1 and @size>1K")] == ["a.nc"]
    assert [it.name for it in volume.search("@name=*.csv", under=own)] == ["c.csv"]
    assert volume.count("@type=f", under=own) == 2
    assert volume.count({"@type": "f"}) == 0
    inode = (OTHER / own / "b.txt").stat().st_ino
    assert [relative(volume, it) for it in volume.paths(inode)] == [f"{own}/b.txt", f"{own}/c.csv"]
    assert volume.paths(10**12) == []
    with pytest.raises(shoal.QueryError, match="takes a size"):
        volume.search("@size=big")


def test_a_table_has_numbers_as_numbers_in_pandas_and_arrow(volume, own):
    first = {own: 1, "lat": -54.5, "n": 2**62 + 1, "id": "007", "note": "=1+2", "raw": b"\xff", "serial": 10**30}
    volume.ingest([(f"{own}/a", b"123", first), (f"{own}/b", b"", {own: 1, "lat": 3, "id": 8})])
    cells = {
        "path": [f"{own}/a", f"{own}/b"],
        "@size": [3, 0],
        "@mtime": [(OTHER / own / name).stat().st_mtime_ns for name in "ab"],
        "lat": [-54.5, 3.0],
        "n": [2**62 + 1, None],
        "id": ["007", "8"],
        "note": ["=1+2", None],
        "raw": ["\udcff", None],
        "serial": [str(10**30), None],
    }
    table = volume.table({own: 1}, list(cells))
    assert table == cells
    assert volume.table({own: 1}, ["lat"], numbers=False, limit=1) == {"lat": ["-54.5"]}

    frame, arrow = table.to_pandas(), table.to_arrow()
    assert (list(frame), frame["lat"].sum(), frame["n"][0], frame["raw"][0]) == (list(cells), -51.5, 2**62 + 1, "\udcff")
    assert frame["@mtime"][0] == pd.Timestamp(cells["@mtime"][0], tz="UTC")
    assert arrow.schema.types[:5] == [pa.string(), pa.int64(), pa.timestamp("ns", "UTC"), pa.float64(), pa.int64()]
    assert arrow["raw"].to_pylist() == [b"\xff", None]

    empty = volume.table({own: 2}, list(cells))
    assert empty.to_pandas().shape == empty.to_arrow().shape == (0, len(cells))
    with pytest.raises(ValueError, match="twice"):
        volume.table({own: 1}, ["a", "a"])
    with pytest.raises(TypeError):
        volume.table({own: 1}, "path")


def test_an_empty_answer_is_explained(volume, own):
    volume.write(f"{own}/a", b"", {own: 200.0})
    assert volume.explain(f"{own}=200.0") == []
    [reason] = volume.explain({own: 200})
    assert f"one has {own}=200.0" in reason
