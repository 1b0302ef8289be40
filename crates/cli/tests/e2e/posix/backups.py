"""`shoal backup`."""

import fcntl
import json
import os
import shutil
import stat
import subprocess

from cluster import M, MiB, eventually, kill_leader, same, shoal, write
from histories import chance, churn, differences, picture, rewrite_unnoticed
from snapshots import listed, refused, sh

A, B = M[:2]
#: Each call by which a backup changes anything, with about how many a run makes.
CALLS = {"rename": 16, "unlink": 12, "rmdir": 3, "mkdir": 12, "mknodat": 8, "linkat": 4, "pwrite64": 6, "chown": 20, "setxattr": 6, "utimensat": 20, "syncfs": 2, "fsetxattr": 9, "ioctl": 16}


def backup(*options, source=B, dest="copy"):
    done = json.loads(shoal("backup", source, dest, "--json", *options))
    check(done["snapshot"], source, dest)
    return done["files"], done["bytes"]


def check(snapshot, source=B, dest="copy"):
    def linked(top):
        first = {}
        return {path: (first.setdefault(inode, path), it) for path, (inode, it) in picture(top).items()}

    same(differences(linked(dest), linked(source.replace(B, f"{A}/.snapshots/{snapshot}"))), {})


def traced(call, injection, dest="copy"):
    return ["strace", "-f", "-o", "trace", "-e", f"trace={call}", "-e", f"inject={call}:{injection}", "shoal", "backup", B, dest, "--json", "-j1"]


def a_backup_equals_its_snapshot_wherever_earlier_runs_were_killed():
    rng, killed = chance(), set()
    for number in range(10):
        churn(M, rng, 40)
        if number % 5 == 4:
            shutil.rmtree("copy")
            shoal("snapshot", "delete", A, *listed())
        for call in rng.sample(list(CALLS), 4):
            ran = subprocess.run(traced(call, f"signal=KILL:when={rng.randint(1, CALLS[call])}"), stdout=subprocess.PIPE, check=False)
            if ran.returncode == 0:
                check(json.loads(ran.stdout)["snapshot"])
            else:
                same(ran.returncode, -9)
                killed.add(call)
            churn(M, rng, 20 if ran.returncode == 0 else 5)
        backup()
        same(len(listed()), 1)
    assert len(killed) >= 6, killed


def only_what_changed_is_copied_across_a_failover_and_after_an_interruption():
    sh(f"cd {A}; mkdir -p top/dir other; cd top; seq 200 | split -l 1 - dir/; ln dir/aa ../other; truncate -s 64M holes; echo >> holes")
    write(f"{A}/top/large", os.urandom(4 * MiB))
    part = {"source": f"{B}/top", "dest": "part"}
    same(backup(**part)[0], 202)
    assert os.stat("part/holes").st_blocks < 100
    same(backup(**part), (0, 0))
    sh(f"cd {A}/top; mv dir moved; mv large moved; ln moved/large link; chmod 600 link; setfattr -n user.tag.k -v v link")
    sh(f"cd {A}; mv top renamed")
    part["source"] = f"{B}/renamed"
    same(backup("--quick", **part), (0, 0))
    sh(f"cd {A}/renamed; touch -r moved ../time; rm moved/ab; touch -r ../time moved")
    same(backup(**part), (0, 0))
    for is_snapshot_kept in True, False:
        rewrite_unnoticed(f"{A}/renamed/link", os.urandom(9))
        if not is_snapshot_kept:
            shoal("snapshot", "delete", A, *listed())
            os.unlink(f"{A}/renamed/moved/ac")
        same(backup(**part), (1, 4 * MiB))

    same(subprocess.run(traced("mknodat", "signal=KILL:when=151"), check=False).returncode, -9)
    # As a loss of power may leave a file that was not yet on the disk.
    rewrite_unnoticed("copy/renamed/moved/ad", b"\0")
    with subprocess.Popen(traced("mknodat", "delay_enter=60ms"), stdout=subprocess.PIPE) as running:
        eventually(lambda: int(sh("find copy -type f 2> /dev/null | wc -l")) > 150)
        kill_leader()
        done = json.loads(running.communicate()[0])
    same(done["files"], 52)
    check(done["snapshot"])


