"""What the kernel caches (names, attributes, ACLs, mapped pages) is never older than another node's change."""

import concurrent.futures
import fcntl
import functools
import itertools
import mmap
import threading

from cluster import *

A, B = M[:2]
PAGE = mmap.PAGESIZE


def a_name_that_is_being_replaced_always_opens():
    def replace(node):
        count = 0
        while not os.path.exists("enough"):
            write(f"{M[node]}/{directory}/new", b"%8d" % (count := count + 1))
            os.rename(f"{M[node]}/{directory}/new", f"{M[node]}/{directory}/file")
            os.symlink("file", f"{M[node]}/{directory}/new")
            os.rename(f"{M[node]}/{directory}/new", f"{M[node]}/{directory}/link")

    def look(node):
        seen = [0]
        while len(seen) < 150:
            for name in "file", "link":
                os.stat(f"{M[node]}/{directory}/{name}")
                count = int(read(f"{M[node]}/{directory}/{name}"))
                assert count >= seen[-1]
                seen += [count] * (count > seen[-1])

    # Locks are ordered by inode number. The writer's are above the first directory's and below the second's.
    for directory, maker in ("low", 0), ("high", 1):
        os.mkdir(f"{M[maker]}/{directory}")
        writer = Child(replace, 0)
        eventually(lambda: os.path.islink(f"{A}/{directory}/link"))
        for reader in [Child(look, node) for node in (1, 1, 2)]:
            reader.result()
        write("enough"), writer.result(), os.unlink("enough")


def names_and_attributes_follow_other_nodes():
    for i in range(40):
        # A directory in which a name was revoked isn't cached for a while, so each round has its own.
        here, there = f"{A}/{i}", f"{B}/{i}"
        os.mkdir(here)
        make, remove = [(write, os.unlink), (os.mkdir, os.rmdir)][i % 2]
        make(f"{here}/a"), make(f"{here}/other")
        os.stat(f"{here}/a")
        if i % 4 < 2:
            os.rename(f"{here}/a", f"{here}/b")
        else:
            os.rename(f"{there}/other", f"{there}/b")
            rename(f"{here}/a", f"{here}/b", RENAME_EXCHANGE)
        os.chmod(f"{there}/b", 0o700 + i)
        same(os.stat(f"{here}/b").st_mode & 0o777, 0o700 + i)
        remove(f"{there}/b")
        assert not os.path.exists(f"{here}/b")
        make(f"{there}/b")
        same(os.stat(f"{here}/b").st_ino, os.stat(f"{there}/b").st_ino)


def a_directory_that_another_node_moved_can_be_moved_on():
    """The kernel still has it under its old name, which an open file keeps alive."""
    a, b, c = [os.mkdir(f"{A}/{name}") or os.open(f"{A}/{name}", os.O_PATH) for name in "abc"]
    moves = {
        "c/on": lambda name: os.rename(f"{A}/b/{name}", f"{A}/c/{name}"),
        "a/back": lambda name: os.rename(f"{A}/b/{name}", f"{A}/a/{name}"),
        "c/relative": lambda name: os.rename(name, name, src_dir_fd=b, dst_dir_fd=c),
        "a/home": lambda name: os.rename(name, name, src_dir_fd=b, dst_dir_fd=a),
    }
    for path, move in moves.items():
        name = os.path.basename(path)
        os.mkdir(f"{A}/a/{name}"), os.open(f"{A}/a/{name}/open", os.O_CREAT)
        os.rename(f"{B}/a/{name}", f"{B}/b/{name}")
        move(name)
        same(os.listdir(f"{B}/{path}"), ["open"])


