"""Writers and searchers, which record what they send and get back.

Each file has one writer, so its changes have a known order, but that writer goes from mount to mount.
A mount is known by its node's pid. A file's state is None, or its paths, its tags and whether its contents are written.
"""
import contextlib
import gzip
import json
import os
import random
import subprocess
import time
from time import monotonic as now

import shoal

import language
from language import AREAS, SHARED, VALUES


class Record:
    def __init__(self, cluster, name):
        self.file = gzip.open(cluster.dir / "record" / f"{name}.gz", "wt", compresslevel=1)

    def add(self, entry):
        self.file.write(json.dumps(entry) + "\n")
        self.file.flush()


class Mount:
    """One life of one node's mount, held open so that a later one can't answer for it."""

    def __init__(self, cluster, rng, node=None):
        self.cluster = cluster
        while True:
            self.node = rng.randrange(len(cluster.mounts)) if node is None else node
            self.pid, self.path = cluster.mounts[self.node], cluster.dir / f"mnt/{self.node}"
            with contextlib.suppress(OSError), contextlib.ExitStack() as self.held:
                if self.pid:
                    self.fd = os.open(self.path, os.O_RDONLY)
                    self.held.callback(os.close, self.fd)
                    if os.fstat(self.fd).st_dev != cluster.dir.stat().st_dev and self.current():
                        self.held = self.held.pop_all()
                        return
            if node is not None:
                raise ConnectionError(f"node-{node} is down")
            time.sleep(0.02)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.held.close()

    def at(self, path):
        return f"/proc/self/fd/{self.fd}/{path}"

    def current(self):
        return self.cluster.mounts[self.node] == self.pid

    def dead(self):
        """The only excuse for a failed call. A node that is stopping gets a few seconds to be gone."""
        try:
            for _ in range(100):
                os.fsync(self.fd)
                if not self.current():
                    break
                time.sleep(0.1)
        except OSError:
            return True
        return not self.current()


def top_of(search):
    """The directory that a search is given in place of the mount's root, with a slash, or nothing."""
    return search["under"] + "/" if search.get("from_there") else ""


def contents(name):
    rng = random.Random(name)
    return rng.randbytes(rng.choice([1, 100, 6000]))


