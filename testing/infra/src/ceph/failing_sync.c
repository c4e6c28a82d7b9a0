// For tests: a library to preload. It ends the process in a sync of RocksDB's list of tables, after the
// first $SOUND_SYNCS of those.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    static int syncs;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_list = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "MANIFEST-");
    int outcome = syscall(SYS_fdatasync, file);
    if (is_list && syncs++ >= atoi(getenv("SOUND_SYNCS"))) {
        _exit(1);
    }
    return outcome;
}
