"""Writing, tagging and searching, through a mount and as a node alike. Another mount is the judge."""

import os
import pickle
import random
import subprocess
import weakref
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timezone
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from pathlib import Path
from types import MappingProxyType

import numpy
import pytest
from conftest import CONFIG, MOUNT, OTHER, eventually, found_elsewhere, relative

import shoal

MIB = 1 << 20


def test_what_is_ingested_is_found_and_read_elsewhere(volume, own):
    files = {f"{own}/{n % 7}/deep/{n}": random.randbytes(n * 7) for n in range(700)}
    assert volume.ingest((path, data, {own: len(data)}) for path, data in files.items()) == 700
    assert found_elsewhere(f"has {own}") == sorted(files)
    assert all((OTHER / path).read_bytes() == data for path, data in files.items())
    found = list(volume.search(f"has {own}"))
    assert sorted(relative(volume, path) for path in found) == sorted(files)
    assert all(volume.read(path) == files[relative(volume, path)] for path in found)


def test_queries(volume, own):
    tags = lambda n: {own: f"NR-{n % 2} *", f"{own}.depth": n - 3, "day": date(2026, 3, n + 1)}
    volume.ingest((f"{own}/{n % 3}/{n}", b"", tags(n)) for n in range(15))
    numbers = lambda *query, **how: sorted(int(path.name) for path in volume.search(*query, **how))
    assert numbers(f"{own}=NR-0* and {own}.depth>=-1 and not day=2026-03-05..2026-03-12") == [2, 12, 14]
    assert numbers({own: "NR-1 *", f"{own}.depth": 10}) == [13]
    assert numbers(f"has {own}", under=Path(own, "1")) == [1, 4, 7, 10, 13]
    assert len(numbers(f"has {own}", limit=4)) == 4
    assert numbers(f"has {own}", limit=0) == numbers(f"{own}=none") == []
    assert (volume.count(f"{own}.depth<9"), volume.count(f"has {own}", under=f"{own}/2")) == (12, 5)
    assert (volume.tag_counts()[own], volume.tag_counts(own)) == (15, {"NR-0 *": 8, "NR-1 *": 7})
    with pytest.raises(shoal.QueryError, match=r"a=1 and \) b\n +\^"):
        volume.search("a=1 and ) b")
    with pytest.raises(shoal.QueryError):
        volume.search({})
    with pytest.raises(NotADirectoryError):
        volume.search("a=1", under=f"{own}/0/0")
    with volume.search(f"has {own}") as search:
        next(search)
    with pytest.raises(ValueError, match="closed"):
        next(search)


def test_text_means_what_it_would_to_the_command(volume, own):
    volume.ingest((f"{own}/{n}", b"", {own: value}) for n, value in enumerate(["NR-1", "NR-*", "North Sea"]))
    numbers = lambda query: sorted(int(path.name) for path in volume.search(query))
    assert (numbers(f"{own}=NR-*"), numbers({own: "NR-*"}), numbers(f"{own}=North Sea")) == ([0, 1], [1], [2])
    pytest.raises(shoal.QueryError, volume.search, own)


def test_values_become_text_and_any_bytes_come_back(volume, own):
    given_and_stored = [
        (-9, "-9"),
        (54.25, "54.25"),
        (Decimal("1.10"), "1.10"),
        (numpy.float32(0.1), "0.1"),
        (numpy.float64(2.5), "2.5"),
        (numpy.datetime64("2026-03-01T12:00"), "2026-03-01T12:00"),
        (datetime(2026, 3, 1, 12, tzinfo=timezone.utc), "2026-03-01T12:00:00+00:00"),
        ("Tromsø", "Tromsø"),
        (b"\xff\0", "\udcff\0"),
        ("\udcfe", "\udcfe"),
    ]
    path = f"{own}/\udcff\n"
    volume.write(path, b"", MappingProxyType({f"k{n}": it[0] for n, it in enumerate(given_and_stored)}))
    assert volume.tags(path) == {f"k{n}": it[1] for n, it in enumerate(given_and_stored)}
    assert os.getxattr(OTHER / path, "user.tag.k8") == b"\xff\0"
    assert [relative(volume, it) for it in volume.search({"k9": b"\xfe"}, under=own)] == [path]


def test_every_kind_of_number_and_date_is_found_by_a_range(volume, own):
    numbers = [Fraction(1, 2), Fraction(4, 2), Enum("Flag", {"GOOD": 1}, type=int).GOOD, Enum("Step", {"HALF": 0.5}, type=float).HALF]
    dates = [numpy.datetime64("2024"), numpy.datetime64("2024-03")]
    volume.ingest((f"{own}/{n}", b"", {own: value}) for n, value in enumerate(numbers + dates))
    assert [volume.count(f"{own}={span}") for span in ("0..10", "2024-01-01..2024-03-01")] == [4, 2]


