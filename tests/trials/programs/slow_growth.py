"""usage: slow_growth.py OURS THEIRS CASE...

Holds `fallocate` or `ftruncate` up in the kernel after its answer, by giving it very many mappings to go through. Somebody who has
seen the call's effect meanwhile puts bytes in the new room, or the hole. A case is a call and a way of putting them, such as `punch-write`.
A `load` is a `store` by somebody who has looked through the mapping."""
from slow_clearing import *

ZERO, KEEP_SIZE, PUNCH = 16, 1, 2
PLACE = SHORT + 100


def is_kept(ours, theirs, case):
    call, way = case.rsplit("-", 1)
    other = os.open(theirs, os.O_RDWR | os.O_CREAT)
    os.write(other, b"x" * (SHORT if call == "ftruncate" else LONG))
    file = os.open(ours, os.O_RDWR)
    children = [map_often(file) for _ in range(PROCESSES)]
    libc.mmap.restype = ctypes.c_void_p
    view = (ctypes.c_char * LONG).from_address(libc.mmap(None, LONG, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0))

    def change():
        if call == "ftruncate":
            return os.ftruncate(file, LONG)
        how = {"punch": PUNCH | KEEP_SIZE, "zero": ZERO, "zero-within": ZERO | KEEP_SIZE}[call]
        assert libc.fallocate(file, how, ctypes.c_long(SHORT), ctypes.c_long(LONG - SHORT)) == 0

    changing, looker = threading.Thread(target=change), file if way == "store" else other
    changing.start()
    while (view[PLACE] if way == "load" else os.pread(looker, 1, PLACE)) != b"\0":
        pass
    if way != "write":
        view[PLACE] = b"y"
    else:
        os.pwrite(other, b"y", PLACE), os.fsync(other)
        view[4500] = b"z"
    changing.join(), os.fsync(file)
    for child in children:
        os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    found = os.pread(other, 1, PLACE)
    print(f"{case}: the byte is {found}", flush=True)
    return found == b"y"


ours, theirs, *cases = sys.argv[1:]
sys.exit(not all([is_kept(f"{ours}/{case}", f"{theirs}/{case}", case) for case in cases]))
