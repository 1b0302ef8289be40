"""usage: LOG SAME_LOG_ELSEWHERE before|after. Sets a limit on file sizes before or after it opens the log. Exits with 3 if an append is wrongly refused."""
import os, resource, sys

def limit():
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

if sys.argv[3] == "before":
    limit()
# The first round makes the file, and the second finds it.
for _ in range(2):
    log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    limit()
    os.write(log, bytes(4096))
    os.truncate(sys.argv[2], 0)
    try:
        os.write(log, b"line\n")
    except OSError as error:
        # Python ignores SIGXFSZ, which kills most programs.
        print(f"the log has {os.stat(sys.argv[2]).st_size} bytes, and the append gave: {error}"), sys.exit(3)
    os.ftruncate(log, 0), os.close(log)
print("the appends went through")
