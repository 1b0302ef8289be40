# logs_in_outage.py MOUNT NODE SERVER: opens 2,000 files for reading and appending, and `outage` pauses the only server.
import contextlib, ctypes, os, resource, signal, sys, time

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
mount, node, server = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
logs = [os.open(f"{mount}/{number}", os.O_RDWR | os.O_APPEND | os.O_CREAT) for number in range(2000)]
os.fsync(logs[0])


@contextlib.contextmanager
def outage():
    os.kill(server, signal.SIGSTOP), time.sleep(4)
    yield
    os.kill(server, signal.SIGCONT)


def append(log):
    """Once. Python would make it again after `EINTR`."""
    return ctypes.CDLL(None).write(log, b"line", 4) == 4