def a_directory_is_found_in_what_used_to_be_beneath_it():
    """To the kernel, which has heard of neither move, that is a loop."""
    calls = {
        "stat": lambda name, fd: os.stat(name, dir_fd=fd),
        "open": lambda name, fd: os.open(f"{name}/file", os.O_CREAT, dir_fd=fd),
        "rename": lambda name, fd: os.rename(name, "renamed", src_dir_fd=fd, dst_dir_fd=fd),
        "move": lambda name, fd: os.rename(name, f"{A}/{name}", src_dir_fd=fd),
    }
    for name, call in calls.items():
        os.makedirs(f"{A}/{name}/between/inner")
        inner = os.open(f"{A}/{name}/between/inner", os.O_PATH)
        os.rename(f"{B}/{name}/between/inner", f"{B}/{name}-outer")
        os.rename(f"{B}/{name}", f"{B}/{name}-outer/{name}")
        call(name, inner)


def a_moved_directory_is_found_while_other_files_are_renamed():
    """Their renames hold the lock that the kernel needs to move its name for the directory."""
    for name in ["0", "1", "0/moved", "here", "there"]:
        os.mkdir(f"{A}/{name}")
    write(f"{A}/0/moved/file"), os.open(f"{B}/0/moved/file", os.O_RDONLY)
    done = threading.Event()

    def shuttle(name):
        write(f"{B}/here/{name}")
        while not done.is_set():
            os.rename(f"{B}/here/{name}", f"{B}/there/{name}"), os.rename(f"{B}/there/{name}", f"{B}/here/{name}")

    with concurrent.futures.ThreadPoolExecutor(5) as pool:
        shuttles = [pool.submit(shuttle, name) for name in "ab"]
        try:
            for turn in range(100):
                os.rename(f"{A}/{turn % 2}/moved", f"{A}/{1 - turn % 2}/moved")
                list(pool.map(os.stat, [f"{B}/{1 - turn % 2}/moved/file"] * 3))
        finally:
            done.set()
    [shuttle.result() for shuttle in shuttles]


def a_former_owner_has_no_say():
    write(f"{A}/file"), os.mkdir(f"{A}/dir")
    acl = setfacl("-m", "u:5:r", f"{A}/file") or os.getxattr(f"{A}/file", "system.posix_acl_access")
    calls = [
        lambda fd: os.chmod(fd, 0o4777),
        lambda fd: os.chown(fd, 1001, -1),
        lambda fd: os.utime(fd, (1, 1)),
        lambda fd: os.setxattr(fd, "system.posix_acl_access", acl),
    ]
    for name, call in itertools.product(["file", "dir"], calls):
        os.chown(f"{A}/{name}", 1001, 1001)
        fd = os.open(f"{A}/{name}", os.O_RDONLY)
        os.chown(f"{B}/{name}", 1002, 1002)
        with user(1001), fails("EPERM"):
            call(fd)


def a_former_mode_lets_nobody_in_and_keeps_nobody_out():
    """The kernel drops an answer that a revocation has overtaken, and then checks the mode that it had before.
    So the caller is kept from its core between our answer and another node's recall."""
    core, node = {max(os.sched_getaffinity(0))}, pid_of("node-1")
    stages, other_cores = mmap.mmap(-1, 2), os.sched_getaffinity(0) - core
    for pid in [os.getpid(), *(process["pid"] for process in processes())]:
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), other_cores)

    def may_read(name):
        os.sched_setaffinity(0, core)
        held = os.open(f"{B}/{name}", os.O_PATH)
        os.stat(held)
        stages[0] = 1
        eventually(lambda: stages[0] == 2)
        with user(1001):
            stages[0] = 3
            return os.access(f"/proc/self/fd/{held}", os.R_OK)

    def hog():
        os.sched_setaffinity(0, core), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        stages[1], end = 1, time.monotonic() + 0.5
        while stages[1] and time.monotonic() < end:
            pass

    write(f"{A}/file"), os.mkdir(f"{A}/dir")
    found = {}
    for name, (old, new) in itertools.product(["file", "dir", "."], [(0o755, 0o711), (0o711, 0o755)]):
        os.chmod(f"{A}/{name}", old)
        stages[:] = bytes(2)
        caller = Child(may_read, name)
        eventually(lambda: stages[0] == 1)
        os.chmod(f"{A}/{name}", new)
        # A flush may need every core, so none must be left for the recall to do.
        os.fsync(os.open(A, os.O_RDONLY))
        pause(node)
        stages[0] = 2
        eventually(lambda: stages[0] == 3), time.sleep(0.02)
        hogging = Child(hog)
        eventually(lambda: stages[1])
        os.kill(node, signal.SIGCONT), time.sleep(0.1)
        os.utime(f"{A}/{name}")
        stages[1] = 0
        hogging.result()
        found[name, oct(new)] = caller.result()
    same(found, {(name, mode): mode == "0o755" for name, mode in found})


