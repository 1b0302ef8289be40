"""Profiles: the shape and settings of a cluster, what its clients do, which faults strike, and which promises must get checks."""

from dataclasses import dataclass, field, replace

# The weights of each kind of client's jobs, which worker.py finds by name.
CREWS = {
    "files": dict(create=20, change=8, move=8, link=2, remove=10, new_directory=2, retag=14, look=30, watch=3, scan=0.5, listing=2, directory_time=1, race=0.5, sync=2),
    "cells": dict(write_cell=8, read_cell=16, set_attribute=4, get_attribute=10, replace=2, read_replaced=5, write_word=2, read_word=3,
                  sweep=0.5, use_slot=8, append=8, tail=5, tail_safely=2, count=3, turn_gate=4, race=0.5, sync=0.5),
    "mapper": dict(load=20, store=6, count_mapped=2, read_word=1),
    "searcher": dict(search=20, count_tags=1, shoal_tag=2, retag=4),
    "counter": dict(count_tags=1),
    "user": dict(try_gate=60, sit=0.5, search=2, trespass=0.1),
    "ring": dict(ingest=4, sync=1),
    "alone": dict(create=40, change=20, move=10, link=2, remove=20, retag=20, sync=0.3),
    "reader": dict(read_cell=6, get_attribute=8, read_replaced=4, read_slot=4, sweep=0.3, look=10, watch=2, scan=0.3, listing=0.5, tail=4, tail_safely=2, read_word=1),
    "hermit": dict(store=5, load=2, write_word=0.3),
    "sitter": dict(sit=1),
    "appender": dict(append=20, write_cell=2, sync=0.2),
    "tailer": dict(tail_anyhow=10, touch_log=1.5, splice_cell=2, get_attribute=1, sit=0.1),
    "burst_appender": dict(burst=1),
    "burst_sender": dict(burst=1),
    "filler": dict(fill=1),
    "tag_filler": dict(fill_with_tags=1),
    "name_filler": dict(fill_with_names=1),
    "shuffler": dict(shuffle=1),
    "dealer": dict(deal=1),
    "claimer": dict(claim=30, sync=1),
    "guard": dict(guard=3, share_name=1),
    "squatter": dict(squat=3, share_name=1),
    "ouster": dict(oust=1),
    "lender": dict(take_over=1),
    "borrower": dict(make_set_id=1),
    "storer": dict(store_beside=1, churn_beside=1),
    "copier": dict(change_beside=1),
    "closer": dict(close_many=1),
    "trier": dict(try_crowded=1),
    "commuter": dict(commute=1),
    "heavy_filler": dict(fill_behind_tags=1),
    "annotator": dict(annotate=1),
    "asker": dict(ask_widely=1),
    "keeper": dict(keep_nameless=1),
    "shutter": dict(shut_out=1),
    "intruder": dict(intrude=1),
    "onlooker": dict(look_on=1),
    "flagger": dict(append_by_uring=4, append=4, write_in_place=2, read_cell=4, tail=2, sync=0.3),
    "runner": dict(run_program=1),
    "patcher": dict(open_program=10, chmod_program=1),
    "mover": dict(new_directory=4, move=4, remove=2, sync=0.5),
    "resident": dict(reside=1),
    "resizer": dict(resize=1),
    "last_loader": dict(load_last_page=1),
    "last_sender": dict(send_last_page=1),
    "grower": dict(grow_room=1),
    "settler": dict(use_room=1),
    "puncher": dict(make_hole=1),
    "plugger": dict(use_hole=1),
    "packer": dict(fill_by_mapping=1),
    "lengthener": dict(lengthen=1),
    "measurer": dict(measure=1),
    "end_locker": dict(lock_the_end=1),
    "crosser": dict(cross_limit=1),
    "limited": dict(append_under_limit=1),
    "direct_reader": dict(read_directly=1),
    "disturber": dict(disturb=1),
    "auditor": dict(look_back=1),
    "awaiter": dict(fill_and_await=1),
    "toucher": dict(probe=1),
    "snapshotter": dict(make_snapshot=1),
    "historian": dict(read_snapshot=1),
    "library": dict(node_write=20, node_ingest=0.5, node_look=30, node_read_replaced=10, node_retag=14, node_remove=8, node_sync=2, node_search=5),
}  # fmt: skip
SLOWER = {"searcher": 10, "counter": 20, "ring": 100, "hermit": 3, "tailer": 0.3, "dealer": 0.1, "claimer": 0.1, "guard": 0.3, "squatter": 0.1,
          "ouster": 0.1, "borrower": 0.1, "trier": 3, "annotator": 0.1, "asker": 100, "keeper": 10, "intruder": 0.1, "onlooker": 0.1, "patcher": 3, "mover": 2,
          "resizer": 0.1, "last_loader": 0.1, "last_sender": 0.1, "puncher": 0.1, "plugger": 0.1, "direct_reader": 0.1, "disturber": 0.1, "auditor": 200, "toucher": 40,
          "snapshotter": 40, "historian": 40}  # fmt: skip
