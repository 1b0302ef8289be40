// collapse_ring MOUNT SECONDS: gets rings, and has the kernel gather their pages into huge ones from a thread that is starved midway.
#include "starve.h"
#include "ring.h"
#include <sys/wait.h>

enum { COLLAPSE = 25, HUGE = 2 << 20, BUSY = 32 };
static char *ring;
static atomic_int is_over;
static pthread_barrier_t together;

static void *collapse(void *unused) {
    join_core(SCHED_IDLE, 100000000);
    if (madvise(ring, 2 * HUGE, COLLAPSE)) exit(0);
    is_over = 1;
    return 0;
}

static void *crowd(void *unused) {
    join_core(SCHED_OTHER, 100000000);
    pthread_barrier_wait(&together);
    for (;;) {}
}

static void attempt(void) {
    struct stat status;
    int stream = ask_for_ring(), file = receive_ring(stream), map = open("/proc/self/pagemap", O_RDONLY);
    if (file < 0 || map < 0 || fstat(file, &status)) exit(0);
    ring = mmap((void *)(1L << 40), status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
    shutdown(stream, SHUT_WR);
    if (read(stream, &status, 1)) exit(0);
    cpu_set_t others;
    sched_getaffinity(0, sizeof others, &others), CPU_CLR(core, &others), sched_setaffinity(0, sizeof others, &others);
    pthread_barrier_init(&together, 0, BUSY + 1);
    for (int i = 0; i < BUSY; i++) start(crowd, 0);
    usleep(20000);
    start(collapse, 0);
    // The kernel locks each page, and then takes it out of every mapping, the node's too.
    uint64_t entry = -1;
    while (entry >> 63 && !is_over) pread(map, &entry, 8, (uintptr_t)ring / 4096 * 8);
    pthread_barrier_wait(&together);
    for (double until = now() + 6; !is_over && now() < until;) usleep(1000);
    exit(0);
}

int main(int count, char **arguments) {
    if (!find_rings(arguments[1])) return puts("no ring"), 0;
    core = sched_getcpu();
    double end = now() + atoi(arguments[2]);
    for (; now() < end; wait(0))
        if (!fork()) attempt();
}