class Writer:
    def __init__(self, cluster, name, most):
        self.cluster, self.name, self.most = cluster, name, most
        self.rng, self.record = random.Random(f"{cluster.seed}{name}"), Record(cluster, name)
        self.files, self.gone, self.made, self.home = {}, {}, 0, f"{AREAS[0]}/{name}"
        with Mount(cluster, self.rng) as mount:
            os.mkdir(mount.at(self.home))
            os.fsync(mount.fd)

    def run(self):
        while not self.cluster.over.value:
            with Mount(self.cluster, self.rng) as mount:
                if len(self.files) > 20 and self.rng.random() < 0.15:
                    self.tag_command(mount)
                elif self.change(mount, self.rng.randint(1, 40)):
                    time.sleep(self.rng.choice([0, 0, 0.02, 0.3]))
                    self.sync(mount)
            self.finish()

    def begin(self, mount, ordered=True):
        self.batch = {"kind": "batch", "mount": mount.pid, "ordered": ordered, "changes": [], "inodes": {}}
        self.seen = {}

    def call(self, what, after, function, *arguments):
        change = {"call": what, "after": after, "t0": now()}
        self.batch["changes"].append(change)
        for name, state in after.items():
            for known in (self.files.get(name), state):
                self.seen.setdefault(name, set()).update(known["paths"] if known else [])
        result = function(*arguments)
        change["t1"] = now()
        self.adopt(after)
        return result

    def adopt(self, states):
        for name, state in states.items():
            if state:
                self.files[name] = state
            else:
                self.files.pop(name, None)

    def failed(self, mount, error):
        self.batch |= {"error": repr(error), "dead": mount.dead()}

    def change(self, mount, count):
        self.begin(mount)
        try:
            for _ in range(count):
                self.one_change(mount)
            return True
        except OSError as error:
            self.failed(mount, error)

    def sync(self, mount):
        try:
            began = now()
            os.fsync(mount.fd)
            self.batch["synced"] = [began, now()]
        except OSError as error:
            self.failed(mount, error)

    def somewhere(self, name):
        return f"{self.home if self.rng.random() < 0.05 else self.rng.choice(SHARED)}/{name}"

    def one_change(self, mount):
        rng, dice = self.rng, self.rng.random()
        if len(self.files) < self.most and (dice > 0.5 or not self.files):
            return self.create(mount)
        name, key = rng.choice(list(self.files)), rng.choice(list(VALUES))
        state = self.files[name]
        path, *others = state["paths"]
        if dice < 0.1:
            self.call("unlink", {name: state | {"paths": others} if others else None}, os.unlink, mount.at(path))
        elif dice < 0.13 and not others:
            new = self.somewhere(f"{name}.{rng.getrandbits(32)}")
            self.call("link", {name: state | {"paths": sorted([path, new])}}, os.link, mount.at(path), mount.at(new))
        elif dice < 0.2:
            new = self.somewhere(os.path.basename(path))
            self.call("rename", {name: state | {"paths": sorted(others + [new])}}, os.rename, mount.at(path), mount.at(new))
        elif dice < 0.203:
            self.move_home(mount)
        elif dice < 0.4 and key in state["tags"]:
            self.call("untag", {name: self.tagged(name, key, None)}, os.removexattr, mount.at(path), f"user.tag.{key}")
        else:
            self.tag(mount, name, key, rng.choice(VALUES[key]))

    def tagged(self, name, key, value):
        tags = self.files[name]["tags"] | {key: value}
        return self.files[name] | {"tags": {key: value for key, value in tags.items() if value}}

    def tag(self, mount, name, key, value):
        path = mount.at(self.files[name]["paths"][0])
        self.call("tag", {name: self.tagged(name, key, value)}, os.setxattr, path, f"user.tag.{key}", value.encode())

    def create(self, mount):
        self.made += 1
        name = f"{self.name}-{self.made}"
        path = self.somewhere(name)
        tags = {key: self.rng.choice(values) for key, values in VALUES.items() if self.rng.random() < 0.75}
        whole = {"paths": [path], "tags": tags, "full": True}
        if self.rng.random() < 0.2:
            volume = shoal.Mount(mount.at("."))
            self.call("write", {name: whole}, volume.write, path, contents(name), tags)
        else:
            flags = os.O_CREAT | os.O_EXCL | os.O_WRONLY
            fd = self.call("create", {name: whole | {"tags": {}, "full": False}}, os.open, mount.at(path), flags)
            try:
                self.call("fill", {name: whole | {"tags": {}}}, os.write, fd, contents(name))
            finally:
                os.close(fd)
            for key, value in tags.items():
                self.tag(mount, name, key, value)
        self.batch["inodes"][name] = os.stat(mount.at(path)).st_ino

    def move_home(self, mount):
        old, new = self.home + "/", f"{self.rng.choice(AREAS)}/{self.name}/"
        after = {
            name: state | {"paths": sorted(path.replace(old, new) for path in state["paths"])}
            for name, state in self.files.items()
            if any(path.startswith(old) for path in state["paths"])
        }
        self.call("move directory", after, os.rename, mount.at(old), mount.at(new))
        self.home = new[:-1]

    def tag_command(self, mount):
        """`shoal tag`, sometimes at the end of a slow pipe. Its exit code 0 stands for a sync."""
        rng, key = self.rng, self.rng.choice(list(VALUES))
        value = rng.choice(VALUES[key]) if rng.random() < 0.7 else None
        names, pause = rng.sample(list(self.files), rng.randint(1, 8)), rng.choice([0, 0, 0, 0.3])

        def command():
            words = ["set", f"{key}={value}"] if value else ["rm", key]
            line = [self.cluster.shoal, "tag", *words, "-C", mount.path]
            child = subprocess.Popen(line, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
            for name in names:
                with contextlib.suppress(BrokenPipeError):
                    child.stdin.write(self.files[name]["paths"][0].encode() + b"\n")
                time.sleep(pause)
            _, complaint = child.communicate()
            if child.returncode:
                raise OSError(f"exit {child.returncode}: {complaint.decode()}")

        self.begin(mount, ordered=False)
        try:
            self.call("shoal tag", {name: self.tagged(name, key, value) for name in names}, command)
            self.batch["synced"] = [self.batch["changes"][0]["t0"], now()]
        except OSError as error:
            self.failed(mount, error)
        self.batch["mount"] *= mount.current()

    def finish(self):
        """Records the batch, after reading its files back if it is in doubt, and sometimes if it isn't."""
        if "synced" not in self.batch or not self.batch["mount"] or self.rng.random() < 0.05:
            self.read_back()
        self.gone |= {name: paths for name, paths in self.seen.items() if name not in self.files}
        self.record.add(self.batch)

    def read_back(self):
        while True:
            with Mount(self.cluster, self.rng) as mount:
                try:
                    began = now()
                    found = {name: self.read(mount, name, paths) for name, paths in self.seen.items()}
                    (self.home,) = present(mount, [f"{area}/{self.name}" for area in AREAS])
                    os.fsync(mount.fd)
                    break
                except OSError as error:
                    self.record.add({"kind": "read", "t0": began, "error": repr(error), "dead": mount.dead()})
        self.batch |= {"found": found, "read": [began, now()]}
        self.adopt(found)

    def read(self, mount, name, paths):
        if not (paths := present(mount, sorted(paths))):
            return None
        with open(mount.at(paths[0]), "rb") as file:
            fd, data = file.fileno(), file.read()
            self.batch["inodes"][name] = os.fstat(fd).st_ino
            tags = {key.removeprefix("user.tag."): os.getxattr(fd, key).decode() for key in os.listxattr(fd)}
        return {"paths": paths, "tags": tags, "full": {b"": False, contents(name): True}.get(data, "garbled")}

    def audit(self):
        with Mount(self.cluster, self.rng) as mount:
            self.begin(mount)
        self.seen = self.gone | {name: state["paths"] for name, state in self.files.items()}
        self.finish()
        self.record.file.close()


def present(mount, paths):
    found = []
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            os.stat(mount.at(path))
            found.append(path)
    return found


class Searcher:
    """Asks through the command line, the package's Mount, or a Node of its own."""

    def __init__(self, cluster, name, via):
        self.cluster, self.via, self.own_node = cluster, via, None
        self.rng, self.record = random.Random(f"{cluster.seed}{name}"), Record(cluster, name)

    def run(self):
        while not self.cluster.over.value:
            self.search()
            time.sleep(0.05)

    def audit(self):
        for _ in range(40):
            self.search()
        self.record.file.close()
        if self.own_node:
            self.own_node.close()

    def search(self):
        rng = self.rng
        form = rng.choice(["paths"] * 4 + ["count", "tags"] + ["inodes", "json"] * (self.via == "command"))
        entry = {"kind": "search", "via": self.via, "form": form, "hits": []}
        if form == "tags":
            entry["key"] = rng.choice([None, *VALUES])
        else:
            entry["query"] = language.query(rng)
            if rng.random() < 0.3 and (form != "count" or self.via == "command"):
                entry["under"] = rng.choice(AREAS + SHARED)
                entry["from_there"] = self.via != "node" and rng.random() < 0.5
            if rng.random() < 0.15 and form != "count":
                entry["limit"] = rng.choice([1, 30, 1000])
        with Mount(self.cluster, rng) as mount:
            entry["t0"] = now()
            try:
                (self.command if self.via == "command" else self.package)(mount, entry)
            except OSError as error:
                entry["error"] = repr(error)
            entry |= {"t1": now(), "mount": mount.pid if mount.current() and self.via != "node" else 0}
            if "error" in entry:
                entry["dead"] = self.via != "node" and mount.dead()
        self.record.add(entry)

    def command(self, mount, entry):
        form, top = entry["form"], top_of(entry)
        if form == "tags":
            words = ["tags", "--json", mount.path, *filter(None, [entry["key"]])]
        else:
            words = ["search", mount.path / top, language.argument(entry["query"])] + [f"--{form}"] * (form != "paths")
            words += [f"--{flag}={entry[flag]}" for flag in ["limit"] + ["under"] * (not top) if flag in entry]
        done = subprocess.run([self.cluster.shoal, *words], capture_output=True, text=True)
        lines = done.stdout.splitlines()
        if form == "tags":
            entry["counts"] = [[row.get("value", row.get("key")), row["files"]] for row in map(json.loads, lines)]
        elif form == "count":
            entry["count"] = int(lines[0]) if lines else None
        elif form == "json":
            rows = [json.loads(line) for line in lines]
            entry |= {"hits": [top + row["path"] for row in rows], "inodes": [row["inode"] for row in rows]}
        else:
            entry |= {"hits": [top + line for line in lines]} if form == "paths" else {"inodes": [int(line) for line in lines]}
        if done.returncode == 75:
            entry["refused"] = True
        elif done.returncode:
            raise OSError(f"exit {done.returncode}: {done.stderr}")

    def package(self, mount, entry):
        if self.via == "node":
            self.own_node = self.own_node or shoal.Node(self.cluster.dir / "shoal.toml")
        volume = self.own_node or shoal.Mount(mount.at(top_of(entry)))
        if entry["form"] == "tags":
            entry["counts"] = list(volume.tag_counts(entry["key"]).items())
        elif entry["form"] == "count":
            entry["count"] = volume.count(language.argument(entry["query"]))
        else:
            options = {"under": None if top_of(entry) else entry.get("under"), "limit": entry.get("limit"), "timeout": self.rng.choice([None, 0.05])}
            hits, pause = volume.search(language.argument(entry["query"]), **options), self.rng.choice([0, 0, 0.3])
            entry["timeouts"], retried = 0, 0
            while True:
                try:
                    path = os.fspath(next(hits))
                except TimeoutError:
                    entry["timeouts"] += 1
                    continue
                except StopIteration:
                    break
                if hits.retries > retried and entry["hits"]:
                    entry["resumed"] = True
                retried = hits.retries
                entry["hits"].append("/".join(path.split("/")[-3:]))
                if len(entry["hits"]) % 500 == 1:
                    time.sleep(pause)  # The blocks that it is reading get reused meanwhile.
            entry["retries"] = hits.retries
