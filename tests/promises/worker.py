"""The program of a client. It draws one job after another by the weights of its profile. A job is a function of any of these modules."""

import json
import os
import sys
import time

import corners
import crowds
import edges
import errands
import jobs
import layout
import library
import rivals
import rooms
import snapshots
import stamps
import syscalls
from client import Client, Failed

JOBS = vars(jobs) | vars(errands) | vars(corners) | vars(rivals) | vars(rooms) | vars(crowds) | vars(edges) | vars(library) | vars(snapshots) | vars(stamps)


def become(user, group):
    os.setgroups([]), os.setgid(group), os.setuid(user)
    syscalls.be_dumpable()


def work(c, weights, pause):
    if user := layout.USERS.get(c.kind):
        os.setgroups([]), os.setgid(user), os.setuid(user)
    if c.kind in ("prepare", "probe", "martyr", "read_back"):
        return JOBS[c.kind](c)
    if c.kind == "hermit":
        jobs.recall_words(c)
    those = [JOBS[name] for name in weights]
    while True:
        c.board.begin(c.number)
        try:
            c.random.choices(those, weights.values())[0](c)
        except Failed:
            time.sleep(0.01)
        time.sleep(c.random.expovariate(1 / pause) if c.chance(0.7) else 0)


def main():
    orders = json.loads(sys.argv[1])
    client = Client(orders)
    client.board.begin(client.number)
    os.umask(0)
    if orders["owner"]:  # Of the mount, which nobody else may use.
        become(*orders["owner"])
    try:
        if client.kind == "library":
            library.join(client, orders["pid_file"])
        else:
            with client.call("enter"):
                os.fchdir(orders["root"])
        work(client, orders["jobs"], orders["pause"])
    except Failed:
        sys.exit(3)


if __name__ == "__main__":
    main()
