"""After a directory's rename, `getcwd` in it gives the new path, though a lookup of the old name has crossed the rename.

Arguments: two mounts, how many seconds `getcwd` may take to get there, and the ways to try.
"""
import ctypes, mmap, os, sys, time

A, B, patience, *ways = sys.argv[1:]
RENAMES, SECONDS = 300, 2


def where():
    try:
        return os.getcwd()
    except OSError as error:
        return error.strerror


def is_right(way):
    """`remote` and `local` rename beside programs that look at the old path. `exchange` needs none."""
    here, turn, pollers = f"{B}/{way}-", mmap.mmap(-1, 8), []
    renamers = here if way == "local" else f"{A}/{way}-"
    for _ in range(0 if way == "exchange" else 2):
        if not (pid := os.fork()):
            while True:
                os.path.exists(f"{here}old{int.from_bytes(turn[:], 'little')}/file")
        pollers.append(pid)
    try:
        end, late = time.monotonic() + SECONDS, 0
        for n in range(1, RENAMES + 1):
            old, new = f"{renamers}old{n}", f"{renamers}new{n}"
            os.mkdir(old)
            os.chdir(f"{here}old{n}")
            turn[:] = n.to_bytes(8, "little")
            time.sleep(0.002)
            if way == "exchange":
                os.mkdir(new)
                other = os.open(f"{here}new{n}", os.O_RDONLY)
                assert ctypes.CDLL(None).renameat2(-100, old.encode(), -100, new.encode(), 2) == 0
                os.close(other)
            else:
                os.rename(old, new)
            # A name can be dropped after it has been right.
            settled, until, was_late = time.monotonic() + 0.002, time.monotonic() + float(patience), False
            while (found := where()) != f"{here}new{n}" or time.monotonic() < settled:
                was_late |= found != f"{here}new{n}"
                if was_late and time.monotonic() > until and found != f"{here}new{n}":
                    print(f"{way}: {patience} s after rename {n}, getcwd gives: {found}")
                    return False
            late += was_late
            if time.monotonic() > end:
                break
        print(f"{way}: right after {n} renames, of which {late} took a moment")
        return True
    finally:
        for pid in pollers:
            os.kill(pid, 9)
            os.waitpid(pid, 0)


sys.exit(0 if all([is_right(way) for way in ways]) else 3)
