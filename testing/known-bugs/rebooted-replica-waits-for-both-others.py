"""Promise: commits resume within 30 s once a majority of the log's replicas runs.

One replica is dead. Another is restarted without its note in memory, as after a reboot."""
import glob
from by_hand import *

def spawn(*words):
    c.by_hand.append(subprocess.Popen([*LARKSPUR, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return c.by_hand[-1]

def replica(number):
    return spawn("log", "--listen", replicas[number], "--replicas", ",".join(replicas), "--dir", f"{c.dir}/log-{number}")

def switch_off(process):
    files = map(os.path.realpath, glob.glob(f"/proc/{process.pid}/fd/*"))
    [note] = {path for path in files if path.startswith("/dev/shm/epochwright-log-")}
    process.kill()
    process.wait()
    os.remove(note)

def commits(patience):
    return c.insist("wallet", "w", "deposit", {"amount": 1}, patience=patience)["outcome"] == "committed"

with Nodes(LARKSPUR) as c:
    gateway, coordinator, worker, *replicas = (f"127.0.0.1:{c.port + n}" for n in range(6))
    log, servers = f"--log=embedded://{','.join(replicas)}", [replica(number) for number in range(3)]
    spawn("gateway", "--listen", gateway, log)
    spawn("coordinator", "--listen", coordinator, "--partitions", "16", log)
    spawn("worker", "--name", "w", "--listen", worker, "--coordinators", coordinator, "--store", f"{c.dir}/store", "--data-dir", f"{c.dir}/w", log)
    until(lambda: spawn("check-log", log).wait() == 0, "the log did not start")
    switch_off(servers[2])
    commits(60) or could_not_run("two replicas did not commit")
    switch_off(servers[1])
    replica(1)
    holds = commits(31)
    verdict(holds, f"with two replicas running, a call {'committed' if holds else 'got `retry` for 31 s'}")