def test_a_month_in_an_array_and_a_decimal_in_an_enumeration_are_stored_as_their_values(volume, own):
    step = Enum("Step", {"HALF": "0.50"}, type=Decimal).HALF
    volume.write(own, b"", {"month": numpy.array(numpy.datetime64("2024-03")), "step": step})
    assert volume.tags(own) == {"month": "2024-03-01", "step": "0.50"}


def test_tags_are_replaced_and_removed(volume, own):
    volume.write(own, b"", {own: "old", "kept": 1, "dropped": 2})
    os.setxattr(OTHER / own, "user.other", b"no tag")
    volume.tag(Path(own), {own: "new"})
    volume.untag(own, "dropped", "absent")
    volume.sync()
    assert volume.tags(own) == {own: "new", "kept": "1"}
    assert (found_elsewhere(f"{own}=old"), found_elsewhere(f"{own}=new")) == ([], [own])
    volume.remove(own)
    assert not volume.exists(own) and volume.count({own: "new"}) == 0


def test_contents_of_every_kind_and_size(volume, own, tmp_path):
    grid = numpy.arange(600_000.0).reshape(1000, 600)
    (tmp_path / "source").write_bytes(copied := random.randbytes(2 * MIB + 5))
    cases = [(data, data) for data in map(random.randbytes, [0, MIB, MIB + 1, 3 * MIB])]
    cases += [(grid, grid.tobytes()), (grid.T, grid.T.tobytes()), (grid[:0], b""), (bytearray(b"x"), b"x")]
    for n, (given, stored) in enumerate([*cases, (tmp_path / "source", copied)]):
        volume.write(f"{own}/{n}", given, {own: n})
        assert volume.read(f"{own}/{n}") == stored == (OTHER / own / str(n)).read_bytes()
        assert volume.count({own: n}) == 1


def test_failures_are_the_usual_exceptions_and_leave_nothing(volume, own):
    volume.write(f"{own}/file", b"first")
    for exception, call in [
        (FileExistsError, lambda: volume.write(f"{own}/file", b"second", {own: 1})),
        (FileExistsError, lambda: volume.write(f"{own}/file", bytes(2 * MIB), {own: 1})),
        (NotADirectoryError, lambda: volume.write(f"{own}/file/below", b"")),
        (FileNotFoundError, lambda: volume.tags(f"{own}/absent")),
        (FileNotFoundError, lambda: volume.tag(f"{own}/absent", {own: 1})),
        (IsADirectoryError, lambda: volume.read(own)),
        (IsADirectoryError, lambda: volume.remove(own)),
    ]:
        with pytest.raises(exception) as raised:
            call()
        assert own in raised.value.filename
    for exception, call in [
        (ValueError, lambda: volume.write(f"{own}/new", b"", {"a=b": 1})),
        (ValueError, lambda: volume.tag(f"{own}/file", {own: 1, "long": "x" * 1025})),
        (TypeError, lambda: volume.write(f"{own}/new", b"", {own: None})),
        (TypeError, lambda: volume.write(f"{own}/new", b"", {own: numpy.zeros(2)})),
        (TypeError, lambda: volume.write(f"{own}/new", "text")),
        (ValueError, lambda: volume.write(Path.cwd() / "outside", b"")),
    ]:
        pytest.raises(exception, call)
    assert os.listdir(OTHER / own) == ["file"] and volume.read(f"{own}/file") == b"first"
    assert volume.count(f"has {own}") == 0
    volume.close()
    with pytest.raises(ValueError, match="closed"):
        volume.tags(f"{own}/file")


@pytest.mark.parametrize("bad", [(b"", {}), (bytes(2 * MIB), {}), (b"", {"k": None})], ids=["small", "large", "tag"])
def test_an_ingest_stops_at_its_first_failure_and_can_be_finished(volume, own, bad):
    files = [(f"{own}/{n}", bytes(2 * MIB if n % 500 == 7 else n % 3), {own: n}) for n in range(2000)]
    volume.write(f"{own}/1500", b"first")
    with pytest.raises((FileExistsError, TypeError)) as raised:
        volume.ingest([*files[:1000], (f"{own}/1500", *bad), *files[1000:]])
    assert bad[1] or raised.value.filename.endswith("/1500")
    assert sorted(map(int, os.listdir(OTHER / own))) == [*range(1000), 1500]
    assert volume.ingest(files + files, skip_existing=True) == 999
    assert len(found_elsewhere(f"has {own}")) == 1999 and volume.read(f"{own}/1500") == b"first"


def test_an_ingest_reports_the_earlier_of_two_failures_and_one_in_its_last_file(volume, own):
    volume.write(own, b"")
    pytest.raises(FileExistsError, volume.ingest, [(own, b"", {}), (f"{own}.next", "text", {})])
    pytest.raises(FileExistsError, volume.ingest, [(own, b"", {})])


