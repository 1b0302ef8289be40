"""Searches that are refused, or cut short. Freed blocks are reused at once here."""

import itertools
import json
import os
import signal
import subprocess
from contextlib import contextmanager, suppress

import pytest
from conftest import CONFIG, OTHER, cli, eventually, pid

import shoal

#: After one hit a mount has worked out four batches, 3,840 hits, and has read the index somewhat further.
FILES = 8000
SERIAL = itertools.count()


@pytest.fixture(scope="module", autouse=True)
def files():
    with shoal.Node(CONFIG) as node:
        node.ingest((f"{n // 100}/{n}", b"", {"kind": "cast", "n": n}) for n in range(FILES))


@contextmanager
def searches_refused():
    """Compaction is held until the backlog is too long."""
    os.kill(pid("server-0"), signal.SIGUSR2)
    with shoal.Mount(OTHER) as writer:
        while subprocess.run(["shoal", "search", OTHER, "--count", "n=1"]).returncode != 75:
            writer.tag(".", {"backlog": next(SERIAL)})
            writer.sync()
    yield
    os.kill(pid("server-0"), signal.SIGUSR2)


def is_compacted():
    return json.loads(cli("status", OTHER, "--json"))["tiers"][0]["files"] == 0


def overwrite_free_space(writer):
    with pytest.raises(OSError, match="space"):
        for written in itertools.count():
            writer.write(f"filler/{written}", bytes(1 << 16))
    for n in range(written):
        writer.remove(f"filler/{n}")
    writer.sync()


def read(search, found, until=lambda: False):
    """Returns at the end of the search too."""
    while not until():
        try:
            for path in search:
                found.append(int(path.name))
            return
        except TimeoutError:
            pass


def test_a_refused_search_waits_and_can_go_on_after_its_timeout(volume):
    found = []
    with searches_refused():
        search = volume.search("kind=cast", timeout=0.1)
        read(search, found, until=lambda: search.retries >= 2)
        assert found == []
        pytest.raises(TimeoutError, volume.count, "kind=cast", timeout=0.1)
        pytest.raises(TimeoutError, volume.tag_counts, "kind", timeout=0.1)
    read(search, found)
    assert sorted(found) == list(range(FILES))
    assert volume.tag_counts("kind") == {"cast": FILES}


@pytest.mark.parametrize("limit", [None, FILES - 10])
def test_a_search_that_is_cut_short_neither_repeats_nor_skips(volume, limit):
    """It stops after one hit. Its blocks are reused meanwhile, and the new snapshot that it needs is refused."""
    while True:
        with shoal.Node(CONFIG) as writer:
            # A new tag is in a small sorted file, which is soon compacted away.
            tag, found = {"fresh": next(SERIAL)}, []
            writer.ingest((f"fresh-{tag['fresh']}/{n // 100}/{n}", b"", tag) for n in range(FILES))
            eventually(is_compacted)
            search = volume.search(tag, limit=limit, timeout=0.1)
            while not found:
                with suppress(TimeoutError):
                    found.append(int(next(search).name))
            at_first = search.retries
            for _ in range(8):
                writer.tag(".", {"churn": next(SERIAL)})
                writer.sync()
                eventually(is_compacted)
            overwrite_free_space(writer)
        with searches_refused():
            read(search, found, until=lambda: search.retries > at_first)
        was_cut_short = len(found) < (limit or FILES)
        read(search, found)
        assert len(found) == len(set(found)) == (limit or FILES)
        if was_cut_short:
            break