def a_new_owner_has_a_say():
    """At once, however the kernel came by the file, and though nothing has looked at it since."""
    write(f"{A}/file"), os.mkdir(f"{A}/dir"), os.mkfifo(f"{A}/fifo"), write(f"{A}/unlinked")
    acl = setfacl("-m", "u:5:r,u::rwx,g::rx,o::rx", f"{A}/file") or os.getxattr(f"{A}/file", "system.posix_acl_access")
    calls = [
        lambda file: os.chmod(file, 0o755),
        lambda file: os.chown(file, -1, 1002),
        lambda file: os.utime(file, (1, 1)),
        lambda file: os.setxattr(file, "system.posix_acl_access", acl),
    ]
    names = ["file", "dir", "fifo", ".", "unlinked"]
    here, there = ([os.open(f"{mount}/{name}", os.O_NONBLOCK) for name in names] for mount in (A, B))
    os.unlink(f"{A}/unlinked")
    cases = [*zip(here, there), *((f"{A}/{name}", f"{B}/{name}") for name in names[:-1])]
    for (ours, theirs), call in itertools.product(cases, calls):
        os.chown(ours, 1001, 1001), os.stat(ours)
        os.chown(theirs, 1002, 1001)
        with user(1002):
            call(ours)

    os.mkdir(f"{A}/tmp"), os.chmod(f"{A}/tmp", 0o1777), os.mkdir(f"{A}/tmp/dir")
    os.chown(f"{B}/tmp/dir", 1002, 1002)
    with user(1002):
        os.rmdir(f"{A}/tmp/dir")


def a_new_owner_of_a_whole_tree_has_a_say_over_the_files_that_another_kernel_holds():
    """Most of them need no notice. One is held throughout, and one is taken up between two changes."""
    names = [f"{number:03}" for number in range(200)]
    for name in names:
        write(f"{A}/{name}"), os.stat(f"{B}/{name}")
    held = [os.open(f"{B}/100", os.O_RDONLY)]
    for owner in (1001, 1002, 1003):
        for name in names:
            os.chown(f"{A}/{name}", owner, owner)
        with user(owner):
            for file in held:
                os.fchmod(file, 0o644)
        held.append(os.open(f"{B}/{owner - 860}", os.O_RDONLY))


def a_listing_that_is_slow_to_be_taken_in_brings_no_deleted_file_back():
    """Its buffer is a page of a paused mount. With `READDIRPLUS` the kernel would start the entries' timeouts afterwards."""
    os.mkdir(f"{A}/dir"), write(f"{A}/dir/file"), write(f"{M[2]}/buffer", bytes(PAGE))
    page = mmap.mmap(os.open(f"{M[2]}/buffer", os.O_RDONLY), PAGE, flags=mmap.MAP_PRIVATE)
    buffer = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(page)))
    directory, lender, getdents = os.open(f"{B}/dir", os.O_RDONLY), pid_of("node-2"), ctypes.CDLL(None).getdents64
    os.listdir(f"{B}/dir"), os.open(f"{B}/dir/file", os.O_PATH)
    pause(lender)
    listing = threading.Thread(target=lambda: getdents(directory, buffer, ctypes.c_size_t(PAGE)))
    listing.start()
    # Until the node has forgotten what it promised, and so revokes nothing.
    time.sleep(2.5)
    os.unlink(f"{A}/dir/file")
    was_held_up = listing.is_alive()
    os.kill(lender, signal.SIGCONT)
    listing.join()
    same((was_held_up, os.path.exists(f"{B}/dir/file")), (True, False))


