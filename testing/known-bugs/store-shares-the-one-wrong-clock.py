"""W9: all three machines stop. The first that returns also holds the store and the only coordinator, and its clock is a year ahead.

No single clock may move the cluster's time by over 2 s. It needs `cc`, to give those processes and their files the wrong clock.
"""
from by_hand import *

WRONG_CLOCK = """#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define YEAR (365 * 86400)
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && clock == CLOCK_REALTIME) time->tv_sec += YEAR;
    return status;
}
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int status = syscall(SYS_statx, folder, path, flags, mask, found);
    if (status == 0) found->stx_mtime.tv_sec += YEAR;
    return status;
}"""

with Nodes(APP) as c:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{c.dir}/clock.so", "-x", "c", "-"], input=WRONG_CLOCK, text=True, check=True)
    c.begin(3, "--partitions", "8", *(word for n in range(3) for word in ("--host", f"worker-{n}=127.0.0.{n + 1}")))
    until(lambda: len(c.members()) == 3, "the workers did not all join")
    c.insist("alarm", "a", "set", {"seconds": 86400})["outcome"] == "committed" or could_not_run("the timer was not set")
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in c.workers().values():
            kill(pid, number)
    for name in ("coordinator-0", "coordinator-1"):
        kill(c.nodes[name]["pid"])
    for name in ("coordinator-0", "worker-2"):
        c.run(name, {"LD_PRELOAD": f"{c.dir}/clock.so"})
    c.insist("alarm", "a", "look", patience=30)
    c.run("worker-0")
    c.run("worker-1")
    until(lambda: len(c.members()) == 3, "the workers did not come back")
    now, has_rung = c.insist("alarm", "a", "look")["result"]
    ahead = now - time.time()
    verdict(ahead <= 2 and not has_rung, f"with two right clocks of three, the time is {ahead / 86400:.1f} days ahead; tomorrow's timer has run: {has_rung}")
