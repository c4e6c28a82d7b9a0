// Makes a sync take 10 s, if the file's path contains the text of the file that SLOW_SYNC names.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char wanted[256] = {0}, link[64], path[4096] = {0};
    int flag = open(getenv("SLOW_SYNC"), O_RDONLY);
    if (flag >= 0) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        int is_known = read(flag, wanted, sizeof wanted - 1) > 0 && readlink(link, path, sizeof path - 1) > 0;
        close(flag);
        if (is_known && strstr(path, wanted)) sleep(10);
    }
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) { return fsync(file); }