def a_kernel_never_hides_a_change_that_another_node_has_seen():
    """Not even one of its own, whose call has yet to return."""

    def count(change, cores=None, nice=19):
        os.nice(nice)
        cores and os.sched_setaffinity(0, cores)
        for number in itertools.count(1):
            change(number)

    write(f"{A}/data", bytes(8)), write(f"{A}/time"), os.utime(f"{A}/time", (0, 0))
    data, theirs = functools.cache(lambda: os.open(f"{A}/data", os.O_RDWR)), os.open(f"{B}/data", os.O_RDONLY)
    mapping = mmap.mmap(os.open(f"{A}/data", os.O_RDONLY), 8, prot=mmap.PROT_READ)
    write(f"{A}/size"), os.mkdir(f"{A}/names"), write(f"{A}/names/0")
    sized = functools.cache(lambda: os.open(f"{A}/size", os.O_WRONLY))
    seen = mmap.mmap(-1, 8)

    def last_name():
        seen[:] = max(map(int, os.listdir(f"{B}/names"))).to_bytes(8, "big")
        return int.from_bytes(seen[:], "big")

    def name_here():
        """The name before the last that the other node has seen must be gone."""
        last = int.from_bytes(seen[:], "big")
        return last - os.path.exists(f"{A}/names/{last - 1}")

    cases = [
        (lambda n: os.pwrite(sized(), b"x", n), lambda: os.stat(f"{B}/size").st_size, lambda: os.stat(f"{A}/size").st_size),
        (lambda n: os.rename(f"{A}/names/{n - 1}", f"{A}/names/{n}"), last_name, name_here),
        (lambda n: os.pwrite(data(), n.to_bytes(8, "big"), 0), lambda: os.pread(theirs, 8, 0), lambda: mapping[:]),
        (lambda n: os.utime(f"{A}/time", (n, n)), lambda: os.stat(f"{B}/time").st_mtime, lambda: os.stat(f"{A}/time").st_mtime),
    ]
    for change, there, here in cases:
        # The one that changes shares its core with a hog, and so is slow to take its answers in.
        core = [max(os.sched_getaffinity(0))]
        children = [Child(count, change, core), Child(count, int, core, 0), Child(count, lambda _: here())]
        first = there()
        eventually(lambda: there() != first)
        looks = [(there(), here()) for _ in range(1500)]
        for child in children:
            child.kill()
        same([look for look in looks if look[0] > look[1]], [])


def a_directory_that_others_are_changing_is_given_up_without_waiting_for_names_to_run_out():
    """Here none would run out. Each call holds its kernel's lock on the directory while it looks a name up."""

    def churn(prefix):
        for number in itertools.count():
            os.mkdir(f"{prefix}-{number}"), os.rename(f"{prefix}-{number}", f"{prefix}-{number}x")
            os.rmdir(f"{prefix}-{number}x")
            rounds[0] = 1

    os.mkdir(f"{A}/dir")
    rounds = mmap.mmap(-1, 1)
    children = [Child(churn, f"{B}/dir/{name}") for name in "ab"]
    try:
        for turn in range(100):
            rounds[0] = 0
            eventually(lambda: rounds[0])
            os.chmod(f"{A}/dir", 0o700 + turn % 8)
            same(os.stat(f"{B}/dir").st_mode & 0o777, 0o700 + turn % 8)
    finally:
        [child.kill() for child in children]


def acls_follow_other_nodes():
    """The kernel keeps an ACL for longer than the attributes, so this waits until those have run out."""
    name = "system.posix_acl_access"
    write(f"{A}/file"), os.link(f"{A}/file", f"{A}/link")
    setfacl("-m", "u:1001:r,o::-", f"{A}/file")
    fd = os.open(f"{B}/file", os.O_RDONLY)
    for pause in 0, 3:
        with user(1001):
            read(f"{B}/file")
        time.sleep(pause)
        setfacl("-m", "u:1001:-,m::r", f"{A}/file")
        same(os.getxattr(fd, name), os.getxattr(f"{A}/file", name))
        with user(1001), fails("EACCES"):
            read(f"{B}/link")
        setfacl("-m", "u:1001:r", f"{A}/file")


