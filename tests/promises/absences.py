"""The rules for nodes that a fault has silenced: which may end, and for how long the others may wait.

Both go by the record alone. What a node or a leader says of its reasons counts for nothing.
"""

import re
from collections.abc import Iterable, Iterator
from typing import Any

from history import NEVER, History, Life, is_ok

Line = dict[str, Any]  # A call or an event.

SECOND = 1e9
HEARTBEATS_S = 1.0  # A node may have been unheard for this long before a fault, and takes a moment to be heard after it.
REDIAL_S = 2.5  # After a cut, TCP or the node's own dialling may wait this much longer.
SLACK_S = 3.0  # For a call's own work, on a crowded machine.
CALM_S = 5.0  # A wait is timed only if no other fault came this near.

# These end a node by themselves, or take away the warden that would have saved its dirty pages.
FATAL = {"evict", "revoke", "suspend", "pause_warden"}
# Faults of a node or a server that keep nobody waiting for more than a lease.
TIMED = {"pause", "long_pause", "crash", "kill", "terminate"}
# These wait until a silent node is back, or for another program, or are many calls in one.
UNTIMED = {"lock", "lock_many", "close_many", "create_snapshot", "read_snapshot", "list_changes", "shoal_tag", "compact"}


def setting_s(tally: Any, name: str, default: float) -> float:
    """The least that any process may have."""
    given = [it.partition("=")[2] for it in (*tally.profile.settings, *tally.run["settings"]) if it.startswith(f"{name}=")]
    values = [*given[-1:], *tally.profile.drawn.get(name, ())]
    return min((float(it[:-2]) / 1000 if it.endswith("ms") else float(it[:-1]) for it in values), default=default)


def subjects(call: Line) -> set[str]:
    """The files and directories that a call names. For a change, the directories above its own don't count."""
    keys = [key.split(":")[1] for key in (*call.get("sets", ()), *call.get("saw", ()))]
    paths = [*call.get("paths", ()), *keys, *(call[field] for field in ("file", "log", "lock", "directory", "top") if field in call)]
    return {re.sub("~.*", "", name) for path in paths for name in str(path).split("/")[-2 * ("change" in call) :]}


def passed(call: Line) -> set[str]:
    return subjects(call) | {re.sub("~.*", "", name) for path in call.get("paths", ()) for name in path.split("/")}


def stakes(history: History, life: Life, since: float) -> Iterator[Line]:
    """Its calls that may have left something uncommitted or locked."""
    for call in history.calls:
        is_read = ("saw" in call or "end" in call or "hits" in call) and "change" not in call
        is_synced = "change" in call and call["change"].synced < NEVER
        if call["life"] == life.name and call.get("t1", NEVER) > since and not is_read and not is_synced:
            yield call


def was_wanted(history: History, life: Life, silent_from: float, commit_s: float) -> bool:
    """Whether another node's program asked meanwhile for something that this one had changed or locked."""
    own = [subjects(call) for call in stakes(history, life, silent_from - (commit_s + SLACK_S) * SECOND)]
    at_stake = set().union(*own)
    others = (call for call in history.calls if call["life"] != life.name and call["t0"] < life.end and call.get("t1", NEVER) > silent_from)
    # Some calls don't record what they work on.
    return bool(own) and any(not all(own) or not (wanted := passed(call)) or wanted & at_stake for call in others)


def silence_s(faults: Iterable[Line], end: float) -> float:
    """The longest that these can have kept a node from being heard, if each took over from the last."""
    total = HEARTBEATS_S
    for fault in faults:
        keeps_connections = fault["kind"] in ("pause", "long_pause") and not hits(fault, "server", "store")
        total += (min(fault["until"], end) - fault["t"]) / SECOND + (0 if keeps_connections else REDIAL_S)
    return total


def hits(fault: Line, *roles: str) -> bool:
    return any(victim.startswith(roles) for victim in fault["victims"])


def why_needless(history: History, tally: Any, life: Life, since: float) -> str | None:
    """For a node that ended by itself after a fault of its own. `None` if it had one of the causes that the manual lists."""
    node = life.name.partition(".")[0]
    recent = [fault for fault in tally.faults if fault["t"] < life.end and since < fault["until"]]
    own = [fault for fault in recent if node in fault["victims"]]
    if any(fault["kind"] in FATAL for fault in own):
        return None
    silence = silence_s((fault for fault in recent if fault in own or hits(fault, "server", "store")), life.end)
    if silence < setting_s(tally, "lease", 3.5):
        return f"it was silent for {silence:.1f} s at most"
    if silence > setting_s(tally, "absence_timeout", 60) or have_locks_moved(history, recent, own[0]["t"], life.end):
        return None
    if was_wanted(history, life, own[0]["t"], 10 if "commit_interval" in tally.profile.drawn else 1):
        return None
    return "no other node asked for anything that it had changed or locked"


def have_locks_moved(history: History, faults: list[Line], since: float, until: float) -> bool:
    """Whether a server failed, or stepped aside, or may have taken the locks back from another."""
    counts: dict[str, list[float]] = {}
    for event in history.of("metrics"):
        count = [event["values"].get(name, 0) for name in ("took_lead", "locks_spread", "lock_servers")]
        if counts.get(event["life"], count) != count and since < event["t"] < until + SECOND:
            return True
        counts[event["life"]] = count
    return any(hits(fault, "server") and since < fault["until"] + CALM_S * SECOND for fault in faults)


def waits(history: History, tally: Any) -> None:
    """A lone fault of one node or server holds other nodes' calls up for a lease, and the leader's eighth more."""
    if "stated-waits" not in tally.profile.proves:
        return
    limit_s = tally.profile.lease * 9 / 8 + SLACK_S
    for fault in tally.faults:
        began, ended = fault["t"], fault["until"]
        is_alone = not any(it is not fault and it["t"] < began + limit_s * SECOND and began < it["until"] + CALM_S * SECOND for it in tally.faults)
        if is_alone and fault["kind"] in TIMED and len(fault["victims"]) == 1 and not hits(fault, "store"):
            until = min((it["t"] for it in tally.faults if it["t"] > began), default=NEVER)
            for call in history.calls:
                is_beside = is_ok(call) and call["t0"] < ended and began < call["t1"] and call["life"].partition(".")[0] not in fault["victims"]
                if is_beside and call["op"] not in UNTIMED:
                    took_s = (min(call["t1"], until) - max(call["t0"], began)) / SECOND
                    tally.check("stated-waits", took_s <= limit_s, f"it waited {took_s:.1f} s for a {fault['kind']} of {fault['victims'][0]}", call)
