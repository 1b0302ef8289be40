"""Directories that another node moves."""

import multiprocessing

from cluster import *
from ends import mount_without_root
from setters import mount_that_sees_nobody
from starving import Starved

A, B = M[:2]


def a_working_directory_follows_another_nodes_renames():
    os.makedirs(f"{A}/top/work/below"), os.mkdir(f"{A}/top/other"), os.chdir(f"{A}/top/work/below")
    os.rename(f"{B}/top/work", f"{B}/top/renamed")
    same(os.getcwd(), f"{A}/top/renamed/below")
    rename(f"{B}/top/renamed", f"{B}/top/other", RENAME_EXCHANGE)
    same(os.getcwd(), f"{A}/top/other/below")
    os.rename(f"{B}/top/other/below", f"{B}/below"), os.rename(f"{B}/top", f"{B}/below/top")
    same(os.getcwd(), f"{A}/below")
    same(os.listdir(".."), ["below"])


def a_parent_is_right_though_the_node_was_paused_during_the_move():
    os.makedirs(f"{A}/old/work"), os.mkdir(f"{A}/new"), write(f"{A}/new/file"), os.fsync(os.open(A, os.O_RDONLY))
    work, node = os.open(f"{A}/old/work", os.O_PATH), pid_of("node-0")
    pause(node)
    os.rename(f"{B}/old/work", f"{B}/new/work"), os.mkdir(f"{B}/old/work")
    os.kill(node, signal.SIGCONT)
    os.stat(f"{A}/old/work")
    os.unlink("../file", dir_fd=work)


def nodes_that_move_each_others_working_directories_do_not_wait_for_each_other():
    """A wait would last a lease each time, and the test would run out of time."""

    def move(side):
        os.chdir(f"{M[side]}/left/{1 - side}")
        for old, new in [("left", "right"), ("right", "left")] * 50:
            together.wait()
            os.rename(f"{M[side]}/{old}/{side}", f"{M[side]}/{new}/{side}")
            together.wait()
            same(os.stat("..").st_ino, os.stat(f"{M[side]}/{new}").st_ino)

    os.makedirs(f"{A}/left/0"), os.mkdir(f"{A}/left/1"), os.mkdir(f"{A}/right")
    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    on_every_node(move)


def deep_moves_make_no_loop():
    """Each of two trees is moved to the bottom of the other. One node's move is deep, and the other's may be."""

    def move(side):
        results = []
        for number, depths in enumerate(rounds):
            top, bottom = os.open(f"{M[side]}/{number}", os.O_PATH), f"{M[side]}/{number}/{1 - side}" + "/d" * depths[1 - side]
            bottom = os.open(bottom, os.O_PATH)
            together.wait()
            try:
                results.append(os.rename(str(side), "moved", src_dir_fd=top, dst_dir_fd=bottom))
            except OSError as error:
                results.append(errno.errorcode[error.errno])
        return results

    rounds = [(150, 150), (150, 3)] * 4
    for number, depths in enumerate(rounds):
        for side, depth in enumerate(depths):
            os.makedirs(f"{A}/{number}/{side}"), os.chdir(f"{A}/{number}/{side}")
            for _ in range(depth):
                os.mkdir("d"), os.chdir("d")
    os.chdir("/")
    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    for number, results in enumerate(zip(*on_every_node(move))):
        same(set(results), {None, "EINVAL"})
        same(len(os.listdir(f"{A}/{number}")), 1)


def has_no_working_directory():
    with fails("ENOENT"):
        os.getcwd()
    same(os.stat(".").st_nlink, 0)


def a_working_directory_that_another_node_removes_or_replaces_has_no_path():
    for remove in os.rmdir, lambda path: (os.mkdir(f"{B}/spare"), os.rename(f"{B}/spare", path)):
        os.makedirs(f"{A}/top/work"), os.chdir(f"{A}/top/work")
        remove(f"{B}/top/work")
        has_no_working_directory()


def a_working_directory_that_was_removed_during_a_pause_has_no_path():
    node = pid_of("node-0")
    os.mkdir(f"{A}/work"), os.chdir(f"{A}/work"), os.fsync(os.open(".", os.O_RDONLY))
    pause(node)
    os.rmdir(f"{B}/work")
    os.kill(node, signal.SIGCONT)
    eventually(lambda: os.readlink("/proc/self/cwd").endswith(" (deleted)"))
    has_no_working_directory()


def a_working_directory_on_a_users_mount_follows_renames_and_removals():
    with mount_without_root() as node:
        own = os.path.abspath("own/mnt")
        os.makedirs(f"{own}/top/work"), os.mkdir(f"{own}/other"), os.chdir(f"{own}/top/work")
        os.rename(f"{B}/top/work", f"{B}/other/renamed")
        same(os.getcwd(), f"{own}/other/renamed")
        os.rename(f"{B}/other", f"{B}/top/other")
        same(os.getcwd(), f"{own}/top/other/renamed")
        os.rmdir(f"{B}/top/other/renamed")
        has_no_working_directory()
        os.chdir("/"), os.kill(node, signal.SIGTERM)


def nodes_that_remove_each_others_working_directories_do_not_wait_for_each_other():
    def remove(side):
        for number in range(100):
            os.mkdir(f"{M[side]}/{side}-{number}"), os.chdir(f"{M[side]}/{side}-{number}")
            together.wait()
            os.rmdir(f"{M[side]}/{1 - side}-{number}")
            together.wait()
            assert os.readlink("/proc/self/cwd").endswith(" (deleted)")

    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    on_every_node(remove)


def a_rename_waits_for_a_kernel_in_which_a_starved_caller_has_locked_the_parent():
    os.mkdir(f"{A}/old")
    held = f"/proc/self/fd/{os.open(f'{A}/old', os.O_PATH)}"
    starved = Starved(pid_of("node-0"), lambda: os.utime(A))
    starved.go_on_to(b"fuse_do_setattr"), starved.answer()
    renamer, end = Child(os.rename, f"{B}/old", f"{B}/new"), time.monotonic() + 1.8
    eventually(lambda: time.monotonic() > end or not renamer.is_running())
    assert renamer.is_running() or os.readlink(held) == f"{A}/new"
    starved.result(), renamer.result()
    same(os.readlink(held), f"{A}/new")


def a_name_comes_back_however_late_an_unseen_caller_drops_it():
    def is_named():
        return os.readlink(f"/proc/self/fd/{held}") == f"{mount}/new"

    with mount_that_sees_nobody() as (mount, node):
        os.mkdir(f"{B}/old")
        held = os.open(f"{mount}/old", os.O_PATH)
        starved = Starved(node, lambda: os.path.exists(f"{mount}/old"))
        starved.go_on_to(b"fuse_dentry_revalidate")
        os.rename(f"{B}/old", f"{B}/new"), starved.answer(), eventually(is_named)
        # The mount can't tell the starved caller's later requests from this one.
        same(os.path.exists(f"{mount}/old"), False), time.sleep(4)
        same(starved.result(), False)
        eventually(is_named)
        os.close(held)
