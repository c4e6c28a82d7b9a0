// Leaves a worker with a limit of 256 MiB short of memory, from when it begins to listen.
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

// Such a worker is short from 177 MiB on.
#define FILLED (180L << 20)

int listen(int socket, int backlog) {
    long pages = 0;
    FILE *usage = fopen("/proc/self/statm", "r");
    fscanf(usage, "%*d %ld", &pages);
    fclose(usage);
    long missing = FILLED - pages * getpagesize();
    if (missing > 0)
        mmap(NULL, missing, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    return syscall(SYS_listen, socket, backlog);
}
