"""Random histories of users' work, damage, repairs, restores, full destinations and killed backups, drawn from `SHOAL_SEED`.

Every write adds a line that is found nowhere else. The model is the set of lines that users have deleted or overwritten.

- No run, however it ends, takes a line out of the destination unless the volume still has it, or a user has given it up.
- A run that exits with 0 leaves an equal copy.
- It does exit with 0 if it has room, and only users have been at work since the last that did.
"""

import contextlib
import json
import mmap
import os
import re
import shutil
import subprocess
from pathlib import Path

from cluster import M, eventually, same, shoal, status
from histories import chance, differences, picture

SHAPE = ["--nodes", "1", "--servers", "1", "--size", "128MiB"]
SHAPE += [f"--set={it}" for it in ("page_bytes=4KiB", "page_parity=false", "deferral=never")]
VOLUME, DISK = Path(M[0]), Path("disk")
SOURCE, COPY = VOLUME / "work", DISK / "copy"
DIRECTORIES, NAMES = ["", "raw", "raw/deep", "done"], ["a", "b", "c", "d"]
#: Each call by which a backup changes anything, with about how many a run makes.
CALLS = {"rename": 5, "unlink": 7, "mkdir": 3, "mknodat": 5, "linkat": 2, "chown": 9, "fsync": 24, "syncfs": 3, "fsetxattr": 14}


def sh(command):
    subprocess.run(command, shell=True, check=True)


def lines_of(file):
    return set(re.findall(rb"<\w{20}>", file.read_bytes()))


def files_in(top):
    """The lines of each file that can be read."""
    found = {}
    for directory, _, names in os.walk(top):
        for file in (Path(directory, name) for name in sorted(names)):
            with contextlib.suppress(OSError):
                found[file] = lines_of(file)
    return dict(sorted(found.items()))


def lines_in(top):
    return set().union(*files_in(top).values())


