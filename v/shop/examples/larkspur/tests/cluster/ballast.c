// Tells a worker that it uses 200 MiB. With a limit of 256 MiB, it is then short of memory, but still loads.
#define _GNU_SOURCE
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define AT_FDCWD -100

int open64(const char *path, int flags, int mode) {
    static const char status[] = "VmRSS: 204800 kB\n";
    if (strcmp(path, "/proc/self/status") != 0)
        return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    int file = memfd_create("status", MFD_CLOEXEC);
    pwrite(file, status, sizeof status - 1, 0);
    return file;
}
