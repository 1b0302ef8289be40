// Makes files in the working directory, sets its umask to 077 past the C library (through it with CONTROL=1), and makes more, named `secret-N`.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void make(const char *name) {
    int file = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
    if (file < 0 || write(file, "x", 1) != 1 || close(file)) exit(2);
}

int main(void) {
    char name[16];
    umask(022);
    for (int number = 0; number < 300; number++) sprintf(name, "%d", number), make(name);
    long call = SYS_umask;
    if (getenv("CONTROL")) umask(077);
    else __asm__ volatile("syscall" : "+a"(call) : "D"(077L) : "rcx", "r11", "memory");
    for (int number = 0; number < 300; number++) sprintf(name, "secret-%d", number), make(name);
}
