"""Offsets in directories, their times, and searches while names change."""

import ctypes
import itertools
import json
import os
import select
import signal
import struct
import subprocess

from cluster import M, RENAME_EXCHANGE, checked, fails, libc, pause, pid_of, rename, same, shoal, write

A, B = M[:2]


def sync(path):
    subprocess.run(["sync", path], check=True)


def names_from(path, offset, room=4096):
    """One read by a new descriptor, as an NFS server makes it. Gives each name with the offset after it."""
    directory, buffer = os.open(path, os.O_RDONLY), ctypes.create_string_buffer(room)
    try:
        os.lseek(directory, offset, os.SEEK_SET)
        size, at, names = libc.getdents64(directory, buffer, room), 0, []
        checked(min(size, 0))
    finally:
        os.close(directory)
    while at < size:
        _, after, length = struct.unpack_from("QqH", buffer, at)
        names.append((ctypes.string_at(ctypes.addressof(buffer) + at + 19).decode(), after))
        at += length
    return names


def restart(node):
    process = os.pidfd_open(pid_of(node))
    signal.pidfd_send_signal(process, signal.SIGTERM), select.select([process], [], [])
    shoal("restart", "--dir", "D", node)


def a_listing_goes_on_from_its_offset_on_any_node_and_after_a_restart():
    """It deletes what it has been given, while names come and go on both sides of its place."""
    steady = [f"{number:04}{'x' * (number % 200)}" for number in range(1500)]
    os.mkdir(f"{A}/dir"), [os.mknod(f"{A}/dir/{name}") for name in steady]
    offset, seen = 0, []
    for turn in itertools.count():
        mount = M[turn % len(M)]
        if turn == 9:
            restart(f"node-{turn % len(M)}")
        # Of the reply, the caller takes only some.
        names = names_from(f"{mount}/dir", offset)[: 5 + turn % 20]
        if not names:
            break
        offset, names = names[-1][1], [name for name, _ in names if name not in (".", "..")]
        seen += names
        [os.unlink(f"{A}/dir/{name}") for name in names]
        os.mknod(f"{B}/dir/!{turn}")
        turn < 50 and os.mknod(f"{B}/dir/{1499 - turn:04}!")
    same(([name for name in seen if "!" not in name], len(seen)), (steady, len(set(seen))))


def an_offset_whose_name_has_gone_is_exact_or_refused():
    names = [f"{number:03}" for number in range(300)]
    os.mkdir(f"{A}/dir"), [os.mknod(f"{A}/dir/{name}") for name in names]
    offset = dict(names_from(f"{A}/dir", 0))["049"]
    os.rename(f"{B}/dir/050", f"{B}/dir/!"), os.unlink(f"{B}/dir/049")
    same(names_from(f"{A}/dir", offset)[0][0], "051")
    for unknown in offset, 52, 1 << 40 | 52:
        with fails("EINVAL"):
            names_from(f"{B}/dir", unknown)
    os.mknod(f"{A}/dir/050")
    same(names_from(f"{M[2]}/dir", offset)[0][0], "050")
    [os.unlink(entry.path) for entry in os.scandir(f"{A}/dir")]
    same(names_from(f"{B}/dir", offset), [])


def times_of(directory):
    """As every node sees them by path and by descriptor, twice over."""
    found = [os.stat(f"{mount}/{directory}") for mount in M * 2]
    for mount in M:
        opened = os.open(f"{mount}/{directory}", os.O_PATH)
        found.append(os.fstat(opened)), os.close(opened)
    [times] = {(it.st_mtime_ns, it.st_ctime_ns, it.st_nlink) for it in found}
    return times


def crowd(directory, prefix):
    """Five nodes that take turns make it busy."""
    for number, mount in itertools.product(range(3), M):
        os.mknod(f"{mount}/{directory}/{prefix}-{M.index(mount)}-{number}")


