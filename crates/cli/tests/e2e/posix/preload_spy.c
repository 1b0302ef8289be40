// Stands between the preloaded library and the C library, since a program's own functions come before both.
// It works in the current directory, and exits with 0 if all is well.
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// As before glibc 2.36, which gave the oldest version of a function. Only the preloaded library asks.
void *dlsym(void *restrict from, const char *restrict name) {
    static void *(*real)(void *, const char *), *c_library;
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5"), c_library = dlopen("libc.so.6", RTLD_NOW);
    return dlvsym(c_library, name, "GLIBC_2.2.5") ?: real(c_library, name);
}

// The preloaded library must call none of these: it would meet its own hooks.
#define FORBID(name) __asm__(".globl " #name "; .type " #name ", @function; " #name ": ud2");
FORBID(close) FORBID(fcntl) FORBID(fcntl64) FORBID(read) FORBID(syscall) FORBID(mmap) FORBID(open64) FORBID(dup3)

static long raw(long number, long a, long b) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b) : "rcx", "r11", "memory");
    return result;
}

int main(int count, char **arguments) {
    int placeholders = 0;
    for (int i = 0; i < 2000 && placeholders < 30; i++) {
        char name[16];
        sprintf(name, "%08d", i);
        int fd = open(name, O_CREAT | O_WRONLY, 0755);
        placeholders += (raw(SYS_fcntl, fd, F_GETFL) & O_PATH) != 0;
        assert(write(fd, "exit\n", 5) == 5 && (i % 2 || !fsync(fd)) && !raw(SYS_close, fd, 0));
    }
    assert(placeholders == 30);

    // The older forms refuse the first, and give the second to a shell.
    pid_t child;
    assert(realpath("/etc", 0));
    assert(posix_spawn(&child, "./00000000", 0, 0, arguments, 0) == ENOEXEC);
    assert(posix_spawnp(&child, "./00000000", 0, 0, arguments, 0) == ENOEXEC);
}
