#!/usr/bin/env python3
"""Judges the record of run.py: judge.py DIR/record

A state of a file is *possible* from the start of the call that makes it, until a later one is synced; or, for a search through
the same mount, until the next call has returned. A search must give a file that meets its query in every state that is possible
while it runs, and may give one that does if each condition picks its own state. With one possible state that is exact.
"""
import gzip
import json
import multiprocessing
import sys
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path

import numpy as np

from language import VALUES, holds

NEVER = float("inf")


def entries(path):
    with gzip.open(path, "rt") as lines:
        try:
            yield from map(json.loads, lines)
        except EOFError:
            return  # Its client is still running.


class Verdict:
    def __init__(self):
        self.counts, self.offences, self.examples = Counter(), Counter(), defaultdict(list)

    def offence(self, kind, detail):
        self.offences[kind] += 1
        if len(self.examples[kind]) < 4:
            self.examples[kind].append(str(detail)[:900])

    def absorb(self, other):
        self.counts += other.counts
        self.offences += other.offences
        for kind, examples in other.examples.items():
            self.examples[kind] = (self.examples[kind] + examples)[:4]


class History:
    """Every state that every file may have had, from the writers' batches."""

    def __init__(self, events, verdict):
        self.verdict, self.rows, self.live, self.state, self.inodes = verdict, [], {}, {}, {}
        self.evicted = {event["pid"]: event["t"] for event in events if event["kind"] == "evicted"}
        self.left = {event["pid"]: "SIGTERM" for event in events if event["kind"] == "exit" and event["code"] == 0}
        self.left |= {event["pid"]: "umount" for event in events if event["kind"] == "unmounted"}
        for event in events:
            if event["kind"] == "batch":
                self.batch(event)
            elif event["kind"] == "failure":
                verdict.offence("failure", event)
            elif event["kind"] == "exit":
                verdict.counts[f"exits: {event['name'].split('-')[0]} {event['code']}"] += 1
                if event["code"] not in (0, 1, 75, 77, -9):
                    verdict.offence("crash", event)
            elif event["kind"] == "fault":
                verdict.counts.update(["faults", f"faults: {event['what']}"])
            else:
                verdict.counts[event["kind"]] += 1
            if "error" in event and not event["dead"]:
                verdict.offence(f"error: {event['error'][-80:]}", event.get("mount"))
        self.tabulate()

    def becomes(self, name, state, since):
        row = {"name": name, "state": state, "since": since, "until": NEVER, "mount": -1, "until there": NEVER}
        self.rows.append(row)
        self.live.setdefault(name, []).append(row)
        self.state[name] = state

    def settle(self, names, at):
        for name in names:
            for row in self.live[name][:-1]:
                row["until"] = at
            del self.live[name][:-1]

    def batch(self, batch):
        verdict, changes, mount = self.verdict, batch["changes"], batch["mount"]
        names = {name for change in changes for name in change["after"]} | set(batch.get("found", []))
        steps = [{name: self.state.get(name) for name in names}]
        for change in changes:
            steps.append(steps[-1] | change["after"])
            for name, state in change["after"].items():
                if name not in self.live:
                    self.becomes(name, None, 0)
                if "t1" in change and mount:
                    self.live[name][-1] |= {"mount": mount, "until there": change["t1"]}
                self.becomes(name, state, change["t0"])
            if "t1" in change and change["t0"] > self.evicted.get(mount, NEVER):
                verdict.offence("served after eviction", (mount, change))
        self.inodes |= batch["inodes"]
        verdict.counts.update({"changes": len(changes), "syncs": "synced" in batch, "shoal tag": not batch["ordered"]})
        if "synced" in batch:
            self.settle(names, batch["synced"][1])
            if batch["synced"][0] > self.evicted.get(mount, NEVER):
                verdict.offence("served after eviction", (mount, "sync", batch["synced"]))
        if "found" in batch:
            self.read_back(batch, steps)
            for name, state in batch["found"].items():
                self.becomes(name, state, batch["read"][0])
            self.settle(names, batch["read"][1])

    def read_back(self, batch, steps):
        """What is found must be what some first few of the changes made, and all of them if they were confirmed."""
        found, counts = batch["found"], self.verdict.counts
        confirmed = "sync" if "synced" in batch else self.left.get(batch["mount"])
        least = sum("t1" in change for change in batch["changes"]) if confirmed else 0
        counts.update({"files read back": len(found), f"batches read back after {confirmed or 'a failure'}": 1})
        counts["batches that lost unsynced changes"] += found not in steps[-2:]
        if batch["ordered"]:
            right = found in steps[least:]
        else:
            right = all(any(step[name] == state for step in steps[least:]) for name, state in found.items())
        if not right:
            wrong = {name: (state, "and not", steps[-1][name]) for name, state in found.items() if state != steps[-1][name]}
            by = "shoal tag" if not batch["ordered"] else confirmed
            self.verdict.offence(f"lost after {by}" if confirmed else "lost or torn", (batch["mount"], batch["read"], wrong))

    def tabulate(self):
        rows = self.rows
        self.names = list(self.live)
        number = {name: n for n, name in enumerate(self.names)}
        states = [row["state"] or {"paths": [], "tags": {}} for row in rows]
        self.paths, owners = {"": 0}, [0]
        for row, state in zip(rows, states):
            for path in state["paths"]:
                if self.paths.setdefault(path, len(self.paths)) == len(owners):
                    owners.append(number[row["name"]])
        self.owner, self.file = np.array(owners), np.array([number[row["name"]] for row in rows])
        self.since, self.until, self.mount, self.until_there = (
            np.array([row[field] for row in rows]) for field in ("since", "until", "mount", "until there")
        )
        self.path = np.array([[self.paths[path] for path in (state["paths"] + ["", ""])[:2]] for state in states])
        self.value = {}
        for key, values in VALUES.items():
            places = {value: n for n, value in enumerate(values)}
            self.value[key] = np.array([places.get(state["tags"].get(key), -1) for state in states])
        self.inode = np.array([self.inodes.get(name, 0) for name in self.names])
        self.by_inode = {inode: number[name] for name, inode in self.inodes.items()}

    @cache
    def below(self, directory):
        return np.array([path.startswith(directory + "/") for path in self.paths])


