"""usage: exports.py nfs|smb GATEWAY OTHER SCRATCH

Exports the mount GATEWAY with the package's configuration. A real client uses it, while the files are changed through the mount OTHER.
It needs a network namespace of its own.
"""

import contextlib
import ctypes
import ctypes.util
import fcntl
import multiprocessing
import os
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

KIND, GATEWAY, OTHER, SCRATCH = sys.argv[1], *map(Path, sys.argv[2:])
PACKAGED = Path(__file__).resolve().parents[3] / "packaging/exports" / {"nfs": "ganesha.conf", "smb": "smb.conf"}[KIND]
CONFIG = re.sub("/var/lib/shoal-(nfs|smb)/volume", str(GATEWAY), PACKAGED.read_text())


def same(found, expected):
    assert found == expected, f"WRONG: found {found!r:.300}, expected {expected!r:.300}"


def refused(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error
    raise AssertionError(f"WRONG: {call.__name__}{arguments} succeeded")


class Server:
    def __init__(self, port, *command):
        with open(SCRATCH / "export.log", "a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        while self.process.poll() is None:
            with contextlib.suppress(ConnectionRefusedError):
                socket.create_connection(("127.0.0.1", port)).close()
                return
            time.sleep(0.05)
        print((SCRATCH / "export.log").read_text())
        sys.exit(2)

    def kill(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


class Nfs:
    """By libnfs, which caches nothing, so every stale answer is the server's."""

    @staticmethod
    def serve():
        config = CONFIG.replace("192.0.2.0/24", "127.0.0.1")
        (SCRATCH / "ganesha.conf").write_text(config)
        return Server(2049, "ganesha.nfsd", "-F", "-f", SCRATCH / "ganesha.conf", "-L", "STDERR", "-p", SCRATCH / "ganesha.pid")

    def __init__(self):
        self.library = ctypes.CDLL(ctypes.util.find_library("nfs"))
        self.library.nfs_init_context.restype = ctypes.c_void_p
        self.library.nfs_get_error.restype = ctypes.c_char_p
        self.library.nfs_readdir.restype = ctypes.POINTER(ctypes.c_char_p)
        self.context = ctypes.c_void_p(self.library.nfs_init_context())
        self.library.nfs_set_dircache(self.context, 0)
        self.library.nfs4_set_client_name(self.context, os.urandom(8).hex().encode())
        self.call("set_version", 4)
        self.call("mount", b"127.0.0.1", b"/shoal")

    def call(self, name, *arguments):
        arguments = [f"/{it}".encode() if isinstance(it, str) else it for it in arguments]
        if (result := getattr(self.library, f"nfs_{name}")(self.context, *arguments)) < 0:
            raise OSError(-result, self.library.nfs_get_error(self.context))
        return result

    def open(self, path, flags):
        file = ctypes.c_void_p()
        self.call("open2", path, flags, 0o666, ctypes.byref(file))
        return file

    def close(self, file):
        self.call("close", file)

    def read_from(self, file):
        room = ctypes.create_string_buffer(1 << 20)
        return room[: self.call("pread", file, ctypes.c_uint64(0), ctypes.c_uint64(len(room)), room)]

    def write_to(self, file, data):
        # By NFSv4, libnfs 4 can't send much more at once.
        for at in range(0, len(data), 3000):
            piece = data[at : at + 3000]
            same(self.call("pwrite", file, ctypes.c_uint64(at), ctypes.c_uint64(len(piece)), piece), len(piece))
        self.call("fsync", file)

    def size(self, path):
        found = (ctypes.c_uint64 * 32)()
        self.call("stat64", path, found)
        return found[7]

    def list(self, path):
        listing, names = ctypes.c_void_p(), []
        self.call("opendir", path, ctypes.byref(listing))
        while entry := self.library.nfs_readdir(self.context, listing):
            names.append(entry[1].decode())
        self.library.nfs_closedir(self.context, listing)
        return names

    def use_locked(self, file):
        self.call("lockf", file, 1, ctypes.c_uint64(1))


class Smb:
    """By libsmbclient, which caches nothing either."""

    @staticmethod
    def serve():
        places = ["lock directory", "state directory", "cache directory", "pid directory", "private dir", "ncalrpc dir"]
        own = [f"{place} = {SCRATCH}/samba" for place in places] + [f"log file = {SCRATCH}/samba.log"]
        own += ["interfaces = 127.0.0.1", "bind interfaces only = yes", "smb ports = 445"]
        (SCRATCH / "samba").mkdir(0o755, exist_ok=True)
        (config := SCRATCH / "smb.conf").write_text(CONFIG.replace("[global]", "\n".join(["[global]", *own])))
        subprocess.run(["smbpasswd", "-c", config, "-sa", "nobody"], input=b"trial\ntrial\n", check=True)
        return Server(445, "smbd", "--foreground", "--no-process-group", "--debug-stdout", "-s", config)

    def __init__(self):
        import smbc

        self.context = smbc.Context(auth_fn=lambda *_: ("WORKGROUP", "nobody", "trial"))
        self.errors = (smbc.SmbError, RuntimeError, ValueError)

    @contextlib.contextmanager
    def os_errors(self):
        try:
            yield
        except self.errors as error:
            raise OSError(*error.args) from None

    def call(self, name, *arguments):
        with self.os_errors():
            return getattr(self.context, name)(*[f"smb://127.0.0.1/shoal/{it}" if isinstance(it, str) else it for it in arguments])

    def open(self, path, flags):
        return self.call("open", path, flags)

    def close(self, file):
        file.close()

    def read_from(self, file):
        with self.os_errors():
            file.seek(0)
            return file.read(1 << 20)

    def write_to(self, file, data):
        with self.os_errors():
            same(file.write(data), len(data))

    def size(self, path):
        return self.call("stat", path)[6]

    def list(self, path):
        return [entry.name for entry in self.call("opendir", path).getdents()]

    use_locked = read_from


@contextlib.contextmanager
def opened(path, flags):
    file = client.open(path, flags)
    try:
        yield file
    finally:
        client.close(file)


def read(path):
    with opened(path, os.O_RDONLY) as file:
        return client.read_from(file)


def write(path, data, flags=os.O_CREAT):
    with opened(path, os.O_WRONLY | flags) as file:
        client.write_to(file, data)


def names(path):
    return sorted(name for name in client.list(path) if name not in (".", ".."))


def each_sees_the_others_changes_at_once():
    (top := OTHER / "turns").mkdir()
    for turn in range(1, 11):
        same(type(refused(read, "turns/file")), FileNotFoundError)
        (top / "file").write_bytes(b"short")
        same((names("turns"), client.size("turns/file")), (["file"], 5))
        with opened("turns/file", os.O_RDONLY) as file:
            for data in [b"other", os.urandom(30_000 * turn), b"x"]:
                (top / "file").write_bytes(data)
                same((client.size("turns/file"), client.read_from(file)), (len(data), data))
        (top / "new").write_bytes(b"replaced")
        (top / "new").rename(top / "file")
        same(read("turns/file"), b"replaced")
        write("turns/theirs", data := os.urandom(30_000 * turn))
        same((top / "theirs").read_bytes(), data)
        client.call("rename", "turns/theirs", "turns/moved")
        (top / "file").unlink()
        same((names("turns"), os.listdir(top)), (["moved"], ["moved"]))
        client.call("unlink", "turns/moved")
        same(os.listdir(top), [])


def locks_bind_both_sides():
    """It closes nothing, since libnfs 4 loses count of its requests once it has asked for a lock."""
    with open(OTHER / "locked", "wb", buffering=0) as ours:
        ours.write(b"raw")
        fcntl.lockf(ours, fcntl.LOCK_EX)
        print(refused(client.use_locked, client.open("locked", os.O_RDWR)))
        fcntl.lockf(ours, fcntl.LOCK_UN)
        second = Export()
        second.use_locked(second.open("locked", os.O_RDWR))
        if KIND == "nfs":
            refused(fcntl.lockf, ours, fcntl.LOCK_EX | fcntl.LOCK_NB)


def an_immutable_file_stays():
    (OTHER / "raw").write_bytes(b"raw")
    subprocess.run(["chattr", "+i", OTHER / "raw"], check=True)
    refused(write, "raw", b"new", 0)
    # Samba deletes as the file is closed, and may then have nobody to tell that it couldn't.
    with contextlib.suppress(OSError):
        client.call("unlink", "raw")
    same(read("raw"), b"raw")


def churn():
    while True:
        number = saved.value + 1
        with turn_to_write:
            (OTHER / "next").write_text(f"{number}\n" * 2000)
            (OTHER / "next").rename(OTHER / "busy/latest")
            (OTHER / f"busy/{number * 7 % 600:04}-{number}").touch()
            (OTHER / f"busy/{(number - 20) * 7 % 600:04}-{number - 20}").unlink(missing_ok=True)
        saved.value = number
        time.sleep(0.005)


def unless_overtaken(call, path):
    """A server may fail a request if a name goes between two of its own calls. With no writer, it must not."""
    try:
        return call(path)
    except OSError as error:
        print(error)
        with turn_to_write:
            client.__init__()
            return call(path)


def nothing_is_stale_torn_or_skipped_beside_a_writer():
    first, rounds = saved.value, 0
    while (rounds := rounds + 1) <= 3 or saved.value < first + 50:
        same([name for name in unless_overtaken(names, "busy") if name.isdigit()], STEADY)
        for _ in range(10):
            least = saved.value
            lines = unless_overtaken(read, "busy/latest").split()
            same((lines, int(lines[0]) >= least), (lines[:1] * 2000, True))


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
os.umask(0)
OTHER.chmod(0o777)
Export = {"nfs": Nfs, "smb": Smb}[KIND]
STEADY = [f"{number:04}" for number in range(600)]
(OTHER / "busy").mkdir()
(OTHER / "busy/latest").write_text("0\n" * 2000)
for name in STEADY:
    (OTHER / "busy" / name).touch()
saved, turn_to_write = multiprocessing.Value("q"), multiprocessing.Lock()
writer = multiprocessing.get_context("fork").Process(target=churn, daemon=True)
writer.start()
server = Export.serve()
try:
    client = Export()
    each_sees_the_others_changes_at_once()
    nothing_is_stale_torn_or_skipped_beside_a_writer()
    write("kept", b"before the crash")
    server.kill()
    server = Export.serve()
    client = Export()
    same(read("kept"), b"before the crash")
    nothing_is_stale_torn_or_skipped_beside_a_writer()
    an_immutable_file_stays()
    locks_bind_both_sides()
    assert writer.is_alive()
finally:
    writer.kill()
    server.kill()
print("RIGHT: the client and the other node agreed throughout")
