"""Random queries of attributes and tags, and their tables, against a walk of the mount by the same user."""

import collections
import contextlib
import csv
import fnmatch
import io
import itertools
import os
import random
import shutil
import stat
import subprocess
from datetime import UTC, datetime

import queries
from cluster import Child, M, kill_leader, same, setfacl, user, write
from queries import ANN, DIRECTORIES, KEYS, SIGNS, ask, retag

A, B = M[:2]
DAY = 86_400 * 10**9
SIZES = {"0": 0, "1": 1, "1kB": 1000, "1K": 1024, "1025": 1025, "1M": 1 << 20, "1.5G": 3 << 29}
DAYS = [-1, 0, 18_261, 18_262, 18_300]
OWNERS = [0, 0, ANN, 1002]
ENDINGS = [".nc", ".nc", ".txt", " (2).nc", "\N{DEGREE SIGN}"]
PATTERNS = ["*.nc", "*.txt", "f1*", "link*", "f??.*", "*[0-4].*", "*[!c]", "* (2)*", "f*0?", "b", "*"]
COLUMNS = ["path", "@inode", "@name", "@size", "@uid", "@type", "@mtime", "@gid", *KEYS]
# Its tags are None if the user may not read them.
File = collections.namedtuple("File", "paths stat tags")


def letter(found):
    return stat.filemode(found.st_mode)[0].replace("-", "f")


def iso(nanoseconds):
    seconds, fraction = divmod(nanoseconds, 10**9)
    return f"{datetime.fromtimestamp(seconds, UTC):%FT%T}.{fraction:09}Z"


def some_comparison(key, bounds, value):
    (low, first), (high, last) = sorted(random.choices(list(bounds.items()), k=2), key=lambda it: it[1])
    sign = random.choice(list(SIGNS))
    return random.choice([
        (f"{key}={low}", lambda file: value(file.stat) == first),
        (f"{key}!={low}", lambda file: value(file.stat) != first),
        (f"{key}{sign}{low}", lambda file: SIGNS[sign](value(file.stat), first)),
        (f"{key}={low}..{high}", lambda file: first <= value(file.stat) <= last),
    ])


