"""Promise: a call that crashes its worker is retried alone, and then aborted with `set_aside`.

The call's native code starts a thread, and that thread crashes while it blocks every signal."""
import os
from rig import Cluster, could_not_run, python_app, verdict

with Cluster(python_app(os.path.dirname(__file__) + "/thread_app.py")) as cluster:
    cluster.start(2, "--partitions", "16") or could_not_run("the cluster did not start")
    reply = cluster.insist("box", "a", "crash", patience=30)
    verdict(reply.get("error", {}).get("code") == "set_aside", f"the call got {reply}")
