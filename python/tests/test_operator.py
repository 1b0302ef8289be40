"""Checking, scrubbing and upgrading."""

import json

import pytest
import shoal
from conftest import OTHER, cli, eventually


def test_a_check_counts_what_was_just_written(volume, own):
    before = volume.check()
    volume.write(f"{own}/cast", bytes(100_000), {"test": own})
    after = volume.check(data=True, rate=1 << 30)
    assert after == (before.files + 1, before.directories + 1, before.tags + 1, [], [])
    with pytest.raises(ValueError):
        volume.check(rate=0)


def test_a_node_starts_a_scrub_and_finds_the_volume_upgraded():
    def status():
        return json.loads(cli("status", "--json", OTHER))

    with shoal.Node("D/shoal.toml") as node:
        node.upgrade()
        node.scrub()
    eventually(lambda: status()["scrub"]["passes"] == 1)
    assert status()["upgraded_to"]["version"] == shoal.__version__
