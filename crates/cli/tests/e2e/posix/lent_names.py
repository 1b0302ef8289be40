"""The kernel keeps the names of directories that paths keep going through."""

import os
import signal
import time

from cluster import Child, M, eventually, fails, pause, pid_of, read, same, write
from renames import meanwhile, outcome
from starving import Starved

A, B = M[:2]


def keep_using(path, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        os.stat(path)


def a_path_in_steady_use_takes_no_lookup_of_its_directories():
    def answers():
        return int(read(f"/proc/{node}/io").split(b"syscw:")[1].split()[0])

    def requests_for_a_stat():
        before = answers()
        for _ in range(500):
            os.stat(path)
        return (answers() - before) / 500

    node, path = pid_of("node-0"), f"{A}/1/2/3/4/5/file"
    os.makedirs(os.path.dirname(path)), write(path)
    eventually(lambda: requests_for_a_stat() < 9)


def a_name_in_steady_use_is_gone_once_another_node_has_seen_it_go():
    os.mkdir(f"{A}/old"), os.open(f"{A}/old", os.O_PATH)
    # With the directory in use and its parent locked, the kernel can neither forget it nor follow the rename.
    locker = Starved(pid_of("node-0"), lambda: os.utime(A))
    locker.go_on_to(b"fuse_do_setattr"), locker.answer()
    keep_using(f"{A}/old", 0.5)
    renamer = Child(os.rename, f"{B}/old", f"{B}/new")
    eventually(lambda: not os.path.exists(f"{M[2]}/old"))
    asker = Child(os.path.exists, f"{A}/old")
    eventually(lambda: not asker.is_running() or b"State:\tD" in read(f"/proc/{asker.pid}/status"))
    locker.result(), renamer.result()
    same(asker.result(), False)


def a_starved_rename_that_went_by_a_kept_name_loses_to_another_nodes():
    node = pid_of("node-0")
    os.mkdir(f"{B}/old"), keep_using(f"{A}/old", 0.5)
    starved = Starved(node, lambda: outcome(lambda: os.rename(f"{A}/old", f"{A}/new")))
    starved.go_on_to(b"fuse_lookup_name")
    os.rename(f"{B}/old", f"{B}/new"), starved.answer()
    same(starved.result(), "ENOENT")


def a_name_in_steady_use_is_moved_and_removed_by_either_node():
    for number, mount in enumerate(M):
        for user in M:
            name = f"{number}-{M.index(user)}"
            os.mkdir(f"{user}/{name}")
            with meanwhile(lambda path=f"{user}/{name}": os.path.exists(path)):
                time.sleep(0.1), os.rename(f"{mount}/{name}", f"{mount}/moved")
                with fails("ENOENT"):
                    os.stat(f"{user}/{name}")
            keep_using(f"{user}/moved", 0.1), os.rmdir(f"{mount}/moved")
            same(os.path.exists(f"{user}/moved"), False)


def a_name_that_is_wanted_before_its_loan_begins_is_given_up():
    def remove(top):
        os.kill(os.getpid(), signal.SIGSTOP), os.rmdir("dir", dir_fd=top)

    os.makedirs(f"{A}/top/dir")
    top, third = os.open(f"{A}/top", os.O_PATH), pid_of("node-2")
    remover = Child(lambda: remove(os.open(f"{B}/top", os.O_PATH)))
    os.waitpid(remover.pid, os.WUNTRACED)
    # The mount's own thread comes in by the root, and so waits for the third node.
    os.utime(M[2]), pause(third)
    for _ in range(100):
        os.stat("dir", dir_fd=top)
    os.kill(remover.pid, signal.SIGCONT), time.sleep(0.3), os.kill(third, signal.SIGCONT), remover.result()
    same(os.path.exists(f"{A}/top/dir"), False)