def some_condition():
    kind, pattern, (text, holds) = random.choice("fffdlp"), random.choice(PATTERNS), queries.some_condition()
    return random.choice([
        some_comparison("@size", SIZES, lambda it: it.st_size),
        some_comparison("@uid", {str(uid): uid for uid in OWNERS}, lambda it: it.st_uid),
        some_comparison("@gid", {str(gid): gid for gid in OWNERS}, lambda it: it.st_gid),
        some_comparison("@ctime", {iso(day * DAY)[:10]: day for day in DAYS}, lambda it: it.st_ctime_ns // DAY),
        some_comparison("@mtime", {iso(day * DAY)[:10]: day for day in DAYS}, lambda it: it.st_mtime_ns // DAY),
        (f"@type={kind}", lambda file: letter(file.stat) == kind),
        (f'@name="{pattern}"', lambda file: bool(fnmatch.filter(map(os.path.basename, file.paths), pattern))),
        *[(text, lambda file: None if file.tags is None else holds(file.tags))] * 3,
    ])


def joined(decisive, verdicts):
    """None stands for what hidden tags would decide."""
    return decisive if decisive in verdicts else None if None in verdicts else not decisive


def some_query(depth):
    kind = random.randrange(7 if depth else 1)
    if kind < 2:
        return some_condition()
    (left, first), (right, second) = some_query(depth - 1), some_query(depth - 1)
    if kind == 2:
        return f"not {left}", lambda file: {True: False, False: True}.get(first(file))
    is_or = kind >= 5
    return f"({left} {'or' if is_or else 'and'} {right})", lambda file: joined(is_or, [first(file), second(file)])


def tags_of(name):
    try:
        keys = [key for key in KEYS if f"user.tag.{key}" in os.listxattr(name, follow_symlinks=False)]
        tags = {key: os.getxattr(name, f"user.tag.{key}").decode() for key in keys}
    except PermissionError:
        return None
    return tags if os.path.islink(name) or os.access(name, os.R_OK) else None


def walk(mount, uid):
    files = {}
    with user(uid):
        for top, dirs, others, fd in os.fwalk(mount):
            dirs[:] = [name for name in dirs if name != "churn"]
            for name in dirs + others:
                with contextlib.suppress(PermissionError):
                    found = os.lstat(name, dir_fd=fd)
                    file = files.setdefault(found.st_ino, File([], found, tags_of(f"/proc/self/fd/{fd}/{name}")))
                    file.paths.append(os.path.relpath(f"{top}/{name}", mount))
    return files


def beneath(files, top):
    """As they are seen from a directory, which is empty or ends in a slash."""
    seen = {ino: [it.removeprefix(top) for it in file.paths if it.startswith(top)] for ino, file in files.items()}
    return {ino: files[ino]._replace(paths=paths) for ino, paths in sorted(seen.items()) if paths}


def row_of(file, path):
    found = file.stat
    own = [path, found.st_ino, os.path.basename(path), found.st_size, found.st_uid, letter(found), iso(found.st_mtime_ns)]
    own.append(found.st_gid)
    return dict(zip(COLUMNS, own + [(file.tags or {}).get(key) for key in KEYS], strict=True))


def check_query(place, uid, files):
    text, holds = some_query(2)

    def counts(file):
        return "@" in text or letter(file.stat) == "f" or any(key in text for key in file.tags)

    expected = [ino for ino, file in files.items() if holds(file) and counts(file)]
    columns = random.choice([[], ["--columns", ",".join(COLUMNS)]])
    rows = [row for row in ask(uid, "search", place, "--query", text, *columns) if "churn" not in row["path"]]
    same((text, place, uid, [row.get("inode") or row["@inode"] for row in rows]), (text, place, uid, expected))
    for row, ino in zip(rows, expected, strict=True):
        assert row["path"] in files[ino].paths, (text, row)
        same(row, row_of(files[ino], row["path"]) if columns else {"inode": ino, "path": row["path"]})
    return len(rows)


def check(mount, uid, inodes):
    everything, hits = walk(mount, uid), 0
    for top in ["", "a/", "a/b/c/"]:
        place, files = f"{mount}/{top}", beneath(everything, top)
        hits += sum(check_query(place, uid, files) for _ in range(4 if top else 14))
        paths = sorted((row["inode"], row["path"]) for row in ask(uid, "paths", place, *map(str, inodes)))
        same(paths, sorted((ino, path) for ino in inodes if ino in files for path in files[ino].paths))
        keys = collections.Counter(key for file in files.values() for key in file.tags or {})
        same({row["key"]: row["files"] for row in ask(uid, "tags", place) if row["key"] != "other"}, keys)
        sites = collections.Counter(file.tags["site"] for file in files.values() if "site" in (file.tags or {}))
        same({row["value"]: row["files"] for row in ask(uid, "tags", place, "site")}, sites)
    return hits


def change(path):
    if stat.S_ISREG(os.lstat(path).st_mode):
        os.truncate(path, random.choice(list(SIZES.values())))
        os.chmod(path, random.choice([0o644] * 6 + [0o600]))
        retag(path)
    os.chown(path, random.choice(OWNERS), random.choice([7, 7, 1002]), follow_symlinks=False)
    os.utime(path, ns=(0, random.choice(DAYS) * DAY + random.choice([0, 5, DAY - 1])), follow_symlinks=False)


def make_file(number):
    path = f"{A}/{random.choice(DIRECTORIES)}/f{number}{random.choice(ENDINGS)}"
    random.choice([write] * 10 + [os.mkfifo, lambda path: os.symlink("x", path)])(path)
    if os.path.isfile(path) and number % 7 == 0:
        # So that its tags don't fit its inode.
        os.setxattr(path, "user.filler", bytes(490))
    if os.path.isfile(path) and number % 31 == 0:
        setfacl("-m", f"u:{ANN}:-", path)
    for link in range(random.choice([0] * 6 + [1, 3])):
        other = f"{A}/{random.choice(DIRECTORIES)}/link{number}-{link}{random.choice(ENDINGS)}"
        os.link(path, other, follow_symlinks=False)
    change(path)
    return path


def sync(mount):
    os.fsync(root := os.open(mount, os.O_RDONLY))
    os.close(root)


def churn(neighbours):
    """Has the pages that searches read rewritten and reused, and changes no answer outside its own directory."""
    os.chdir(M[2])
    for count in itertools.count():
        write("churn/new", b"%d" % count)
        os.setxattr("churn/new", "user.tag.other", b"%d" % count)
        os.rename("churn/new", f"churn/{count}")
        with contextlib.suppress(FileNotFoundError):
            os.unlink(f"churn/{count - 20}")
            os.setxattr(neighbours[count % len(neighbours)], "user.noise", b"%d" % count)
        sync(".")


def random_queries_and_their_tables_match_a_walk_under_churn_and_a_failover():
    seed = int(os.environ.get("SHOAL_SEED", "1"))
    random.seed(seed)
    print("seed", seed)
    shutil.copy(shutil.which("shoal"), ".")
    for name in [*DIRECTORIES, "churn"]:
        os.mkdir(f"{A}/{name}", 0o700 if name == "shut" else 0o755)
    paths = [make_file(number) for number in range(250)]
    inodes = [os.lstat(path).st_ino for path in paths] + [0, 10**9, 2**64 - 1]
    churner, hits = Child(churn, [os.path.relpath(path, A) for path in paths if os.path.isfile(path)]), 0
    for turn in range(2):
        for path in random.sample(paths, 60):
            change(path)
        os.unlink(paths.pop())
        retag(f"{A}/{random.choice(DIRECTORIES)}")
        hits += check(A, [0, ANN][turn], inodes)
        sync(A)
        killer = Child(kill_leader if turn else int)
        hits += check(B, 0, inodes) + check(B, ANN, inodes)
        killer.result()
    assert hits > 2000
    assert churner.is_running()
    churner.kill()


def a_directory_that_nodes_share_has_the_time_that_stat_gives():
    os.mkdir(f"{A}/shared")
    os.utime(f"{A}/shared", (0, 0))
    for turn in range(40):
        write(f"{M[turn % 2]}/shared/{turn}")
    sync(A)
    # The last change is the searcher's own, and isn't synced.
    search = ["shoal", "search", B, "@mtime>2020", "@type=d", "--columns", "path,@mtime"]
    rows = list(csv.reader(io.StringIO(subprocess.check_output(search, text=True))))
    same(rows, [["path", "@mtime"], ["shared", iso(os.stat(f"{B}/shared").st_mtime_ns)]])
    shutil.copy(shutil.which("shoal"), ".")
    write(f"{A}/old")
    os.utime(f"{A}/old", (0, 0))
    sync(A)
    for name in "shared", "old":
        time = iso(os.stat(f"{B}/{name}").st_ctime_ns)
        same([row["@ctime"] for row in ask(0, "search", B, f"@ctime={time}", f"@name={name}", "--columns", "@ctime")], [time])
