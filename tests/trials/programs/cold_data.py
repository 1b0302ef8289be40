"""See `cold-data-in-s3`. Each case works in a directory of its own, which it is given on both mounts."""

import errno
import json
import mmap
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import s3

import shoal

CLUSTER, GATEWAY = Path(sys.argv[1]), int(sys.argv[2])
A, B, LOCAL = CLUSTER / "mnt/0", CLUSTER / "mnt/1", CLUSTER.parent
SHOAL, MIB = os.environ["SHOAL"], 1 << 20
noise = random.Random(1).randbytes


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def ask(*arguments):
    return json.loads(run(SHOAL, *arguments, "--json"))


def refusal(*arguments, **how):
    ended = subprocess.run([SHOAL, *arguments], check=False, capture_output=True, text=True, **how)
    assert ended.returncode in (1, 2), ended
    return ended.stderr


def offline(directory):
    return sorted(run(SHOAL, "search", directory, "@offline").decode().split())


def put(path, contents):
    with path.open("wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    return contents


def released(path, contents):
    put(path, contents)
    assert ask("release", path) == {"files": 1, "bytes": len(contents), "left": 0}
    return contents


def peek(path):
    """Reads without staging."""
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read()


def by_query(a, b):
    files = {f"small-{n}": noise(2000 + 997 * n) for n in range(40)} | {"large": noise(9 * MIB + 1)}
    for name, contents in files.items():
        (a / name).write_bytes(contents)
    run(SHOAL, "tag", "set", "age=old", *(a / name for name in files))
    put(a / "new", noise(5000))

    def facts():
        return {it.name: (it.stat().st_size, it.stat().st_mtime_ns, it.stat().st_ctime_ns, os.listxattr(it)) for it in b.iterdir()}

    before = facts()
    assert ask("release", a, "--query", "age=old")["files"] == 41
    assert len(s3.names()) == 3, "the small files share an object"
    assert facts() == before and offline(b) == sorted(files)
    assert {(b / name).stat().st_blocks for name in files} == {1}
    assert ask("release", a, "--query", "age=old")["files"] == 0
    assert (b / "large").read_bytes() == files["large"] and "large" not in offline(b)
    assert ask("stage", b)["files"] == 40 and offline(a) == []
    assert "versioning" in refusal("prune", a) and len(s3.names()) == 3
    s3.request("PUT", "?versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
    assert ask("prune", a)["objects"] == 3 and not s3.names()
    assert all((a / name).read_bytes() == contents for name, contents in files.items())


def every_reader(a, b):
    contents = put(a / "f", noise(MIB + 5) + bytes(MIB) + noise(77))
    for path in (a / "f", b / "f"):
        ask("stage", path)
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
            assert ask("release", a / "f")["files"] == 1
            assert os.pread(file.fileno(), 3 * MIB, 1) == contents[1:] and mapped[:] == contents
            assert [os.lseek(file.fileno(), 0, it) for it in (os.SEEK_DATA, os.SEEK_HOLE)] == [0, len(contents)]
            with path.with_name("copy").open("wb") as copy:
                assert os.copy_file_range(file.fileno(), copy.fileno(), len(contents), 0) == len(contents)
            assert (b / "copy").read_bytes() == contents and offline(b) == ["f"]
    for script in ("tar -cS f | tar -xO", "cp --sparse=always f copy && cat copy", '"$SHOAL" run cat f'):
        ask("release", a / "f")
        assert subprocess.check_output(script, shell=True, cwd=b) == contents, script
    with shoal.Node(CLUSTER / "shoal.toml") as node, shoal.Mount(B) as mount:
        for volume in (node, mount):
            assert volume.release("@name=f", under=a.name) == (1, len(contents), {})
            assert volume.stage(under=a.name) == (1, len(contents), {})
            volume.release("@name=f", under=a.name)
            assert volume.read(f"{a.name}/f") == contents


def writers(a, b):
    contents = bytearray(put(a / "f", noise(3 * MIB + 5)))
    with (b / "f").open("r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[10:13] = contents[10:13] = b"one"
        # This is refused, unless the page happens to have been written back and dropped.
        subprocess.run([SHOAL, "release", b / "f"], check=False)
        ask("release", a / "f")
        assert offline(a) == ["f"]
        mapped[MIB : MIB + 3] = contents[MIB : MIB + 3] = b"two"
        os.pwrite(file.fileno(), b"three", 2 * MIB - 2)
        contents[2 * MIB - 2 : 2 * MIB + 3] = b"three"
        assert mapped[:] == contents
    os.truncate(a / "f", 2 * MIB + 9)
    os.truncate(a / "f", 3 * MIB)
    contents[2 * MIB + 9 :] = bytes(MIB - 9)
    assert peek(a / "f") == contents and offline(a) == ["f"]
    assert (a / "f").read_bytes() == contents and offline(a) == []


def snapshots_and_backups(a, b):
    contents = released(a / "f", noise(2 * MIB))
    put(a / "later", noise(9000))
    run(SHOAL, "snapshot", "create", a, "kept")
    ask("release", a / "later")
    assert run(SHOAL, "changes", b, "--since", "kept") == b""
    (a / "f").unlink()
    ask("prune", a)
    assert (B / ".snapshots/kept" / a.name / "f").read_bytes() == contents
    run(SHOAL, "snapshot", "delete", a, "kept")
    contents = released(a / "g", noise(MIB + 1))
    run(SHOAL, "backup", b, LOCAL / "backup")
    assert (LOCAL / "backup/g").read_bytes() == contents


def lose(key):
    """Deletes an object for good. A plain deletion would leave a version to read."""
    [version] = re.findall("<VersionId>(.*?)<", s3.request("GET", "?versions").decode().partition(f"<Key>{key}</Key>")[2])[:1]
    s3.request("DELETE", f"{key}?versionId={version}")


def lost_and_altered(a, b):
    spoilers = {"lost": None, "altered": lambda it: it[:99] + bytes([it[99] ^ 1]) + it[100:], "cut": lambda it: it[:-1]}
    for name, spoil in spoilers.items():
        before = s3.names()
        contents = released(a / name, noise(9000))
        [key] = s3.names() - before
        sound = s3.request("GET", key)
        s3.request("PUT", key, spoil(sound)) if spoil else lose(key)
        for read in (peek, Path.read_bytes):
            try:
                sys.exit(f"{name}: {len(read(b / name))} bytes were read")
            except OSError as error:
                assert error.errno == errno.EIO, error
        assert key in refusal("stage", b / name)
        s3.request("PUT", key, sound)
        assert peek(b / name) == contents == (b / name).read_bytes()


def overwritten_after_loss(a, b):
    before = s3.names()
    released(a / "f", noise(9000))
    [key] = s3.names() - before
    lose(key)
    contents = noise(9000)
    with open(os.open(a / "f", os.O_WRONLY), "wb") as file:
        file.write(contents)
    assert peek(b / "f") == contents == (b / "f").read_bytes() and offline(b) == []


def linked_protected_and_over_quota(a, b):
    contents = put(a / "f", noise(70_000))
    os.link(a / "f", a / "g")
    with shoal.Mount(A) as mount:
        mount.set_quota(tree=a.name, bytes=1000)
        run("chattr", "+i", a / "f")
        assert ask("release", a) == {"files": 1, "bytes": len(contents), "left": 0}
        assert mount.du(a.name).bytes == len(contents) and peek(b / "g") == contents
    assert (b / "g").read_bytes() == contents and offline(b) == []
    assert b"i" in run("lsattr", b / "f").split()[0]


def forked(a, _):
    def read():
        with shoal.Node(CLUSTER / "shoal.toml") as node:
            assert node.read(f"{a.name}/f") == contents

    contents = released(a / "f", noise(9000))
    read()
    ask("release", a / "f")
    child = multiprocessing.get_context("fork").Process(target=read, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0, "the child of a process that has used S3 can't use it"


def bad_descriptions(a, b):
    contents, sound = put(a / "f", noise(5000)), (CLUSTER / "s3.toml").read_text()
    for old, new, words in [
        ('"secret"', '"other"', "refuses the keys"),
        ('"key"', '""', "access_key_id"),
        ('"cold"', '"none"', "doesn't exist"),
        ("endpoint", "# endpoint", "missing field `endpoint`"),
    ]:
        (CLUSTER / "s3.toml").write_text(sound.replace(old, new))
        [line] = refusal("release", a / "f").splitlines()
        assert words in line, line
    assert offline(b) == [] and (b / "f").read_bytes() == contents
    (CLUSTER / "s3.toml").write_text(sound)


def is_request_waiting():
    """Whether the stopped gateway has been sent something."""
    sockets = run("ss", "-Htn", "state", "established", "sport", "=", ":7480").splitlines()
    return any(line.split()[0] != b"0" for line in sockets)


def killed_under_load(a, b):
    files = {str(n): put(a / str(n), noise(n * MIB // 2 + 5000)) for n in range(10)}
    for command in ("release", "stage"):
        while is_request_waiting():
            time.sleep(0.01)
        os.kill(GATEWAY, signal.SIGSTOP)
        moving = subprocess.Popen([SHOAL, command, a], stderr=subprocess.DEVNULL)
        while not is_request_waiting():
            put(B / "load", noise(9000))
        with open(os.open(b / "3", os.O_WRONLY), "wb") as file:
            files["3"] = noise(4096) + files["3"][4096:]
            file.write(files["3"][:4096])
        node = next(it for it in ask("ps", "--dir", CLUSTER) if it["name"] == "node-0")
        os.kill(node["pid"], signal.SIGKILL)
        assert moving.wait() != 0
        os.kill(GATEWAY, signal.SIGCONT)
        run(SHOAL, "restart", "--dir", CLUSTER, "node-0")
        assert all(peek(b / name) == contents for name, contents in files.items())
        assert ask(command, a)["files"] == len(files)
        ask("prune", b)
        assert all(peek(b / name) == contents for name, contents in files.items())


for case in (
    by_query,
    every_reader,
    writers,
    snapshots_and_backups,
    lost_and_altered,
    overwritten_after_loss,
    linked_protected_and_over_quota,
    forked,
    bad_descriptions,
    killed_under_load,
):
    print(time.strftime("%T"), case.__name__)
    (A / case.__name__).mkdir()
    case(A / case.__name__, B / case.__name__)
