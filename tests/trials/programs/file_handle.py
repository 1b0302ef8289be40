"""`keep HANDLE PATH` saves a file's handle, as an NFS client would. `open HANDLE MOUNT` prints what it leads to."""

import ctypes
import os
import sys
from pathlib import Path

libc = ctypes.CDLL(None, use_errno=True)
call, kept, path = sys.argv[1:]
if call == "keep":
    handle = ctypes.create_string_buffer((128).to_bytes(4, "little"), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    Path(kept).write_bytes(handle.raw)
else:
    file = libc.open_by_handle_at(os.open(path, os.O_RDONLY), Path(kept).read_bytes(), os.O_RDONLY)
    print(os.strerror(ctypes.get_errno()) if file < 0 else os.read(file, 100).decode())
