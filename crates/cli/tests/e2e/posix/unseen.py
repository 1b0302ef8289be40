"""Callers outside their mount's process namespace, which its node can neither see nor tell apart."""

import itertools
import random
import subprocess

from cluster import *
from races import NOT_FOR_OWNER, OWNER
from renames import meanwhile, outcome, pass_token, slowly, tally
from setters import mount_that_sees_nobody

A, B = M[:2]


def looking_at(*paths, uid=0):
    """Another program keeps calling `stat`, and gets no error that it shouldn't."""

    def look():
        with user(uid):
            assert all(outcome(lambda: os.stat(path) and None) in ("ok", "ENOENT") for path in paths)

    return meanwhile(look)


def a_token_has_one_holder_at_a_time():
    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/left"), os.mkdir(f"{A}/right")
        for number, (make, other) in enumerate([(write, "left"), (write, "right"), (os.mkdir, "left")]):
            make(f"{A}/left/free-{number}")
            with looking_at(f"{mount}/left", f"{mount}/{other}/held-{number}"):
                outcomes = tally([A, mount], pass_token(f"left/free-{number}", f"{other}/held-{number}"))
            # One that loses the race for it twice running is told that it is stale, and has nothing.
            same(set(outcomes) - {"ENOENT", "ESTALE"}, {"ok"})
            assert outcomes["ESTALE"] <= 12, outcomes


def what_another_node_has_renamed_or_linked_is_found_moved_and_removed():
    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/left"), os.mkdir(f"{A}/right")
        for new in "left/new", "right/new":
            for call in os.stat, os.unlink, lambda path: os.rename(path, f"{mount}/third"), lambda path: write(path):
                write(f"{A}/left/old"), os.stat(f"{mount}/left/old")
                os.rename(f"{A}/left/old", f"{A}/{new}")
                call(f"{mount}/{new}")
        for number in range(40):
            os.link(f"{A}/third", f"{A}/left/{number}"), os.stat(f"{mount}/left/{number}")
        os.rename(f"{mount}/left/0", f"{mount}/left/1")
        same(os.stat(f"{A}/left/0").st_nlink, 41)
        os.stat(f"{mount}/right/new"), os.rename(f"{A}/right/new", f"{A}/new"), os.rmdir(f"{A}/right"), os.stat(f"{mount}/new")


def a_member_of_a_group_keeps_its_rights_when_others_lose_theirs():
    def touch(path):
        file = os.open(path, os.O_RDONLY)
        os.utime(file), os.setxattr(file, "user.a", b"1"), os.close(file)

    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/top"), write(f"{A}/file")
        for name, call in ("top", lambda path: os.mkdir(f"{path}/{random.random()}")), ("top", touch), ("file", touch):
            for change in "u::rwx,g::rwx,o::rwx", "u::rwx,g::rwx,o::rx", "u::rwx,g::rwx,o::rx,u:7:r", "u::rwx,g::rwx,o::-":
                os.chown(f"{A}/{name}", 0, 42), setfacl("--set", change, f"{A}/{name}")
                with user(1001, [42]):
                    call(f"{mount}/{name}")


def a_member_of_a_group_keeps_its_rights_through_a_descriptor_from_before():
    calls = os.utime, lambda file: os.setxattr(file, "user.a", b"1"), lambda file: os.removexattr(file, "user.a")
    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/top"), write(f"{A}/file")
        for name in "top", "file":
            os.chown(f"{A}/{name}", 0, 42)
            for narrower in "u::rwx,g::rwx,o::rx", "u::rwx,g::rwx,o::rwx,u:7:r":
                for call in calls:
                    setfacl("--set", "u::rwx,g::rwx,o::rwx", f"{A}/{name}")
                    with user(1001, [42]):
                        os.fstat(file := os.open(f"{mount}/{name}", os.O_RDONLY))
                    setfacl("--set", narrower, f"{A}/{name}")
                    with user(1001, [42]):
                        call(file), os.close(file)


