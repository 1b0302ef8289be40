// new_files DIR: makes and uses files in several ways, and prints `ring` if any had a placeholder, or else `mount`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_placeholder(int fd) {
    long flags = SYS_fcntl;
    asm volatile("syscall" : "+a"(flags) : "D"(fd), "S"(F_GETFL) : "rcx", "r11", "memory");
    return !!(flags & O_PATH);
}

int main(int count, char **arguments) {
    int placeholders = 0;
    if (chdir(arguments[1])) return 2;
    for (int round = 0; round < 100 && placeholders < 5; round++) {
        char name[16], temporary[] = "XXXXXX";
        sprintf(name, "%d", round);
        int fd = creat(name, 0644);
        placeholders += is_placeholder(fd);
        if (write(fd, "x", 1) != 1 || unlink(name) || ftruncate(fd, 0) || close(fd) || close(mkstemp(temporary))) return 2;
        sprintf(name, "%d.stream", round);
        FILE *stream = fopen(name, "w");
        if (!stream || fputs("x", stream) < 0 || fclose(stream)) return 2;
    }
    return puts(placeholders ? "ring" : "mount") < 0;
}