@pytest.mark.parametrize("size", [10, 8 * MIB], ids=["small", "large"])
def test_an_ingest_skips_a_file_that_is_made_while_it_reads_the_source(volume, own, tmp_path, size):
    os.mkfifo(source := tmp_path / "source")

    def feed():
        with open(source, "wb") as pipe, shoal.Mount(OTHER) as other:
            pipe.write(bytes(size))
            other.write(f"{own}/first", b"theirs")

    with ThreadPoolExecutor(1) as pool:
        fed = pool.submit(feed)
        files = [(f"{own}/first", source, {own: 1}), (f"{own}/second", b"ours", {own: 2})]
        assert volume.ingest(files, skip_existing=True) == 1
        fed.result()
    assert volume.read(f"{own}/first") == b"theirs" and found_elsewhere(f"has {own}") == [f"{own}/second"]


def test_an_ingest_holds_no_file_back_for_a_slow_source(volume, own):
    def files():
        for n in range(3):
            yield f"{own}/{n}", b"", {}
            eventually((OTHER / own / str(n)).exists)

    assert volume.ingest(files()) == 3


def test_threads_share_a_volume_and_its_new_directories(volume, own):
    files = lambda thread: ((f"{own}/{n}/{thread}", b"x", {own: thread}) for n in range(100))
    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(lambda thread: volume.ingest(files(thread)), range(4))) == 400
    assert len(found_elsewhere(f"has {own}")) == 400


def test_new_files_follow_the_umask(opener, own):
    before = os.umask(0o027)
    with eval(opener) as volume:
        volume.write(f"{own}/file", b"")
    os.umask(before)
    assert [(OTHER / own / name).stat().st_mode & 0o777 for name in (".", "file")] == [0o750, 0o640]


def test_a_user_with_no_keys_has_the_mount_and_only_their_own_rights(own):
    with shoal.Mount(MOUNT) as volume:
        volume.ingest((f"{own}/{name}/file", b"", {own: name}) for name in ("open", "secret"))
    (OTHER / own / "open").chmod(0o777)
    (OTHER / own / "secret").chmod(0o700)
    os.seteuid(1000)
    try:
        pytest.raises(PermissionError, shoal.Node, CONFIG)
        with shoal.Mount(MOUNT) as volume:
            volume.write(f"{own}/open/mine", b"", {own: "mine"})
            assert sorted(volume.tags(path)[own] for path in volume.search(f"has {own}")) == ["mine", "open"]
            pytest.raises(PermissionError, volume.tag, f"{own}/open/file", {"k": "v"})
            pytest.raises(PermissionError, volume.write, f"{own}/secret/new", b"")
    finally:
        os.seteuid(0)
    assert (OTHER / own / "open/mine").stat().st_uid == 1000


def test_a_mount_may_be_any_directory_and_confines_searches_to_it(own):
    with shoal.Mount(MOUNT) as volume:
        volume.ingest((f"{own}/{name}", b"", {own: name}) for name in ("in/a", "in/sub/b", "out/c"))
    with shoal.Mount(OTHER / own / "in") as inner:
        assert sorted(inner.search(f"has {own}")) == [inner.root / "a", inner.root / "sub/b"]
        assert list(inner.search(f"has {own}", under="sub")) == [inner.root / "sub/b"]
        assert (inner.count(f"has {own}"), inner.tag_counts(own)) == (2, {"in/a": 1, "in/sub/b": 1})
        pytest.raises(ValueError, inner.count, f"has {own}", under="../out")


def test_what_is_no_volume_is_refused(tmp_path):
    (tmp_path / "far.toml").write_text('stores = ["127.0.0.1:1"]\ntls = false')
    pytest.raises(FileNotFoundError, shoal.Mount, "absent")
    pytest.raises(OSError, shoal.Mount, tmp_path).match("not a Shoal mount")
    pytest.raises(FileNotFoundError, shoal.Node, "absent.toml").match("absent.toml")
    pytest.raises(ConnectionError, shoal.Node, tmp_path / "far.toml", timeout=2).match("127.0.0.1:1")
    assert pickle.loads(pickle.dumps(shoal.Mount(OTHER))).root == OTHER.absolute()


def test_a_mount_keeps_to_its_directory_when_that_is_moved(own):
    (OTHER / own).mkdir()
    with shoal.Mount(OTHER / own) as volume:
        (OTHER / own).rename(OTHER / f"{own}-moved")
        (OTHER / own).mkdir()
        volume.write("sub/file", b"ours", {own: "1"})
        assert [volume.read(path) for path in volume.search(f"{own}=1", under="sub")] == [b"ours"]
        pytest.raises(FileNotFoundError, volume.tags, "absent").match(f"{own}/absent")
    assert found_elsewhere(f"{own}=1") == [f"{own}-moved/sub/file"]


