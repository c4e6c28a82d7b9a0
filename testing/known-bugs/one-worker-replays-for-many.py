"""H38: the store is down, a redo log is full, and twenty busy workers crash. Only one returns. Commits must resume within 30 s."""
import os, time
from rig import *

WORKERS, CALLS, SECONDS = 20, 160, 1.8

with Cluster(python_app(os.path.dirname(__file__) + "/sleepy_app.py"), {"EPOCHWRIGHT_MEMORY_LIMIT": "512"}) as c:
    c.start(WORKERS, "--partitions", "64", wait=120) or could_not_run("the cluster did not start")
    c.insist("job", "first", "work")
    store = f"{c.dir}/store"
    os.rename(store, store + ".away")
    os.symlink(store, store)  # Every access to this loop fails.
    for n in range(9):
        c.insist("job", "big", "write", {"size": 4_000_000 + n})
    lines = [dict(id=f"{n}", entity="job", key=f"{n}", function="work", args={"seconds": SECONDS}) for n in range(CALLS)]
    committed = sum(it["outcome"] == "committed" for it in c.batch(lines))
    c.crash()
    os.remove(store)
    os.rename(store + ".away", store)
    c.start(1, wait=0)
    began = time.time()
    reply = c.insist("job", "probe", "work", patience=31)
    took = time.time() - began
    verdict(took <= 30, f"after at least {committed} calls of {SECONDS} s, a new call had {reply['outcome']} after {took:.0f} s")
