"""Wardens that can't finish in time, and the leader's wait for them. Each scenario has a network of its own."""

import contextlib
import ctypes
import mmap
import os
import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import aio
from cluster import *
from ends import ways_to_read
from pages import Pages, cut_off, paused
from paused import outcome, parent_of
from setters import chmod, mount_that_sees_nobody, starved
from sizes import append

A, B = M[0], M[-1]
# Well over the lease that these scenarios are given.
LONG = 6


def with_warden(name):
    node = pid_of(name)
    return node, *(int(pid) for pid in os.listdir("/proc") if pid.isdigit() and parent_of(pid) == node)


def nothing_changes_under_the_mappings_or_ends_of_suspended_nodes_though_they_are_most():
    write(f"{M[1]}/log", b"first")
    pages, ways, stopped = Pages(1), ways_to_read(B), with_warden("node-0") + with_warden("node-2")
    log = os.open(f"{M[1]}/log", os.O_WRONLY | os.O_APPEND)
    os.write(log, b""), same(pages.read(0), b"o")
    with ThreadPoolExecutor(2) as pool, paused(*stopped):
        changes = pool.submit(pages.overwrite, [0]), pool.submit(os.write, log, b"second")
        same(wait(changes, 2 * LONG).done, set())
    [change.result() for change in changes]
    same((pages.read(0), {name: way() for name, way in ways.items()}), (b"n", dict.fromkeys(ways, b"second")))


def a_machine_that_answers_nothing_is_not_waited_for():
    """As when it has lost power."""
    pages, (node, warden) = Pages(1), with_warden("node-0")
    same(pages.read(0), b"o")
    with cut_off(f"(?:{node}|{warden})"), paused(node, warden):
        pages.overwrite([0])


def a_reset_does_not_end_the_wait():
    pages, (node, warden) = Pages(1), with_warden("node-0")
    same(pages.read(0), b"o")
    port = re.search(rf":(\d+) +\S+ +users:.*pid={warden},", subprocess.check_output("ss -Htnp state established".split(), text=True))[1]
    rule = f"table ip cut {{ chain input {{ type filter hook input priority 0; tcp dport {port} reject with tcp reset; }}; }}"
    firewall = subprocess.Popen(["nft", "-f", "-"], stdin=subprocess.PIPE, text=True)
    with ThreadPoolExecutor(1) as pool, paused(node, warden):
        firewall.communicate(rule)
        assert not wait([writing := pool.submit(pages.overwrite, [0])], LONG).done
    writing.result(), same((firewall.returncode, pages.read(0)), (0, b"n"))


def listeners_of(warden):
    listed = subprocess.check_output("ss -Hltnp".split(), text=True)
    return [(host, int(port)) for host, port in re.findall(rf"(\S+):(\d+) +\S+ +users:.*pid={warden},", listed)]


def a_stranger_on_the_port_of_a_warden_that_has_gone_is_not_waited_for():
    def take_port():
        with contextlib.suppress(OSError):
            return socket.create_server(port)

    def overwrite():
        with ThreadPoolExecutor(1) as pool, eventually(take_port):
            assert wait([pool.submit(os.pwrite, theirs, b"n", 0)], 60).done

    write(f"{B}/file", b"o"), read(f"{A}/file")
    theirs, (node, warden) = os.open(f"{B}/file", os.O_RDWR), with_warden("node-0")
    [port] = listeners_of(warden)
    os.kill(node, signal.SIGKILL), overwrite()


def a_stranger_at_a_wardens_port_gets_no_word_and_no_priority():
    pages, (node, warden) = Pages(1), with_warden("node-0")
    [port] = listeners_of(warden)
    idlers = [socket.create_connection(port) for _ in range(500)]
    idlers[0].sendall(bytes(1000))
    # At most TLS's alert.
    with contextlib.suppress(ConnectionResetError):
        assert idlers[0].recv(1000)[:1] in (b"", b"\x15")
    threads = {int(thread): read(f"/proc/{warden}/task/{thread}/comm") for thread in os.listdir(f"/proc/{warden}/task")}
    same({os.sched_getparam(thread).sched_priority for thread, name in threads.items() if name == b"prompt\n"}, {0})
    same(pages.read(0), b"o")
    with paused(node):
        pages.overwrite([0])
    same(pages.read(0), b"n")


