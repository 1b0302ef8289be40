"""Search, tag and ingest files on a Shoal volume.

    with shoal.Mount("/mnt/archive") as archive:
        archive.write("NR-26/cast-1.csv", b"...", {"survey": "NR-26", "depth_m": 212.5})
        for path in archive.search("survey=NR-* and depth_m>=200"):
            print(path, archive.tags(path))

A `Mount` needs nothing but a mounted volume. A `Node` has the same methods and ingests much faster,
but needs the cluster's configuration file and keys.
"""

from ._changes import Change
from ._contents import Contents
from ._copy import Copied, CopyError
from ._mount import Backup, Mount
from ._native import Changes, QueryError, Search, __version__
from ._node import Node
from ._table import Table
from ._values import Tags, Value
from ._volume import CheckReport, Moved, Quota, Snapshot, Usage, Volume

__all__ = ["Backup", "Change", "Changes", "CheckReport", "Contents", "Copied", "CopyError", "Mount", "Moved", "Node", "QueryError", "Quota", "Search", "Snapshot", "Table", "Tags", "Usage", "Value", "Volume", "__version__"]
