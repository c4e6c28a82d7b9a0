"""Promise: a store replica that returns with an old disk neither votes nor answers until it has caught up.

One OSD is down. Another is frozen, its data file gets its earlier contents back in place, and it then crashes.
It starts beside the OSD that is behind, while the only one with the newest checkpoint is away."""
import signal, subprocess, time
from replicated import Replicated
from rig import could_not_run, kill, verdict

def copy(source, target):
    subprocess.run(["cp", "--sparse=always", source, target], check=True)

def runs(name):
    try:
        return any(open(f"/proc/{pid}/comm").read() == "ceph-osd\n" and b"--foreground" in open(f"/proc/{pid}/cmdline", "rb").read() for pid in cluster.pids(name))
    except OSError:
        return False

with Replicated() as cluster:
    cluster.begin("--store-gib", "1")
    block, old = f"{cluster.data('store-0')}/block", f"{cluster.dir}/old-block"
    cluster.kill("store-0")
    copy(block, old)
    cluster.revive("store-0")
    cluster.kill("store-2")
    saved, end = {cluster.status().get("checkpoint_epoch")}, time.time() + 100
    while len(saved - {None}) < 3:
        if time.time() > end:
            could_not_run("no checkpoint was taken with two OSDs")
        cluster.call("wallet", "w", "deposit", {"amount": 1})
        saved.add(cluster.status().get("checkpoint_epoch"))
        time.sleep(0.1)
    for pid in cluster.pids("store-0"):
        kill(pid, signal.SIGSTOP)
    cluster.kill("store-1")
    copy(old, block)
    cluster.kill("store-0")

    cluster.revive("store-0", "store-2")
    end = time.time() + 30
    while time.time() < end and not runs("store-0"):
        time.sleep(0.2)
    verdict(not runs("store-0"), "the OSD with the old disk " + ("runs" if runs("store-0") else "waits") + ", while the only intact one is away")
