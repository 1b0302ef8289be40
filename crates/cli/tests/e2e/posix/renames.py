"""Renames whose two names change places between the kernel's lookups and its request."""

import collections
import mmap
import multiprocessing
import random

from cluster import *

A, B = M[:2]


def outcome(call, *arguments):
    try:
        return call(*arguments) or "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def a_token_is_passed_by_renaming_it_to_and_fro():
    def compete(number):
        free, held, outcomes = f"{M[number % len(M)]}/free", f"{M[number % len(M)]}/held", collections.Counter()
        for _ in range(1500):
            outcomes[taken := outcome(os.rename, free, held)] += 1
            if taken == "ok":
                os.rename(held, free)
        return outcomes

    write(f"{A}/free")
    outcomes = sum((child.result() for child in [Child(compete, it) for it in range(6)]), collections.Counter())
    print(outcomes)
    same(set(outcomes) - {"ENOENT"}, {"ok"})


def a_file_that_was_seen_as_the_source_is_not_replaced_in_a_sticky_directory():
    """Root makes the same rename as a user, and leaves another file under the old name."""

    def compete(side):
        dice, outcomes = random.Random(side), []
        for number in range(300):
            old, new = f"{M[side]}/open/{number}", f"{M[side]}/sticky/{number}"
            with user(1001) if side else contextlib.nullcontext():
                side or write(old)
                together.wait()
                time.sleep(dice.random() * 0.003)
                outcomes.append(outcome(rename, old, new, 0 if side else RENAME_WHITEOUT))
        return outcomes

    os.umask(0), os.mkdir(f"{A}/open", 0o777), os.mkdir(f"{A}/sticky", 0o1777)
    together = multiprocessing.get_context("fork").Barrier(2, timeout=100)
    outcomes = collections.Counter(zip(*on_every_node(compete)))
    print(outcomes)
    same(set(outcomes) - {("ok", "EPERM"), ("ENOENT", "ok")}, set())


def tally(mounts, call, rounds=300):
    """Two programs on each mount make the same call over and over."""

    def compete(mount):
        return collections.Counter(outcome(call, mount) for _ in range(rounds))

    outcomes = sum((child.result() for child in [Child(compete, it) for it in mounts * 2]), collections.Counter())
    print(outcomes)
    return outcomes


def pass_token(free, held):
    def call(mount):
        os.rename(f"{mount}/{free}", f"{mount}/{held}")
        if lost := outcome(os.rename, f"{mount}/{held}", f"{mount}/{free}").removeprefix("ok"):
            return f"the holder got {lost}"

    return call


def a_directory_is_passed_by_renaming_it_to_and_fro():
    os.makedirs(f"{A}/left/free"), os.mkdir(f"{A}/right")
    for held in "left/held", "right/held":
        same(set(tally(M, pass_token("left/free", held))) - {"ENOENT"}, {"ok"})
        with meanwhile(lambda: outcome(pass_token("left/free", held), B)):
            assert slowly(lambda: pass_token("left/free", held)(A)) <= {"ENOENT", "ok"}


def every_exchange_is_made_once():
    os.mkdir(f"{A}/left"), os.mkdir(f"{A}/right")
    for number, (make, other) in enumerate([(write, "left"), (write, "right"), (os.mkdir, "left"), (os.mkdir, "right")]):
        names = [f"left/{number}-a", f"{other}/{number}-b"]
        inodes = [make(f"{A}/{name}") or os.stat(f"{A}/{name}").st_ino for name in names]
        outcomes = tally(M, lambda mount: rename(*(f"{mount}/{name}" for name in names), RENAME_EXCHANGE), 50)
        same(set(outcomes), {"ok"})
        same([os.stat(f"{A}/{name}").st_ino for name in names], inodes)


def slowly(call, seconds=3, nice=0):
    """Makes a call over and over, and waits for a core after each of its requests."""

    def spin():
        os.sched_setaffinity(0, core)
        while time.monotonic() < end:
            pass

    def repeat():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)), os.nice(nice)
        outcomes = collections.Counter([outcome(call)])
        while time.monotonic() < end:
            outcomes[outcome(call)] += 1
        return outcomes

    core, end = [random.choice(list(os.sched_getaffinity(0)))], time.monotonic() + seconds
    spinning, outcomes = Child(spin), Child(repeat).result()
    spinning.result(), print(outcomes)
    return set(outcomes)


@contextlib.contextmanager
def meanwhile(call):
    def repeat():
        while not is_over[0]:
            call()

    is_over = mmap.mmap(-1, 1)
    repeating = Child(repeat)
    try:
        yield
    finally:
        is_over[0] = 1
        repeating.result()


def a_slow_call_is_not_stale_though_directories_keep_changing_places_under_its_name():
    os.makedirs(f"{A}/one/full"), os.makedirs(f"{A}/two/full"), os.mkdir(f"{A}/spare")
    with meanwhile(lambda: rename(f"{B}/one", f"{B}/two", RENAME_EXCHANGE)):
        same(slowly(lambda: os.rmdir(f"{A}/one")), {"ENOTEMPTY"})
        same(slowly(lambda: os.rename(f"{A}/spare", f"{A}/one")), {"ENOTEMPTY"})
