// Makes files in the working directory, sets its umask to 077 past the C library (through it with CONTROL=1), and makes more, named `secret-N`.
// With the argument `threaded` it has started a thread, and with `directory` it makes one first.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void make(const char *name) {
    int file = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
    if (file < 0 || write(file, "x", 1) != 1 || close(file)) exit(2);
}

static void *idle(void *nothing) {
    pause();
    return nothing;
}

int main(int argc, char **argv) {
    pthread_t thread;
    if (argc < 3 || (!strcmp(argv[1], "threaded") && pthread_create(&thread, NULL, idle, NULL))) return 2;
    char name[16];
    umask(022);
    for (int number = 0; number < 300; number++) sprintf(name, "%d", number), make(name);
    if (mkdir("open", 0777)) return 2;
    long call = SYS_umask;
    if (getenv("CONTROL")) umask(077);
    else __asm__ volatile("syscall" : "+a"(call) : "D"(077L) : "rcx", "r11", "memory");
    if (!strcmp(argv[2], "directory") && mkdir("secret-", 0666)) return 2;
    for (int number = 0; number < 300; number++) sprintf(name, "secret-%d", number), make(name);
}
