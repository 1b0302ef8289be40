"""usage: lost_warden.py OUR_FILE THEIR_FILE NODE WARDEN HOW [LEADER or SENTINEL]

Maps a file, and takes its node and warden away. Exits with 1 if the mapping then holds what another node has overwritten.
With WRITABLE=1 the mapping could be stored to. With OTHERS=N, so many other files are mapped first.
HOW is `stop`, `kill` (they are stopped, and then killed), `at-once` (they are only killed), `alone` (the node is stopped, and the others are killed), `cut` (they are stopped and cut off) or `failover` (they are stopped, and the leader is killed).
"""

import ctypes, mmap, os, re, signal, subprocess, sys, threading, time

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
ours, theirs, pids, how = sys.argv[1], os.open(sys.argv[2], os.O_RDWR | os.O_CREAT), list(map(int, sys.argv[3:5])), sys.argv[5]
# No process can be started later: it would close our files, and wait.
firewall = subprocess.Popen(["nft", "-f", "-"], stdin=subprocess.PIPE, text=True)
connections = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
ports = ", ".join(re.findall(rf":(\d+) +\S+ +users:.*pid=(?:{pids[0]}|{pids[1]}),", connections))
os.write(theirs, b"old"), os.fsync(theirs)
others = []
for number in range(int(os.environ.get("OTHERS", 0))):
    with open(f"{ours}-{number}", "wb") as other:
        other.write(b"old")
    others.append(mmap.mmap(os.open(f"{ours}-{number}", os.O_RDONLY), 3, mmap.MAP_PRIVATE))
    assert others[-1][:] == b"old"
view = mmap.mmap(os.open(ours, os.O_RDWR), 3) if os.environ.get("WRITABLE") else mmap.mmap(os.open(ours, os.O_RDONLY), 3, mmap.MAP_PRIVATE)
address, (out, into) = ctypes.addressof(ctypes.c_char.from_buffer(view)), os.pipe()
assert view[:] == b"old"


def overwrite_and_look():
    os.pwrite(theirs, b"new", 0)
    # A page that has gone may wait for the node, or give `SIGBUS`. Through a pipe that is only an error.
    ctypes.CDLL(None).write(into, ctypes.c_void_p(address), 3), os.close(into)


# The warden hears of a page only a moment after it is loaded.
time.sleep(float(os.environ.get("SETTLE", 0)))
if how == "at-once":
    how = "kill"
else:
    # A warden drops clean pages as it is stopped. Where the leader or the sentinel is on trial, the page must outlast that.
    if not (how == "cut" or (how == "kill" and sys.argv[6:])):
        os.kill(pids[1], signal.SIGSTOP), time.sleep(0.2)
        assert view[:] == b"old"
    [os.kill(pid, signal.SIGSTOP) for pid in pids], time.sleep(0.2)
if how == "cut":
    firewall.communicate(f"table ip cut {{ chain input {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}")
    assert firewall.returncode == 0
for pid in {"kill": sys.argv[6:] + pids[::-1], "alone": pids[1:] + sys.argv[6:], "failover": sys.argv[6:]}.get(how, []):
    os.kill(int(pid), signal.SIGKILL)
# To wait for the node is right too.
(looking := threading.Thread(target=overwrite_and_look)).start(), looking.join(int(os.environ.get("PATIENCE", 8)))
[os.kill(pid, signal.SIGCONT) for pid in {"kill": [], "alone": pids[:1]}.get(how, pids)], looking.join()
found = os.read(out, 3)
print(f"after the write the mapping held {found}", flush=True), os._exit(found == b"old")
