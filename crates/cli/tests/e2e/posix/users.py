"""Users other than root: what they may do, and what a search shows them."""

import shutil

from cluster import *

A, B = M[:2]
ANN, BOB, STAFF = 1001, 1002, 2000


def owner_and_mode(path):
    found = os.stat(path)
    return found.st_uid, found.st_gid, found.st_mode & 0o7777


def modes_sticky_and_setgid_directories_and_acls_are_enforced():
    os.umask(0o022)
    os.mkdir(f"{A}/tmp"), os.chown(f"{A}/tmp", 0, STAFF), os.chmod(f"{A}/tmp", 0o3777)
    with user(ANN, [STAFF]):
        with fails("EACCES"):
            write(f"{A}/file")
        write(f"{A}/tmp/file", b"ann's"), os.mkdir(f"{A}/tmp/dir")
    same(owner_and_mode(f"{B}/tmp/file"), (ANN, STAFF, 0o644))
    same(owner_and_mode(f"{B}/tmp/dir"), (ANN, STAFF, 0o2755))
    with user(BOB):
        same(read(f"{B}/tmp/file"), b"ann's")
        for error, call in ("EACCES", write), ("EPERM", os.unlink), ("EPERM", lambda path: os.chmod(path, 0)):
            with fails(error):
                call(f"{B}/tmp/file")

    os.chmod(f"{A}/tmp/file", 0o6777)
    with user(BOB):
        os.write(os.open(f"{B}/tmp/file", os.O_WRONLY), b"bob")
    same(owner_and_mode(f"{A}/tmp/file"), (ANN, STAFF, 0o777))

    setfacl("-d", "-m", f"u:{BOB}:rw,o::-", f"{A}/tmp/dir")
    with user(ANN):
        write(f"{B}/tmp/dir/shared")
    same(owner_and_mode(f"{A}/tmp/dir/shared"), (ANN, STAFF, 0o660))
    with user(BOB):
        write(f"{A}/tmp/dir/shared", b"bob's")
    os.chmod(f"{B}/tmp/dir/shared", 0o640)
    with user(BOB), fails("EACCES"):
        write(f"{A}/tmp/dir/shared")
    with user(1003), fails("EACCES"):
        read(f"{A}/tmp/dir/shared")


def a_search_shows_what_its_caller_could_find():
    def tagged(path, mode=0o644, group=0):
        write(f"{A}/{path}"), os.chown(f"{A}/{path}", 0, group), os.chmod(f"{A}/{path}", mode)
        os.setxattr(f"{A}/{path}", "user.tag.k", b"v")

    for name, mode in ("open", 0o755), ("shut", 0o700), ("shut/inner", 0o755), ("unlisted", 0o711), ("acl", 0o700), ("listed", 0o744):
        os.mkdir(f"{A}/{name}"), os.chmod(f"{A}/{name}", mode)
        tagged(f"{name}/file")
    tagged("private", 0o600), tagged("staff", 0o640, STAFF), tagged("granted", 0o600), tagged("denied")
    setfacl("-m", f"u:{ANN}:rx", f"{A}/acl", f"{A}/granted"), setfacl("-m", f"u:{ANN}:-", f"{A}/denied")
    # So many entries that the ACL leaves the inode.
    setfacl("-m", ",".join(f"u:{uid}:r" for uid in range(5000, 5100)), f"{A}/granted")
    tagged("shut/linked"), os.link(f"{A}/shut/linked", f"{A}/open/link"), os.link(f"{A}/open/link", f"{A}/again")
    program = os.path.abspath(shutil.copy(shutil.which("shoal"), "."))

    def compare(mount, uid, groups):
        with user(uid, groups):
            everything = [os.path.join(top, name) for top, _, names in os.walk(mount) for name in names]
        readable = {}
        for path in everything:
            with user(uid, groups), contextlib.suppress(PermissionError):
                os.getxattr(path, "user.tag.k")
                readable[os.path.relpath(path, mount)] = os.stat(path).st_ino

        def run(*words):
            return subprocess.check_output([program, *words], user=uid, group=uid, extra_groups=groups, text=True).split()

        def search(*flags):
            return run("search", mount, "k=v", *flags)

        inodes = sorted(set(readable.values()))
        same(sorted(readable[path] for path in search()), inodes)
        same((sorted(map(int, search("--inodes"))), search("--count")), (inodes, [str(len(inodes))]))
        same(len(search("--limit", "3")), 3)
        same(run("tags", mount), [str(len(inodes)), "k"])
        return len(inodes)

    def counts():
        """The node that made the changes searches before they are synced, and the other after."""
        found = [compare(A, *caller) for caller in [(0, []), (ANN, []), (BOB, [STAFF])]]
        os.fsync(os.open(A, os.O_RDONLY))
        same([compare(B, *caller) for caller in [(0, []), (ANN, []), (BOB, [STAFF])]], found)
        return found

    same(counts(), [11, 4, 4])
    os.rename(f"{A}/shut/inner", f"{A}/open/inner"), os.rename(f"{A}/private", f"{A}/open/renamed")
    os.chmod(f"{A}/open/renamed", 0o644), os.unlink(f"{A}/again")
    same(counts(), [11, 6, 6])
    os.unlink(f"{A}/open/link"), os.rename(f"{A}/open/file", f"{A}/shut/moved")
    same(counts(), [11, 4, 4])


