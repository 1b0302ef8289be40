"""For the trials of mounts that can't keep a shared mapping."""

import errno
import mmap
import os


def must_refuse(file, access=mmap.ACCESS_WRITE):
    """Exits with 4 unless a shared mapping gives `ENODEV`."""
    try:
        mmap.mmap(file, 1, access=access)
        outcome = "succeeded"
    except OSError as error:
        if error.errno == errno.ENODEV:
            return
        outcome = f"gave {error}"
    print(f"a shared mapping that the mount can't keep {outcome}", flush=True)
    os._exit(4)
