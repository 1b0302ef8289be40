"""Each kind of call, made on one node and looked at from another."""

import random
import stat

from cluster import *

A, B = M[:2]


def links_special_files_and_times():
    write(f"{A}/first", b"one")
    os.link(f"{B}/first", f"{B}/second")
    same((os.stat(f"{A}/first").st_nlink, os.path.samefile(f"{A}/first", f"{A}/second")), (2, True))
    os.unlink(f"{A}/first")
    same((os.stat(f"{B}/second").st_nlink, read(f"{B}/second")), (1, b"one"))

    os.symlink("x" * 4095, f"{A}/long")
    same(os.readlink(f"{B}/long"), "x" * 4095)
    for kind, device in [(stat.S_IFIFO, 0), (stat.S_IFSOCK, 0), (stat.S_IFCHR, 0x105), (stat.S_IFBLK, 0xABC12345)]:
        os.mknod(f"{A}/{kind}", kind | 0o600, device)
        found = os.stat(f"{B}/{kind}")
        same((found.st_mode, found.st_rdev), (kind | 0o600, device))

    for times in [(1_234_567_891_011_121_314, 1), (-1_500_000_001, 2**34 * 10**9 + 999_999_999)]:
        os.utime(f"{A}/second", ns=times)
        read(f"{B}/second")
        found = os.stat(f"{B}/second")
        same((found.st_atime_ns, found.st_mtime_ns), times)

    rename(f"{A}/second", f"{A}/third", RENAME_WHITEOUT)
    same((stat.S_ISCHR(os.stat(f"{B}/second").st_mode), read(f"{B}/third")), (True, b"one"))


def attributes_reach_64_kib():
    write(f"{A}/file")
    values = {f"user.{size}": random.randbytes(size) for size in [0, 1, 511, 4096, 65536]}
    for name, value in values.items():
        os.setxattr(f"{A}/file", name, value, os.XATTR_CREATE)
        same(os.getxattr(f"{B}/file", name), value)
    same(sorted(os.listxattr(f"{B}/file")), sorted(values))
    with fails("E2BIG"):
        os.setxattr(f"{B}/file", "user.more", bytes(65537))
    with fails("E2BIG"):
        os.setxattr(f"{B}/file", "user.tag.long", bytes(1025))


def an_unnamed_file_is_linked_or_vanishes():
    before = os.statvfs(A)
    kept, dropped = [os.open(A, os.O_TMPFILE | os.O_RDWR, 0o640) for _ in range(2)]
    for fd in kept, dropped:
        os.write(fd, b"x" * MiB)
        os.setxattr(fd, "user.tag.kind", b"unnamed")
    same((os.fstat(kept).st_nlink, os.listdir(B), shoal("search", A, "kind=unnamed")), (0, [], ""))
    os.link(f"/proc/self/fd/{kept}", "named", dst_dir_fd=os.open(A, os.O_RDONLY))
    os.fsync(kept), os.close(kept), os.close(dropped)
    same((read(f"{B}/named"), shoal("search", B, "kind=unnamed")), (b"x" * MiB, "named\n"))
    used = lambda usage: usage.f_files - usage.f_ffree
    eventually(lambda: used(os.statvfs(B)) == used(before) + 1)


def holes_are_found_punched_and_copied():
    here, there = os.open(f"{A}/file", os.O_RDWR | os.O_CREAT), os.open(f"{B}/file", os.O_RDWR)
    far = 1 << 50
    os.pwrite(here, b"a" * MiB, MiB), os.pwrite(here, b"z", far)

    def stretches():
        found, at = [], 0
        with fails("ENXIO"):
            while True:
                start = os.lseek(there, at, os.SEEK_DATA)
                at = os.lseek(there, start, os.SEEK_HOLE)
                found.append((start, at))
        return found, os.fstat(there).st_blocks * 512

    same(stretches(), ([(MiB, 2 * MiB), (far, far + 1)], MiB + 4096))
    fallocate(here, PUNCH_HOLE | KEEP_SIZE, MiB + 4000, 8292)
    same(stretches(), ([(MiB, MiB + 4096), (MiB + 12288, 2 * MiB), (far, far + 1)], MiB - 4096))
    same(os.pread(there, 8294, MiB + 3999), b"a" + bytes(8292) + b"a")

    copy = os.open(f"{B}/copy", os.O_RDWR | os.O_CREAT)
    same(os.copy_file_range(there, copy, 3 * MiB, 5, 0), 3 * MiB)
    same(read(f"{A}/copy"), os.pread(here, 3 * MiB, 5))
    fallocate(copy, KEEP_SIZE, 0, 9 * MiB), fallocate(copy, 0, 0, 4 * MiB)
    same(os.stat(f"{A}/copy").st_size, 4 * MiB)
    with fails("ENOSPC"):
        fallocate(copy, 0, 0, 1 << 60)


