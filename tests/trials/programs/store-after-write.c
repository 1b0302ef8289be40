// One thread overwrites a mapped file. Another waits until it loads the new bytes, stores over them, and syncs.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGES = 64, SIZE = 4096 * PAGES, WORDS = 4096 / 8 };
static int fd;
static uint64_t data[SIZE / 8];

static void *overwrite(void *_) {
    if (pwrite(fd, data, SIZE, 0) != SIZE) exit(2);
    return 0;
}

int main(int count, char **words) {
    fd = open(words[1], O_RDWR | O_CREAT, 0644);
    overwrite(0);
    void *all = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (all == MAP_FAILED || madvise(all, SIZE, MADV_RANDOM)) return 2;
    volatile uint64_t *map = all;
    for (uint64_t n = 2, got; n <= 600; n += 2) {
        for (int i = 0; i < SIZE / 8; i++) data[i] = n, (void)map[i];
        if (msync(all, SIZE, MS_SYNC) || (!getenv("CONTROL") && madvise(all, SIZE, MADV_PAGEOUT))) return 2;
        pthread_t writer;
        if (pthread_create(&writer, 0, overwrite, 0)) return 2;
        int at = rand() % PAGES * WORDS;
        usleep(rand() % 600);
        while (map[at] != n) sched_yield();
        map[at] = n + 1;
        if (msync(all, SIZE, MS_SYNC) || pthread_join(writer, 0) || pread(fd, &got, 8, at * 8) != 8) return 2;
        if (got != n + 1) return printf("loaded %lu, stored %lu and synced; the file then had %lu\n", n, n + 1, got), 1;
    }
    puts("every store is there");
}
