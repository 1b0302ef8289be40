// What only C can do under the preloaded library. It works in the current directory, and exits with 0 if all is well.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <wchar.h>

// Past every library.
static long raw(long number, long a, long b, long c) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return result;
}

static int is_placeholder(int fd) { return (raw(SYS_fcntl, fd, F_GETFL, 0) & O_PATH) != 0; }

static __thread char name[64];
static int serial;

static char *next_name(void) {
    sprintf(name, "f%08d", __sync_add_and_fetch(&serial, 1));
    return name;
}

static int fast(void) {
    for (int tries = 0; tries < 1000; tries++) {
        int fd = open(next_name(), O_CREAT | O_EXCL | O_RDWR, 0644);
        assert(fd >= 0);
        if (is_placeholder(fd)) return fd;
        close(fd);
    }
    abort();
}

static FILE *fast_stream(void) {
    for (int tries = 0; tries < 1000; tries++) {
        FILE *stream = fopen(next_name(), "wb");
        if (is_placeholder(fileno(stream))) return stream;
        fclose(stream);
    }
    abort();
}

static void holds(const char *path, const char *expected) {
    char found[256] = {0};
    int fd = open(path, O_RDONLY);
    assert(read(fd, found, sizeof found - 1) == (ssize_t)strlen(expected) && !strcmp(found, expected) && !close(fd));
}

static void streams(void) {
    FILE *stream = fast_stream();
    assert(fprintf(stream, "%s %.1f", "one", 2.5) == 7 && !fflush(stream) && ftell(stream) == 7);
    assert(!fseek(stream, 1, SEEK_SET) && fputs("N", stream) >= 0 && !fflush(stream) && ftell(stream) == 2);
    assert(is_placeholder(fileno(stream)) && !fclose(stream));
    holds(name, "oNe 2.5");

    stream = fast_stream();
    assert(fwprintf(stream, L"wide %d", 1) == 6 && !fflush(stream) && is_placeholder(fileno(stream)));
    assert(!fsync(fileno(stream)) && fwprintf(stream, L"!") == 1 && !fclose(stream));
    holds(name, "wide 1!");

    stream = fast_stream();
    assert(fputs("kept", stream) >= 0 && freopen("/dev/null", "w", stream) && fputs("not", stream) >= 0 && !fclose(stream));
    holds(name, "kept");
    assert(!fopen(name, "wx") && errno == EEXIST);

    int fd = fast();
    assert(write(fd, "a", 1) == 1 && dprintf(fd, "%.1f", 0.5) == 3 && (stream = fdopen(fd, "w")));
    assert(fputs("z", stream) >= 0 && !fclose(stream));
    holds(name, "a0.5z");

    for (int tries = 0; strcpy(name, "tXXXXXX"), !is_placeholder(fd = mkstemp(name)); tries++) assert(!close(fd) && tries < 1000);
    assert(write(fd, "t", 1) == 1 && !close(fd));
    holds(name, "t");

    // The stream is flushed by `exit`.
    if (!fork()) {
        serial += 10000;
        stream = fast_stream();
        assert(!rename(name, "at-exit") && fputs("last", stream) >= 0);
        exit(0);
    }
    int status;
    assert(wait(&status) > 0 && !status);
    holds("at-exit", "last");
}

static void bad_pointers(void) {
    void *volatile bad[] = {0, (void *)8, (void *)-1, (void *)0xdeadc0de};
    for (int i = 0; i < 4; i++) {
        int fd = fast();
        assert(open(bad[i], O_CREAT | O_WRONLY, 0644) < 0 && errno == EFAULT);
        assert(chmod(bad[i], 0644) < 0 && errno == EFAULT && rename(name, bad[i]) < 0 && errno == EFAULT);
        assert(write(fd, bad[i], 5) < 0 && errno == EFAULT && !close(fd));
        assert(fstat(fd = fast(), bad[i]) < 0 && errno == EFAULT && !close(fd));
        assert(fsetxattr(fd = fast(), "user.a", bad[i], 5, 0) < 0 && errno == EFAULT && !close(fd));
    }
    int fd = fast();
    errno = EDOM;
    assert(write(fd, "a", 1) == 1 && !close(fd) && errno == EDOM);
}

static void unseen_calls(void) {
    int fd = fast(), ends[2];
    assert(raw(SYS_write, fd, (long)"a", 1) == -EBADF && raw(SYS_fsync, fd, 0, 0) == -EBADF);
    assert(syscall(SYS_write, fd, "b", 1) == 1 && !close(fd));
    holds(name, "b");

    // Its number goes to a pipe, and what is written then must go there.
    char byte;
    assert(!pipe(ends));
    fd = fast();
    assert(raw(SYS_dup2, ends[1], fd, 0) == fd && write(fd, "p", 1) == 1 && read(ends[0], &byte, 1) == 1);
    holds(name, "");

    // A child of `vfork` shares our memory, but not our descriptors.
    fd = fast();
    if (!vfork()) close(fd), _exit(0);
    assert(wait(0) > 0 && write(fd, "v", 1) == 1 && !close(fd));
    holds(name, "v");
    assert(!close(fast()) && next_name());
    if (!vfork()) _exit(is_placeholder(open(name, O_CREAT | O_EXCL | O_WRONLY, 0644)));
    int status;
    assert(wait(&status) > 0 && !status);
}

static volatile int logged, handled;

static void handle(int signal) {
    int saved = errno;
    assert(signal == SIGALRM && write(logged, "h", 1) == 1);
    __sync_add_and_fetch(&handled, 1);
    errno = saved;
}

static void *make_files(void *unused) {
    for (int i = 0; i < 500; i++) {
        struct stat found;
        int fd = open(next_name(), O_CREAT | O_EXCL | O_WRONLY, 0644);
        assert(write(fd, name, 9) == 9 && !fstat(fd, &found) && found.st_size == 9 && !close(fd));
        if (i % 50 == 0) holds(name, name);
    }
    return unused;
}

static void signals_and_threads(void) {
    struct stat found;
    pthread_t threads[4];
    logged = fast();
    assert(!sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_RESTART}, 0));
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
    for (int i = 0; i < 4; i++) pthread_create(threads + i, 0, make_files, 0);
    make_files(0);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
    signal(SIGALRM, SIG_IGN);
    assert(handled > 0 && !fstat(logged, &found) && found.st_size == handled);
}

int main(void) {
    streams();
    bad_pointers();
    unseen_calls();
    signals_and_threads();
}