@cache
def truth(operator, key, *operands):
    """For each of a key's values, and last for none."""
    return np.array([holds(operator, operands, value) for value in VALUES[key]] + [False])


class Window:
    """The states that were possible during one search. Its answers are (must, may), each a flag for every file."""

    def __init__(self, history, search):
        self.history = history
        rows = np.flatnonzero((history.since <= search["t1"]) & (history.until >= search["t0"]))
        self.rows = rows[(history.mount[rows] != search["mount"]) | (history.until_there[rows] >= search["t0"])]
        self.file = history.file[self.rows]

    def judge(self, flags):
        may, may_not = np.zeros((2, len(self.history.names)), bool)
        may[self.file[flags]], may_not[self.file[~flags]] = True, True
        return may & ~may_not, may

    def query(self, query):
        match query:
            case ["not", a]:
                must, may = self.query(a)
                return ~may, ~must
            case ["and" | "or" as word, a, b]:
                join = np.logical_and if word == "and" else np.logical_or
                return tuple(map(join, self.query(a), self.query(b)))
            case ["!=", key, value]:
                return self.query(["and", ["has", key], ["not", ["=", key, value]]])
        return self.judge(truth(*query)[self.history.value[query[1]][self.rows]])

    def matches(self, search):
        paths = self.history.path[self.rows]
        there = self.history.below(search["under"])[paths] if "under" in search else paths > 0
        self.paths = paths[there]
        return tuple(map(np.logical_and, self.query(search["query"]), self.judge(there.any(axis=1))))

    def counts(self, key):
        """The least and the most files with each key, or with each value of one."""
        if key is None:
            return {key: [flags.sum() for flags in self.query(["has", key])] for key in VALUES}
        files, values = np.unique(np.stack([self.file, self.history.value[key][self.rows]]), axis=1)
        alone = np.bincount(files)[files] == 1
        least, most = (np.bincount(some + 1, minlength=len(VALUES[key]) + 1)[1:] for some in (values[alone], values))
        return dict(zip(VALUES[key], zip(least, most)))


