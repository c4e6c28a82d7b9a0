// Puts the times of files a year ahead, as a store with a wrong clock shows them.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define YEAR (365 * 86400)

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int status = syscall(SYS_statx, folder, path, flags, mask, found);
    if (status == 0) found->stx_mtime.tv_sec += YEAR;
    return status;
}
