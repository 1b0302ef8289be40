"""Random operations. `SHOAL_SEED` and `SHOAL_SECONDS` give other and longer runs."""

import collections
import concurrent.futures
import random
import stat

from cluster import *

SEED = int(os.environ.get("SHOAL_SEED", 1))


def describe(path):
    """All that two file systems should agree on."""
    found = os.lstat(path)
    names = sorted(os.listxattr(path, follow_symlinks=False))
    attributes = [(name, os.getxattr(path, name, follow_symlinks=False)) for name in names]
    common = oct(found.st_mode), found.st_uid, found.st_gid, attributes
    if stat.S_ISDIR(found.st_mode):
        return *common, sorted(os.listdir(path))
    contents = read(path) if stat.S_ISREG(found.st_mode) else stat.S_ISLNK(found.st_mode) and os.readlink(path)
    return *common, found.st_nlink, found.st_size, hash(contents)


def choose(dice):
    """A kind of call, its description, and itself: a function of a root and its open files."""
    path, other = ["/" + "/".join(dice.choices("abc", k=dice.choice([1, 1, 2, 2, 3]))) for _ in range(2)]
    offset, length = [dice.choice([dice.randrange(600), dice.randrange(9000), dice.randrange(600_000)]) for _ in range(2)]
    data, slot, mode = dice.randbytes(length), dice.randrange(4), dice.choice([0o777, 0o777, 0o2775, 0o1777, 0o750, 0o6777])
    flags = os.O_RDWR | os.O_NOFOLLOW | dice.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_TRUNC, os.O_CREAT | os.O_APPEND])
    name, choice, owner = f"user.{dice.choice(['x', 'y', 'tag.z'])}", dice.randrange(3), dice.choice([0, 1001])

    def reopen(root, fds):
        fd = os.open(root + path, flags, mode)
        fds[slot] < 0 or os.close(fds[slot])
        fds[slot] = fd

    calls = {
        "open": reopen,
        "mkdir": lambda root, _: os.mkdir(root + path, mode),
        "rmdir": lambda root, _: os.rmdir(root + path),
        "unlink": lambda root, _: os.unlink(root + path),
        "link": lambda root, _: os.link(root + path, root + other, follow_symlinks=False),
        "symlink": lambda root, _: choice == 0 and os.symlink(other[1:], root + path),
        "rename": lambda root, _: rename(root + path, root + other, choice),
        "chmod": lambda root, _: os.chmod(root + path, mode),
        "chown": lambda root, _: os.lchown(root + path, owner, owner),
        "truncate": lambda root, _: os.truncate(root + path, offset),
        "setxattr": lambda root, _: os.setxattr(root + path, name, data[:700], choice),
        "removexattr": lambda root, _: os.removexattr(root + path, name),
        "describe": lambda root, _: describe(root + path),
        "write": lambda _, fds: os.pwrite(fds[slot], data, offset),
        "read": lambda _, fds: hash(os.pread(fds[slot], length, offset)),
        "fallocate": lambda _, fds: fallocate(fds[slot], [0, KEEP_SIZE, KEEP_SIZE | PUNCH_HOLE][choice], offset, length),
        "fstat": lambda _, fds: [(it.st_size, it.st_nlink, oct(it.st_mode)) for it in [os.fstat(fds[slot])]],
    }
    kind = dice.choice([*calls, "open", "mkdir", "unlink", "rename", "describe"])
    words = f"{kind} {path} {other} {slot=} {flags=:o} {mode=:o} {choice=} {offset=} {length=}"
    return kind, words, calls[kind]


def many_mounts_act_as_one_local_directory():
    def outcome(call, root, fds):
        try:
            with user(uid):
                return "ok", call(root, fds)
        except OSError as error:
            return errno.errorcode[error.errno], None

    dice, successes, history = random.Random(SEED), collections.Counter(), collections.deque(maxlen=20)
    os.umask(0)
    for turn in range(10):
        local, ours, theirs = os.path.abspath(f"{turn}"), [-1] * 4, [-1] * 4
        os.mkdir(local), os.mkdir(f"{M[0]}/{turn}")
        for _ in range(600):
            (kind, words, call), node, uid = choose(dice), dice.randrange(len(M)), dice.choice([0, 0, 1001, 1002])
            found, expected = outcome(call, f"{M[node]}/{turn}", ours), outcome(call, local, theirs)
            history.append(f"{node=} {uid=} {words}: {found[0]}")
            assert found == expected, "\n".join([*history, f"found {found}, expected {expected}"])
            successes[kind] += found[0] == "ok"
        for top, directories, files in os.walk(local):
            for path in [f"{top}/{name}" for name in directories + files]:
                same(describe(path.replace(local, f"{dice.choice(M)}/{turn}")), describe(path))
    assert min(successes.values()) > 0, successes


def eight_nodes_shuffle_a_few_directories():
    """Directories keep their names wherever they go, and all stay reachable, so none is ever in a loop."""
    names = [f"d{i}" for i in range(6)]
    for name in names:
        os.mkdir(f"{M[0]}/{name}")
    handles = [[os.open(f"{mount}/{name}", os.O_PATH) for name in [*names, "."]] for mount in M]
    end = time.monotonic() + float(os.environ.get("SHOAL_SECONDS", 0))

    def shuffle(node):
        dice, outcomes = random.Random(SEED * 100 + node), collections.Counter()
        while outcomes.total() < 400 or time.monotonic() < end:
            here, there = dice.choices(handles[node], k=2)
            name, other, moved = f"n{dice.randrange(4)}", f"n{dice.randrange(4)}", dice.choice(names)
            calls = {
                "create": lambda: os.close(os.open(name, os.O_CREAT | os.O_WRONLY, dir_fd=here)),
                "mkdir": lambda: os.mkdir(name, dir_fd=here),
                "unlink": lambda: os.unlink(name, dir_fd=here),
                "rmdir": lambda: os.rmdir(name, dir_fd=here),
                "link": lambda: os.link(name, other, src_dir_fd=here, dst_dir_fd=there),
                "rename": lambda: os.rename(name, other, src_dir_fd=here, dst_dir_fd=there),
                "move": lambda: os.rename(moved, moved, src_dir_fd=parent_of(node, moved), dst_dir_fd=there),
            }
            kind = dice.choice(list(calls))
            try:
                calls[kind]()
                outcomes[kind] += 1
            except OSError as error:
                outcomes[f"{kind} {errno.errorcode[error.errno]}"] += 1
        return outcomes

    def parent_of(node, name):
        return next((fd for fd in handles[node] if os.access(name, os.F_OK, dir_fd=fd)), handles[node][-1])

    with concurrent.futures.ThreadPoolExecutor(len(M)) as pool:
        outcomes = sum(pool.map(shuffle, range(len(M))), collections.Counter())
    print(sorted(outcomes.items()))
    errors = {outcome.split()[1] for outcome in outcomes if " " in outcome}
    same(errors - {"ENOENT", "EEXIST", "EISDIR", "ENOTDIR", "EPERM", "EINVAL"}, set())
    assert outcomes["move"] > 0 and outcomes["move EINVAL"] > 0
    for mount in M:
        same(sorted(name for _, found, _ in os.walk(mount) for name in found if name in names), names)
