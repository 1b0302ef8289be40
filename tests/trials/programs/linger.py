# linger.py PREFIX: leaves the last reference to a socket that takes an hour to close with each listener whose abstract name starts so.
import ctypes, os, socket, struct, sys

ctypes.CDLL(None).unshare(0x10000000)  # CLONE_NEWUSER, so that it is refused a ring.
names = {line.split()[-1][1:] for line in open("/proc/net/unix") if f" @{sys.argv[1]}" in line}
server, kept = socket.create_server(("127.0.0.1", 0), backlog=1000), []
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
for name in list(names) * 40:
    full = socket.create_connection(server.getsockname())
    full.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1), full.send(bytes(1 << 20), socket.MSG_DONTWAIT)
    full.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    kept.append(stream := socket.socket(socket.AF_UNIX)), stream.connect(f"\0{name}")
    try:
        socket.send_fds(stream, [b"x"], [full.fileno()])
    except PermissionError:
        full.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
    full.close()
print(len(names), flush=True), sys.stdin.read()
