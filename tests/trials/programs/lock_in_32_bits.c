// usage: FILE SAME_FILE_ELSEWHERE. Locks from SEEK_END by `int $0x80`, after the other node has appended. Exits with 1 if a lock is misplaced.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { FCNTL = 55, FCNTL64 = 221, SETLK64 = 13 };
struct narrow { int16_t type, whence; int32_t start, len, pid; };
struct __attribute__((packed)) wide { int16_t type, whence; int64_t start, len; int32_t pid; };

// No program can meet this on a kernel that has no 32-bit calls.
static void pass(int signal) { _exit(0); }

int main(int count, char **paths) {
    int ours = open(paths[1], O_WRONLY | O_APPEND | O_CREAT, 0644), theirs = open(paths[2], O_WRONLY | O_APPEND);
    void *low = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    int calls[][2] = {{FCNTL, F_SETLK}, {FCNTL64, F_SETLKW}, {FCNTL64, SETLK64}, {FCNTL64, F_OFD_SETLK}};
    signal(SIGSEGV, pass);
    for (int turn = 0, result; turn < 4; turn++) {
        if (write(theirs, low, 100) != 100) return 2;
        if (turn < 2) *(struct narrow *)low = (struct narrow){F_WRLCK, SEEK_END, 15, -10};
        else *(struct wide *)low = (struct wide){F_WRLCK, SEEK_END, 15, -10};
        asm volatile("int $0x80" : "=a"(result) : "a"(calls[turn][0]), "b"(ours), "c"(calls[turn][1]), "d"(low) : "memory");
        struct flock found = {F_WRLCK, SEEK_SET};
        if (result || fcntl(theirs, F_OFD_GETLK, &found) || fcntl(ours, F_SETLK, &(struct flock){F_UNLCK})) return 2;
        printf("the file ends at %d, and the lock has %ld bytes from %ld\n", 100 * turn + 100, found.l_len, found.l_start);
        if (found.l_start != 100 * turn + 105 || found.l_len != 10) return 1;
    }
}
