#!/usr/bin/env python3
"""Times `shoal changes` and `shoal backup` on a volume that `shoal bench fill --dir D` has made. Run it as root.

    bench/changes.py D few many follow backup
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time

from snapshots import SHOAL, spread, timed


def output(*command: object) -> list[bytes]:
    return subprocess.check_output([SHOAL, *map(str, command)]).splitlines()


def retag(mount: str, paths: list[bytes]) -> None:
    manifest = b"path,checked\n" + b"".join(b"%s,%d\n" % (path, time.time()) for path in paths)
    subprocess.run([SHOAL, "tag", "import", mount, "/dev/stdin"], input=manifest, check=True, stdout=subprocess.DEVNULL)


def listings(what: str, mount: str, expected: list[bytes]) -> None:
    seconds = []
    for _ in range(3):
        began = time.monotonic()
        lines = output("changes", mount, "--since", "bench", "--json")
        seconds.append(time.monotonic() - began)
        assert sorted(json.loads(line)["path"].encode() for line in lines) == sorted(expected)
    spread(f"{len(expected)} {what}", seconds)


def scattered(writer: str, reader: str, count: int) -> None:
    """They are drawn from an instrument's files, which are all over the volume."""
    counts = map(json.loads, output("tags", writer, "instrument", "--json"))
    _, instrument = min((it["files"], it["value"]) for it in counts if it["files"] >= count)
    paths = output("search", writer, f"instrument={instrument}")
    paths = [paths[at] for at in sorted(random.sample(range(len(paths)), count))]
    retag(writer, paths)
    listings("scattered changes, at once", reader, paths)
    time.sleep(10)
    listings("scattered changes, 10 s later", reader, paths)


def follow(writer: str, reader: str) -> None:
    command, top = [SHOAL, "changes", reader, "--since", "bench", "--follow", "--json", "wanted=yes"], tempfile.mkdtemp(dir=writer)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        assert follower.stdout
        for is_synced in True, False:
            seconds = []
            for _ in range(20):
                time.sleep(random.random())
                file, path = tempfile.mkstemp(dir=top)
                os.setxattr(file, "user.tag.wanted", b"yes")
                began = time.monotonic()
                if is_synced:
                    os.fsync(file)
                os.close(file)
                assert path.endswith(json.loads(follower.stdout.readline())["path"])
                seconds.append(time.monotonic() - began)
            spread(f"a follower hears of a match, {'synced' if is_synced else 'not synced'}", seconds)
        follower.kill()


def backup(writer: str, reader: str) -> None:
    top = tempfile.mkdtemp(dir=writer)
    make = "head -c 1G /dev/urandom > large; for d in $(seq 50); do mkdir $d; seq 1000 | split -l 1 -a 3 - $d/; done"
    timed(SHOAL, "run", "--", "sh", "-ec", f"cd $0; {make}", top)
    retag(top, output("search", top, "@type=f"))
    source = top.replace(writer, reader)
    with tempfile.TemporaryDirectory() as dest:
        commands = {
            "backup": [SHOAL, "backup", source, f"{dest}/a"],
            "backup --quick --jobs 1": [SHOAL, "backup", "--quick", "--jobs", 1, source, f"{dest}/b"],
            "rsync -aHAX": ["sh", "-ec", "rsync -aHAX --delete $0/ $1; sync -f $1", source, f"{dest}/c"],
        }
        for what, change in {"50,000 files and 1 GiB": ":", "no change": ":", "1,000 changes and 2 moves": "mv 1 one; mv large one; touch 2/*"}.items():
            timed("sh", "-ec", f"cd $0; {change}", top)
            print(f"{what}:", "; ".join(f"{name} {timed(*command):.2f} s" for name, command in commands.items()))
        timed("diff", "-r", f"{dest}/a", f"{dest}/c")
    timed("rm", f"{top}/one/large")


def main() -> None:
    jobs = {"few": lambda *mounts: scattered(*mounts, 1000), "many": lambda *mounts: scattered(*mounts, 10**6), "follow": follow, "backup": backup}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=os.path.abspath)
    parser.add_argument("jobs", nargs="+", choices=jobs)
    given = parser.parse_args()
    writer, reader = (f"{given.dir}/mnt/{node}" for node in range(2))
    timed(SHOAL, "up", "--dir", given.dir, "--nodes", 2)
    try:
        for job in given.jobs:
            timed(SHOAL, "snapshot", "create", writer, "bench")
            try:
                jobs[job](writer, reader)
            finally:
                timed(SHOAL, "snapshot", "delete", writer, "bench")
    finally:
        timed(SHOAL, "down", "--dir", given.dir)


if __name__ == "__main__":
    main()
