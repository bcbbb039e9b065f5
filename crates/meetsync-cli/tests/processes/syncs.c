/* Preloaded by syncs.py, which says what the variables mean. No sync reaches the real disk. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int count;

static void list(int folder, int to, int record) {
    DIR *entries = fdopendir(dup(folder));
    for (struct dirent *entry; (entry = readdir(entries));) {
        struct stat found;
        char name[40];
        if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
        int file = openat(folder, entry->d_name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
        if (fstat(file, &found)) continue;
        dprintf(to, "%lu %u %s\n", found.st_ino, found.st_mode, entry->d_name);
        sprintf(name, "%lu.same", found.st_ino);
        if (!strcmp(entry->d_name, "seal")) linkat(folder, "seal", record, name, 0);
        /* One handle of each stays open, so that no later file gets its number. */
        sprintf(name, "%lu.held", found.st_ino);
        if (mknodat(record, name, S_IFREG, 0)) close(file);
    }
    closedir(entries);
}

static void keep(int file, const char *durable) {
    char link[40], name[40], path[PATH_MAX] = {0};
    struct stat found;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || fstat(file, &found)) abort();
    if (getenv("IGNORED") && strstr(path, getenv("IGNORED"))) return;
    int record = open(durable, O_RDONLY), from = open(link, O_RDONLY | O_CLOEXEC);
    int to = openat(record, "next", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    if (from < 0 || to < 0) abort();
    if (S_ISDIR(found.st_mode)) list(from, to, record);
    else while (sendfile(to, from, NULL, 1 << 30) > 0) {}
    sprintf(name, "%lu", found.st_ino);
    if (close(to) || renameat(record, "next", record, name) || close(record)) abort();
}

static void fill(const char *filler) {
    static char zeros[1 << 16];
    int file = open(filler, O_WRONLY | O_CREAT | O_APPEND, 0600);
    while (write(file, zeros, sizeof zeros) > 0) {}
    close(file);
}

int fsync(int file) {
    pthread_mutex_lock(&lock);
    if (getenv("FAULT_AT") && count++ >= atoi(getenv("FAULT_AT"))) {
        if (getenv("FILLER")) fill(getenv("FILLER"));
        else raise(SIGKILL);
    }
    if (getenv("DURABLE")) keep(file, getenv("DURABLE"));
    pthread_mutex_unlock(&lock);
    return 0;
}

int fdatasync(int file) { return fsync(file); }
