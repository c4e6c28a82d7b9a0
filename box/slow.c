#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static void wait_for_disk(void) {
    char flag[64];
    sprintf(flag, "/dev/shm/slow-%d", getpid());
    if (getenv("SLOW_ALL")) usleep(3000);
    else if (!access(flag, F_OK)) usleep(100000);
}
int fsync(int f) { wait_for_disk(); return syscall(SYS_fsync, f); }
int fdatasync(int f) { wait_for_disk(); return syscall(SYS_fdatasync, f); }
