"""Snapshots: the jobs that make, read and delete them, and their rules.

What a snapshot holds is also recorded as a read that was made during `create`. So the rules for live reads judge it.
"""

import json
import os
from typing import Any

import layout
from client import Client
from history import NEVER, History, is_ok

KEPT = 4
#: What a read gives if a deletion overtakes it, and what a search says.
OF_DELETED = ("ENOENT", "ESTALE", "EIO", "No such file", "Stale file", "has been deleted", "match its checksum")


def names(c: Client) -> list[str]:
    with c.call("list_snapshots") as call:
        by_command = lambda: [json.loads(line)["name"] for line in c.shoal("snapshot", "list", ".", "--json").splitlines()]
        call["snapshots"] = os.listdir(".snapshots") if c.chance(0.7) else by_command()
    return call["snapshots"]


def pool_tags(name: str) -> dict[str, dict[str, str]]:
    pool = {it: f".snapshots/{name}/pool/{it}" for it in sorted(os.listdir(f".snapshots/{name}/pool"))}
    return {it: {key: os.getxattr(path, key).decode() for key in os.listxattr(path)} for it, path in pool.items()}


def list_changes(c: Client, since: str, until: str) -> None:
    """Records the names in the pool that are wrong once the lines have been applied."""
    with c.call("list_changes", snapshots=[since, until]) as call:
        first, second = pool_tags(since), pool_tags(until)
        printed = c.shoal("changes", "pool", "--since", since, "--until", until, "--json").splitlines()
        lines = [it for it in map(json.loads, printed) if it["path"] != "."]
        gone = {it.get("old_path", it["path"]) for it in lines if it["change"] in ("moved", "deleted")}
        after: dict[str, Any] = {name: tags for name, tags in first.items() if name not in gone}
        after |= {it["path"]: first.get(it["old_path"], "none") for it in lines if it["change"] == "moved"}
        after |= {it["path"]: second.get(it["path"], "none") for it in lines if it["change"] in ("created", "modified")}
        call["wrong"] = [name for name in {*after, *second} if after.get(name) != second.get(name)]


def contents(c: Client, name: str) -> dict[str, Any]:
    """Gives the registers that it has read."""
    top, saw = f".snapshots/{name}", {}
    with c.call("read_snapshot", snapshot=name) as call:
        for path, cells in layout.CELLS.items():
            with open(f"{top}/{path}", "rb") as file:
                data = file.read()
            for at, length in cells:
                key = f"cell:{path}:{at}"
                saw[key] = layout.number_of(key, data[at : at + length], length)
        for path, offsets in layout.WORDS.items():
            with open(f"{top}/{path}", "rb") as file:
                saw |= {f"word:{path}:{at}": int.from_bytes(os.pread(file.fileno(), 8, at), "little") for at in offsets}
        tags = pool_tags(name)
        call["digest"] = layout.digest(json.dumps([saw, tags], sort_keys=True).encode())
        call["red"] = [it for it in tags if tags[it].get("user.tag.c") == "red"]
        call["found"] = sorted(c.shoal("search", f"{top}/pool", "c=red").split())
    return saw


def make_snapshot(c: Client) -> None:
    if len(others := names(c)) >= KEPT:
        with c.call("delete_snapshot", takes=c.random.choice(others)) as call:
            c.shoal("snapshot", "delete", ".", call["takes"])
        return
    name = f"s{c.fresh():x}"
    with c.call("create_snapshot", snapshot=name) as call:
        c.shoal("snapshot", "create", ".", name)
    c.write({"op": "snapshot_held", "t0": call["t0"], "t1": call["t1"], "saw": contents(c, name)})


def read_snapshot(c: Client) -> None:
    if those := names(c):
        contents(c, c.random.choice(those))
        list_changes(c, c.random.choice(those), c.random.choice(those))


def read_snapshots(c: Client, _: None) -> None:
    for name in names(c):
        contents(c, name)


def rules(history: History, tally: Any) -> None:
    of = lambda op: [call for call in history.calls if call["op"] == op]
    made = {call["snapshot"]: call for call in of("create_snapshot") if is_ok(call)}
    doomed = {call["takes"]: call["t0"] for call in reversed(of("delete_snapshot"))}
    deleted = {call["takes"]: call for call in of("delete_snapshot") if is_ok(call)}
    for call in filter(is_ok, of("list_snapshots")):
        for name, making in made.items():
            if making["t1"] < call["t0"] and call["t1"] < doomed.get(name, NEVER):
                tally.check("snapshot-lasts", name in call["snapshots"], f"{name} is missing", call, making)
        for name in deleted.keys() & set(call["snapshots"]):
            tally.check("snapshot-lasts", call["t0"] < deleted[name]["t1"], f"{name} was deleted", call, deleted[name])

    first: dict[str, Any] = {}
    for call in of("read_snapshot"):
        name = call["snapshot"]
        if is_ok(call):
            earlier = first.setdefault(name, call)
            tally.check("snapshot-fixed", call["digest"] == earlier["digest"], f"{name} has changed", call, earlier)
            tally.check("snapshot-fixed", call["found"] == call["red"], f"a search of {name} differs from its tags", call)
        elif doomed.get(name, NEVER) < call["t1"]:
            call["is_excused"] = any(words in call["err"] for words in OF_DELETED)
    for call in of("list_changes"):
        if is_ok(call):
            tally.check("feed-whole", not call["wrong"], f"the lines leave {call['wrong']} wrong", call)
        elif any(doomed.get(name, NEVER) < call["t1"] for name in call["snapshots"]):
            call["is_excused"] = any(words in call["err"] for words in (*OF_DELETED, "no snapshot named"))
    for call in of("delete_snapshot"):
        rivals = [it for it in of("delete_snapshot") if it is not call and it["takes"] == call["takes"]]
        call["is_excused"] = "no snapshot named" in call.get("err", "") and any(it["t0"] < call["t1"] for it in rivals)
    for call in of("create_snapshot"):
        call["is_excused"] = call.get("err") == "EAGAIN" and tally.was_away(call)

    for call, key, value in history.reads:
        if call["op"] == "snapshot_held":
            tally.check("snapshot-holds", value in history.registers[key].values(call), f"it has {value} for {key}", call)
