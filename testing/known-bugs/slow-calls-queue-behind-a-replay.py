"""H37: slow calls keep coming while the store is down and a redo log has a gap. Two of three workers return. Commits must resume within 30 s."""
import os, time
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/sleepy_app.py")) as c:
    c.start(3, "--partitions", "64") or could_not_run("the cluster did not start")
    c.insist("job", "first", "work")
    store = f"{c.dir}/store"
    os.rename(store, store + ".away")
    os.symlink(store, store)  # Every access to this loop fails.
    c.insist("job", "big", "write", {"size": 9_000_000})
    last_commit = time.time()
    while time.time() < last_commit + 12:
        lines = [dict(id=uuid.uuid4().hex, entity="job", key=f"{n}", function="work", args={"seconds": 1.8}) for n in range(9)]
        if any(it["outcome"] == "committed" for it in c.batch(lines)):
            last_commit = time.time()
        time.sleep(0.01)
    c.crash()
    os.remove(store)
    os.rename(store + ".away", store)
    c.start(2, wait=0)
    began = time.time()
    reply = c.insist("job", "probe", "work", patience=31)
    took = time.time() - began
    verdict(took <= 30, f"a new call had {reply['outcome']} after {took:.0f} s")