def a_read_at_the_end_of_an_endless_file_holds_up_nobody():
    def read_last_page():
        libc.mmap.restype = ctypes.c_void_p
        file, (_, into) = os.open(f"{A}/mapped", os.O_RDONLY), os.pipe()
        page = libc.mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_PRIVATE, file, ctypes.c_long((0x40B6_D3A5 << 32) - mmap.PAGESIZE))
        flags[0] = 1
        # Beyond the end this is only an error.
        while not flags[1]:
            libc.write(into, ctypes.c_void_p(page), 1), time.sleep(0.001)

    pages, node, flags = Pages(1), pid_of("node-0"), mmap.mmap(-1, 2)
    same(pages.read(0), b"o")
    reader = Child(read_last_page)
    eventually(lambda: flags[0])
    with ThreadPoolExecutor(1) as pool, paused(node):
        eventually(lambda: b"fuse" in read(f"/proc/{reader.pid}/stack"))
        time.sleep(0.5)
        is_done = wait([pool.submit(pages.overwrite, [0])], 60).done
        flags[1] = 1
    assert is_done
    reader.result(), same(pages.read(0), b"n")


def an_unseen_caller_that_is_long_done_holds_up_nobody():
    write(f"{A}/log", b"first")
    with mount_that_sees_nobody() as (mount, node), ThreadPoolExecutor(1) as pool:
        os.fchmod(file := os.open(f"{mount}/log", os.O_RDONLY), 0o600)
        os.stat(f"{A}/log"), time.sleep(LONG)
        with paused(node):
            is_done = wait([pool.submit(append, f"{A}/log", b"second")], 60).done
        assert is_done
        os.close(file)


def an_eviction_ends_the_wait():
    pages, stopped = Pages(1), with_warden("node-0")
    same(pages.read(0), b"o")
    evict = subprocess.Popen("read _; shoal evict --dir D node-0", shell=True, stdin=subprocess.PIPE)
    with ThreadPoolExecutor(1) as pool, paused(*stopped):
        writing = pool.submit(pages.overwrite, [0])
        assert not wait([writing], LONG).done
        evict.communicate(b"\n"), writing.result()
    same(evict.returncode, 0)


@contextlib.contextmanager
def mount_that_lends_no_priority():
    os.mkdir(mount := os.path.abspath("plain"))
    plain = "prlimit --rtprio=0 setpriv --bounding-set=-sys_nice"
    node = subprocess.Popen(f"{plain} shoal mount {mount} --config D/shoal.toml".split(), stderr=open("plain.log", "w"))
    try:
        eventually(lambda: b"is mounted" in read("plain.log"))
        yield mount, node.pid
    finally:
        node.terminate(), node.send_signal(signal.SIGCONT), node.wait(), libc.umount2(mount.encode(), 2)


def a_starved_caller_that_cannot_be_hurried_gives_a_dead_mount_no_false_end():
    write(f"{A}/log", b"first")
    with mount_that_lends_no_priority() as (mount, node):
        ways = ways_to_read(mount)
        with ThreadPoolExecutor(1) as pool, starved(node, chmod(mount)):
            os.kill(node, signal.SIGKILL)
            wait([appending := pool.submit(append, f"{A}/log", b"second")], LONG)
        appending.result()
        same({name: outcome(way) for name, way in ways.items()}, dict.fromkeys(ways, "failed"))


def a_starved_caller_gives_a_dead_mount_no_false_end_though_its_warden_is_killed_too():
    write(f"{A}/log", b"first")
    with mount_that_lends_no_priority() as (mount, node):
        ways, warden = ways_to_read(mount), next(int(pid) for pid in os.listdir("/proc") if pid.isdigit() and parent_of(pid) == node)
        with ThreadPoolExecutor(1) as pool, starved(node, chmod(mount)):
            os.kill(node, signal.SIGSTOP), os.kill(warden, signal.SIGKILL), os.kill(node, signal.SIGKILL)
            wait([appending := pool.submit(append, f"{A}/log", b"second")], LONG)
        appending.result()
        same({name: outcome(way) for name, way in ways.items()}, dict.fromkeys(ways, "failed"))


def a_starved_caller_that_cannot_be_hurried_gives_a_paused_node_no_false_end():
    def prepare():
        own = os.open(f"{mount}/log", os.O_RDONLY | os.O_DIRECT)

        def call():
            os.fchmod(own, 0o600)
            if is_appended[0]:
                same(aio.read(own, 100, 5), b"second")

        return call

    write(f"{A}/log", b"first")
    is_appended = mmap.mmap(-1, 1)
    with mount_that_lends_no_priority() as (mount, node), ThreadPoolExecutor(1) as pool:
        with starved(node, prepare) as let_run:
            # A node that is fenced with an unsaved change would end.
            os.stat(f"{A}/log")
            with paused(node):
                appending = pool.submit(append, f"{A}/log", b"second")
                is_appended[0] = len(wait([appending], LONG).done)
                # The append doesn't need the node back. A false end comes at once.
                let_run(), appending.result(), time.sleep(1)
