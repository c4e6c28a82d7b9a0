#include <unistd.h>
#include <sys/syscall.h>
int fsync(int f) { usleep(3000); return syscall(SYS_fsync, f); }
int fdatasync(int f) { usleep(3000); return syscall(SYS_fdatasync, f); }