WITHOUT_ROOT = CREWS | {"cells": CREWS["cells"] | dict(turn_gate=0)}

# Who works on a node. One that keeps to itself has much to lose, and one that only reads joins again after a fence.
BUSY, QUIET, READING = ["files", "files", "cells", "cells", "mapper", "searcher", "user", "sitter"], ["alone", "ring", "hermit"], ["reader", "sitter", "sitter", "sitter", "user"]
ENDS = [["appender", "tailer", "cells"], ["tailer", "tailer", *READING], ["appender", "tailer", "mapper", "sitter"], ["cells", "tailer", "files"],
        ["appender", "tailer", "cells"], ["tailer", "tailer", *READING], ["appender", "tailer", "mapper"], ["burst_appender", "burst_sender"]]  # fmt: skip

FAULTS = dict(kill=5, kill_at_sync=4, terminate=4, pause=12, stutter=1, crash=2, blackout=0.5, outage=1.5, cut=8, reset=2, lose_packets=1, kill_warden=1,
              pause_warden=1, detach=0.7, unmount=1, hit_program=1, starve=1.5, hold=1.5, compact=1.5)  # fmt: skip
SMALL = ("page_bytes=1KiB", "shard_bytes=32KiB", "merge_delay=200ms", "rest_time=0s", "list_entries=16", "compact_fan_in=2", "compact_delay=50ms",
         "compact_slice_entries=512", "journal_bytes=2MiB", "inode_grant=64", "node_cache_bytes=256KiB", "server_cache_bytes=1MiB")  # fmt: skip
ANY = dict(
    lease=["2s", "3500ms", "5s"], page_bytes=["512", "4KiB", "64KiB"], inline_data_bytes=["0", "512", "4KiB"],
    inline_xattr_bytes=["0", "512", "4KiB"], max_locks=["32", "8192"], lock_idle_time=["200ms", "30s"], item_cache_bytes=["64KiB", "16MiB"],
    commit_interval=["20ms", "1s", "10s"], commit_item_bytes=["8KiB", "4MiB"], inode_grant=["4", "16KiB"], busy_time=["50ms", "750ms"],
    name_filter_misses=["1", "256"], whole_path_wait=["0s", "100ms"], search_leader_matches=["0", "4", "1KiB"], search_tried_files=["0", "4", "8KiB"],
    search_window_bytes=["1KiB", "16MiB"], leader_searches_per_s=["0", "500"], leader_locks_per_s=["0", "1G"], lock_stripe=["8", "16KiB"],
    merge_delay=["50ms", "3s"], shard_bytes=["32KiB", "32MiB"], deferral=["never", "by_cost", "always"], rest_time=["0s", "5s"],
    list_entries=["2", "1024"], compact_fan_in=["2", "6"], trim_step_spans=["1", "16"],
)  # fmt: skip

LEAST = dict(
    max_locks=["8", "32", "8192"], inode_grant=["1", "16KiB"], page_bytes=["128", "16KiB"], item_cache_bytes=["1KiB", "16MiB"], node_cache_bytes=["16KiB", "8MiB"],
    data_cache_bytes=["8KiB", "16MiB"], server_cache_bytes=["16KiB", "1GiB"], commit_item_bytes=["512", "4MiB"], commit_data_bytes=["4KiB", "16MiB"],
    space_grant_bytes=["64KiB", "16MiB"], pool_bytes=["16MiB", "2GiB"], pool_extents=["256", "64KiB"], lock_stripe=["1", "16KiB"], lock_idle_time=["10ms", "30s"],
    server_threads=["1", "0"], session_threads=["1", "0"], compact_max_chunks=["2", "256"], compact_slice_entries=["64", "8MiB"], compact_jobs=["1", "4"],
    list_entries=["1", "1024"], search_window_bytes=["16", "16MiB"], busy_time=["1ms", "750ms"], backlog_extents=["512", "256KiB"], heartbeat=["50ms", "250ms"],
)  # fmt: skip

