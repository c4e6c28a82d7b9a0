"""K41: an endless loop that cannot be interrupted may stop commits for `--call-time`, which is 2 s, plus a recovery. The worker gets a tenth of its time, as under a CPU quota."""
from by_hand import *

def starve(pid: int) -> None:
    while os.path.exists(f"/proc/{pid}"):
        for number, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
            kill(pid, number)
            time.sleep(seconds)

with Cluster(python_app(os.path.dirname(__file__) + "/slow_app.py")) as c:
    c.start(1, "--partitions", "8") or could_not_run("the cluster did not start")
    threading.Thread(target=starve, args=[c.workers()["worker-0"]], daemon=True).start()
    pause = pause_after(c, "add_up", {"steps": 10**12}, limit=12)
    verdict(pause <= 12, f"no other call committed for {pause:.1f} s")
