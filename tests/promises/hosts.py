"""What a profile changes about the machines: who makes the mounts, and a disk whose writes can be made to fail."""

import contextlib
import os
import shutil
import subprocess
import threading

import syscalls
from cluster import run
from layout import NOBODY


def without_loop_devices():
    run("mount", "--bind", os.devnull, "/dev/loop-control")


def without_connections():
    """So that no guard of a user's node can abort its connection."""
    run("mount", "-t", "tmpfs", "none", "/sys/fs/fuse/connections")


class Container:
    """A process namespace for the nodes, from which they see none of their callers. Their mounts reach us all the same."""

    def __init__(self, top):
        run("mount", "--make-shared", top)
        command = ["unshare", "--pid", "--kill-child", "--mount-proc", "--propagation", "unchanged", "sh", "-c", "echo; while sleep 1000; do :; done"]
        self.keeper = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.keeper.stdout.readline()

    @contextlib.contextmanager
    def entered(self):
        """Meanwhile our children begin there. Gives the words to put before their commands."""
        syscalls.start_children_in(f"/proc/{self.keeper.pid}/ns/pid_for_children")
        try:
            yield ["nsenter", f"--mount=/proc/{self.keeper.pid}/ns/mnt"]
        finally:
            syscalls.start_children_in("/proc/self/ns/pid")

    def end(self):
        self.keeper.kill()


def for_a_user(cluster):
    """The mounts are made through fusermount3, with a copy of the keys."""
    home = cluster.home
    home.mkdir(0o755), (home / "mnt").mkdir(0o755), (home / "run").mkdir(0o755)
    shutil.copytree(cluster.directory / "keys", home / "keys")
    (home / "shoal.toml").write_text(cluster.config.read_text().replace(str(cluster.directory), str(home)))
    os.chmod(home / "shoal.toml", 0o644)
    for node in cluster.of("node"):
        node.place.mkdir(0o755)
    run("chown", "-R", NOBODY, home)
    run("mknod", "-m", "666", home / "fuse", "c", 10, 229), run("mount", "--bind", home / "fuse", "/dev/fuse")


class ThinDisk:
    """A store's file system, on a device that takes its room from a pool. While that is used up, a write to a new block fails."""

    MIB = 1024

    def __init__(self, cluster):
        top, self.store, self.lock = cluster.directory.parent, cluster.of("store")[0], threading.Lock()
        self.pool, self.host, self.image = top / "pool", top / "host", top / "pool/image"
        self.pool.mkdir(), self.host.mkdir(0o755)
        run("mount", "-t", "tmpfs", "-o", f"size={self.MIB + 16}m", "pool", self.pool)
        run("truncate", "-s", f"{self.MIB}M", self.image), run("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", self.image)
        run("fallocate", "-l", f"{self.MIB}M", self.image)
        self.mount()
        run("mv", self.store.place, self.host / "store"), self.store.place.symlink_to(self.host / "store")

    def mount(self):
        run("mount", "-o", "loop", self.image, self.host)

    @contextlib.contextmanager
    def failing(self):
        """Only free blocks lose their room, so the file system's own journal and tables never fail."""
        run("sync", "-f", self.host, check=False)  # It reports the last failure again.
        run("fstrim", self.host)
        with open(self.pool / "filler", "wb") as filler:
            size = 0
            while free := shutil.disk_usage(self.pool).free:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(filler.fileno(), size, step := max(4096, free // 2 // 4096 * 4096))
                    size += step
        try:
            yield
        finally:
            os.unlink(self.pool / "filler")

    def reboot(self):
        """The store has ended. Its host forgets all that it had only in memory."""
        run("umount", self.host), self.mount()
