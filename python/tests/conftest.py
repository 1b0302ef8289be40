"""The tests run in a directory that holds a fresh cluster of two nodes, `D`.

`crates/cli/tests/e2e/python.rs` brings one up for each file, and takes it down whatever happens.
"""

import json
import os
import signal
import subprocess
import sys
import textwrap
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

import shoal

CONFIG, MOUNT, OTHER = "D/shoal.toml", "D/mnt/0", Path("D/mnt/1")
OPENERS = {"mount": f"shoal.Mount({MOUNT!r})", "node": f"shoal.Node({CONFIG!r})"}


@pytest.fixture(params=OPENERS)
def opener(request):
    """Source code that opens the volume, each way in turn."""
    return OPENERS[request.param]


@pytest.fixture
def volume(opener):
    with eval(opener) as volume:
        yield volume


@pytest.fixture
def own(request):
    """A name for the test's directories and tags that no other test uses."""
    return "".join(c if c.isalnum() else "_" for c in request.node.name)


def cli(*arguments):
    return subprocess.run(["shoal", *arguments], check=True, stdout=subprocess.PIPE).stdout


def found_elsewhere(*query):
    return sorted(map(os.fsdecode, cli("search", "-0", OTHER, *query).split(b"\0")[:-1]))


def relative(volume, path):
    return str(path.relative_to(volume.root) if isinstance(volume, shoal.Mount) else path)


def pid(name):
    return next(it["pid"] for it in json.loads(cli("ps", "--dir", "D", "--json")) if it["name"] == name)


def eventually(holds):
    """The whole file has a time limit."""
    while not holds():
        time.sleep(0.02)


@contextmanager
def paused(name):
    process = pid(name)
    os.kill(process, signal.SIGSTOP)
    try:
        threads = Path(f"/proc/{process}/task")
        eventually(lambda: all("State:\tT" in status.read_text() for status in threads.glob("*/status")))
        yield
    finally:
        os.kill(process, signal.SIGCONT)


def script(source):
    """Starts another interpreter."""
    command = [sys.executable, "-uc", "import os, sys, shoal\n" + textwrap.dedent(source)]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
