"""Random queries against a walk of the mount. What a query means is worked out here, by other means than Shoal's."""

import calendar
import collections
import operator
import random
import re
import shutil
import stat
from datetime import datetime, timedelta, timezone
from decimal import Decimal

from cluster import *

A, B = M[:2]
ANN = 1001
KEYS = ["depth", "lat", "time", "site"]
DIRECTORIES = ["a", "a/b", "a/b/c", "d", "shut"]
SIGNS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
File = collections.namedtuple("File", "paths tags is_regular")


def some_number():
    form = random.choice(["{:.0f}", "{:.0f}", "{:.1f}", "{:+.2f}", "{:05.1f}", "{:.1e}"])
    return form.format(random.uniform(-12, 12) * random.choice([1, 1, 10]))


def some_date():
    moment = datetime(2024, 2, 26) + timedelta(hours=random.randrange(200))
    return moment.strftime(random.choice(["%F", "%FT%H:%M", "%F %T", "%FT%TZ", "%FT%T+05:30", "%FT%T.5-11:00"]))


def some_value(key):
    if key == "site" or random.random() < 0.1:
        return random.choice(["NR-1", "NR-12", "NS-1", "North Sea", "and", "a*", "1..2", "it's", "", "12b", "n/a"])
    return some_date() if key == "time" else some_number()


