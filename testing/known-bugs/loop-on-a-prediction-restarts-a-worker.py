"""A function that ends on every real state must not stop a worker. This one loops on another entity's fields."""
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/ring_app.py")) as c:
    c.start(2, "--partitions", "16") or could_not_run("the cluster did not start")
    joins = [(f"{n}", "join", {}) for n in range(20)]
    nudges = [(f"judge-{n}", "nudge", {"other": f"{n % 20}"}) for n in range(200)]
    for call in joins + nudges:
        reply = c.insist("player", *call, patience=60)
        reply["outcome"] == "committed" or could_not_run(reply)
    restarts, _ = c.grep("reported the call that this worker was running")
    verdict(not restarts, f"all calls committed, after {restarts} restarts of a worker")
