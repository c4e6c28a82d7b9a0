// For LD_PRELOAD. While the file $SLOW_DISK names a folder, each fsync under it takes 45 ms more, and
// a process makes one at a time.

#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

static void delay(int file) {
    char folder[512] = {0}, link[64], path[512] = {0};
    int flag = open(getenv("SLOW_DISK"), O_RDONLY);
    if (flag < 0) return;
    ssize_t size = read(flag, folder, sizeof folder - 1);
    close(flag);
    sprintf(link, "/proc/self/fd/%d", file);
    if (size > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder)) {
        pthread_mutex_lock(&disk);
        usleep(45000);
        pthread_mutex_unlock(&disk);
    }
}

int fsync(int file) { return delay(file), syscall(SYS_fsync, file); }
int fdatasync(int file) { return delay(file), syscall(SYS_fdatasync, file); }
