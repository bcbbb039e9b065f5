/* A phone's flash, for a program that preloads this. Each flush takes MEETSYNC_LAB_FSYNC_MS.
 *
 * A process has one disk, which does one flush at a time. A sync shares a flush that has not begun, or is in its first
 * tenth. Otherwise it waits for the next one. The real sync is done meanwhile, so nothing is less durable.
 *
 * Each sync adds a byte to a file in memory, so that /proc/PID/fd shows how many there were. */
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t flush_ns, last_start;
static int tally;

__attribute__((constructor)) static void set_up(void) {
    const char *ms = getenv("MEETSYNC_LAB_FSYNC_MS");
    flush_ns = ms ? atoi(ms) * SECOND / 1000 : 0;
    tally = memfd_create("syncs", MFD_CLOEXEC);
}

/* When the flush ends that serves a sync which is asked for now. */
static struct timespec join_flush(void) {
    struct timespec clock;
    pthread_mutex_lock(&lock);
    if (write(tally, "", 1) != 1) abort();
    clock_gettime(CLOCK_MONOTONIC, &clock);
    int64_t now = clock.tv_sec * SECOND + clock.tv_nsec, free_at = last_start + flush_ns;
    if (now > last_start + flush_ns / 10) last_start = now > free_at ? now : free_at;
    int64_t end = last_start + flush_ns;
    pthread_mutex_unlock(&lock);
    return (struct timespec){.tv_sec = end / SECOND, .tv_nsec = end % SECOND};
}

static int sync_slowly(long call, int file) {
    struct timespec end = join_flush();
    int result = syscall(call, file);
    while (flush_ns && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
    return result;
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
int syncfs(int file) { return sync_slowly(SYS_syncfs, file); }