# These get checks only where a profile aims at them, or by luck. Every other promise that has a test must get some in each run.
RARE = {"changes", "any-settings", "spliced-bytes", "fionread", "standby-searches", "spread-locks", "helpers", "backlog", "full-volume",
        "lost-last", "seen-kept", "stop-saves", "msync-saves", "tag-saves", "syncfs-saves", "python", "sticky", "set-id", "remounts", "failed-disk", "any-mount",
        "snapshot-holds", "snapshot-fixed", "snapshot-lasts", "feed-whole", "rolling-upgrade", "key-revoked", "stated-waits"}  # fmt: skip


@dataclass
class Profile:
    about: str
    proves: tuple = ()
    lacks: tuple = ()
    is_narrow: bool = False  # It owes checks only of what it `proves`.
    reaches: tuple = ()  # Events that the metrics must show.
    mounts: str = "root"  # Or "user", or "no-loop" for root's where there are no loop devices.
    is_contained: bool = False  # The nodes have a process namespace of their own.
    least_secs: int = 0  # It can't reach its events in less.
    libraries: int = 0
    nodes: int = 8
    servers: int = 3
    stores: int = 3
    standby_stores: bool = False
    size: str = "6GiB"
    settings: tuple = ()
    drawn: dict = field(default_factory=dict)  # Each start of a process draws one value of each.
    before_mount: tuple = ()
    seats: tuple = (BUSY, BUSY, QUIET, READING, BUSY + ["ring"], BUSY, QUIET, READING + ["searcher"])
    crews: dict = field(default_factory=lambda: CREWS)
    pause: float = 0.01  # Between a client's jobs, in seconds.
    scale: float = 1  # Of files' sizes.
    faults: dict = field(default_factory=lambda: FAULTS)
    aims: dict = field(default_factory=lambda: dict(node=5, leader=3, standby=1.5, store=2))
    gap: float = 1.5  # Between faults.
    at_once: int = 3
    lease: float = 3.5

    @property
    def shared_mappings(self):
        """Through which descriptors its mounts offer them. Those that can be stored to need a `syncfs` that is heard, and `mbind`."""
        can_store = self.mounts == "root" and "--bounding-set=-sys_nice" not in self.before_mount
        return [] if self.mounts == "user" else ["O_RDONLY"] + ["O_RDWR"] * can_store

    def staff(self, node):
        return self.seats[node % len(self.seats)] + ["filler"] * ("full-volume" in self.proves and not self.is_narrow and node in (2, 4))


