// raw_lock HERE THERE HOW: makes a file in a directory, opens it again, and locks it by a system call of its own.
// HOW is `open`, `create`, `fopen` or `raw`. Exits with 3 if another process then gets the lock through THERE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static long raw(long number, long first, long second, long third) {
    asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

int main(int count, char **arguments) {
    struct flock all = {F_WRLCK};
    char name[2] = "a", *how = arguments[3];
    int first, second, status;
    if (chdir(arguments[1])) return 2;
    // A program's first files go through the mount.
    for (; *name < 'z'; ++*name) close(creat(name, 0644));
    first = creat(name, 0644);
    if (!strcmp(how, "open")) second = open(name, O_WRONLY | O_APPEND);
    else if (!strcmp(how, "create")) second = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    else if (!strcmp(how, "fopen")) second = fileno(fopen(name, "r+"));
    else second = raw(SYS_open, (long)name, O_RDWR, 0);
    if (raw(SYS_fcntl, second, F_SETLK, (long)&all) || fsync(first) || chdir(arguments[2])) return 2;
    if (!fork()) return (second = open(name, O_RDWR)) < 0 ? 2 : fcntl(second, F_SETLK, &all) ? 0 : 3;
    return wait(&status) > 0 && WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
