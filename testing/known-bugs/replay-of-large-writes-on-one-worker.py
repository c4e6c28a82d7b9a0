"""H15: eight workers write large values and crash before a checkpoint. One worker must replay that within the same memory limit."""
import os, sys, time
from rig import *

# It holds if it is given 512.
LIMIT = int(sys.argv[1]) if sys.argv[1:] else 320

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py"), {"EPOCHWRIGHT_MEMORY_LIMIT": str(LIMIT)}) as c:
    c.start(8, "--partitions", "64") or could_not_run("the cluster did not start")
    while len(c.status().get("workers", [])) < 8:
        time.sleep(0.1)
    c.insist("clock", "a", "add")
    lines = [dict(id=f"{n}", entity="file", key=f"{n}", function="fill", args={"size": 15_000_000}) for n in range(24)]
    replies = c.batch(lines)
    checkpoint = c.status()["checkpoint_epoch"]
    c.crash()
    epochs = [it["position"][0] for it in replies if it["outcome"] == "committed"]
    unsaved = sum(epoch > checkpoint for epoch in epochs)
    c.start(1, wait=0)
    peak, end, has_resumed = 0, time.time() + 60, False
    while peak <= LIMIT and time.time() < end and not has_resumed:
        has_resumed = c.call("clock", "a", "add", timeout=0.2)["outcome"] == "committed"
        for pid in c.workers().values():
            peak = max(peak, int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10)
        time.sleep(0.05)
    verdict(peak <= LIMIT and has_resumed, f"the replay of {unsaved} calls of 60 MB took {peak} MiB of the {LIMIT} allowed")
