"""K40: a bad call may stop commits for `--call-time`, which is 2 s, plus a recovery. This one hangs its worker after its function has returned.

It needs `cc`. The library stands for a bug in the runtime: once a thread is doomed, its next look at the clock never ends.
"""
from by_hand import *

DOOM = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static __thread volatile int is_doomed;
void doom(void) { is_doomed = 1; }
int clock_gettime(clockid_t clock, struct timespec *time) {
    while (is_doomed && clock == CLOCK_REALTIME);
    return syscall(SYS_clock_gettime, clock, time);
}"""

with Cluster(python_app(os.path.dirname(__file__) + "/poison_app.py")) as c:
    c.env["LD_PRELOAD"] = f"{c.dir}/doom.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.env["LD_PRELOAD"], "-x", "c", "-"], input=DOOM, text=True, check=True)
    c.start(3, "--partitions", "8") or could_not_run("the cluster did not start")
    pause = pause_after(c, "poison", {}, limit=10)
    verdict(pause <= 10, f"no other call committed for {pause:.1f} s")