def appends_from_all_nodes_stay_whole():
    def append(node):
        fd = os.open(f"{M[node]}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        for i in range(300):
            os.write(fd, b"%d %d %s\n" % (node, i, b"." * (i * 37 % 9000)))

    on_every_node(append)
    lines = [line.split(b" ") for line in read(f"{A}/log").splitlines()]
    for node in range(len(M)):
        mine = [(int(i), len(dots)) for who, i, dots in lines if int(who) == node]
        same(mine, [(i, i * 37 % 9000) for i in range(300)])


def one_exclusive_create_wins():
    def race(node):
        won = []
        for i in range(200):
            with contextlib.suppress(FileExistsError):
                os.close(os.open(f"{M[node]}/{i}", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
                won.append(i)
        return won

    same(sorted(sum(on_every_node(race), [])), list(range(200)))


def a_listing_neither_skips_nor_repeats():
    steady = {f"{i:04}" for i in range(3000)}
    for name in steady:
        write(f"{A}/{name}")
    dice, passing = random.Random(1), []
    for _ in range(3):
        seen = []
        for entry in os.scandir(B):
            seen.append(entry.name)
            if len(seen) % 10 == 0:
                passing.append(f"{dice.randrange(3000):04}-{len(passing)}-{dice.random()}")
                write(f"{dice.choice(M)}/{passing[-1]}")
            if len(seen) % 15 == 0:
                os.unlink(f"{dice.choice(M)}/{passing.pop(dice.randrange(len(passing)))}")
        same((len(seen), steady - set(seen)), (len(set(seen)), set()))


def places_in(path):
    """Reads a directory. Gives a way to read its next name from a place, and the place before each name."""
    libc.opendir.restype = libc.readdir64.restype = ctypes.c_void_p
    libc.telldir.restype, name_offset = ctypes.c_long, 19
    stream, places = ctypes.c_void_p(libc.opendir(path.encode())), {}

    def next_name(place=None):
        place is None or libc.seekdir(stream, ctypes.c_long(place))
        ctypes.set_errno(0)
        entry = libc.readdir64(stream)
        checked(-(not entry and ctypes.get_errno()))
        return entry and ctypes.string_at(entry + name_offset).decode()

    while (place := libc.telldir(stream), name := next_name())[1]:
        places[name] = place
    return next_name, {name: place for name, place in places.items() if name not in (".", "..")}


def a_seek_in_a_directory_finds_its_name_whatever_has_come_or_gone():
    dice, names = random.Random(1), [f"{i:04}" for i in range(2000)]
    [os.mknod(f"{A}/{name}") for name in names]
    next_name, places = places_in(B)
    for i in range(100):
        os.unlink(f"{A}/{names.pop(dice.randrange(len(names)))}"), i % 2 or os.mknod(f"{A}/{dice.choice(names)}-{i}")
        for name in dice.sample(names, 3):
            same(next_name(places[name]), name)


def a_seek_to_the_start_of_a_directory_shows_new_names_and_spoils_no_place():
    names = [f"{i:04}" for i in range(2000)]
    [os.mknod(f"{A}/{name}") for name in names]
    next_name, places = places_in(B)
    for i in range(10):
        os.unlink(f"{A}/{names.pop(0)}"), os.unlink(f"{A}/{names.pop(0)}"), os.mknod(f"{A}/0500-{i}")
        same([next_name(0), *iter(next_name, None)][2:], sorted(os.listdir(A)))
        same([next_name(places[name]) for name in names[::100]], names[::100])


def a_seek_far_back_in_a_directory_is_exact():
    names = [f"{i:05}" for i in range(85000)]
    [os.mknod(f"{A}/{name}") for name in names]
    next_name, places = places_in(A)
    same([next_name(places[names[3]]), *iter(next_name, None)], names[3:])
    os.unlink(f"{A}/{names[1000]}")
    sought = names[1001:1020] + names[::5001]
    same([next_name(places[name]) for name in sought], sought)


def what_is_removed_while_open_can_still_be_looked_at():
    for remover in A, B:
        os.mkdir(f"{A}/dir", 0o751), os.mkfifo(f"{A}/fifo")
        directory, fifo = os.open(f"{A}/dir", os.O_RDONLY), os.open(f"{A}/fifo", os.O_RDWR)
        os.chdir(f"{A}/dir")
        os.rmdir(f"{remover}/dir"), os.unlink(f"{remover}/fifo")

        same((os.fstat(directory).st_nlink, os.stat(".").st_mode), (0, stat.S_IFDIR | 0o751))
        same((os.listdir(directory), os.listdir("."), os.listxattr(".")), ([], [], []))
        with fails("ENOENT"):
            write("new")
        os.fsync(directory), os.fchmod(fifo, 0o600), os.write(fifo, b"through")
        found = os.fstat(fifo)
        same((found.st_nlink, found.st_mode, os.read(fifo, 9)), (0, stat.S_IFIFO | 0o600, b"through"))
