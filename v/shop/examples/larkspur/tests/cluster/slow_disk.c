// For LD_PRELOAD. While the file $SLOW_DISK names a folder, no fsync under that folder returns. Each
// one that stalls makes the file $SLOW_DISK.stalled.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_slow(int file) {
    char folder[512] = {0}, link[64], path[512] = {0};
    int flag = open(getenv("SLOW_DISK"), O_RDONLY);
    if (flag < 0) return 0;
    ssize_t size = read(flag, folder, sizeof folder - 1);
    close(flag);
    sprintf(link, "/proc/self/fd/%d", file);
    return size > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder);
}

static void delay(int file) {
    if (!is_slow(file)) return;
    char stalled[512];
    snprintf(stalled, sizeof stalled, "%s.stalled", getenv("SLOW_DISK"));
    close(creat(stalled, 0600));
    while (is_slow(file)) usleep(10000);
}

int fsync(int file) { return delay(file), syscall(SYS_fsync, file); }
int fdatasync(int file) { return delay(file), syscall(SYS_fdatasync, file); }
