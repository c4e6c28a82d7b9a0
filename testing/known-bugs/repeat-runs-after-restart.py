"""H23: after a restart, a committed ID is sent again. It should only get its first reply, but runs first, and here hangs a worker."""
import os, time
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py")) as c:
    c.start(3) or could_not_run("the cluster did not start")
    for fan in ("ada", "bo"):
        c.insist("queue", "q", "join", {"fan": fan})
    first = c.insist("queue", "q", "serve", {"fan": "bo"}, "serve")
    first["outcome"] == "committed" or could_not_run(first)
    while c.status().get("checkpoint_epoch", 0) < first["position"][0]:
        time.sleep(0.1)
    c.crash()
    c.start(3) or could_not_run("the cluster did not start again")
    again = c.insist("queue", "q", "serve", {"fan": "bo"}, "serve", 60)
    restarts = c.grep("reported the call")[0]
    verdict(restarts == 0 and again == first, f"the repeat restarted {restarts} workers, and got {again}")
