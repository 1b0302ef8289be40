"""The kernel drops an answer that a revocation has overtaken, and then checks the mode that it had before."""

import itertools
import mmap

from cluster import *
from ends import mount_without_root

A, B = M[:2]
OWN, USER = os.path.abspath("own/mnt"), 1000


@contextlib.contextmanager
def own_mount():
    """Makes a mount as another user, in a namespace of its own, and stays root. Gives its node."""

    def mount():
        with mount_without_root() as node:
            return node

    node = Child(mount).result()
    try:
        yield node
    finally:
        os.kill(node, signal.SIGTERM), os.kill(node, signal.SIGCONT)


def as_its_user(node, can_be_seen):
    """From now on. A process that has changed its user hides its descriptors from that user, until it says otherwise."""
    checked(libc.setns(os.open(f"/proc/{node}/ns/mnt", os.O_RDONLY), 0))
    os.setgroups([]), os.setresgid(USER, USER, USER), os.setresuid(USER, USER, USER)
    set_dumpable = 4
    checked(libc.prctl(set_dumpable, int(can_be_seen), 0, 0, 0))


def spare_a_core(*others):
    core = {max(os.sched_getaffinity(0))}
    other_cores = os.sched_getaffinity(0) - core
    for pid in [os.getpid(), *others, *(process["pid"] for process in processes())]:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), other_cores)
    return core


@contextlib.contextmanager
def hogged(core):
    """For half a second at most."""

    def hog():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        is_on[0], end = 1, time.monotonic() + 0.5
        while is_on[0] == 1 and time.monotonic() < end:
            pass

    is_on = mmap.mmap(-1, 1)
    hogging = Child(hog)
    eventually(lambda: is_on[0])
    yield
    is_on[0] = 2
    hogging.result()


def starved(node, core, prepare, change, overtake):
    """Gives what the call that `prepare` returns gives. It is made after `change`, and is kept from its core
    between its first answer and the end of `overtake`."""
    stages = mmap.mmap(-1, 1)

    def call():
        os.sched_setaffinity(0, core)
        prepared = prepare()
        stages[0] = 1
        eventually(lambda: stages[0] == 2)
        stages[0] = 3
        return prepared()

    caller = Child(call)
    eventually(lambda: stages[0] == 1 or not caller.is_running())
    change()
    # A flush may need every core, so none must be left for the recall to do.
    os.fsync(os.open(A, os.O_RDONLY))
    pause(node)
    stages[0] = 2
    eventually(lambda: stages[0] == 3 or not caller.is_running()), time.sleep(0.02)
    with hogged(core):
        os.kill(node, signal.SIGCONT), time.sleep(0.1)
        overtake()
    return caller.result()


def asks_to_read(node, name, can_be_seen):
    as_its_user(node, can_be_seen)
    held, effective_and_empty_path = os.open(f"{OWN}/{name}", os.O_PATH), 0x1200
    os.stat(held)

    def ask():
        try:
            return checked(libc.faccessat(held, b"", os.R_OK, effective_and_empty_path)) is None
        except PermissionError:
            return False

    return ask


def a_mount_that_root_did_not_make_goes_by_no_former_mode_or_owner():
    with own_mount() as node:
        core, found = spare_a_core(node), {}
        os.makedirs(f"{A}/top/dir"), write(f"{A}/top/file"), os.mkfifo(f"{A}/top/fifo")
        changes = {
            "shut": (lambda path: os.chmod(path, 0o755), lambda path: os.chmod(path, 0o711)),
            "opened": (lambda path: os.chmod(path, 0o711), lambda path: os.chmod(path, 0o755)),
            "taken": (lambda path: (os.chmod(path, 0o711), os.chown(path, USER, 0)), lambda path: os.chown(path, 0, 0)),
        }
        for case in itertools.product(["top/file", "top/fifo", "top/dir", "."], changes, [False, True]):
            name, change, can_be_seen = case
            path, (before, after) = f"{A}/{name}", changes[change]
            before(path)
            prepare = lambda: asks_to_read(node, name, can_be_seen)
            found[case] = starved(node, core, prepare, lambda: after(path), lambda: os.utime(path))
    same([case for case, may_read in found.items() if may_read != (case[1] == "opened")], [])


