"""U3: fifty new calls a second each kill one of three workers after their function has returned. Another client's commits must resume after four crashes, and within 30 s.

It needs `cc`. The library stands for a bug in the runtime: once a thread is doomed, its next look at the clock kills the process.
"""
from by_hand import *

DOOM = """#define _GNU_SOURCE
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static __thread int is_doomed;
void doom(void) { is_doomed = 1; }
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (is_doomed && clock == CLOCK_REALTIME) raise(SIGKILL);
    return syscall(SYS_clock_gettime, clock, time);
}"""

with Cluster(python_app(os.path.dirname(__file__) + "/poison_app.py")) as c:
    c.env["LD_PRELOAD"] = f"{c.dir}/doom.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.env["LD_PRELOAD"], "-x", "c", "-"], input=DOOM, text=True, check=True)
    c.start(3, "--partitions", "8") or could_not_run("the cluster did not start")
    client, began, running, crashes = Client(c, ("box", "add", {})), time.time(), set(), []
    worst = (0, 0)
    while time.time() < began + 50 and worst[0] <= 8 and worst[1] <= 30:
        threading.Thread(target=c.call, args=("box", uuid.uuid4().hex, "poison"), daemon=True).start()
        before, running = running, set(c.workers().values())
        crashes += [time.time() for _ in before - running]
        last = client.commits[-1]
        worst = max(worst[0], sum(it > last for it in crashes)), max(worst[1], time.time() - last)
        time.sleep(0.02)
    crashes or could_not_run("no worker crashed")
    verdict(worst[0] <= 4 and worst[1] <= 30,
        f"the other client had {len(client.commits) - 1} commits in {time.time() - began:.0f} s, and waited for up to {worst[0]} crashes and {worst[1]:.0f} s")
