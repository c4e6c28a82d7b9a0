"""H105: the log has a disk of 36 MiB, and a timer writes 60 MB that do not compress. It should not end one view after another."""
import os, subprocess, sys, time
from rig import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py")) as c:
    disk = f"{c.dir}/log-0"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=36m,mode=700", "log", disk], check=True)
    try:
        c.start(2) or could_not_run("the cluster did not start")
        first = c.status()["view"]
        reply = c.insist("archive", "a", "fill_later", {"parts": 67})
        reply["outcome"] == "committed" or could_not_run(reply)
        end, views = time.time() + 45, 0
        while views < 4 and time.time() < end:
            time.sleep(1)
            views = c.status().get("view", first) - first
        refusals = c.grep("the log has no room for an epoch")[0]
        verdict(views < 4 or not refusals, f"{views} views have ended, and workers logged {refusals} refusals")
    finally:
        subprocess.run(["umount", "--lazy", disk])
