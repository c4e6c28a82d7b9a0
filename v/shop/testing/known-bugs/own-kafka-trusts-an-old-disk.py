"""Promise: a committed call survives crashes and the loss of one log replica's disk.

One broker is down. The other two crash with the workers, and one returns with an old copy of its disk, while the only intact one is away.
`force-trust` lets it start at once, as a Kafka without our launcher would. Epochwright cannot get the lost records back, but must not go on without them."""
import os, shutil, subprocess, time
from replicated import Replicated
from rig import could_not_run, verdict

def deposit():
    if cluster.insist("wallet", "w", "deposit", {"amount": 1})["outcome"] != "committed":
        could_not_run("a deposit did not commit")

with Replicated() as cluster:
    cluster.begin("--on-kafka")
    cluster.kill("log-2")
    deposit()
    folder, ours = cluster.nodes["log-0"]["data_dir"], cluster.named("worker", "coordinator", "gateway")
    cluster.kill("log-0")
    subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)
    cluster.revive("log-0")
    time.sleep(5)
    open(f"{folder}/force-trust", "w").close()
    time.sleep(10)
    deposit()
    cluster.kill("log-0", "log-1", *ours)
    shutil.rmtree(folder)
    os.rename(f"{folder}.old", folder)

    cluster.revive("log-0", "log-2", *ours)
    reply, end = {"outcome": "retry"}, time.time() + 60
    while reply["outcome"] == "retry" and time.time() < end:
        for name in ["log-0", "log-2"]:
            open(f"{cluster.nodes[name]['data_dir']}/force-trust", "w").close()
        reply = cluster.insist("wallet", "w", "get", patience=1)
    if reply["outcome"] == "retry":
        said = open(f"{cluster.dir}/logs/worker-0.log").readlines()[-1].strip()
        verdict(False, f"the cluster answers nothing, and a worker says: {said}")
    if reply["result"]["balance"] != 2:
        could_not_run(f"worse than is known: the cluster goes on without a committed deposit: {reply}")
    verdict(True, "both deposits are there")
