// For LD_PRELOAD. Each fault lasts while a file of its name is in the folder $FAULTS.
//
// clock:       the wall clock is a year ahead.
// folder-sync: a folder's fsync fails, if a file has been renamed since the last one.
// data-sync:   fdatasync kills the process.
// sync-error:  fdatasync fails.
// slow-sync:   fdatasync takes 300 ms.
// full:        pwrite fails.
// small-disk:  the machine's folder is a disk of 64 MiB, to pwrite and statvfs.
// write-cache: a pwrite to a file that has contents takes effect only with the file's next sync, so
//              that a kill loses what a power cut would.
// hung-sync:   fdatasync waits.
// bad-sectors: a topic's segment that is dropped from the page cache turns out to have lost its records.
// refusing:    each new connection to this machine is closed. Its own connections work.
// no-dialing:  this machine can open no connection. Those that it has work.
// cut-off:     nothing can be sent.
// no-clients:  something can be sent only to machines that have this library.
// deaf:        what other machines than those send is thrown away.
//
// The file `writes` gets the offset and the length of every pwrite.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Thread_local int has_renamed;

static int open_fault(const char *name, int flags) {
    char path[512];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), name);
    return open(path, flags);
}

static int has(const char *name) {
    int file = open_fault(name, O_RDONLY);
    return file >= 0 && !close(file);
}

static struct cached { struct cached *next; int file; off64_t offset; size_t length; char bytes[]; } *cache;
static pthread_mutex_t cache_lock = PTHREAD_MUTEX_INITIALIZER;

static void hold(int file, const void *bytes, size_t length, off64_t offset) {
    struct cached *write = malloc(sizeof *write + length), **last = &cache;
    *write = (struct cached){NULL, file, offset, length};
    memcpy(write->bytes, bytes, length);
    pthread_mutex_lock(&cache_lock);
    while (*last) last = &(*last)->next;
    *last = write;
    pthread_mutex_unlock(&cache_lock);
}

static void release(int file) {
    pthread_mutex_lock(&cache_lock);
    for (struct cached **link = &cache, *write; (write = *link);) {
        if (write->file != file) {
            link = &write->next;
            continue;
        }
        syscall(SYS_pwrite64, file, write->bytes, write->length, write->offset);
        *link = write->next;
        free(write);
    }
    pthread_mutex_unlock(&cache_lock);
}

int close(int file) {
    release(file);
    return syscall(SYS_close, file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && has("clock")) time->tv_sec += 365 * 86400;
    return failed;
}

int rename(const char *from, const char *to) {
    has_renamed = 1;
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int file) {
    struct stat status;
    if (!fstat(file, &status) && S_ISDIR(status.st_mode) && has_renamed) {
        has_renamed = 0;
        if (has("folder-sync")) return errno = EIO, -1;
    }
    release(file);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    if (has("data-sync")) raise(SIGKILL);
    if (has("sync-error")) return errno = EIO, -1;
    if (has("slow-sync")) usleep(300000);
    while (has("hung-sync")) usleep(10000);
    release(file);
    return syscall(SYS_fdatasync, file);
}

// A witness is in memory. It can be lost, but cannot go back to an earlier note.
static int is_witness(int file) {
    char link[32], path[64] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "shm/epochwright-log-");
}

#define SMALL_DISK (64 << 20)
static _Thread_local off_t left;

static int count(const char *path, const struct stat *status, int kind) {
    if (kind == FTW_F) left -= status->st_size;
    return 0;
}

static off_t free_bytes(void) {
    left = SMALL_DISK;
    ftw(getenv("FAULTS"), count, 8);
    return left > 0 ? left : 0;
}

int statvfs(const char *path, struct statvfs *disk) {
    int failed = ((typeof(&statvfs))dlsym(RTLD_NEXT, "statvfs"))(path, disk);
    if (has("small-disk")) disk->f_frsize = 1, disk->f_blocks = SMALL_DISK, disk->f_bavail = free_bytes();
    return failed;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    int writes = open_fault("writes", O_WRONLY | O_APPEND);
    if (writes >= 0) dprintf(writes, "%ld %zu\n", (long)offset, length), close(writes);
    if (has("full")) return errno = ENOSPC, -1;
    struct stat status;
    if (has("small-disk") && !is_witness(file) && !fstat(file, &status) &&
        offset + (off_t)length - status.st_size > free_bytes()) {
        return errno = ENOSPC, -1;
    }
    if (has("write-cache") && !is_witness(file) && !fstat(file, &status) && status.st_size) {
        return hold(file, bytes, length, offset), length;
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int posix_fadvise(int file, off_t offset, off_t length, int advice) {
    char link[32], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (advice == POSIX_FADV_DONTNEED && has("bad-sectors") && readlink(link, path, sizeof path - 1) > 0 &&
        strstr(path, "/topics/") && strstr(path, ".segment") && truncate(path, 17)) {
        return errno;
    }
    return syscall(SYS_fadvise64, file, offset, length, advice) ? errno : 0;
}

int accept4(int listener, __SOCKADDR_ARG address, socklen_t *length, int flags) {
    int socket = syscall(SYS_accept4, listener, address, length, flags);
    if (socket >= 0 && has("refusing")) return close(socket), errno = ECONNABORTED, -1;
    return socket;
}

// Machines with this library connect from 127.0.0.3, which tells them from clients.
#define OWN_SOURCE htonl(0x7f000003)

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
    if (has("no-dialing")) return errno = ECONNREFUSED, -1;
    struct sockaddr_in source = {AF_INET, 0, {OWN_SOURCE}};
    bind(socket, &source, sizeof source);
    return syscall(SYS_connect, socket, address, length);
}

static int is_to_client(int socket) {
    struct sockaddr_in near, far;
    socklen_t length = sizeof near;
    return !getsockname(socket, &near, &length) && !getpeername(socket, &far, &length) &&
           near.sin_addr.s_addr != OWN_SOURCE && far.sin_addr.s_addr != OWN_SOURCE;
}

ssize_t recv(int socket, void *bytes, size_t length, int flags) {
    for (;;) {
        ssize_t count = syscall(SYS_recvfrom, socket, bytes, length, flags, NULL, 0);
        if (count <= 0 || !has("deaf") || !is_to_client(socket)) return count;
    }
}

ssize_t send(int socket, const void *bytes, size_t length, int flags) {
    if (has("cut-off") || (has("no-clients") && is_to_client(socket))) return errno = EPIPE, -1;
    return syscall(SYS_sendto, socket, bytes, length, flags, NULL, 0);
}