def number(text):
    return Decimal(text) if re.fullmatch(r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?", text) else None


def moment(text):
    if re.match(r"\d{4}-\d\d-\d\d", text):
        found = datetime.fromisoformat(text)
        return found if found.tzinfo else found.replace(tzinfo=timezone.utc)


def some_bound(key):
    """Its text, how to read a value for it, and the first and last values that it stands for."""
    if key != "time":
        return (text := some_number()), number, number(text), number(text)
    if random.random() < 0.2:
        month = random.choice([2, 3])
        text, first, days = f"2024-0{month}", moment(f"2024-0{month}-01"), calendar.monthrange(2024, month)[1]
    else:
        text = some_date()
        first, days = moment(text), int(len(text) == 10)
    return text, moment, first, first + (timedelta(days, microseconds=-1) if days else timedelta())


def quoted(text):
    return text if re.fullmatch(r"[\w:+-]+\.?[\w:+-]+", text) else f'"{text}"'


def some_condition():
    key, kind = random.choice(KEYS), random.randrange(7)
    value, bounds = some_value(key), [some_bound(key), some_bound(key)]
    if kind == 6:
        # A range that runs backwards is refused.
        bounds.sort(key=lambda it: it[2])
    (low, read, first, last), (high, _, _, end) = bounds
    start, sign = value[: random.randrange(4)], random.choice(list(SIGNS))
    bound = first if sign in ("<", ">=") else last
    text, test = [
        (f"{key}={quoted(value)}", lambda it: it == value),
        (f"{key}={quoted(value)}", lambda it: it == value),
        (f"{key}!={quoted(value)}", lambda it: it != value),
        (f"has {key}", lambda it: True),
        (f"{key}={quoted(start)}*", lambda it: it.startswith(start)),
        (f"{key}{sign}{quoted(low)}", lambda it: read(it) is not None and SIGNS[sign](read(it), bound)),
        (f"{key}={quoted(low)}..{quoted(high)}", lambda it: read(it) is not None and first <= read(it) <= end),
    ][kind]
    return text, lambda tags: key in tags and test(tags[key])


def some_query(depth):
    kind = random.randrange(7 if depth else 1)
    if kind < 2:
        return some_condition()
    (left, first), (right, second) = some_query(depth - 1), some_query(depth - 1)
    if kind == 2:
        return f"not {left}", lambda tags: not first(tags)
    if kind < 5:
        return f"({left} and {right})", lambda tags: first(tags) and second(tags)
    return f"({left} or {right})", lambda tags: first(tags) or second(tags)


def retag(path):
    for key in random.sample(KEYS, random.randrange(5)):
        if random.random() < 0.85:
            os.setxattr(path, f"user.tag.{key}", some_value(key).encode())
        elif f"user.tag.{key}" in os.listxattr(path):
            os.removexattr(path, f"user.tag.{key}")


def walk(uid):
    """All that a user can read the tags of, by inode."""
    files = {}
    for top, dirs, others in os.walk(A):
        # Each directory on a path costs requests, and the walks are most of the test's time.
        with contextlib.chdir(top), user(uid):
            for name in dirs + others:
                if os.access(path := f"{top}/{name}", os.R_OK) and "churn" not in path:
                    keys = [key for key in os.listxattr(name) if key.startswith("user.tag.")]
                    tags = {key[len("user.tag.") :]: os.getxattr(name, key).decode() for key in keys}
                    found = os.stat(name)
                    file = files.setdefault(found.st_ino, File([], tags, stat.S_ISREG(found.st_mode)))
                    file.paths.append(os.path.relpath(path, A))
    return files


def ask(uid, *arguments):
    while (done := subprocess.run(["./shoal", *arguments, "--json"], user=uid, stdout=subprocess.PIPE)).returncode == 75:
        pass
    same((arguments, done.returncode), (arguments, 0))
    return [json.loads(line) for line in done.stdout.splitlines()]


def check_queries(mount, uid, count):
    files, hits = walk(uid), 0
    for _ in range(count):
        (text, holds), under = some_query(3), random.choice([None, None, *DIRECTORIES[:4]])
        found = ask(uid, "search", mount, "--query", text, *(["--under", under] if under else []))
        found = [hit for hit in found if "churn" not in hit["path"]]
        names = lambda file: [path for path in file.paths if not under or path.startswith(f"{under}/")]  # noqa: E731
        counts = lambda file: file.is_regular or any(key in text for key in file.tags)  # noqa: E731
        expected = [ino for ino, file in sorted(files.items()) if holds(file.tags) and names(file) and counts(file)]
        same((text, under, [hit["inode"] for hit in found]), (text, under, expected))
        assert all(hit["path"] in names(files[hit["inode"]]) for hit in found), (text, under)
        hits += len(found)
    return hits


def check_counts(mount, uid):
    tags = [tag for file in walk(uid).values() for tag in file.tags.items()]
    listed = lambda field, *key: sorted((row[field], row["files"]) for row in ask(uid, "tags", mount, *key))  # noqa: E731
    same([row for row in listed("key") if row[0] != "other"], sorted(collections.Counter(key for key, _ in tags).items()))
    for key in KEYS:
        same(listed("value", key), sorted(collections.Counter(value for its, value in tags if its == key).items()))


def churn():
    """Keeps every tier compacting, and so the blocks that searches read being freed and reused."""
    write(f"{M[2]}/churn")
    for count in range(10**9):
        os.setxattr(f"{M[2]}/churn", "user.tag.other", b"%d" % count)
        os.fsync(root := os.open(M[2], os.O_RDONLY)), os.close(root)


def random_queries_match_a_walk_while_the_index_is_compacted():
    random.seed(seed := int(os.environ.get("SHOAL_SEED", 1))), print("seed", seed)
    shutil.copy(shutil.which("shoal"), ".")
    for name in DIRECTORIES:
        os.mkdir(f"{A}/{name}", 0o700 if name == "shut" else 0o755), retag(f"{A}/{name}")
    paths = [f"{A}/{random.choice(DIRECTORIES)}/f{i}" for i in range(600)]
    for i, path in enumerate(paths):
        write(path), os.chmod(path, 0o600 if i % 10 == 0 else 0o644)
        # So that its tags don't fit its inode.
        i % 7 or os.setxattr(path, "user.filler", bytes(490))
        i % 20 or os.link(path, f"{A}/{random.choice(DIRECTORIES)}/link{i}")
        retag(path)

    churner, hits, slices = Child(churn), 0, status()["marks"].get("compaction_slice", 0)
    for _ in range(5):
        for path in random.sample(paths, 100):
            retag(path)
        os.unlink(paths.pop())
        hits += check_queries(A, 0, 20) + check_queries(A, ANN, 5)
        retag(random.choice(paths)), check_counts(A, 0)
        os.fsync(os.open(A, os.O_RDONLY))
        hits += check_queries(B, 0, 20) + check_queries(B, ANN, 10)
        check_counts(B, ANN)
    churner.kill()
    assert hits > 5000 and status()["marks"]["compaction_slice"] > slices + 20
