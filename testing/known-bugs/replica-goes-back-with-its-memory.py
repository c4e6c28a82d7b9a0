"""Promise: a committed call survives crashes and the loss of one log replica's disk.

One replica is down. The other two crash, and one of them goes back together with its note in memory, as a restored machine does.
It goes on with the replica that is behind, while the only intact one is away. That one crashed before it had noted the commit."""
import glob, os, signal, subprocess, time
from replicated import Replicated
from rig import could_not_run, kill, verdict

def deposit(wallet):
    if cluster.insist("wallet", wallet, "deposit", {"amount": 1})["outcome"] != "committed":
        could_not_run("a deposit did not commit")

def holds(name, text):
    return subprocess.run(["grep", "-rqs", text, cluster.nodes[name]["data_dir"]]).returncode == 0

with Replicated() as cluster:
    cluster.begin()
    cluster.kill("log-2")
    deposit("first")
    folder, [pid] = cluster.nodes["log-0"]["data_dir"], cluster.pids("log-0")
    kill(pid, signal.SIGSTOP)
    time.sleep(1)
    [witness] = [path for path in map(os.readlink, glob.glob(f"/proc/{pid}/fd/*")) if path.startswith("/dev/shm/epochwright-log-")]
    note = open(witness, "rb").read()
    subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)
    kill(pid, signal.SIGCONT)
    deposit("only-on-two")
    cluster.kill("log-0", "log-1", *cluster.named("worker", "coordinator", "gateway"))
    if not holds("log-1", "only-on-two"):
        could_not_run("the deposit is not in the log as it was sent")
    os.remove(f"{cluster.nodes['log-1']['data_dir']}/committed")
    # In place, since a replica can tell a copy of its folder.
    for path in filter(os.path.isfile, glob.glob(f"{folder}.old/**", recursive=True)):
        with open(folder + path.removeprefix(f"{folder}.old"), "wb") as file:
            file.write(open(path, "rb").read())
    with open(witness, "wb") as file:
        file.write(note)

    cluster.revive("log-0", "log-2")
    time.sleep(10)
    cluster.revive("log-1")
    end = time.time() + 40
    while time.time() < end and holds("log-1", "only-on-two"):
        time.sleep(0.2)
    left = [name for name in cluster.named("log") if holds(name, "only-on-two")]
    verdict(left, f"{len(left)} of the three replicas hold a committed deposit")
