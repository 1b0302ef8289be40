"""Searches of trees whose paths are far too long to keep in memory."""

from cluster import *

A, B = M[:2]
NAME = "d" * 255


def descend(name, levels):
    for _ in range(levels):
        os.mkdir(name), os.chdir(name)


def tagged(name, value):
    write(name), os.setxattr(name, "user.tag.k", value)


def peak_mib(node):
    return int(read(f"/proc/{pid_of(node)}/status").partition(b"VmHWM:")[2].split()[0]) // 1024


def gigabytes_of_paths_take_little_memory():
    start = os.getcwd()
    os.chdir(A)
    for _ in range(400):
        descend(NAME, 10), tagged("f", b"v")
    for number in range(1000):
        tagged(f"{number}", b"v")
    os.fsync(os.open(".", os.O_RDONLY)), os.chdir(start)

    expected = [(10 * level, b"f") for level in range(1, 401)] + [(4000, b"%d" % it) for it in range(1000)]
    search, found = subprocess.Popen(["shoal", "search", B, "k=v"], stdout=subprocess.PIPE), []
    for line in search.stdout:
        depth = len(line) // 256
        assert line.startswith(f"{NAME}/".encode() * depth)
        found.append((depth, line[256 * depth : -1]))
    same((search.wait(), sorted(found)), (0, sorted(expected)))
    assert peak_mib("node-1") <= 128, peak_mib("node-1")


def many_deep_trees_are_searched_a_few_at_a_time():
    """There are more directories than a batch reads ahead, and more names than it keeps."""
    start, expected = os.getcwd(), []
    for tree in range(200):
        os.chdir(A), descend(f"{tree}", 1), descend(NAME, 200), tagged("f", b"v")
        expected.append(f"{tree}/" + f"{NAME}/" * 200 + "f")
    os.fsync(os.open(".", os.O_RDONLY)), os.chdir(start)
    same(sorted(shoal("search", B, "k=v").split()), sorted(expected))
    same(len(set(shoal("search", B, "not k=x", "--limit", "150").split()) & set(expected)), 150)
    assert peak_mib("node-1") <= 128, peak_mib("node-1")


def a_path_that_is_too_deep_is_refused_only_to_those_who_would_be_given_it():
    start = os.getcwd()
    os.chdir(A), os.mkdir("other"), tagged("other/first", b"v")
    descend("d", 32768), tagged("deepest", b"v"), descend("d", 5), tagged("too deep", b"v")
    os.fsync(os.open(".", os.O_RDONLY)), os.chdir(start)
    refused = subprocess.run(["shoal", "search", B, "k=v"], capture_output=True, text=True)
    same((refused.returncode, refused.stdout.split()), (1, ["other/first", "d/" * 32768 + "deepest"]))
    assert "directories deep" in refused.stderr, refused.stderr
    same(shoal("search", f"{B}/other", "k=v"), "first\n")
    same(shoal("search", B, "k=v", "--under", "d", "--count"), "2\n")
    same(shoal("search", f"{B}/d/d/d/d/d", "k=v").splitlines()[1], "d/" * 32768 + "too deep")