def test_a_mounts_absolute_paths_are_those_that_its_files_have_now(own):
    old, new = Path(MOUNT).absolute() / own, Path(MOUNT).absolute() / f"{own}-moved"
    old.mkdir()
    with shoal.Mount(old) as volume:
        volume.ingest((name, b"ours", {own: "1"}) for name in "ab")
        hits = volume.search(f"{own}=1")
        assert next(hits).parent == old
        (OTHER / own).rename(OTHER / new.name)
        (OTHER / own).mkdir(), (OTHER / own / "a").write_bytes(b"another's")
        assert next(hits).parent == new
        assert sorted(volume.search(f"{own}=1")) == [new / "a", new / "b"]
        pytest.raises(ValueError, volume.remove, old / "a")
        assert pickle.loads(pickle.dumps(volume)).read("a") == volume.read(new / "a") == b"ours"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_large_file_gets_its_path_though_its_directory_is_replaced_meanwhile(volume, own, tmp_path, is_removed):
    def feed():
        with open(tmp_path / "source", "wb") as pipe:
            pipe.write(bytes(8 * MIB)), pipe.flush()
            (OTHER / own).rmdir() if is_removed else (OTHER / own).rename(OTHER / f"{own}-done")
            (OTHER / own).mkdir()

    os.mkfifo(tmp_path / "source")
    with ThreadPoolExecutor() as pool:
        feeding = pool.submit(feed)
        volume.ingest([(f"{own}/large", tmp_path / "source", {})])
        feeding.result()
    assert (OTHER / own / "large").stat().st_size == 8 * MIB


def test_a_mount_writes_nothing_that_its_sync_would_not_cover(own, tmp_path):
    (OTHER / own).symlink_to(tmp_path)
    with shoal.Mount(MOUNT) as volume:
        pytest.raises(OSError, volume.ingest, [(f"{own}/file", b"", {})]).match("not on this Shoal mount")
    assert list(tmp_path.iterdir()) == []


def test_a_mount_changes_nothing_where_a_link_leads_off_it(own):
    (OTHER / own).mkdir(), (OTHER / own / "file").touch(), (OTHER / own / "link").symlink_to(OTHER.absolute() / own)
    with shoal.Mount(MOUNT) as volume:
        pytest.raises(OSError, volume.tag, f"{own}/link/file", {own: 1}).match("not on this Shoal mount")
        pytest.raises(OSError, volume.remove, f"{own}/link/file").match("not on this Shoal mount")
        volume.remove(f"{own}/link")
    assert os.listxattr(OTHER / own / "file") == []


def test_a_write_that_a_close_overtakes_fails_and_goes_nowhere_else(own, tmp_path):
    first, second = OTHER / own / "first", OTHER / own / "second"
    first.mkdir(parents=True), second.mkdir(), os.mkfifo(tmp_path / "source")
    volume = shoal.Mount(first)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(volume.write, "file", tmp_path / "source")
        with open(tmp_path / "source", "wb") as pipe:
            pipe.write(bytes(8 * MIB)), pipe.flush(), volume.close()
            volume = shoal.Mount(second)
        pytest.raises(ValueError, writing.result).match("closed")
    assert os.listdir(first) == os.listdir(second) == []


@pytest.mark.parametrize("end", [list, shoal.Search.close])
def test_a_search_that_is_over_holds_no_descriptor(own, end):
    with shoal.Mount(MOUNT) as volume:
        volume.write(own, b"", {own: 1})
        top = weakref.ref(volume._top)
        end(hits := volume.search(f"{own}=1"))
    assert top() is None and hits.retries >= 0


def test_a_mount_makes_no_directory_where_a_link_leads_off_it(own, tmp_path):
    (OTHER / own).symlink_to(tmp_path)
    with shoal.Mount(MOUNT) as volume:
        pytest.raises(OSError, volume.write, f"{own}/new/file", b"", {}).match("not on this Shoal mount")
    assert list(tmp_path.iterdir()) == []


def test_a_search_gives_each_path_once_though_two_files_change_places(volume, own):
    names = [f"{own}/{name}" for name in ["early", *range(8000), "late"]]
    with shoal.Node(CONFIG) as writer:
        writer.ingest((name, b"", {own: 1}) for name in names)
    search = volume.search(f"{own}=1")
    found = [next(search)]
    for old, new in ("early", "aside"), ("late", "early"), ("aside", "late"):
        (OTHER / own / old).rename(OTHER / own / new)
    subprocess.run(["sync", OTHER], check=True)
    assert sorted(relative(volume, path) for path in [*found, *search]) == sorted(names)
