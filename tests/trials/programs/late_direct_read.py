"""usage: late_direct_read.py OUR_FILE THEIR_FILE NODE load|store

Another node takes a mapped page while a direct read has it pinned. Our node is paused for the moment in which that read ends.
Then the other node loads the first byte, or we store its old value. Exits with 3 if that goes wrong.
"""

import mmap
import os
import signal
import subprocess
import sys
import time

from held_reads import HeldReads

# Another process wakes the node, since a fault that waits for it holds up all our threads.
waker = subprocess.Popen(["sh", "-c", 'read _; sleep 1; kill -CONT "$0"', sys.argv[3]], stdin=subprocess.PIPE)
ours, node, stores = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), int(sys.argv[3]), sys.argv[4] == "store"
os.write(ours, bytes(4096))
view, theirs, source = mmap.mmap(ours, 4096), os.open(sys.argv[2], os.O_RDWR), HeldReads()
source.begin(view)
if not os.environ.get("CONTROL"):
    os.pwrite(theirs, b"b", 3000)
    if stores:
        os.fstat(ours)
        view[3001] = 1
os.kill(node, signal.SIGSTOP), time.sleep(0.1)
waker.stdin.close()
source.finish()
if stores:
    view[0] = 0
    os.fsync(ours)
found, due = os.pread(theirs, 2, 0), b"\0x" if stores else b"xx"
waker.wait()
print(f"the other node reads {found}, and should read {due}")
sys.exit(0 if found == due else 3)
