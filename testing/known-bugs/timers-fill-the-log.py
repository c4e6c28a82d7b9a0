"""K28: commits resume within 30 s of the store's return.

While the store takes no writes, the outputs of timers fill the log's three small disks."""
import os, shutil, sys
from by_hand import *

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "1"})

def spawn(*words):
    c.by_hand.append(subprocess.Popen([*app, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

def commits(patience):
    return c.insist("page", "home", "render", patience=patience)["outcome"] == "committed"

app = python_app(os.path.dirname(__file__) + "/refreshing_app.py")
with Nodes(app) as c:
    gateway, coordinator, worker, *replicas = (f"127.0.0.1:{c.port + n}" for n in range(6))
    log, store, disks = f"--log=embedded://{','.join(replicas)}", f"{c.dir}/store", [f"{c.dir}/disk-{n}" for n in range(3)]
    for address, disk in zip(replicas, disks):
        os.makedirs(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "disk", disk], check=True)
        spawn("log", "--listen", address, "--replicas", ",".join(replicas), "--dir", f"{disk}/log")
    spawn("gateway", "--listen", gateway, log)
    spawn("coordinator", "--listen", coordinator, "--partitions", "16", log)
    spawn("worker", "--name", "w", "--listen", worker, "--coordinators", coordinator, "--store", store, "--data-dir", f"{c.dir}/w", log)
    commits(60) or could_not_run("the cluster did not start")
    subprocess.run(["mount", "--bind", "-o", "rw" if "--control" in sys.argv else "ro", store, store], check=True)
    c.batch([{"id": f"start-{n}", "entity": "page", "key": str(n), "function": "keep_fresh"} for n in range(600)])
    time.sleep(40)
    subprocess.run(["umount", "--lazy", store], check=True)
    holds, free = commits(31), [shutil.disk_usage(disk).free >> 20 for disk in disks]
    subprocess.run(["umount", "--lazy", *disks], check=True)
    verdict(holds, f"with {free} MiB free, a call {'committed' if holds else 'got `retry` for 31 s'}")
