"""`shoal du`."""

import contextlib
import json
import os
import random
import shutil
import subprocess

from cluster import M, kill_leader, on_every_node, same, setfacl, shoal, write
from snapshots import refused, sh

A, B = M[:2]


def find(top, **how):
    """Each owner's files, directories and bytes."""
    command = ["find", top, "-xdev", "-printf", "%D %i %U %y %s\n"]
    found, device = {}, str(os.stat(top).st_dev)
    for line in set(subprocess.run(command, capture_output=True, text=True, check=False, **how).stdout.splitlines()):
        on, _, uid, kind, size = line.split()
        if on == device:
            more = (0, 1, 0) if kind == "d" else (1, 0, int(size))
            found[int(uid)] = tuple(map(sum, zip(found.get(int(uid), (0, 0, 0)), more, strict=True)))
    return found


def du(top, **how):
    def lines(*flags):
        command = ["./shoal", "du", top, "--json", *flags]
        return map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True, **how).stdout.splitlines())

    found = {it["uid"]: (it["files"], it["directories"], it["bytes"]) for it in lines("--by", "user")}
    same(list(lines()), [dict(zip(["files", "directories", "bytes"], map(sum, zip(*found.values(), strict=True)), strict=True))])
    return found


def as_user(uid):
    return {"user": uid, "group": uid, "extra_groups": []}


def churn(node, seed, steps=1500):
    draw = random.Random(seed * 100 + node)

    def path():
        return "/".join([M[node], draw.choice("xyz"), *(draw.choice("abc") for _ in range(draw.randint(1, 3)))])

    deeds = [
        lambda: os.mkdir(path()),
        lambda: os.rmdir(path()),
        lambda: os.rename(path(), path()),
        lambda: os.lchown(path() + draw.choice(["", "0"]), draw.randrange(4), 0),
        lambda: write(path() + draw.choice("012"), bytes(draw.randrange(9000))),
        lambda: os.symlink("t" * draw.randrange(1, 99), path() + "s"),
        lambda: os.truncate(path() + "1", draw.randrange(1 << 30)),
        lambda: os.link(path() + draw.choice("012"), path() + draw.choice("0123")),
        lambda: os.rename(path() + draw.choice("0123"), path() + draw.choice("012")),
        lambda: os.unlink(path() + draw.choice("0123s")),
    ]
    for _ in range(steps):
        with contextlib.suppress(OSError):
            draw.choice(deeds)()


def du_equals_find_under_churn_and_after_a_failover():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir x y z; for n in 1 2 3; do truncate -s 7E z/huge$n; done; mkfifo x/pipe")
    write(f"{A}/x/open", bytes(5000))
    with open(f"{A}/x/open"), open(os.open(f"{B}/y", os.O_TMPFILE | os.O_WRONLY), "wb"):
        os.unlink(f"{B}/x/open")
        for seed, first in enumerate(["", "x"]):
            on_every_node(lambda node, seed=seed: churn(node, seed))
            if seed:
                kill_leader()
            # `du` goes first, while no node has committed its last changes.
            for top in first, "", "y", "z":
                same(du(f"{B}/{top}"), find(f"{A}/{top}"))
    shoal("snapshot", "create", A, "then")
    before = du(f"{A}/x")
    assert sum(files for files, *_ in before.values()) > 20
    shutil.rmtree(f"{A}/x")
    same(du(f"{B}/.snapshots/then/x"), before)
    same(du(A), find(B))
    refused(1, "No such file", "du", f"{A}/x")
    refused(1, "Not a directory", "du", f"{A}/z/huge1")
    refused(1, "not a directory of a Shoal mount", "du", ".")
    refused(2, "user", "du", A, "--by", "colour")


def du_shows_a_user_only_what_find_does():
    shutil.copy(shutil.which("shoal"), "shoal")
    modes = {"open": 0o755, "shut": 0o700, "blind": 0o711, "allowed": 0o700, "denied": 0o755, "long": 0o755, "covered": 0o755}
    for place, (name, mode) in enumerate(modes.items()):
        os.makedirs(f"{A}/top/{name}/inner")
        write(f"{A}/top/{name}/inner/file", bytes(1 << place))
        os.chmod(f"{A}/top/{name}/inner/file", 0o600)
        os.chmod(f"{A}/top/{name}", mode)
    os.link(f"{A}/top/blind/inner/file", f"{A}/top/open/link")
    os.chown(f"{A}/top/shut/inner/file", 1000, 0)
    setfacl("-m", "u:1000:rx", f"{A}/top/allowed")
    setfacl("-m", "u:1000:-", f"{A}/top/denied")
    setfacl("-m", ",".join(f"u:{uid}:-" for uid in range(501, 1001)), f"{A}/top/long")
    same(du(B, **as_user(1000)), {0: (4, 12, 77)})
    for _ in "bare", "covered":
        for top in B, f"{B}/top":
            for uid in 1000, 1001:
                same(du(top, **as_user(uid)), find(top, **as_user(uid)))
        sh(f"mount -t tmpfs mask {B}/top/covered")
    sh(f"umount {B}/top/covered {B}/top/covered")
    refused(1, "Permission denied", "du", f"{B}/top/shut", **as_user(1000))