AT_STANDBYS = dict(node=3, leader=2, standby=5, store=1)
NO_FILES = ("tag-saves", "rings", "search-own", "search-counts")
RIVALS = (["dealer", "claimer", "lender", "ouster"], ["claimer", "borrower", "guard", "squatter"], ["claimer", "squatter", "storer", "copier"], ["claimer", "guard", "storer", "copier"])
OWNERS = (["files", "cells", "mapper", "searcher", "sitter"], ["files", "cells", "mapper"], ["alone", "hermit"], ["reader", "sitter"])
LIGHT = (["files", "cells"], ["files", "searcher"], ["alone"], ["reader", "searcher"])
FOLLOWERS = (["appender", "tailer", "tailer"], ["tailer", "tailer", "tailer"], ["appender", "tailer", "mapper"], ["burst_appender", "burst_sender", "tailer"])
SHORT_LEASE = dict(settings=("lease=1500ms",), lease=1.5)
PROFILES = {
    "mixed": Profile("default settings, and all ordinary faults"),
    "calm": Profile("no fault but the last crash", faults={}),
    "small": Profile("tiny pages, shards and caches, and space reused at once", ("helpers",), settings=SMALL, size="768MiB", stores=2),
    "spread": Profile("standbys grant the locks", ("spread-locks",), servers=4, settings=("leader_locks_per_s=0", "lock_stripe=64"), aims=AT_STANDBYS, gap=4),
    "standbys": Profile("standbys answer the searches", ("standby-searches",), settings=SMALL + ("leader_searches_per_s=0",), aims=AT_STANDBYS,
                        seats=(BUSY + ["searcher"], BUSY, QUIET + ["searcher"], READING + ["searcher"])),
    "backlog": Profile("merging and compaction are held, with low limits", ("backlog",), faults=FAULTS | dict(hold=40, compact=6),
                       settings=("backlog_runs=150", "backlog_chunks=100", "backlog_entries=4000", "rest_time=0s", "merge_delay=300ms")),
    "full": Profile("the volume is filled and emptied", ("full-volume",), size="256MiB", stores=2, scale=0.3, gap=5),
    "reuse": Profile("the same, under many searches by standbys, with no rest for freed space", ("full-volume", "standby-searches"), size="256MiB", stores=2, scale=0.3,
                     settings=("page_bytes=1KiB", "rest_time=0s", "leader_searches_per_s=0"), seats=(BUSY + ["counter"], BUSY, QUIET + ["counter"], ["searcher", "counter"]),
                     aims=dict(leader=3, standby=1), faults=dict(kill=1, terminate=2), gap=4, at_once=1),
    "ends": Profile("sendfile, splice, AIO and FIONREAD race appends", ("spliced-bytes", "fionread"), NO_FILES, seats=ENDS),
    "lapses": Profile("the same, with short leases that keep lapsing", ("spliced-bytes", "fionread"), NO_FILES, seats=ENDS, settings=("lease=1500ms",), lease=1.5,
                      gap=0.7, aims=dict(node=3, leader=2), faults=dict(pause=10, cut=5, outage=4, stutter=2, kill=1)),
    "starved": Profile("the same, with starved threads, suspended nodes, and wardens that can't give priorities", ("spliced-bytes", "fionread"), NO_FILES,
                       seats=ENDS, before_mount=("setpriv", "--bounding-set=-sys_nice"), faults=dict(starve_programs=8, starve=2, suspend=2, pause=1, kill=1)),
    "suspends": Profile("nodes stand still along with their guards", lacks=("rings",), seats=(BUSY, READING, READING, READING), settings=("lease=1500ms",), lease=1.5,
                        gap=0.7, at_once=1, faults=dict(suspend=1)),
    "hungry": Profile("the usual calls, by starved threads", faults=dict(starve_programs=8, starve=3, pause=1, cut=1)),
    "leases": Profile("nodes are paused and cut off for about their lease, which is short", settings=("lease=1500ms", "absence_timeout=15s"), lease=1.5, gap=0.6, at_once=4,
                      aims=dict(node=10, leader=1, standby=0.3, store=0.5), faults=dict(pause=10, cut=10, stutter=2, reset=1, starve=1, terminate=1)),
    "absences": Profile("one node or server at a time stands still for long, and the others' waits are timed", ("stated-waits",), is_narrow=True, nodes=4, seats=LIGHT,
                        aims=dict(node=4, leader=1, standby=0.5), gap=0.5, at_once=1, least_secs=40, faults=dict(long_pause=1)),
    "stops": Profile("nodes stop cleanly, one at a time", ("stop-saves",), seats=(BUSY, QUIET, BUSY + QUIET, QUIET), aims=dict(node=1), gap=0.3, at_once=1,
                     faults=dict(terminate=4, unmount=3, detach=2, kill_warden=3)),
    "syncs": Profile("nodes, servers and stores are killed as a sync returns", ("msync-saves", "tag-saves", "syncfs-saves"), seats=(BUSY, QUIET, QUIET, QUIET),
                     settings=("lease=1500ms",), lease=1.5, gap=0.5, faults=dict(kill_at_sync=1)),
    "outages": Profile("faults of servers and stores alone, which may cost no mount", aims=dict(leader=3, standby=1, store=2),
                       faults=dict(outage=4, long_outage=1.5, kill=2, pause=2, terminate=1), at_once=1),
    "pairs": Profile("each store has a standby, and stores are killed often", aims=dict(leader=1, store=5), stores=2, standby_stores=True,
                     faults=dict(kill=8, terminate=3, pause=1), at_once=1, gap=1),
    "changes": Profile("nodes are evicted, and disks added", ("changes",), size="768MiB", stores=2, faults=FAULTS | dict(evict=8, add_disk=4, terminate=10)),
    "settings": Profile("every process has settings of its own", ("any-settings",), drawn=ANY),
    "extremes": Profile("likewise, with the least that each may be", ("any-settings",), drawn=ANY | LEAST, size="1GiB", gap=3),
    "misdeeds": Profile("helping servers return wrong results, which takes a development build", ("helpers",), servers=4, settings=SMALL + ("test_misdeed=any", "leader_locks_per_s=0"), size="1GiB", aims=AT_STANDBYS),
    "wide": Profile("16 mounts, one store, short leases and many faults", nodes=16, stores=1, settings=("lease=1500ms",), lease=1.5, pause=0.02, gap=1, at_once=4),
    "rivals": Profile("nodes and users race by rename, in a sticky directory, by chown and chmod, and within a page", ("one-winner", "sticky", "set-id", "mappings"),
                      is_narrow=True, nodes=4, seats=RIVALS, gap=4, at_once=2),
    "closes": Profile("a lock is closed behind a thousand others, while the leader falters", ("lock-excludes", "lock-frees", "lock-sees"), is_narrow=True, nodes=4,
                      seats=(["closer"], ["trier", "cells"], ["closer"], ["files"]), aims=dict(leader=4, node=1), faults=dict(stutter=6, pause=1, kill=1, reset=1), at_once=1),
    "tags": Profile("the volume is filled with tags, and emptied", ("full-volume",), is_narrow=True, reaches=("volume_full",), nodes=4, size="128MiB", stores=1, scale=0.1,
                    seats=(["files", "cells"], ["tag_filler"], ["tag_filler", "searcher"], ["reader"]), faults=FAULTS | dict(compact=10), gap=6, at_once=1),
    "names": Profile("likewise with long names, while merging is often held", ("full-volume",), is_narrow=True, reaches=("volume_full",), nodes=4, size="64MiB", stores=1, scale=0.1,
                     seats=(["files", "name_filler"], ["name_filler"], ["name_filler"], ["reader", "searcher", "name_filler"]), faults=FAULTS | dict(hold=60), gap=4, at_once=1),
    "holds": Profile("merging is held for most of a minute, under scattered renames", ("no-crash",), is_narrow=True, nodes=6, seats=LIGHT[:2] + (["shuffler"],) * 4,
                     faults=dict(hold_merging=1), gap=0.3, at_once=1),
    "refusals": Profile("compaction is held until searches are refused", ("backlog",), is_narrow=True, reaches=("search_refused",), nodes=4, seats=(BUSY, *LIGHT[1:]),
                        settings=("backlog_chunks=20",), faults=dict(hold_compaction=8, pause=1, terminate=1, reset=1), gap=1, at_once=2),
    "flushes": Profile("a store's flush fails, and its host restarts later", ("failed-disk",), is_narrow=True, nodes=4, stores=1, size="768MiB", seats=LIGHT, scale=0.01,
                       aims=dict(node=1, leader=2), faults=dict(fail_flush=6, kill=1), gap=0.5, at_once=1),
    "users": Profile("the mounts are an ordinary user's", ("any-mount",), is_narrow=True, mounts="user", nodes=4, seats=OWNERS, crews=WITHOUT_ROOT,
                     faults=FAULTS | dict(kill_at_sync=15, unmount=4)),
    "unheard": Profile("such mounts are killed as a sync returns", ("any-mount", "syncfs-saves"), is_narrow=True, mounts="user", nodes=6, seats=(OWNERS[2], OWNERS[2], OWNERS[1]), crews=WITHOUT_ROOT,
                       gap=0.3, faults=dict(kill_at_sync=1), **SHORT_LEASE),
    "loopless": Profile("they are root's, with no loop devices", ("any-mount",), ("rings",), mounts="no-loop", nodes=5, faults=FAULTS | dict(kill_at_sync=15, unmount=4)),
    "remounts": Profile("a user's dead mounts are replaced, under programs that go by path", ("remounts",), is_narrow=True, mounts="user", nodes=4, crews=WITHOUT_ROOT,
                        seats=[those[:2] + ["commuter"] for those in OWNERS], aims=dict(node=1), faults=dict(kill=1), gap=1, **SHORT_LEASE),
    "library": Profile("library nodes work beside the mounts, and fail too", ("python",), is_narrow=True, nodes=4, libraries=4, seats=(BUSY, *LIGHT[1:]),
                       aims=dict(library=6, node=2, leader=3, standby=1, store=1)),
    "answers": Profile("compaction is held under long tags and wide searches, below the limits of refusal", ("backlog",), is_narrow=True, nodes=3,
                       seats=(["annotator", "files"], ["annotator"], ["asker", "searcher"]), faults=dict(hold_compaction_long=1), gap=0.3, at_once=1),
    "nameless": Profile("nodes with files that have no name fall silent as the leader dies", ("unnamed-files",), is_narrow=True, nodes=4, drawn=dict(leader_locks_per_s=["0", "1G"]),
                        seats=(["keeper", "reader"], ["keeper", "reader"], ["keeper", "reader"], ["files", "cells"]), aims=dict(node=1),
                        faults=dict(pause_at_failover=4, pause=1, cut=1), gap=1, at_once=1, **SHORT_LEASE),
    "heavy": Profile("files with megabytes of tags are deleted from a full volume", ("full-volume",), is_narrow=True, reaches=("volume_full",), nodes=3, size="96MiB", stores=1, scale=0.1,
                     seats=(["heavy_filler"], ["heavy_filler"], ["filler", "reader"]), faults=FAULTS | dict(hold=0), gap=8, at_once=1),
    "unseen": Profile("callers outside the nodes' process namespace race by rename, and against chmod and chown", ("one-winner", "permissions", "sticky", "set-id"), is_narrow=True,
                      is_contained=True, nodes=4, gap=5, at_once=1, seats=(["dealer", "claimer", "lender", "shutter", "ouster"], ["claimer", "intruder", "onlooker", "borrower", "guard"],
                                                                           ["claimer", "intruder", "onlooker", "squatter", "flagger"], ["claimer", "cells", "files"])),
    "programs": Profile("programs are run and opened for writing, working directories moved and removed, and logs written by io_uring", ("programs", "fresh-names", "appends"), is_narrow=True,
                        nodes=4, gap=5, at_once=1, seats=(["runner", "mover", "resident"], ["runner", "patcher", "flagger"], ["patcher", "mover", "flagger"], ["resident", "resident", "appender"])),
    "ragged": Profile("a file is truncated and appended to beside loads and sendfile of its last page", ("no-hang", "mappings", "spliced-bytes"), is_narrow=True, nodes=3, faults={},
                      seats=(["resizer", "last_loader"], ["resizer", "resizer", "last_sender", "last_sender"], ["resizer", "last_loader", "last_sender"])),
    "killed": Profile("a user's nodes are killed as they follow logs, and nobody can abort their connections", ("no-hang", "any-mount"), is_narrow=True, mounts="user", nodes=4,
                      crews=WITHOUT_ROOT, seats=FOLLOWERS, faults=dict(kill_and_watch=1), gap=2, at_once=1, **SHORT_LEASE),
    "unguarded": Profile("root's are killed there along with all their guards", ("no-hang",), is_narrow=True, nodes=4, seats=FOLLOWERS, faults=dict(kill_with_guards=1), gap=2, at_once=1, **SHORT_LEASE),
    "flows": Profile("single connections stall or break while others go on, and space is reused at once", servers=4, nodes=6, size="768MiB", stores=2, settings=SMALL, gap=0.6,
                     drawn=dict(leader_locks_per_s=["0", "0", "1G"], leader_searches_per_s=["0", "500"]), aims=dict(node=4, leader=3, standby=3, store=2),
                     faults=dict(cut_flows=20, kill=1, pause=1)),
    "stalls": Profile("the stores' flushes stall, while servers fail", nodes=5, stores=2, gap=2, at_once=2, aims=dict(leader=3, standby=1),
                      drawn=dict(leader_locks_per_s=["0", "1G"]), faults=dict(stall_disk=4, kill=1, pause=1, terminate=1), **SHORT_LEASE),
    "rooms": Profile("mapped files grow and get holes beside stores, and new ones are counted and given a time", ("no-hang", "mappings", "fresh-attributes"), is_narrow=True, nodes=3,
                     faults={}, seats=(["grower", "settler", "puncher", "plugger", "packer"],) * 2 + (["plugger", "packer"],)),
    "sizes": Profile("stat beside a truncation, locks from the end of a log, and appends under a limit", ("one-order", "end-asked", "fresh-attributes"), is_narrow=True, nodes=4, gap=4, at_once=1,
                     seats=(["lengthener", "measurer", "appender"], ["lengthener", "measurer", "crosser"], ["measurer", "limited", "appender"], ["end_locker", "limited"])),
    "direct": Profile("mappings are filled by direct reads while they are written back, and their nodes are killed", ("mappings", "msync-saves"), is_narrow=True, nodes=3, gap=3, at_once=1,
                      seats=(["direct_reader", "disturber"],) * 2 + (["auditor"],), aims=dict(node=4, leader=1), faults=dict(kill=1), **SHORT_LEASE),
    "stamps": Profile("every page names its file and offset, while programs map, unmap and end under limits on memory", ("mappings", "nothing-invented"), is_narrow=True, nodes=3,
                      stores=2, size="1GiB", crews=CREWS | {"stamper": dict(map_stamped=8, read_stamped=1)}, seats=(["stamper"] * 3,), gap=2, at_once=2,
                      faults=dict(stall_disk=3, pause=4, stutter=2, starve=1)),
    "emptied": Profile("df is watched after small files are deleted from a full volume, while commits keep coming", ("full-volume", "no-hang"), is_narrow=True, reaches=("volume_full",), nodes=2,
                       size="64MiB", stores=1, least_secs=40, seats=(["awaiter"], ["toucher"]), aims=dict(leader=1), faults=dict(kill=1), gap=20, at_once=1),
    "ingests": Profile("library nodes ingest the same names at once", ("python",), is_narrow=True, nodes=2, libraries=3, seats=LIGHT, gap=5, at_once=1,
                       crews=CREWS | {"library": CREWS["library"] | dict(node_ingest_same=40)}, aims=dict(library=2, leader=2, store=1)),
    "snapshots": Profile("snapshots are made, read and deleted, and space is reused at once", ("snapshot-holds", "snapshot-fixed", "snapshot-lasts", "feed-whole"), is_narrow=True, nodes=4, size="1GiB",
                         stores=2, settings=SMALL, reaches=("snapshot_bytes_held", "snapshot_bytes_handed_down", "snapshot_bytes_released", "bytes_reused"), gap=4, at_once=1,
                         seats=(BUSY + ["snapshotter"], ["cells", "mapper", "files", "historian"], QUIET, ["snapshotter", "historian"])),
    "rolling": Profile("processes go to and fro between this release and a next one, and then the volume is upgraded", ("rolling-upgrade",), is_narrow=True, nodes=4, stores=2,
                       drawn=dict(leader_searches_per_s=["0", "500"], leader_locks_per_s=["0", "1G"]), faults=dict(kill=4, terminate=6, kill_at_sync=2, pause=2, cut=1, crash=1)),
    "keys": Profile("each process has its own key, and those of nodes and servers are revoked", ("key-revoked",), is_narrow=True, nodes=5, servers=4, stores=2,
                    drawn=dict(leader_searches_per_s=["0", "500"], leader_locks_per_s=["0", "1G"]), faults=FAULTS | dict(revoke=60)),
    "stores": Profile("sixteen stores stall, stutter and lose power under small commits, and space is reused at once", ("sync-saves", "check-clean"), is_narrow=True, nodes=4, stores=16,
                      size="2GiB", settings=(*SMALL, "hedge_delay=10ms"), scale=0.01, seats=LIGHT, aims=dict(store=6, node=1, leader=1), gap=0.7,
                      faults=dict(stall_disk=5, stutter=5, pause=2, cut=2, kill=2, kill_at_sync=3)),
    "selftest": Profile("a little of every call, for the selftest", nodes=6, faults={}, pause=0.02,
                        seats=(BUSY, BUSY + ["tailer"], QUIET + ["searcher"], BUSY, ["dealer", "claimer", "lender", "guard", "closer"], ["claimer", "storer", "copier", "commuter", "trier"])),
}  # fmt: skip
PROFILES["more_names"] = replace(PROFILES["names"], about="`names` on a larger volume, which takes 90 s at least", size="128MiB", least_secs=90)
