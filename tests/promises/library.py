"""Jobs of a node that lives inside its client, by the Python package. They use the same files as the mounts do, and the same rules judge them."""

import contextlib
import errno
import json
import os
import signal

import layout
from client import Failed, now
from jobs import condition, known, place, post, some_data, some_tag, spell, tag_key
from layout import digest, name_key, number_of, object_of
from rivals import next_beat


def join(c, pid_file):
    signal.signal(signal.SIGTERM, lambda *_: c.state.update(is_told_to_stop=True))
    import shoal

    with c.call("join"):
        c.volume = shoal.Node(os.environ["CONFIG"], name=c.node, timeout=None)
    with open(pid_file, "w") as file:
        json.dump({"pid": os.getpid(), "ready": True}, file)


@contextlib.contextmanager
def asking(c, op, **line):
    """A node that has lost changes raises for good, and its program then ends. Any other error is held against it."""
    if c.state.get("is_told_to_stop"):
        with contextlib.suppress(Failed):
            with c.call("close", saves="sync-saves"):
                c.volume.close()
            os._exit(0)
        os._exit(3)
    try:
        with c.call(op, **line) as call:
            yield call
    except Failed:
        if call["err"] != "ENOENT":
            try:
                with c.call("sync", saves="sync-saves"):
                    c.volume.sync()
            except Failed:
                os._exit(3)
        raise


def new_file(c):
    path, data = f"{place(c)}/F{c.fresh():010x}~0", some_data(c)
    tags, it = {"g": str((now() - c.start) // 250_000_000), "c": c.random.choice(layout.COLOURS)}, object_of(path)
    sets = {name_key(path): True, "data:" + it: digest(data), "may:" + it: True} | {tag_key(path, key): value for key, value in tags.items()}
    return (path, data, tags), sets


def node_write(c):
    """One change sets the name, the data and the tags, so whoever sees one of them is owed the rest."""
    file, sets = new_file(c)
    post(c, file[0])
    with asking(c, "create", sets=sets, makes=object_of(file[0])):
        c.volume.write(*file)


def node_ingest(c):
    files, sets = zip(*(new_file(c) for _ in range(c.random.choice([3, 30]))))
    with asking(c, "ingest", sets={key: value for those in sets for key, value in those.items()}, apart=True, saves="sync-saves"):
        c.volume.ingest(files)
    post(c, files[-1][0])


def node_ingest_same(c):
    """All try for the same name at the same moment, and those who lose must skip it."""
    path, data = f"copies/same{next_beat(c) // 5}", bytes([1]) * c.random.choice([100, (1 << 20) + 1])
    with asking(c, "ingest_same"):
        c.volume.ingest([(path, data, {})], skip_existing=True)


def node_look(c):
    path, how = known(c, "F"), c.random.choice(["stat", "getxattr", "read"])
    with asking(c, how, paths=[path]) as call:
        if how == "read":
            call["saw"] = {"data:" + object_of(path): digest(c.volume.read(path))}
        elif how == "getxattr":
            tags = c.volume.tags(path)
            call["saw"] = {tag_key(path, key): tags.get(key) for key in layout.TAGS}
        elif not c.volume.exists(path):
            raise OSError(errno.ENOENT, path)


def node_read_replaced(c):
    with asking(c, "read_replaced") as call:
        call["saw"] = {"swap:swap/file": number_of("swap/file", c.volume.read("swap/file"), 700)}


def node_retag(c):
    path, (key, value), removes = c.random.choice(layout.POOL) if c.chance(0.3) else known(c, "F"), some_tag(c), c.chance(0.2)
    with asking(c, "setxattr", paths=[path], sets={tag_key(path, key): None if removes else value}):
        c.volume.untag(path, key) if removes else c.volume.tag(path, {key: value})


def node_remove(c):
    path = known(c, "F")
    with asking(c, "unlink", paths=[path], sets={name_key(path): None}, removes=object_of(path)):
        c.volume.remove(path)
    post(c, path)


def node_sync(c):
    with asking(c, "sync", saves="sync-saves"):
        c.volume.sync()


def node_search(c):
    group = max(0, (now() - c.start) // 250_000_000 - c.random.randrange(c.random.choice([2, 8, 60])))
    query = ["=", "g", c.random.choice([str(group)] * 3 + ["pool"])]
    query = ["and", query, condition(c)] if c.chance(0.5) else query
    with asking(c, "search", query=query, top=".") as call:
        if c.chance(0.2):
            call["count"] = c.volume.count(spell(query))
        else:
            call["hits"] = [str(path) for path in c.volume.search(spell(query))]
