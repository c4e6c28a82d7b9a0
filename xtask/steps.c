// A model of one step: 3 machines of 8 processes on one host, with loopback TCP between machines.
// It prints what a step costs beyond its slowest worker's work.   cc -O2 steps.c -o steps && ./steps
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { M = 3, W = 8, STEPS = 1000, LOCAL = 4096, REMOTE = 12288 };
enum { TCP_HUB, UNIX_HUB, UNIX_RELAY, SHM_HUB, SHM_LAST, SHM_LAST_FUTEX, SHM_SPIN, WAYS };
const char *names[] = {"tcp-hub", "unix-hub", "unix-relay", "shm-hub", "shm-last", "shm-last-futex", "shm-spin"};
struct machine { atomic_int arrived, parts, released; char slots[W][LOCAL]; } *shared;
int local[M][W][2], remote[M][M], bell[M][W];
char buffer[REMOTE];
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
int work(int m, int w, int s) { unsigned long x = (s * 64ul + m * W + w + 1) * 0x9E3779B97F4A7C15ul; x ^= x >> 29; return 100 + (x * 0xBF58476D1CE4E5B9ul >> 40) % 500; }
void put(int fd, int n) { if (send(fd, buffer, n, 0) != n) abort(); }
void get(int fd, int n, int flags) { for (int r; n > 0; n -= r > 0 ? r : 0) r = recv(fd, buffer, n, flags); }
void tcp(int *a, int *b) {
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)}; socklen_t n = sizeof at; int on = 1, l = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(l, (void *)&at, n) || listen(l, 1) || getsockname(l, (void *)&at, &n) || connect(*a = socket(AF_INET, SOCK_STREAM, 0), (void *)&at, n)) abort();
  *b = accept(l, 0, 0); close(l);
  setsockopt(*a, IPPROTO_TCP, TCP_NODELAY, &on, 4); setsockopt(*b, IPPROTO_TCP, TCP_NODELAY, &on, 4);
}
void send_all(int m) { for (int o = 0; o < M; o++) if (o != m) put(remote[m][o], REMOTE); }
void receive_all(int m, int flags) { for (int o = 0; o < M; o++) if (o != m) get(remote[m][o], REMOTE, flags); }
void relay(int m, int first) {
  for (int w = first; w < W; w++) get(local[m][w][1], LOCAL, 0);
  send_all(m); receive_all(m, 0);
  for (int w = first; w < W; w++) put(local[m][w][1], LOCAL);
}
void step(int way, int m, int w, int s) {
  struct machine *it = shared + m; eventfd_t count;
  if (way <= UNIX_RELAY) {
    if (w == 0 && way != UNIX_RELAY) return relay(m, 1);
    put(local[m][w][0], LOCAL); return get(local[m][w][0], LOCAL, 0);
  }
  memcpy(it->slots[w], buffer, LOCAL);
  int last = ++it->arrived == s * W, releases = w == 0;
  if (way == SHM_SPIN) {
    if (w == 0) { while (it->arrived < s * W); send_all(m); receive_all(m, MSG_DONTWAIT); it->released = s; }
    while (it->released < s);
  } else {
    if (way == SHM_HUB) {
      if (last && w) eventfd_write(bell[m][0], 1);
      if (w == 0) { if (!last) eventfd_read(bell[m][0], &count); send_all(m); receive_all(m, 0); }
    } else {
      releases = 0;
      if (last) { send_all(m); releases = ++it->parts == 2 * s; }
      if (w == 0) { receive_all(m, 0); releases = ++it->parts == 2 * s; }
    }
    if (way == SHM_LAST_FUTEX) {
      if (releases) { it->released = s; syscall(SYS_futex, &it->released, FUTEX_WAKE, W); }
      while (it->released < s) syscall(SYS_futex, &it->released, FUTEX_WAIT, s - 1, 0);
    } else if (releases) { for (int o = 0; o < W; o++) if (o != w) eventfd_write(bell[m][o], 1); }
    else eventfd_read(bell[m][w], &count);
  }
  memcpy(buffer, it->slots[w], LOCAL);
}
void run(int way) {
  shared = mmap(0, M * sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int m = 0; m < M; m++) {
    for (int o = 0; o < m; o++) tcp(&remote[m][o], &remote[o][m]);
    for (int w = 0; w < W; w++) {
      bell[m][w] = eventfd(0, 0);
      if (way == TCP_HUB) tcp(local[m][w], local[m][w] + 1); else socketpair(AF_UNIX, SOCK_STREAM, 0, local[m][w]);
    }
  }
  double began = now(), slowest = 0, all = 0;
  for (int m = 0; m < M; m++) for (int w = 0; w < W + (way == UNIX_RELAY); w++) if (!fork()) {
    for (int s = 1; s <= STEPS; s++) {
      if (w == W) { relay(m, 0); continue; }
      for (double end = now() + work(m, w, s); now() < end;);
      step(way, m, w, s);
    }
    _exit(0);
  }
  while (wait(0) > 0);
  double took = now() - began; struct rusage use; getrusage(RUSAGE_CHILDREN, &use);
  for (int s = 1; s <= STEPS; s++) { int most = 0; for (int i = 0; i < M * W; i++) { int t = work(i / W, i % W, s); all += t; most = t > most ? t : most; } slowest += most; }
  double cpu = (use.ru_utime.tv_sec + use.ru_stime.tv_sec) * 1e6 + use.ru_utime.tv_usec + use.ru_stime.tv_usec;
  printf("%s %.0f us (cpu %.0f); ", names[way], (took - slowest) / STEPS, (cpu - all) / STEPS / M); fflush(stdout);
}
int main() { for (int way = 0; way < WAYS; way++) { if (!fork()) { run(way); _exit(0); } wait(0); } puts(""); }
