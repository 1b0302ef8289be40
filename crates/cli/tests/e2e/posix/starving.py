"""A caller that gets a processor only when the test says so."""

import mmap
import os
import signal
import time

from cluster import Child, eventually, pause, read
from modes import spare_a_core


class Starved:
    """Begins `call` on the mount of `node`, and leaves that paused with the first request unanswered."""

    def __init__(self, node, call):
        def calling():
            self.take_core(1)
            return call()

        self.node, self.core, self.is_hogging = node, spare_a_core(node), mmap.mmap(-1, 1)
        pause(node)
        self.caller = Child(calling)
        self.hold()

    def take_core(self, priority):
        os.sched_setaffinity(0, self.core)
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def stack(self):
        return read(f"/proc/{self.caller.pid}/stack")

    def is_in_state(self, state):
        return b"State:\t" + state in read(f"/proc/{self.caller.pid}/status")

    def hold(self):
        def hog():
            self.take_core(2)
            self.is_hogging[0], end = 1, time.monotonic() + 60
            while self.is_hogging[0] and time.monotonic() < end:
                pass

        eventually(lambda: b"fuse" in self.stack() and self.is_in_state(b"S"))
        self.hog = Child(hog)
        eventually(lambda: self.is_hogging[0])

    def answer(self):
        """The node answers, and stays running. The caller can't take the answer in."""
        os.kill(self.node, signal.SIGCONT)
        eventually(lambda: self.is_in_state(b"R"))

    def release(self):
        self.is_hogging[0] = 0
        self.hog.result()

    def go_on_to(self, function):
        """Lets it go on until that function of the kernel's has itself sent a request, which is left unanswered."""
        while function not in self.stack():
            self.answer(), pause(self.node), self.release(), self.hold()

    def result(self):
        self.release()
        return self.caller.result()
