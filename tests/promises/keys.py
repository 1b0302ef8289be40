"""Each process has a key of its own. Keys are revoked under load, and must stay refused."""

import contextlib
import itertools
import signal
import socket
import ssl
import struct
import threading
from pathlib import Path

from cluster import CantRun, Cluster, Process, wait_until

PROMISE = "key-revoked"
PATIENCE_S = 60
# Of NBD: two options, and the bit that every refusal has.
LIST, STARTTLS, REFUSAL = 3, 5, 1 << 31


def answer_to(process: Process, key: Path | None) -> bytes | None:
    """The first that a store or server says over TLS to the holder of a key, or of none."""
    host, _, port = process.address.rpartition(":")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if key:
        context.load_cert_chain(key / "client-cert.pem", key / "client-key.pem")

    def option(number: int) -> bytes:
        return b"IHAVEOPT" + struct.pack(">II", number, 0)

    with contextlib.suppress(OSError), socket.create_connection((host, port), timeout=1) as plain:
        if process.role == "store":
            plain.recv(18), plain.sendall(struct.pack(">I", 3) + option(STARTTLS)), plain.recv(20)
        with context.wrap_socket(plain) as secured:
            if process.role == "store" or not key:  # A server speaks first.
                secured.sendall(option(LIST))
            return secured.recv(100) or None
    return None


def serves(process: Process, key: Path) -> bool:
    said = answer_to(process, key)
    return bool(said) and (process.role == "server" or not int.from_bytes(said[12:16], "big") & REFUSAL)


class Keys:
    def __init__(self, cluster: Cluster) -> None:
        """Nothing runs before this, or after."""
        self.cluster, self.numbers, self.lock = cluster, itertools.count(), threading.Lock()
        self.revoked: list[Path] = []
        cluster.bring_up("store", "server")
        self.valid = self.issue("valid")
        for process in cluster.of("store", "server", "node"):
            process.key = self.issue(process.name)
        if not (self.valid and cluster.stop(signal.SIGTERM, "server") and cluster.stop(signal.SIGTERM, "store")):
            raise CantRun("no keys were issued")

    def order(self, *words: str | Path) -> bool:
        return not self.cluster.shoal("keys", *words, "--config", self.cluster.config, check=False, timeout=30).returncode

    def issue(self, name: str) -> Path | None:
        """`None` stands for the cluster's key."""
        key = self.cluster.directory.parent / f"{name}-key{next(self.numbers)}"
        return key if self.order("issue", key.name, key) else None

    def revoke(self, victim: Process) -> None:
        """The caller holds it down. It has ended afterwards, and has a new key."""
        cluster, key, life = self.cluster, victim.key, victim.life
        victim.doom("revoke")
        if key and self.order("revoke", key.name):
            cluster.note("revoked", life=life.name), self.revoked.append(key)
            self.are_refused([key], cluster.of("store"))
            has_ended = wait_until(PATIENCE_S, lambda: not life.alive())
            cluster.fact(PROMISE, has_ended, f"{life.name} still runs {PATIENCE_S} s after its key was revoked")
        # An order that has failed may have been carried out.
        victim.signal(signal.SIGKILL), wait_until(PATIENCE_S, lambda: not life.alive())
        victim.key = self.issue(victim.name)

    def are_refused(self, keys: list[Path], processes: list[Process]) -> None:
        """Silence counts only if a valid key is answered."""
        for process, key in itertools.product(processes, keys):
            if (is_served := serves(process, key)) or serves(process, self.valid):
                self.cluster.fact(PROMISE, not is_served, f"{process.name} takes the revoked {key.name}")