def a_new_mode_reaches_a_file_that_has_no_path_or_its_call_fails():
    def by_its_user(node, changed, can_be_seen):
        as_its_user(node, can_be_seen)
        names = ["deleted", "moved", "shut/dir", "shut/dir/dir", "shut/dir/file"]
        held = [os.open(f"{OWN}/{can_be_seen}/{name}", os.O_RDONLY) for name in names]
        os.close(held.pop()), os.close(held.pop())
        changed[0] = 1
        eventually(lambda: changed[0] == 2)

        def mode(*arguments, **options):
            try:
                return oct(os.stat(*arguments, **options).st_mode)[-3:]
            except OSError as error:
                return errno.errorcode[error.errno]

        return [mode(file) for file in held] + [mode(name, dir_fd=held[-1]) for name in ["dir/.", "file"]]

    with own_mount() as node:
        found = {}
        for can_be_seen in True, False:
            top, changed = f"{A}/{can_be_seen}", mmap.mmap(-1, 1)
            os.makedirs(f"{top}/shut/dir/dir"), os.mkdir(f"{top}/moved"), os.mkdir(f"{top}/new")
            write(f"{top}/deleted"), write(f"{top}/shut/dir/file")
            caller = Child(by_its_user, node, changed, can_be_seen)
            eventually(lambda: changed[0] == 1)
            for name in "deleted", "moved", "shut/dir", "shut/dir/dir", "shut/dir/file":
                os.chmod(f"{top}/{name}", 0o715)
            os.unlink(f"{top}/deleted"), os.rename(f"{top}/moved", f"{top}/new/moved"), os.chmod(f"{top}/shut", 0)
            changed[0] = 2
            found[can_be_seen] = caller.result()
    same(found, {True: ["715"] * 5, False: ["715", "715", "ESTALE", "ESTALE", "ESTALE"]})


def a_new_mode_reaches_a_mount_that_is_left_only_in_another_namespace():
    def in_a_container():
        checked(libc.unshare(0x20000)), subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        os.stat(f"{B}/dir/file")
        stages[0] = 1
        eventually(lambda: stages[0] == 2)
        return [os.stat(f"{B}/{name}").st_mode & 0o777 for name in names]

    names, stages = [".", "dir", "dir/file"], mmap.mmap(-1, 1)
    os.mkdir(f"{A}/dir"), write(f"{A}/dir/file")
    caller = Child(in_a_container)
    eventually(lambda: stages[0] == 1)
    checked(libc.umount2(B.encode(), 2))
    [os.chmod(f"{A}/{name}", 0o715) for name in names]
    stages[0] = 2
    same(caller.result(), [0o715] * 3)


def new_modes_cost_no_call_an_error_while_directories_are_locked_and_files_written():
    """A call that makes a name checks its directory's mode with that directory locked, and a write spoils a look."""

    def repeat(node, step):
        node and as_its_user(node, False)
        os.chdir(OWN if node else B)
        file, count = os.open("dir/file", os.O_WRONLY | os.O_APPEND), 0
        while not is_over[0]:
            step(file, f"{os.getpid()}-{(count := count + 1)}")
        return count

    def move(_, name):
        os.mkdir(name), os.rename(name, f"dir/{name}"), os.rmdir(f"dir/{name}")

    def append(file, _):
        os.write(file, b"x")

    steps = [move, move, append, append, lambda file, _: os.fstat(file), lambda *_: os.close(os.open("dir/file", 0))]
    is_over = mmap.mmap(-1, 1)
    with own_mount() as node:
        os.mkdir(f"{A}/dir"), write(f"{A}/dir/file"), os.chmod(f"{A}/dir", 0o777), os.chmod(f"{A}/dir/file", 0o777)
        callers = [Child(repeat, mount, step) for mount in (node, None) for step in steps]
        try:
            for mode, name in itertools.product([0o767, 0o777] * 10, [".", "dir", "dir/file"]):
                os.chmod(f"{A}/{name}", mode), time.sleep(0.005)
        finally:
            is_over[0] = 1
        assert all([caller.result() for caller in callers])


def a_late_answer_to_a_link_brings_no_former_mode_back():
    """The kernel takes that answer in whatever it has heard meanwhile."""

    def link_and_ask():
        os.sched_setaffinity(0, core)
        held = os.open(f"{B}/file", os.O_PATH)
        os.link(f"{B}/file", f"{B}/dir/link")
        # On a crowded machine the hog may give up before the change is made.
        eventually(lambda: is_changed[0])
        with user(USER):
            return os.access(f"/proc/self/fd/{held}", os.R_OK), oct(os.stat(held).st_mode)

    core, is_changed = spare_a_core(), mmap.mmap(-1, 1)
    os.mkdir(f"{B}/dir"), write(f"{B}/dir/other"), write(f"{A}/file"), os.fsync(os.open(A, os.O_RDONLY))
    os.stat(f"{B}/file"), os.fsync(os.open(B, os.O_RDONLY))
    # The link waits for this node's share of the file's lock.
    os.stat(f"{A}/file"), pause(pid_of("node-0"))
    caller = Child(link_and_ask)
    eventually(lambda: b"fuse_link" in read(f"/proc/{caller.pid}/stack"))
    with hogged(core):
        os.kill(pid_of("node-0"), signal.SIGCONT)
        eventually(lambda: b"State:\tR" in read(f"/proc/{caller.pid}/status"))
        os.chmod(f"{A}/file", 0o600)
        is_changed[0] = 1
    same(caller.result(), (False, "0o100600"))