def root_keeps_its_rights_over_what_another_node_has_given_away():
    calls = [
        lambda file: os.chmod(file, 0o2750),
        lambda file: os.chown(file, 7, 7),
        lambda file: os.utime(file, (1, 1)),
        os.utime,
        lambda file: os.setxattr(file, "user.a", b"1"),
        lambda file: os.setxattr(file, "trusted.a", b"1"),
        lambda file: os.setxattr(file, "system.posix_acl_access", NOT_FOR_OWNER),
    ]
    ways = "by path", "opened before", "opened after", "given away here"
    with mount_that_sees_nobody() as (mount, _):
        for name, (make, call, way) in enumerate(itertools.product([write, os.mkdir], calls, ways)):
            make(path := f"{mount}/{name}")
            held = os.open(path, os.O_RDONLY if way in ("opened before", "given away here") else os.O_PATH)
            os.chown(held if way == "given away here" else f"{A}/{name}", 1001, 1001), os.chmod(f"{A}/{name}", 0o700)
            if way == "opened after":
                os.close(held)
                held = os.open(path, os.O_RDONLY)
            call(path if way == "by path" else held), os.close(held)
            same(os.stat(f"{A}/{name}").st_mode & 0o2000 != 0, call is calls[0])
        os.mkdir(f"{mount}/sticky"), os.mkdir(f"{mount}/sticky/dir"), write(f"{mount}/sticky/file"), write(f"{mount}/sticky/old")
        subprocess.run(f"chown -R 1001 {A}/sticky && chmod 1700 {A}/sticky", shell=True, check=True)
        os.rename(f"{mount}/sticky/file", f"{mount}/sticky/old"), os.unlink(f"{mount}/sticky/old")
        os.rename(f"{mount}/sticky/dir", f"{mount}/dir"), write(f"{mount}/sticky/new")


def files_that_mknod_has_made_are_used_and_forgotten():
    """The kernel lets their inodes go as fast as it can, which must hold up no look at them."""

    def forget():
        subprocess.run(["mount", "-i", "-o", "remount", mount], check=True)

    with mount_that_sees_nobody() as (mount, _), meanwhile(forget):
        for number in range(100):
            os.mknod(f"{mount}/{number}"), time.sleep(random.random() * 0.01), write(f"{A}/{number}", b"x")
            same(read(f"{mount}/{number}"), b"x"), os.unlink(f"{mount}/{number}")


def no_file_of_anothers_is_removed_from_a_sticky_directory():
    """Root puts its own file under the name that a user is removing, and another of that user's programs sees that first."""

    def replace():
        write(f"{A}/users"), os.chown(f"{A}/users", 1001, 1001), os.link(f"{A}/kept", f"{A}/roots")
        for name in "users", "roots":
            os.rename(f"{A}/{name}", f"{A}/sticky/name"), time.sleep(random.random() * 0.02)
        os.stat(f"{A}/sticky/name")

    def remove():
        with user(1001):
            os.unlink(f"{mount}/sticky/name")

    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/sticky"), os.chmod(f"{A}/sticky", 0o1777), write(f"{A}/kept")
        # The kernel's word counts only for a file that it keeps.
        with open(f"{mount}/kept"), meanwhile(replace), looking_at(f"{mount}/sticky/name", uid=1001):
            slowly(remove, 6, nice=15)


def no_name_is_added_once_another_node_has_closed_the_directory():
    def open_and_close():
        os.chmod(f"{A}/drop", 0o777), time.sleep(random.random() * 0.05)
        if by_acl:
            os.setxattr(f"{A}/drop", "system.posix_acl_access", NOT_FOR_OWNER)
        else:
            os.chmod(f"{A}/drop", 0o755)
        before = os.listdir(f"{A}/drop")
        time.sleep(0.06)
        same(os.listdir(f"{A}/drop"), before)
        os.removexattr(f"{A}/drop", "system.posix_acl_access")

    def add():
        with user(OWNER):
            os.mkdir(f"{mount}/drop/{random.random()}")

    with mount_that_sees_nobody() as (mount, _):
        os.mkdir(f"{A}/drop")
        for by_acl in False, True:
            with meanwhile(open_and_close), looking_at(f"{mount}/drop/none", uid=OWNER):
                slowly(add, 4, nice=15)