def mapped(mount, **how):
    return mmap.mmap(os.open(f"{mount}/file", os.O_RDWR), 0, **how)


def mappings_see_writes_and_are_seen():
    write(f"{A}/file", bytes(64 * PAGE))
    fd = os.open(f"{A}/file", os.O_RDWR)
    views = [mapped(B, prot=mmap.PROT_READ), mapped(B), mapped(B, flags=mmap.MAP_PRIVATE), mapped(A)]
    for i in range(1, 100):
        os.pwrite(fd, bytes([i]), i * 2000)
        same([view[i * 2000] for view in views], [i] * 4)
        views[1][i] = i
        views[1].flush()
        same([os.pread(fd, 1, i)[0], views[3][i]], [i] * 2)
    views[1][-3:] = b"end"
    views[1].close()
    same(read(f"{A}/file")[-3:], b"end")


def a_mapping_under_page_faults_is_never_stale():
    """Faults that wait for the lock hold pages that the recall would have the kernel drop."""
    size = 2048 * PAGE
    write(f"{A}/file", bytes(size))

    def fault():
        view = mapped(B, prot=mmap.PROT_READ)
        while not os.path.exists("enough"):
            view[: size // 2 : PAGE]

    fd, view = os.open(f"{A}/file", os.O_RDWR), mapped(B, prot=mmap.PROT_READ)
    faulting = [Child(fault) for _ in range(3)]
    for i in range(1, 250):
        os.pwrite(fd, bytes([i]), size - 1)
        same(view[size - 1], i)
    write("enough")
    for child in faulting:
        child.result()


def nodes_write_through_mappings_at_once():
    """Each has pages of its own, which it leaves dirty, and all share a counter under a lock."""
    write(f"{A}/file", bytes(64 * PAGE)), write(f"{A}/counter", bytes(8))

    def work(node):
        own, fd = mapped(M[node]), os.open(f"{M[node]}/counter", os.O_RDWR)
        counter = mmap.mmap(fd, 0)
        for i in range(1, 101):
            for page in range(node, 64, len(M)):
                own[page * PAGE + i] = i
            if i % 10 == node:
                own.flush(), os.truncate(f"{M[node]}/file", 64 * PAGE)
            fcntl.flock(fd, fcntl.LOCK_EX)
            counter[:] = (int.from_bytes(counter[:], "little") + 1).to_bytes(8, "little")
            counter.flush()
            fcntl.flock(fd, fcntl.LOCK_UN)

    on_every_node(work)
    same(int.from_bytes(read(f"{A}/counter"), "little"), 100 * len(M))
    same(read(f"{B}/file"), bytes(range(101)).ljust(PAGE, b"\0") * 64)


def a_node_killed_in_the_middle_of_a_revocation_dies():
    """Its thread is in the kernel, waiting for a dirty page that only the node itself could write."""

    def dirty():
        view = mapped(A)
        view[0] = 1
        return view

    victim = pid_of("node-0")
    write(f"{A}/file", bytes(PAGE))
    holder = holding(dirty)
    tasks = f"/proc/{victim}/task"
    with holder_of_answers(victim) as hold_answers:
        hold_answers()
        writer = Child(lambda: os.write(os.open(f"{B}/file", os.O_WRONLY), b"x"))
        eventually(lambda: any(b"folio_wait" in read(f"{tasks}/{task}/wchan") for task in os.listdir(tasks)))
        os.kill(victim, signal.SIGKILL)
    eventually(lambda: not os.path.exists(tasks) or len(os.listdir(tasks)) == 1)
    # The warden may not have ended the connection yet, and a call that waits for that gets another error.
    with fails("ENOTCONN"):
        with contextlib.suppress(ConnectionAbortedError):
            os.statvfs(A)
            raise AssertionError("a dead mount answered")
        os.statvfs(A)
    holder.kill(), writer.result()
