#!/usr/bin/env python3
"""Can the judge fail? This spoils the record of a run in one way after another: doctor.py DIR/record

Each kind of search is spoilt in up to 50 places, at random. A file that was changing may rightly be there or not, so not all are noticed.
"""
import random
import sys
from pathlib import Path

from judge import History, Verdict, entries, events, judge_search

record, rng = Path(sys.argv[1]), random.Random(1)
honest = Verdict()
history = History(events(record), honest)
searches = [entry for path in sorted(record.glob("searcher*.gz")) for entry in entries(path)]
searches = [search for search in searches if not search.keys() & {"error", "refused", "limit"}]
listings = [search for search in searches if search["form"] == "paths" and len(search["hits"]) > 1]
missed = []


def tell(what, noticed, tried):
    print(f"{what}: {noticed} of {tried} noticed")
    if not noticed:
        missed.append(what)


def spoil(what, candidates, change):
    some, noticed = rng.sample(candidates, min(50, len(candidates))), 0
    for search in some:
        judge_search(history, search | change(search), verdict := Verdict())
        noticed += bool(verdict.offences)
    tell(what, noticed, len(some))


def spoil_batch(what, fits, change):
    spoilt, verdict = events(record), Verdict()
    batches = [event for event in spoilt if event["kind"] == "batch" and fits(event)][-1:]
    for batch in batches:
        change(batch, spoilt)
    History(spoilt, verdict)
    tell(what, int(verdict.offences.total() > honest.offences.total()), len(batches))


def without_one(hits):
    return hits[: (n := rng.randrange(len(hits)))] + hits[n + 1 :]


def of_form(form):
    return [search for search in searches if search["form"] == form and (search.get("count") or search.get("counts") or search.get("inodes"))]


def read_after(how):
    def fits(batch):
        confirmed = "sync" if "synced" in batch else history.left.get(batch["mount"])
        return confirmed == how and "found" in batch and batch["changes"] and "t1" in batch["changes"][-1] and batch["changes"][-1]["call"] == "tag"

    return fits


def lose_last_change(batch, _):
    """It says that one more call returned than the files show."""
    last = batch["changes"][-1]
    batch["changes"].append(last | {"after": {name: state | {"tags": {"qc": "lost"}} for name, state in last["after"].items()}})


spoil("nothing (none may be noticed)", listings, lambda _: {})
assert missed.pop()
spoil("a hit is dropped", listings, lambda search: {"hits": without_one(search["hits"])})
spoil("an inode is dropped", of_form("inodes"), lambda search: {"inodes": without_one(search["inodes"])})
spoil("a hit is doubled", listings, lambda search: {"hits": search["hits"] + search["hits"][-1:]})
spoil("a hit of another search is added", listings, lambda search: {"hits": search["hits"] + rng.choice(listings)["hits"][-1:], "via": "mount"})
spoil("an answer is two seconds old", listings, lambda search: {"t0": search["t0"] + 2, "t1": search["t1"] + 2})
spoil("--under is ignored", [search for search in listings if "under" not in search], lambda _: {"under": "a1"})
spoil("a count is a tenth too high", of_form("count"), lambda search: {"count": search["count"] * 1.1})
spoil("`tags` leaves a line out", of_form("tags"), lambda search: {"counts": without_one(search["counts"])})
for how in ("sync", "SIGTERM", "umount"):
    spoil_batch(f"a change is lost after {how}", read_after(how), lose_last_change)
spoil_batch("an evicted mount syncs", lambda batch: "synced" in batch, lambda batch, spoilt: spoilt.append({"kind": "evicted", "pid": batch["mount"], "t": 0}))
sys.exit(f"not noticed: {missed}" if missed else 0)
