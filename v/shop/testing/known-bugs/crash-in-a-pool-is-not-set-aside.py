"""Promise: a call that crashes its worker is retried alone, and then aborted with `set_aside`.

The call gives a job to a thread that was there before it, and the job crashes that thread."""
import os
from rig import Cluster, could_not_run, python_app, verdict

with Cluster(python_app(os.path.dirname(__file__) + "/pool_app.py")) as cluster:
    cluster.start(2, "--partitions", "16") or could_not_run("the cluster did not start")
    reply = cluster.insist("box", "a", "crash", patience=15)
    verdict(reply.get("error", {}).get("code") == "set_aside", f"the call got {reply}")