def a_destination_with_anything_else_is_refused_and_a_failure_is_never_success():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir dir; echo data > dir/file; echo more > dir/other")
    sh("mkdir mine; echo precious > mine/file")
    before = picture("mine")
    for options in [], ["--repair"]:
        refused(1, "neither empty nor", "backup", B, "mine", *options)
    refused(1, "Not a directory", "backup", B, "mine/file")
    refused(1, "not a directory of a Shoal mount", "backup", "mine", "copy")
    refused(1, "can't be on the volume", "backup", B, f"{B}/inside")
    refused(1, "can't be on the volume", "backup", B, f"{A}/inside")
    refused(1, "only root", "backup", B, "copy", user=1001)
    same((picture("mine"), listed(), os.listdir(A), os.path.exists("copy")), (before, {}, ["dir"], False))

    backup()
    refused(1, "another volume or directory", "backup", f"{B}/dir", "copy")
    refused(1, "live directory", "backup", f"{B}/.snapshots/{next(iter(listed()))}", "new")
    lock = os.open("copy", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    refused(75, "another backup", "backup", B, "copy")
    os.close(lock)
    for named, meddle in {
        "dir/stray": lambda: write("copy/dir/stray"),
        "dir/file": lambda: rewrite_unnoticed("copy/dir/file", b"x"),
        "dir/other": lambda: os.unlink("copy/dir/other"),
        "dir": lambda: sh("rm -r copy/dir; ln -s ../mine copy/dir"),
    }.items():
        meddle()
        refused(1, f"{named}: something other", "backup", B, "copy")
        if named == "dir":
            write(f"{A}/dir/file", b"new")
            refused(1, "incomplete", "backup", B, "copy", "--quick")
        backup("--repair")
    same(picture("mine"), before)

    for call, error in ("pwrite64", "ENOSPC"), ("setxattr", "ENOSPC"), ("syncfs", "EIO"):
        sh(f"cd {A}; echo {call} > dir/file; setfattr -n user.tag.k -v {call} dir/file")
        ran = subprocess.run(traced(call, f"error={error}"), stdout=subprocess.PIPE, check=False)
        same((ran.returncode, ran.stdout), (1, b""))
        backup()

    # Deeper than the longest path that the kernel takes.
    sh(f"cd {A}; for _ in $(seq 20); do mkdir {'d' * 250}; cd {'d' * 250}; done; echo deep > bottom")
    shoal("backup", B, "copy")
    same(sh("find copy -name bottom -printf '%d %s'"), "21 5")


def back_up_beside_exceptions(make):
    """Nobody removes the strays, so each run has exceptions, which the moves carry about."""
    sh(f"truncate -s 400M image; {make} image; mkdir disk; device=$(losetup --find --show image); mount $device disk; losetup -d $device")
    rng, dest, strays = chance(), "disk/copy", set()

    def change(steps):
        churn(M, rng, steps)
        # XFS takes no target of over 1 KiB.
        sh(f"find {A} -lname 'nowhere/nowhere/*' -delete")

    try:
        change(60)
        backup(dest=dest)
        for number in range(8):
            directories = [path for path, (_, it) in picture(dest).items() if stat.S_ISDIR(it["mode"]) and not path.startswith(b".shoal")]
            strays.add(b"stray-%d" % number)
            write(b"disk/copy/%s/stray-%d" % (rng.choice(directories), number), b"the only copy")
            change(30)
            call = rng.choice(["rename", "unlink", "mkdir", "mknodat", "pwrite64", "chown"])
            subprocess.run(traced(call, f"error=EIO:when={rng.randint(3, 6)}+5", dest), check=False)
            call = rng.choice(list(CALLS))
            subprocess.run(traced(call, f"signal=KILL:when={rng.randint(1, CALLS[call])}", dest), check=False)
            change(20)
            ran = subprocess.run(["shoal", "backup", B, dest], capture_output=True, check=False)
            found = {path: it for path, (_, it) in picture(dest).items()}
            same(strays - {os.path.basename(path) for path in found}, set())
            names = [path.split(b"/")[0 if path.startswith(b".shoal") else -1] for path in found if b"stray" in path]
            same((ran.returncode, [name for name in names if name not in ran.stderr]), (1, []))

            # Only a directory that holds a stray may stand in an original's way.
            expected = {path: it for path, (_, it) in picture(f"{A}/.snapshots/{next(iter(listed()))}").items()}
            for path in differences(found, expected).keys() & expected.keys():
                assert not stat.S_ISDIR(expected[path]["mode"]), (path, found.get(path), expected[path], ran.stderr)
                assert any(other.startswith(path + b"/") and b"stray" in other for other in found), (path, ran.stderr)
        sh(f"find {dest} -name 'stray-*' -delete; rm -rf {dest}/.shoal-kept-*")
        backup(dest=dest)
    finally:
        sh("umount disk")


def strays_and_failures_hold_up_no_other_file_on_ext4():
    back_up_beside_exceptions("mkfs.ext4 -q -b 4096")


def strays_and_failures_hold_up_no_other_file_on_xfs():
    back_up_beside_exceptions("mkfs.xfs -q")


def strays_and_failures_hold_up_no_other_file_on_btrfs():
    back_up_beside_exceptions("mkfs.btrfs -q")


def deletions_make_room_on_a_full_destination():
    sh("truncate -s 32M image; mkfs.ext4 -q image; mkdir disk; device=$(losetup --find --show image); mount $device disk; losetup -d $device")
    try:
        for name in "first", "second":
            sh(f"rm -f {A}/*")
            write(f"{A}/{name}", os.urandom(18 * MiB))
            backup(dest="disk/copy")
    finally:
        sh("umount disk")
