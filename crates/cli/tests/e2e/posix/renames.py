"""Renames whose two names change places between the kernel's lookups and its request."""

import collections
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
