"""`shoal quota`, and what programs meet of it."""

import json
import mmap
import os
import shutil
import subprocess

from cluster import Child, M, MiB, eventually, fails, fallocate, kill_leader, read, same, shoal, user, write
from snapshots import refused, sh
from totals import as_user, churn, du, find

A, B = M[:2]


def listed(mount=B, **how):
    lines = subprocess.run(["./shoal", "quota", "list", mount, "--json"], stdout=subprocess.PIPE, check=True, **how).stdout
    return {it.get("tree", it.get("uid")): (it["files"], it["bytes"]) for it in map(json.loads, lines.splitlines())}


def can_write(path):
    return subprocess.run(["sh", "-c", 'echo >> "$0"', path], stderr=subprocess.DEVNULL, check=False).returncode == 0


def a_tree_is_limited_on_every_node_by_every_way_in():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir -p tree/inner out/dir; echo x > out/file; truncate -s 1M tree/mapped")
    shoal("quota", "set", "--tree", "tree", "--bytes", "4M", A)
    shoal("quota", "set", "--tree", "inner", "--files", "9", f"{A}/tree")
    df = os.statvfs(f"{B}/tree/inner")
    same((df.f_blocks * df.f_frsize, df.f_bavail * df.f_frsize, df.f_files, df.f_ffree), (4 * MiB, 3 * MiB, 9, 9))
    assert os.statvfs(f"{B}/out").f_blocks > 1 << 20
    with open(f"{B}/tree/inner/big", "wb", buffering=0) as big, open(f"{A}/tree/mapped", "r+b", buffering=0) as mapped:
        for grow in lambda: big.truncate(9 * MiB), lambda: fallocate(big.fileno(), 0, 0, 9 * MiB):
            with fails("EDQUOT"):
                grow()
        with fails("EDQUOT"):
            big.writelines([bytes(MiB // 4)] * 99)
        kill_leader()
        same(listed(A), {"tree": (2, 4 * MiB), "tree/inner": (1, 3 * MiB)})
        # A store changes no size, so it is never refused or lost.
        with mmap.mmap(mapped.fileno(), MiB) as pages:
            pages[-5:] = b"store"
            for deed in [
                lambda: os.pwrite(mapped.fileno(), b"x", MiB),
                lambda: pages.resize(MiB + 1),
                lambda: write(f"{A}/tree/new"),
                lambda: os.mkdir(f"{A}/tree/new"),
                lambda: os.open(f"{A}/tree", os.O_TMPFILE | os.O_WRONLY),
                lambda: os.link(f"{A}/out/file", f"{A}/tree/new"),
                lambda: os.rename(f"{A}/out/file", f"{A}/tree/inner/new"),
                lambda: os.rename(f"{A}/out/dir", f"{A}/tree/new"),
            ]:
                with fails("EDQUOT"):
                    deed()
            pages.flush()
        same(read(f"{B}/tree/mapped")[MiB - 5 :], b"store")
        os.pwrite(big.fileno(), b"in place", 0)
        os.rename(f"{A}/tree/inner/big", f"{A}/tree/big")
        shoal("snapshot", "create", A, "full")
        os.unlink(f"{A}/tree/big")
        same((listed()["tree"], du(f"{B}/tree")), ((2, 4 * MiB), {0: (1, 2, MiB)}))
    eventually(lambda: can_write(f"{A}/tree/new") and can_write(f"{B}/tree/new"))
    os.rmdir(f"{A}/tree/inner")
    same(listed(), {"tree": (2, MiB + read(f"{B}/tree/new").count(b"\n"))})
    refused(1, "snapshot", "quota", "set", "--tree", ".snapshots/full/tree", "--files", "1", A)
    refused(1, "No such file", "quota", "set", "--tree", "none", "--files", "1", A)
    refused(1, "Not a directory", "quota", "set", "--tree", "out/file", "--files", "1", A)
    refused(1, "no such quota", "quota", "rm", "--tree", "out", A)
    refused(2, "not a directory of", "quota", "set", "--tree", "..", "--files", "1", A)
    refused(2, "500G", "quota", "set", "--tree", "out", "--bytes", "lots", A)
    refused(2, "required", "quota", "set", "--tree", "out", A)
    shoal("quota", "rm", "--tree", "tree", B)
    write(f"{A}/tree/free", bytes(9 * MiB))
    same(listed(), {})


def a_user_is_limited_and_sees_only_what_it_may():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir -m 777 open; mkdir -m 700 shut; mkdir shut/inner; echo x > gift; touch had; chown 1000 had")
    for whose in "--user=1000", "--user=1001", "--tree=open", "--tree=shut", "--tree=shut/inner":
        shoal("quota", "set", whose, "--files", "20" if "user" in whose else "999", A)
    with user(1000), fails("EDQUOT"):
        for name in range(99):
            write(f"{B}/open/{name}", b"abc")
    same(listed(A, **as_user(1000)), {1000: (20, 57), "open": (19, 57)})
    with user(1000):
        same([os.statvfs(f"{B}/{tree}").f_files == 999 for tree in ("open", "shut")], [True, False])
    same((len(listed()), listed(f"{B}/shut")), (5, {".": (0, 0), "inner": (0, 0)}))
    with fails("EDQUOT"):
        os.chown(f"{A}/gift", 1000, 0)
    os.chown(f"{A}/gift", 1001, 0)
    os.chown(f"{A}/had", 1001, 0)
    with user(1000):
        write(f"{A}/open/again")
    same(listed()[1001], (2, 2))
    # A file with two names leaves a tree with the name that it has there.
    os.link(f"{A}/gift", f"{A}/shut/link")
    same(listed()["shut"], (1, 2))
    for deed in os.link, os.rename:
        with fails("EXDEV"):
            deed(f"{A}/gift", f"{A}/open/link")
    os.rename(f"{A}/gift", f"{A}/shut/inner/gift")
    same((listed()["shut"], listed()["shut/inner"]), ((1, 2), (1, 2)))
    os.rename(f"{A}/shut/inner/gift", f"{A}/gift")
    os.unlink(f"{B}/shut/link")
    same(listed()["shut"], (0, 0))
    refused(1, "only root", "quota", "rm", "--user", "1000", B, **as_user(1000))
    refused(1, "only root", "quota", "set", "--tree", "open", "--files", "none", B, **as_user(1000))
    refused(2, "no such user", "quota", "rm", "--user", "nobody at all", B)


MAKER = """
import itertools, os, sys
for made in itertools.count():
    try:
        fd = os.open(f"{sys.argv[1]}/{made}", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
    except OSError as error:
        print(made, os.strerror(error.errno))
        break
    assert os.write(fd, b"abc") == 3 and made < 20000
    os.close(fd)
"""


def a_program_under_shoal_run_is_refused_and_loses_nothing():
    shutil.copy(shutil.which("shoal"), "shoal")
    os.mkdir(f"{A}/tree")
    shoal("quota", "set", "--tree", "tree", "--files", "4000", B)
    same(shoal("run", "--", "python3", "-c", MAKER, f"{A}/tree"), "4000 Disk quota exceeded\n")
    same((listed(), find(f"{B}/tree")), ({"tree": (4000, 12000)}, {0: (4000, 1, 12000)}))


def trees_that_are_made_and_removed_under_churn_equal_find():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir -p x/full y z; cd x/full; seq 1500 | xargs touch")
    churn(0, 0)
    churners = [Child(churn, node, 1, 4000) for node in range(len(M))]
    for round in range(3):
        for tree in "xy":
            shoal("quota", "set", "--tree", tree, "--files", "99999", M[round])
        os.rename(f"{A}/x/full", f"{A}/z/full")
        os.rename(f"{B}/z/full", f"{B}/x/full")
        if round == 0:
            kill_leader()
        if round < 2:
            shoal("quota", "rm", "--tree", "xy"[round], B)
    for churner in churners:
        churner.result()
    for top in "xyz":
        same(du(f"{B}/{top}"), find(f"{A}/{top}"))
    # A file with names in two trees counts towards only one's quota.
    sh(f"find {A} -type f -links +1 -print0 | xargs -0r rm")
    expected = {top: tuple(map(sum, zip(*find(f"{A}/{top}").values(), strict=True)))[::2] for top in "xy"}
    eventually(lambda: listed() == expected)
