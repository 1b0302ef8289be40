# ask_again.py MOUNT: on each of 16 descriptors, starts a search for k=v twelve times over, and waits for no hits.
import fcntl, multiprocessing, os, struct, sys

PACKET, QUERY = (1 << 14) - 1, b"\0\3k=v\0\1\0\0"
SEND, RECEIVE = (way << 30 | PACKET << 16 | ord("S") << 8 | number for way, number in [(1, 0xE0), (2, 0xE1)])

def ask():
    directory = os.open(sys.argv[1], os.O_RDONLY)
    try:
        for _ in range(12):
            fcntl.ioctl(directory, SEND, bytearray((struct.pack("<H", len(QUERY)) + QUERY).ljust(PACKET, b"\0")))
            fcntl.ioctl(directory, RECEIVE, bytearray(PACKET))
    except BlockingIOError:
        pass

for _ in range(16):
    multiprocessing.get_context("fork").Process(target=ask).start()
