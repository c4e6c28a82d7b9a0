"""H30: on Kafka, one broker's syncs take 10 s. Calls must go on committing within 30 s.

That broker has just been restarted, so it leads no partition, which is all that an election could achieve."""
import subprocess
from replicated import Replicated
from rig import *

SLOW = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { if (!access(SWITCH, F_OK)) sleep(10); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""

def follows():
    wallet = uuid.uuid4().hex
    cluster.insist("wallet", wallet, "deposit", {"amount": 1})
    time.sleep(0.5)
    return subprocess.run(["grep", "-rqs", wallet, cluster.data("log-0")]).returncode == 0

with Replicated() as cluster:
    cluster.begin("--on-kafka")
    switch, library, settings = (f"{cluster.dir}/{name}" for name in ["slow", "slow.so", "kafka.properties"])
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSWITCH="{switch}"', "-xc", "-", "-o", library], input=SLOW, text=True, check=True)
    with open(settings, "w") as file:
        file.write("replica.lag.time.max.ms=30000\nbroker.session.timeout.ms=9000\ncontroller.quorum.fetch.timeout.ms=2000\n")  # Kafka's defaults
    for name in cluster.named("log"):
        cluster.nodes[name]["command"] += ["--properties", settings]
    cluster.nodes["log-0"]["command"][:0] = ["env", f"LD_PRELOAD={library}"]
    cluster.kill(*cluster.named("log"))
    cluster.revive("log-1", "log-2")
    time.sleep(5)
    for name in ["log-1", "log-2"]:  # as a Kafka without our launcher, which would wait for the third
        open(f"{cluster.nodes[name]['data_dir']}/force-trust", "w").close()
    if cluster.insist("wallet", "w", "deposit", {"amount": 1}, patience=60)["outcome"] != "committed":
        could_not_run("two brokers did not go on")
    cluster.revive("log-0")
    end = time.time() + 90
    while not follows():
        if time.time() > end:
            could_not_run("the broker did not catch up")
    time.sleep(5)

    open(switch, "w").close()
    waits = []
    while len(waits) < 3 and max(waits, default=0) <= 30:
        began = time.time()
        cluster.insist("wallet", "w", "deposit", {"amount": 1}, patience=31)
        waits.append(round(time.time() - began, 1))
    verdict(max(waits) <= 30, f"calls waited for {waits} s")
