"""`shoal changes`."""

import itertools
import json
import os
import shutil
import signal
import stat
import subprocess

from cluster import M, MiB, eventually, free_bytes, kill_leader, read, same, shoal, write
from histories import chance, churn, differences, picture, rewrite_unnoticed
from snapshots import listed, refused, sh

A, B = M[:2]
OWN_NUMBER = (1 << 46) - 1


def parse(text):
    def path(line, key):
        return bytes(line[f"{key}_bytes"]) if f"{key}_bytes" in line else line.get(key, "").encode()

    return [{**it, "path": path(it, "path"), "old_path": path(it, "old_path")} for it in map(json.loads, text.split(b"\n")[:-1])]


def changes(*arguments, **how):
    program = "./shoal" if how else "shoal"
    return parse(subprocess.run([program, "changes", *arguments, "--json"], stdout=subprocess.PIPE, check=True, **how).stdout)


def state(top, uid=0):
    """What a user's `find` shows, less the times of directories."""
    found = subprocess.run(["find", top, "-printf", r"%P\0"], capture_output=True, check=False, user=uid, group=uid, extra_groups=[])
    seen, tree = {path or b"." for path in found.stdout.split(b"\0")[:-1]}, {}
    for path, (inode, it) in picture(top).items():
        if path in seen:
            tree[path] = inode & OWN_NUMBER, {**it, "mtime": 0} if stat.S_ISDIR(it["mode"]) else it
    return tree


def apply(lines, first, second):
    """As the manual says. It takes from `second` only the files that have a line."""
    deleted = {it["path"]: it["inode"] for it in lines if it["change"] == "deleted"}
    moved = {it["old_path"]: it["path"] for it in lines if it["change"] == "moved"}
    same({path: first[path][0] for path in deleted}, deleted)

    def now(path):
        above, _, name = path.rpartition(b"/")
        return moved.get(path) or (now(above) + b"/" + name if above else name)

    tree, files = {now(path): it for path, it in first.items() if path not in deleted}, dict(second.values())
    same(len(tree), len(first) - len(deleted))
    for it in lines:
        if it["change"] != "deleted":
            same(tree.get(it["path"], [None])[0], None if it["change"] == "created" else it["inode"])
        if it["change"] in ("created", "modified"):
            tree[it["path"]] = it["inode"], files.get(it["inode"])
    return tree


def the_lines_lead_from_any_snapshot_to_any_other_for_any_user_and_directory():
    rng, rounds = chance(), 6
    shutil.copy(shutil.which("shoal"), "shoal")
    os.makedirs(f"{A}/all/part")
    for number in range(rounds):
        churn([f"{it}/all/part" for it in M], rng, 60)
        # Across the edge of the directory that is watched.
        inside = os.path.join(f"{A}/all/part", rng.choice(sorted(os.listdir(f"{A}/all/part"))))
        os.rename(inside, f"{A}/all/out{number}")
        if number > 1:
            os.rename(f"{B}/all/out{number - 2}", inside.replace(A, B))
        shoal("snapshot", "create", A, str(number))
    kinds = set()
    for top, uid in ("", 0), ("/all/part", 0), ("/all", 1001):
        states = [state(f"{A}/.snapshots/{number}{top}", uid) for number in range(rounds)]
        for first, second in itertools.permutations(range(rounds), 2):
            lines = changes(B + top, "--since", str(first), "--until", str(second), user=uid, group=uid, extra_groups=[])
            same(differences(apply(lines, states[first], states[second]), states[second]), {})
            same(len(lines), len({(it["change"], it["path"]) for it in lines}))
            kinds |= {it["change"] for it in lines}
            for query in ("k=1", "has y or @size>1M") * (second == first + 1):
                how = {"user": uid, "group": uid, "extra_groups": []}
                searches = [["./shoal", "search", f"{A}/.snapshots/{number}{top}", query, "--inodes"] for number in (first, second)]
                before, after = ({int(it) & OWN_NUMBER for it in subprocess.check_output(search, **how).split()} for search in searches)
                expected = [{**it, "matches": it["inode"] in after} for it in lines if it["inode"] in before | after]
                same(changes(B + top, "--since", str(first), "--until", str(second), query, **how), expected)
    same(len(kinds), 4)


