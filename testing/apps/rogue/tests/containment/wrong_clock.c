// Puts the wall clock of a process a year ahead, and so the times of its files.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define YEAR (365 * 86400)

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && clock == CLOCK_REALTIME) time->tv_sec += YEAR;
    return status;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int status = syscall(SYS_statx, folder, path, flags, mask, found);
    if (status == 0) found->stx_mtime.tv_sec += YEAR;
    return status;
}
