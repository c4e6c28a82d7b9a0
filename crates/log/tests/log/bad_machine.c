// For LD_PRELOAD. Each fault lasts while a file of its name is in the folder $FAULTS.
//
// clock:       the wall clock is a year ahead.
// folder-sync: a folder's fsync fails, if a file has been renamed since the last one.
// data-sync:   fdatasync kills the process.
//
// The file `writes` gets the offset and the length of every pwrite.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Thread_local int has_renamed;

static int open_fault(const char *name, int flags) {
    char path[512];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), name);
    return open(path, flags);
}

static int has(const char *name) {
    int file = open_fault(name, O_RDONLY);
    return file >= 0 && !close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && has("clock")) time->tv_sec += 365 * 86400;
    return failed;
}

int rename(const char *from, const char *to) {
    has_renamed = 1;
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int file) {
    struct stat status;
    if (!fstat(file, &status) && S_ISDIR(status.st_mode) && has_renamed) {
        has_renamed = 0;
        if (has("folder-sync")) return errno = EIO, -1;
    }
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    if (has("data-sync")) raise(SIGKILL);
    return syscall(SYS_fdatasync, file);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    int writes = open_fault("writes", O_WRONLY | O_APPEND);
    if (writes >= 0) dprintf(writes, "%ld %zu\n", (long)offset, length), close(writes);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
