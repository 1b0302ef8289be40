# many_ids.py DIR HOW: one user takes all that each of forty ids can get, and another then tries for a little. Exits with 3 if that fails.
# HOW is `namespace`, for ids in a user namespace, or `subuid`, for ids that /etc/subuid gives it.
import ctypes, errno, os, resource, sys

top, how = sys.argv[1:]
GREEDY, OTHER, FIRST, IDS, CLONE_NEWUSER = 65534, 65533, 700_000, 40, 0x10000000
libc, (ready, tell), (stay, release), (mapped, say_mapped) = ctypes.CDLL(None), os.pipe(), os.pipe(), os.pipe()
resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))


def become(user):
    os.setgroups([]), os.setgid(GREEDY), os.setuid(user)


def hold(number, user):
    """Each id has to take files that none has before it."""
    os.setuid(user), os.close(release)
    try:
        while True:
            os.open(f"{top}/{number}-{len(held)}", os.O_CREAT | os.O_RDONLY), held.append(0)
    except OSError as error:
        os.write(tell, b"%d" % (error.errno == errno.ENFILE)), os.read(stay, 1), os._exit(0)


held = []
if not (greedy := os.fork()):
    if how == "namespace":
        become(GREEDY), libc.prctl(4, 1)  # PR_SET_DUMPABLE
        assert libc.unshare(CLONE_NEWUSER) == 0
    os.write(tell, b"u"), os.read(mapped, 1)
    for number in range(IDS):
        os.fork() or hold(number, FIRST + number)
        os.read(mapped, 1)
    os._exit(0)

os.read(ready, 1)
if how == "namespace":
    # As `newuidmap` would.
    for name, ids in ("uid_map", f"{FIRST} {FIRST} {IDS}"), ("gid_map", f"{GREEDY} {GREEDY} 1"):
        with open(f"/proc/{greedy}/{name}", "w") as file:
            file.write(ids)
for _ in range(IDS):
    os.write(say_mapped, b"g")
    assert os.read(ready, 1) == b"1"
os.write(say_mapped, b"g")
become(OTHER)
try:
    [os.open(f"{top}/other-{number}", os.O_CREAT | os.O_RDONLY) for number in range(100)]
except OSError as error:
    print(f"with ids by {how}, another user got {errno.errorcode[error.errno]}"), sys.exit(3)
