"""usage: FILE SAME_FILE_ELSEWHERE SERVER_PID. Locks from SEEK_END while the server stands still. Exits with 3 if the lock isn't at the end."""
import fcntl, os, signal, struct, sys, threading, time

FLOCK, server = "hhqqi4x", int(sys.argv[3])
ours = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(ours, bytes(100)), os.fsync(ours)
os.kill(server, signal.SIGSTOP), time.sleep(6)
threading.Timer(1, os.kill, (server, signal.SIGCONT)).start()
fcntl.lockf(ours, fcntl.LOCK_EX, 100, 0, os.SEEK_END)
asked = struct.pack(FLOCK, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
start = struct.unpack(FLOCK, fcntl.fcntl(os.open(sys.argv[2], os.O_RDWR), fcntl.F_OFD_GETLK, asked))[2]
print(f"the file ends at 100, and the lock begins at {start}")
sys.exit(0 if start == 100 else 3)
