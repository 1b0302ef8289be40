"""`shoal snapshot`, and what programs see under `.snapshots`."""

import fcntl
import itertools
import json
import mmap
import os
import shutil
import signal
import subprocess

from cluster import Child, M, MiB, eventually, fails, free_bytes, kill_leader, read, same, setfacl, shoal, user, write

A, B = M[:2]


def sh(command):
    return subprocess.run(["bash", "-ec", command], check=True, stdout=subprocess.PIPE, text=True).stdout


def listed(mount=B):
    return {it["name"]: it for it in map(json.loads, shoal("snapshot", "list", mount, "--json").splitlines())}


def refused(code, words, *arguments, **how):
    ran = subprocess.run(["./shoal", *arguments], capture_output=True, text=True, check=False, **how)
    same((ran.returncode, ran.stdout, ran.stderr.count("\n")), (code, "", 1))
    assert words in ran.stderr, ran.stderr


def describe(top):
    return sh(
        f"cd {top}; find . -printf '%p %y %m %U %G %n %T@ %l\\n' | sort; "
        "find . -type f | sort | xargs md5sum; find . ! -type l | sort | xargs getfattr -dm-"
    )


def a_deleted_tree_is_browsed_searched_and_restored_on_another_node():
    data = os.urandom(3 * MiB + 5)
    os.makedirs(f"{A}/tree/many")
    write(f"{A}/tree/large", data)
    for i in range(300):
        write(f"{A}/tree/many/{i}", b"%d" % i)
        os.setxattr(f"{A}/tree/many/{i}", "user.tag.digit", b"%d" % (i % 10))
    sh(f"cd {A}/tree; ln large link; ln -s large soft; mkfifo pipe; cp /bin/echo .; truncate -s 9M holes; echo x >> holes")
    setfacl("-m", "u:1001:r", f"{A}/tree/large")
    before, hits = describe(f"{A}/tree"), sorted(shoal("search", A, "digit=3").split())
    shoal("snapshot", "create", f"{A}/tree", "noon é")
    old = f"{B}/.snapshots/noon é"
    assert not os.path.samefile(f"{old}/tree/large", f"{B}/tree/large")
    shutil.rmtree(f"{A}/tree")
    kill_leader()

    same((os.listdir(B), os.listdir(f"{B}/.snapshots"), os.listdir(old)), ([], ["noon é"], ["tree"]))
    same((sorted(shoal("search", old, "digit=3").split()), shoal("search", B, "digit=3")), (hits, ""))
    same(shoal("search", f"{old}/tree/many", "digit>=8", "--count"), "60\n")
    same(sorted(map(int, shoal("search", old, "digit=3", "--inodes").split())), sorted(os.stat(f"{old}/{it}").st_ino for it in hits))
    assert "300" in shoal("tags", old)
    assert all(entry.inode() == entry.stat().st_ino for entry in os.scandir(f"{old}/tree/many"))
    with open(f"{old}/tree/large", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.lockf(file, fcntl.LOCK_SH)
        assert mapped[:] == data
    same(sh(f"cd '{old}/tree/many'; ../echo runs; /bin/pwd"), f"runs\n{old}/tree/many\n")
    for run, copy in ("", "restored"), ("shoal run --", "faster"):
        sh(f"{run} cp -a '{old}/tree' {B}/{copy}")
        same(describe(f"{A}/{copy}"), before)

    # The name goes at once on every node, and can be used again.
    with open(f"{old}/tree/many/5", "rb") as file:
        shoal("snapshot", "delete", A, "noon é")
        assert not os.path.exists(f"{old}/tree/large") and not listed()
        shoal("snapshot", "create", A, "noon é")
        same(sorted(os.listdir(old)), ["faster", "restored"])
        with fails("ESTALE"):
            os.getxattr(file.fileno(), "user.tag.digit")


def it_holds_what_no_node_had_synced_and_a_renamed_file_once():
    def to_and_fro():
        while True:
            os.rename(f"{B}/here/token", f"{B}/there/token")
            os.rename(f"{B}/there/token", f"{B}/here/token")

    sh(f"cd {B}; mkdir here there ring; touch here/token; head -c 8192 /dev/zero > mapped")
    renamer = Child(to_and_fro)
    script = f"while read name; do echo $name > {B}/ring/$name; echo; done"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    # Both start first: a process that ends closes our descriptors, which has their stores written back.
    with (
        subprocess.Popen(["shoal", "run", "--", "bash", "-c", script], **pipes) as program,
        subprocess.Popen(["bash", "-c", f"while read name; do shoal snapshot create {A} $name; echo $?; done"], **pipes) as maker,
        open(f"{B}/mapped", "r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapped,
        open(f"{B}/log", "ab", buffering=0) as log,
    ):
        for turn in range(1, 9):
            program.stdin.write(b"%d\n" % turn)
            program.stdout.readline()
            mapped[5000] = turn
            log.write(b"x")
            maker.stdin.write(b"%d\n" % turn)
            same(maker.stdout.readline(), b"0\n")
    renamer.kill()
    for turn in range(1, 9):
        old = f"{A}/.snapshots/{turn}"
        same((read(f"{old}/mapped")[5000], len(read(f"{old}/log")), len(os.listdir(f"{old}/ring"))), (turn, turn, turn))
        same(os.listdir(f"{old}/here") + os.listdir(f"{old}/there"), ["token"])


def nothing_changes_it_and_it_has_the_permissions_of_its_time():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir -m 700 closed; mkdir empty; touch closed/file open secret listed; chmod 600 secret listed")
    sh(f"cd {A}; setfattr -n user.tag.k -v v closed/file open secret listed; setfacl -m u:1001:r listed")
    shoal("snapshot", "create", A, "s")
    sh(f"cd {A}; chmod 755 closed secret; chmod 600 open; setfacl -b listed")
    old = f"{B}/.snapshots/s"
    before = describe(old)
    with user(1001):
        same([read(f"{old}/open"), read(f"{old}/listed")], [b"", b""])
        for name in "secret", "closed/file":
            with fails("EACCES"):
                read(f"{old}/{name}")
    search = f"setpriv --reuid 1001 --regid 1001 --clear-groups ./shoal search {old} k=v | sort"
    same(sh(search).split(), ["listed", "open"])
    same(sh(f"unshare -m sh -c 'mount --bind /dev/null {old}/open; {search}'").split(), ["listed"])

    for change in [
        lambda: write(f"{old}/open"),
        lambda: write(f"{old}/new"),
        lambda: os.open(f"{old}/open", os.O_RDWR),
        lambda: os.truncate(f"{old}/open", 9),
        lambda: os.chmod(f"{old}/open", 0o777),
        lambda: os.utime(f"{old}/open"),
        lambda: os.setxattr(f"{old}/open", "user.tag.k", b"w"),
        lambda: os.removexattr(f"{old}/open", "user.tag.k"),
        lambda: os.unlink(f"{old}/open"),
        lambda: os.rmdir(f"{old}/empty"),
        lambda: os.symlink("open", f"{old}/new"),
        lambda: os.rename(f"{old}/open", f"{B}/out"),
        lambda: os.rename(f"{B}/open", f"{old}/in"),
        lambda: os.link(f"{B}/open", f"{old}/in"),
        lambda: os.mkdir(f"{B}/.snapshots/new"),
        lambda: os.rmdir(old),
        lambda: os.rmdir(f"{B}/.snapshots"),
        lambda: os.rename(f"{B}/.snapshots", f"{B}/other"),
        lambda: os.rename(f"{B}/empty", f"{B}/.snapshots"),
    ]:
        with fails("EROFS"):
            change()
    with fails("EXDEV"):
        os.link(f"{old}/open", f"{B}/out")
    sh(f"cd {A}; ! shoal run -- bash -c ': > 1; : > 2; : > 3; : > .snapshots'")
    assert ".snapshots" not in os.listdir(B)

    assert "Read-only" in sh(f"! shoal tag set k=w {old}/open 2>&1")
    refused(1, "only root", "snapshot", "create", B, "mine", user=1001)
    refused(1, "only root", "snapshot", "delete", B, "s", user=1001)
    assert "only root" in sh(f"! setpriv --bounding-set -sys_admin shoal snapshot delete {B} s 2>&1")
    refused(1, "exists already", "snapshot", "create", B, "s")
    refused(1, "no snapshot named", "snapshot", "delete", B, "t")
    refused(1, "not a directory of a Shoal mount", "snapshot", "list", "/")
    for name in "", ".", "..", "a/b", "a\nb", "x" * 256, "x" * 20_000, b"\xff":
        refused(2, "shoal: ", "snapshot", "create", B, name)
    same((list(listed()), describe(old)), (["s"], before))


def held_space_shows_and_a_full_volume_goes_on_once_one_is_deleted():
    data, empty = os.urandom(MiB), free_bytes(B)
    for i in range(30):
        write(f"{A}/{i}", data)
    shoal("snapshot", "create", A, "first")
    sh(f"rm {A}/*")
    eventually(lambda: listed()["first"]["held_bytes"] >= 30 * MiB)
    assert free_bytes(B) < empty - 30 * MiB
    with fails("ENOSPC"):
        for i in itertools.count():
            write(f"{B}/{i}", data)
    assert read(f"{B}/.snapshots/first/29") == data
    shoal("snapshot", "delete", A, "first")
    assert free_bytes(B) > 28 * MiB
    write(f"{B}/more", data * 25)


def a_full_volume_loses_no_store_to_a_page_that_a_snapshot_has():
    def store(mapped, done):
        """Until a fault is refused."""
        for page in range(len(mapped) // 4096):
            mapped[page * 4096] = 1
            done[0] = page + 1

    write(f"{A}/file", bytes([2]) * 24 * MiB)
    done = memoryview(mmap.mmap(-1, 8)).cast("q")
    with open(f"{A}/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        same(set(mapped[::4096]), {2})
        shoal("snapshot", "create", B, "before")
        with fails("ENOSPC"):
            for i in itertools.count():
                write(f"{B}/{i}", bytes(MiB))
        os.unlink(f"{B}/0"), os.unlink(f"{B}/1")
        eventually(lambda: free_bytes(A) > MiB)
        same(os.waitstatus_to_exitcode(os.waitpid(Child(store, mapped, done).pid, 0)[1]), -signal.SIGBUS)
        os.fsync(file.fileno())
    assert done[0] > 0
    same(set(read(f"{B}/file")[: done[0] * 4096 : 4096]), {1})
    same(set(read(f"{B}/.snapshots/before/file")), {2})


def a_schedule_and_many_long_names_are_listed_and_outlast_a_restart():
    names = [f"{i:0255}" for i in range(60)]
    for name in names:
        write(f"{A}/file", name.encode())
        shoal("snapshot", "create", A, name)
    scheduled = lambda: [name for name in listed() if name.startswith("1s-")]
    oldest = eventually(scheduled)[0]
    eventually(lambda: oldest not in (now := scheduled()) and len(now) == 2)
    shoal("down", "--dir", "D")
    assert json.loads(shoal("check", "--dir", "D", "--snapshots", "--json"))["snapshots"] >= 62
    shoal("up", "--dir", "D", "--nodes", "2")
    for found in listed(), os.listdir(f"{B}/.snapshots"):
        same([name for name in found if len(name) == 255], names)
    same([read(f"{B}/.snapshots/{name}/file").decode() for name in names], names)