def each_change_is_one_line_up_to_the_present_and_bad_input_is_refused():
    shutil.copy(shutil.which("shoal"), "shoal")
    sh(f"cd {A}; mkdir -p dir/sub masked/deep; touch dir/sub/kept gone mode tag masked/deep/old; seq 9999 > data")
    write(f"{A}/large", os.urandom(16 * MiB))
    shoal("snapshot", "create", A, "first")
    same(changes(B, "--since", "first"), [])
    sh(f"cd {A}; mv dir there; rm -r gone large masked/deep; chmod 600 mode; setfattr -n user.tag.k -v v tag")
    rewrite_unnoticed(f"{A}/data", b"new")
    sh(f"cd {A}; touch there/new masked/secret")
    shown = ["created  there/new", "deleted  gone", "deleted  large", "modified data", "modified mode", "modified tag", "moved    dir -> there"]
    hidden = ["created  masked/secret", "deleted  masked/deep", "deleted  masked/deep/old"]
    same(sorted(shoal("changes", B, "--since", "first").splitlines()), sorted(shown + hidden))
    same({it["path"] for it in changes(B, "--since", "first") if it.get("contents")}, {b"data"})
    same(shoal("changes", B, "--since", "first", "-0", "@name=there"), "moved\0dir\0there\0")
    same(shoal("changes", f"{B}/there", "--since", "first", "--directory-times"), "modified .\ncreated  new\n")
    masked = f"mount -t tmpfs none {B}/masked; mount --bind /dev/null {B}/tag; "
    masked += f"setpriv --reuid 1001 --regid 1001 --clear-groups ./shoal changes {B} --since first"
    same(sorted(sh(f"unshare -m bash -ec '{masked}'").splitlines()), [line for line in shown if line != "modified tag"])
    same((list(listed()), os.listdir(f"{A}/.snapshots")), (["first"], ["first"]))

    refused(1, "no snapshot named", "changes", B, "--since", "none")
    refused(1, "no snapshot named", "changes", B, "--since", "first", "--until", "none")
    refused(2, "name", "changes", B, "--since", "a/b")
    refused(2, "cannot be used", "changes", B, "--since", "first", "--until", "first", "--follow")
    refused(2, "live directory", "changes", f"{B}/.snapshots/first", "--since", "first")
    refused(1, "not a directory of a Shoal mount", "changes", ".", "--since", "first")
    # What was deleted before a directory came out into the open stays private.
    sh(f"cd {A}; mkdir -m 700 private; mkdir private/draft; touch private/draft/secret; shoal snapshot create . second")
    sh(f"cd {A}; rm private/draft/secret; mv private/draft public")
    refused(1, "permission denied", "changes", f"{B}/public", "--since", "second", user=1001)

    # No temporary snapshot is left to hold space.
    write(f"{A}/large", os.urandom(16 * MiB))
    changes(B, "--since", "first")
    free = free_bytes(A)
    sh(f"cd {A}; rm large; shoal snapshot delete . first; shoal snapshot delete . second; sync .")
    eventually(lambda: free_bytes(A) > free + 30 * MiB)


def a_follower_has_no_gap_or_repeat_across_failovers_and_a_pause():
    def followed(name, last):
        eventually(lambda: f'"{last}"'.encode() in read(name))
        return parse(read(name))

    rng = chance()
    sh(f"cd {A}; mkdir tree new")
    churn([f"{A}/tree"], rng, 40)
    shoal("snapshot", "create", A, "first")
    tree, command = state(f"{A}/.snapshots/first"), ["shoal", "changes", B, "--since", "first", "--follow", "--json"]
    with open("all", "wb") as everything, open("some", "wb") as some:
        followers = [subprocess.Popen(command, stdout=everything), subprocess.Popen([*command, "wanted=yes"], stdout=some)]
    for number in range(6):
        churn([f"{it}/tree" for it in M], rng, 25)
        write(f"{A}/new/{number}")
        os.setxattr(f"{A}/new/{number}", "user.tag.wanted", b"yes")
        if number in (1, 3):
            followers[0].send_signal(signal.SIGSTOP if number == 1 else signal.SIGCONT)
            kill_leader()
        else:
            followed("some", f"new/{number}")
        if number == 0:
            followed("all", "new/0")
            write(f"{A}/later")
            followed("all", "later")
            shoal("snapshot", "delete", A, "first")
    # The second is in a later round than anything else, so all of those have been printed.
    for end in "end1", "end2":
        os.mkdir(f"{A}/{end}")
        lines = followed("all", end)
    last = state(A)
    for _, some in itertools.groupby(lines, lambda it: it["round"]):
        tree = apply(list(some), tree, last)
    same(differences(tree, last), {})
    same(sorted(it["path"] for it in followed("some", "new/5")), [b"new/%d" % number for number in range(6)])
    for follower in followers:
        same(follower.poll(), None)
        follower.kill(), follower.wait()