def a_busy_directorys_times_change_when_it_does_and_only_then():
    os.mkdir(f"{A}/dir")
    changes = [
        (0, lambda at: os.mknod(f"{at}/new")),
        (1, lambda at: os.mkdir(f"{at}/sub")),
        (0, lambda at: os.rename(f"{at}/new", f"{at}/renamed")),
        (0, lambda at: os.link(f"{at}/renamed", f"{at}/link")),
        (0, lambda at: os.unlink(f"{at}/link")),
        (-1, lambda at: os.rmdir(f"{at}/sub")),
    ]
    links = 2
    for turn, (subdirectories, change) in enumerate(changes):
        at = f"{M[turn % len(M)]}/dir"
        crowd("dir", turn)
        before = times_of("dir")
        with fails("EEXIST"):
            os.mkdir(f"{at}/0-0-0")
        write(f"{at}/0-0-0", b"data"), os.listdir(at), sync(at)
        same(times_of("dir"), before)
        change(at)
        after, links = times_of("dir"), links + subdirectories
        assert after[0] > before[0] and after[1] > before[1] and after[2] == links, (before, after)
    restart("node-1")
    same(times_of("dir"), after)


def a_mount_that_keeps_reading_a_busy_directory_misses_no_change():
    """Such a mount stops asking the server, and so does one that is the only writer."""

    def times(mount):
        found = os.stat(f"{mount}/dir")
        return found.st_mtime_ns, found.st_nlink

    os.mkdir(f"{A}/dir"), crowd("dir", 0)
    last = times(A)
    for number, maker in enumerate([A] * 20 + M + [B] * 5 + [A, B] * 5):
        os.mkdir(f"{maker}/dir/sub-{M.index(maker)}-{number:03}")
        readers = M[: 1 + number % len(M)] if number % 4 == 3 else [maker]
        (now,) = {times(reader) for reader in readers * 8}
        assert now[0] > last[0] and now[1] == last[1] + 1, (number, last, now)
        last = now


def a_path_through_a_busy_directory_waits_for_none_of_its_writers():
    """Only a call for its own times does."""
    os.mkdir(f"{A}/dir"), crowd("dir", 0), write(f"{A}/dir/file")
    paused = pid_of("node-1")
    pause(paused)
    try:
        same(subprocess.Popen(["stat", f"{A}/dir/file"], stdout=subprocess.DEVNULL).wait(60), 0)
    finally:
        os.kill(paused, signal.SIGCONT)


LONG = [f"{number:0>200}" for number in range(6000)]


def search_around(change, *flags):
    """Makes the change once the first path has been given, and long before the last. Gives the exit code and the lines."""
    with subprocess.Popen(["shoal", "search", B, "k=v", *flags], stdout=subprocess.PIPE, text=True) as search:
        first = search.stdout.readline()
        change(), sync(A)
        lines = (first + search.stdout.read()).splitlines()
    return search.returncode, lines


def a_search_gives_each_path_once_and_each_file_a_path_whatever_is_renamed():
    def make(*names):
        for name in names:
            os.makedirs(os.path.dirname(f"{A}/{name}"), exist_ok=True)
            os.mknod(f"{A}/{name}"), os.setxattr(f"{A}/{name}", "user.tag.k", b"v")

    def swap(one, other):
        rename(f"{A}/{one}", f"{A}/{other}", RENAME_EXCHANGE)

    early, late = (["file" + end, *(f"dir{end}/{number}" for number in range(100))] for end in ("", ".new"))
    make(*early, *LONG, *late), sync(A)
    for pair in ("file", "file.new"), ("dir", "dir.new"):
        code, lines = search_around(lambda pair=pair: swap(*pair))
        same((code, sorted(lines)), (0, sorted(early + LONG + late)))
    code, lines = search_around(lambda: swap("file", "file.new"), "--json")
    found = [json.loads(line) for line in lines]
    same((code, len({it["path"] for it in found}), len({it["inode"] for it in found})), (75, len(found), len(found)))
    code, lines = search_around(lambda: os.rename(f"{A}/file.new", f"{A}/file"))
    same((code, sorted(lines)), (0, sorted(early + LONG + late[1:])))