class History:
    def __init__(self):
        self.rng, self.given_up, self.images, self.flipped = chance(), set(), [], []
        # These are as of the last run that exited with 0.
        self.is_calm = self.has_snapshot = self.has_leader = True
        self.outcomes = set()

    def line(self):
        return b"<%s>" % "".join(self.rng.choices("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz", k=20)).encode()

    def path(self):
        return SOURCE / self.rng.choice(DIRECTORIES) / self.rng.choice(NAMES)

    def write(self, file, mode):
        with open(file, mode) as opened:
            opened.write(self.line() + self.rng.randbytes(self.rng.choice([0, 200, 200, 200, 20_000])))

    def give_up(self, path):
        """Fails if a file can't be read, since nobody then knows what they are deleting."""
        if path.is_dir():
            for entry in path.iterdir():
                self.give_up(entry)
        elif path.exists():
            self.given_up |= lines_of(path)

    def change(self):
        path, other, directory = self.path(), self.path(), SOURCE / self.rng.choice(DIRECTORIES[1:])
        kind = self.rng.choice(["write"] * 4 + ["append", "replace", "move", "link", "delete", "aside", "prune", "tag"])
        print(" ", kind, *(it.relative_to(SOURCE) for it in (path, other, directory)))
        path.parent.mkdir(parents=True, exist_ok=True)
        if kind in ("write", "replace", "move", "delete"):
            self.give_up(path)
        match kind:
            case "write" | "append":
                self.write(path, kind[0] + "b")
            case "replace":
                self.write(SOURCE / "new", "ab")
                (SOURCE / "new").rename(path)
            case "move":
                other.rename(path)
            case "link":
                os.link(other, path)
            case "delete":
                path.unlink()
            case "aside":
                directory.rename(f"{directory}.{self.rng.randrange(3)}")
            case "prune":
                self.give_up(directory)
                shutil.rmtree(directory)
            case "tag":
                os.setxattr(path, "user.tag.k", self.rng.choice([b"1", b"2"]))

    def work(self, steps):
        for _ in range(steps):
            with contextlib.suppress(OSError):
                self.change()
            self.given_up -= lines_in(SOURCE)

    @contextlib.contextmanager
    def stopped(self, *flags):
        shoal("down", "--dir", "D")
        yield
        shoal("up", "--dir", "D", *SHAPE, *flags)
        self.given_up -= lines_in(SOURCE)
        self.has_leader = False

    def save(self):
        if not self.flipped:
            with self.stopped():
                self.images.append(f"image-{len(self.images)}")
                sh(f"cp -a --sparse=always D/store {self.images[-1]}")

    def restore(self):
        with self.stopped("--claim", "restore"):
            sh(f"rm -r D/store; cp -a --sparse=always {self.rng.choice(self.images[-2:])} D/store")
        self.flipped, self.is_calm = [], False

    def flip(self, text, places=None):
        """Wherever the disk has `text`, or at those of the `places` that still have it."""
        with open("D/store/0/chunk-0000", "r+b") as chunk, mmap.mmap(chunk.fileno(), 0) as disk:
            if places is None:
                places, end = [], 0
                with contextlib.suppress(OSError):
                    while True:
                        start = os.lseek(chunk.fileno(), end, os.SEEK_DATA)
                        end = os.lseek(chunk.fileno(), start, os.SEEK_HOLE)
                        places += [start + it.start() for it in re.finditer(text, disk[start:end])]
            for place in places:
                disk[place] ^= disk[place : place + len(text)] == text
        return b"=" + text[1:], places

    def damage(self):
        """To a line, which snapshots share, or to a leaf that only the live volume has. Jobs then write there again."""
        file, lines = self.rng.choice([it for it in files_in(SOURCE).items() if it[1]] or [(None, None)])
        if not file:
            return
        before, text = files_in(SOURCE), min(lines)
        if self.rng.random() < 0.4:
            os.setxattr(file, "user.mark", text := self.line())
        sh(f"sync {VOLUME}")
        eventually(lambda: status()["backlog"]["runs"] == 0)
        with self.stopped():
            self.flipped.append(self.flip(text))
        self.is_calm, harmed = False, sorted(before.keys() - files_in(SOURCE).keys())
        response = self.rng.choice(["none", "file", "directory", "repair", "repair"])
        print(" ", response, "for", *(it.relative_to(SOURCE) for it in harmed))
        if response == "repair":
            self.repair()
        for path in harmed if response != "none" else []:
            with contextlib.suppress(OSError):
                if response == "file":
                    path.rename(f"{path}.bad-{self.rng.randrange(10**6)}")
                elif response == "directory" and path.parent != SOURCE:
                    path.parent.rename(f"{path.parent}.bad-{self.rng.randrange(10**6)}")
                path.parent.mkdir(parents=True, exist_ok=True)
                self.write(path, "ab")

    def heal(self):
        if any(it["is_given_up"] for it in status()["damage"]):
            return
        with self.stopped():
            while self.flipped:
                self.flip(*self.flipped.pop())

    def give_up_blocks(self):
        if status()["damage"]:
            subprocess.run(["shoal", "give-up", "--yes", "--dir", "D"], stdout=subprocess.DEVNULL, check=False)

    def repair(self):
        if self.flipped:
            shoal("repair", VOLUME, "--yes")
            if self.rng.random() < 0.3:
                shutil.rmtree(VOLUME / "lost+found", ignore_errors=True)

    def delete_snapshots(self):
        for name in os.listdir(VOLUME / ".snapshots"):
            shoal("snapshot", "delete", VOLUME, name)
        self.has_snapshot = False

    def start_afresh(self):
        """The operator has taken from the destination all that was worth having."""
        if self.flipped:
            self.restore()
        self.given_up |= lines_in(COPY) - lines_in(SOURCE)
        same(self.back_up("--repair").returncode, 0)

    def back_up(self, *options, under=(), room=None):
        # A file that is still being written, under a temporary name, is no copy yet.
        before = {file: lines for file, lines in files_in(COPY).items() if not file.match(".shoal-incomplete-*/new-*")}
        # A new leader and no snapshot are all that some restores show.
        was_calm = self.is_calm and (self.has_snapshot or self.has_leader)
        if room is not None:
            (DISK / "filler").write_bytes(bytes(max(0, shutil.disk_usage(DISK).free - room)))
        ran = subprocess.run([*under, "shoal", "backup", SOURCE, COPY, "--json", *options], capture_output=True, check=False)
        (DISK / "filler").unlink(missing_ok=True)
        print("backup", *options, *under[-1:], f"with room {room}:", ran.returncode, ran.stderr.decode())
        left = lines_in(COPY) | lines_in(SOURCE) | self.given_up
        same({str(file): lines - left for file, lines in before.items() if lines - left}, {})
        assert ran.returncode in (0, 1) or (under and ran.returncode == -9), ran
        self.outcomes.add(ran.returncode)
        if ran.returncode == 0:
            snapshot = VOLUME / ".snapshots" / json.loads(ran.stdout)["snapshot"] / SOURCE.name
            # A quick run doesn't read what it hasn't changed, and no run can compare what is damaged.
            if not self.flipped:
                found, expected = ({path: it for path, (_, it) in picture(top).items()} for top in (COPY, snapshot))
                same(differences(found, expected), {})
            self.is_calm, self.has_snapshot, self.has_leader = not self.flipped, True, True
        assert ran.returncode != 1 or room is not None or not was_calm, "only users have been at work"
        return ran

    def step(self):
        if not self.is_calm and self.rng.random() < 0.35:
            self.start_afresh()
        events = [self.damage] * 4 + [self.restore, self.delete_snapshots] * 2 + [self.save]
        events += [self.heal, self.heal, self.repair, self.give_up_blocks] if self.flipped else []
        self.work(self.rng.randrange(8))
        for event in self.rng.sample(events, self.rng.choice([0, 1, 1, 2])):
            print(event.__name__)
            with contextlib.suppress(*[OSError] * bool(self.flipped)):
                event()
            self.work(self.rng.randrange(4))
        options = ["--quick"] * (self.rng.random() < 0.25)
        for _ in range(self.rng.choice([0, 1, 2])):
            call = self.rng.choice(list(CALLS))
            kill = ["strace", "-f", "-o", "trace", f"--trace={call}"]
            kill.append(f"--inject={call}:signal=KILL:when={self.rng.randint(1, CALLS[call])}")
            if self.rng.random() < 0.7:
                self.back_up("-j1", *options, under=kill)
            else:
                self.back_up(*options, room=self.rng.choice([0, 4096, 12_288, 30_000]))
            if self.rng.random() < 0.2:
                print("delete_snapshots")
                self.delete_snapshots()
        if self.rng.random() < 0.85:
            self.back_up(*options)


def no_run_takes_the_last_copy_of_what_no_user_gave_up():
    history = History()
    # Damage then spares the leaves of the root and of the source's top.
    SOURCE.mkdir()
    for number in range(200):
        (VOLUME / f"ballast-{number}").write_bytes(history.rng.randbytes(100))
    sh(f"mkdir {DISK}; mount -t tmpfs -o size=8M none {DISK}")
    try:
        history.work(30)
        history.save()
        history.back_up()
        for number in range(int(os.environ.get("STEPS", "16"))):
            print(f"step {number}")
            history.step()
        history.restore()
        history.start_afresh()
        same(history.outcomes, {0, 1, -9})
    finally:
        sh(f"umount {DISK}")
