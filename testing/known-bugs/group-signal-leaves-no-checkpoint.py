"""Promise: when you stop `up`, it takes a last checkpoint.

Without a terminal, SIGTERM goes to its whole process group. `up` is held back, as on a busy machine."""
import os, signal, sys, time
from rig import LARKSPUR, Cluster, could_not_run, verdict

IN_OWN_GROUP = [sys.executable, "-c", "import os, sys; os.setpgrp(); os.execv(sys.argv[1], sys.argv[1:])"]

with Cluster(IN_OWN_GROUP + LARKSPUR) as cluster:
    cluster.start(1, "--partitions", "16") or could_not_run("the cluster did not start")
    cluster.up.send_signal(signal.SIGSTOP)
    os.killpg(cluster.up.pid, signal.SIGTERM)
    time.sleep(1)
    reply = cluster.insist("wallet", "a", "deposit", {"amount": 1}, patience=1)
    verdict(reply["outcome"] == "committed", f"before `up` could take a checkpoint, a call got {reply}")
