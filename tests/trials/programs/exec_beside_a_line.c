// See `run-exec-beside-a-line`. Its arguments are one directory on three mounts, and a file that stops the other writers.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char *new_name(const char *dir) {
    static char path[4096];
    snprintf(path, sizeof path, "%s/%08lx", dir, random());
    return path;
}

// A thread on a line has nearly all signals blocked.
static void *replace(void *arguments) {
    char **argv = arguments;
    usleep(20000);
    for (int look = 0; look < 100000; look++) {
        char status[4096] = {0};
        int fd = open("/proc/self/status", O_RDONLY);
        if (read(fd, status, sizeof status - 1) < 0) exit(2);
        close(fd);
        if (strstr(status, "SigBlk:\tf")) break;
    }
    execle(argv[0], argv[0], argv[1], argv[2], argv[3], argv[4], "after", NULL, (char *[]){NULL});
    exit(2);
}

int main(int argc, char **argv) {
    srandom(argc);
    for (int i = 0; i < 400; i++) {
        usleep(1000);
        close(open(new_name(argv[1]), O_CREAT | O_EXCL | O_RDWR, 0644));
    }
    if (argc == 5) {
        pthread_t thread;
        if (pthread_create(&thread, NULL, replace, argv)) return 2;
        for (;;) unlink(new_name(argv[1]));
    }
    close(creat(argv[4], 0644));
    while (!access(argv[4], F_OK)) usleep(1000);
    int stale = 0;
    for (int i = 0; i < 100; i++) {
        struct stat ours, theirs;
        for (int other = 2; other < 4; other++)
            if (i < 50 ? mknod(new_name(argv[other]), 0644, 0) : mkdir(new_name(argv[other]), 0755)) return 2;
        if (stat(argv[1], &ours) || stat(argv[2], &theirs)) return 2;
        stale += ours.st_mtim.tv_nsec != theirs.st_mtim.tv_nsec || ours.st_nlink != theirs.st_nlink;
    }
    printf("%d of 100 answers were stale\n", stale);
    return stale > 0;
}