def a_container_finds_only_what_it_could_and_its_capabilities_count_only_there():
    for name in "ours/open", "ours/shut/inner", "theirs":
        os.makedirs(f"{A}/{name}"), write(f"{A}/{name}/file"), os.setxattr(f"{A}/{name}/file", "user.tag.k", name.encode())
    os.chown(f"{A}/ours/shut", BOB, BOB), os.chmod(f"{A}/ours/shut", 0o700)
    os.setxattr(f"{A}/ours/open/file", "trusted.secret", b"")
    for name in "data", "usr":
        os.makedirs(f"jail/{name}")
    for name in "bin", "lib", "lib64":
        os.symlink(f"usr/{name}", f"jail/{name}")
    shutil.copy(shutil.which("shoal"), "jail")

    def jailed(directory, wrapper, command):
        script = f"cd jail; mount --rbind /usr usr; mount --bind {A}/{directory} data; {wrapper} {command}"
        return subprocess.check_output(["unshare", "-m", "sh", "-ec", script], text=True).splitlines()

    def finds(directory, wrapper):
        found = sorted(jailed(directory, wrapper, "/shoal search /data 'has k'"))
        same(jailed(directory, wrapper, "/shoal search /data 'has k' --count"), [str(len(found))])
        same(len(jailed(directory, wrapper, "/shoal tags /data k")), len(found))
        return found

    everything, some = ["open/file", "shut/inner/file"], ["open/file"]
    as_ann = f"setpriv --reuid {ANN} --regid {ANN} --clear-groups"
    without_capabilities = "chroot . setpriv --bounding-set -all --inh-caps -all"
    same(finds("ours", "chroot ."), everything)
    same(finds("ours", without_capabilities), some)
    same(finds("ours", f"chroot . {as_ann}"), some)
    same(finds("ours", f"chroot . {as_ann} --inh-caps +dac_read_search --ambient-caps +dac_read_search"), everything)
    # These have every capability, in a namespace of their own.
    same(finds("ours", "unshare -Ur chroot ."), some)
    same(finds("ours", f"{as_ann} unshare -Ur chroot ."), some)
    # What is above the directory doesn't matter to one who has been put in it.
    same(finds("ours/shut/inner", f"chroot . {as_ann}"), ["file"])

    # What other mounts cover is hidden, as it is from `find`, but for a directory that is bound onto itself.
    os.mkdir(f"{A}/theirs/a b"), write(f"{A}/theirs/a b/file"), os.setxattr(f"{A}/theirs/a b/file", "user.tag.k", b"v")
    os.link(f"{A}/theirs/file", f"{A}/theirs/a b/link")
    container, mask, onto_itself = "chroot . setpriv --bounding-set -sys_admin", "mount -t tmpfs none", "mount --bind data/ours data/ours"
    same(finds("ours", f"{mask} data/shut/inner; {container}"), some)
    same(finds("ours", f"mount --bind shoal data/open/file; {container}"), ["shut/inner/file"])
    same(finds("theirs", f"{mask} 'data/a b'; chroot . {as_ann}"), ["file"])
    same(finds("theirs", f"mount --bind shoal data/file; chroot . {as_ann}"), ["a b/file", "a b/link"])
    same(finds(".", f"{onto_itself}; {mask} data/ours/shut; {mask} data/theirs; {container}"), ["ours/open/file"])
    # A descriptor from before a change of namespace would have no covers in the table.
    sneak = f"{mask} data/shut; exec 3< data; ! {as_ann} unshare -Um ./shoal search /proc/self/fd/3 'has k' 2>&1"
    assert "outside this process's root" in jailed("ours", sneak, "")[0]

    listing = "getfattr --absolute-names -m - /data/open/file"
    for wrapper, is_shown in ("chroot .", True), (without_capabilities, False), ("unshare -Ur chroot .", False):
        same((wrapper, "trusted.secret" in jailed("ours", wrapper, listing)), (wrapper, is_shown))


def a_cover_hides_its_directory_wherever_another_node_moves_that():
    os.makedirs(f"{A}/above/masked"), os.mkdir(f"{A}/open")
    for name in "above/masked/secret", "above/masked/linked", "plain":
        write(f"{A}/{name}"), os.setxattr(f"{A}/{name}", "user.tag.k", b"v")
    os.link(f"{A}/above/masked/linked", f"{A}/open/link")
    shutil.copy(shutil.which("shoal"), "shoal")
    as_ann = f"setpriv --reuid {ANN} --regid {ANN} --clear-groups"
    # The last leaves a decoy where the cover was.
    moves = ["true", "mv above moved", "mv moved/masked moved/renamed", "mv moved/renamed open; mkdir moved/renamed"]
    for caller in as_ann, f"{as_ann} unshare -Ur":
        looks = f"{caller} ./shoal search {A} k=v; {caller} ./shoal search {A} k=v --count; {caller} ./shoal tags {A}"
        script = f"mount -t tmpfs none {A}/above/masked; " + "; ".join(f"(cd {B}; {move}; sync .); {looks}" for move in moves)
        found = subprocess.check_output(["unshare", "-m", "sh", "-ec", script], text=True).split()
        same(found, ["open/link", "plain", "2", "2", "k"] * len(moves))
        os.rename(f"{B}/moved", f"{B}/above"), os.rename(f"{B}/open/renamed", f"{B}/above/masked"), os.rmdir(f"{B}/above/renamed")