def judge_search(history, search, verdict):
    window, form, complete = Window(history, search), search["form"], not ("error" in search or "refused" in search)
    about = {field: value for field, value in search.items() if field not in ("hits", "inodes", "counts", "kind")}

    def offence(kind, detail):
        verdict.offence(kind, (detail, about))

    verdict.counts.update(["searches", f"searches: {search['via']} {form}"])
    verdict.counts.update({f"searches: {field}": bool(search.get(field)) for field in ("refused", "error", "retries", "resumed", "timeouts", "under", "from_there", "limit")})
    if "error" in search and not search["dead"]:
        offence("error", "search")
    if complete and search["t0"] > history.evicted.get(search["mount"], NEVER):
        offence("served after eviction", "search")
    if form == "tags":
        bounds, counts = window.counts(search["key"]), dict(search.get("counts", []))
        if len(counts) != len(search.get("counts", [])):
            offence("twice", "a value")
        for word in counts.keys() | (bounds.keys() if complete else set()):
            least, most = bounds.get(word, (0, 0))
            if not least <= counts.get(word, 0) <= most:
                return offence("wrong tags", (word, counts.get(word), int(least), int(most)))
        return
    must, may = window.matches(search)
    if form == "count":
        if complete and not must.sum() <= search["count"] <= may.sum():
            offence("wrong count", (int(must.sum()), int(may.sum())))
        return
    if form == "inodes":
        files = np.array([history.by_inode[inode] for inode in search["inodes"] if inode in history.by_inode], int)
        given = len(search["inodes"])
        if given - len(files) > (may & (history.inode == 0)).sum():
            offence("invented", [inode for inode in search["inodes"] if inode not in history.by_inode][:5])
    else:
        paths, given = np.array([history.paths.get(path, 0) for path in search["hits"]], int), len(search["hits"])
        if (strange := ~np.isin(paths, window.paths)).any():
            offence("wrong path", [search["hits"][n] for n in np.flatnonzero(strange)[:5]])
        files = history.owner[paths[paths > 0]]
    inodes = history.inode[files]
    if len(np.unique(files)) < len(files):
        offence("twice", [history.names[file] for file, times in Counter(files).items() if times > 1][:5])
    elif (np.diff(search.get("inodes") or inodes[inodes > 0]) <= 0).any() and search["via"] == "command":
        offence("out of order", "")
    if not may[files].all():
        offence("must not be given", [history.names[file] for file in files[~may[files]][:5]])
    if given > search.get("limit", given):
        offence("over the limit", given)
    if given == search.get("limit"):
        must &= history.inode < inodes.max(initial=0)
    verdict.counts.update({"hits": given, "hits that were required": int(must[files].sum())})
    must[files] = False
    if complete and must.any():
        offence("missed", (int(must.sum()), [history.names[file] for file in np.flatnonzero(must)[:5]]))


def events(record):
    return [entry for path in sorted(record.glob("[hw]*.gz")) for entry in entries(path)]


def judge_searcher(path):
    verdict = Verdict()
    for search in entries(path):
        judge_search(HISTORY, search, verdict)
    return verdict


def report(record):
    global HISTORY  # Inherited by the pool's processes.
    verdict = Verdict()
    HISTORY = History(events(record), verdict)
    with multiprocessing.get_context("fork").Pool(8) as pool:
        for part in pool.map(judge_searcher, sorted(record.glob("searcher*.gz"))):
            verdict.absorb(part)
    print(json.dumps({"counts": verdict.counts, "examples": verdict.examples, "offences": verdict.offences}, indent=1, sort_keys=True))
    return bool(verdict.offences)


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
