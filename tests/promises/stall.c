// Loaded into a store. While the file $STALL exists, its flushes wait, as on a disk that is overloaded or is changing paths.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int after_stall(long call, int fd) {
    while (access(getenv("STALL"), F_OK) == 0) usleep(10000);
    return syscall(call, fd);
}

int fsync(int fd) { return after_stall(SYS_fsync, fd); }
int fdatasync(int fd) { return after_stall(SYS_fdatasync, fd); }
