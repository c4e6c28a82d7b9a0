"""H7: `scale` asks for one worker, the state needs two, and the leaving worker crashes. Commits must resume within 30 s.

Without the `scale`, `up` restarts that worker and they do.
"""
from by_hand import *

LIMIT, SHELVES = 512, 116

with Cluster(APP, {"EPOCHWRIGHT_MEMORY_LIMIT": str(LIMIT)}) as c:
    c.start(2, "--partitions", "64") or could_not_run("the cluster did not start")
    for n in range(SHELVES):
        reply = c.insist("shelf", f"{n}", "fill", {"count": 40, "size": 100_000})
        reply["outcome"] == "committed" or could_not_run(f"shelf {n} got {reply}")
    say("the workers have", [rss_mib(pid) for pid in c.workers().values()], "MiB")
    client = Client(c, ("alarm", "look", {}))
    if "--control" not in sys.argv:
        scale = subprocess.Popen([*APP, "scale", "--dir", c.dir, "--workers", "1"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            until(lambda: c.grep("planned move")[0] or scale.poll() is not None, "the move neither finished nor was found too large")
        finally:
            scale.kill()
    len(c.workers()) == 2 or could_not_run("the state fits on one worker")
    kill(c.workers()["worker-1"])
    pause = client.longest_pause(5)
    verdict(pause <= 30, f"no commit for {pause:.0f} s, with {sorted(c.workers())} running: {c.grep('nothing can commit', 1)[1]}")
