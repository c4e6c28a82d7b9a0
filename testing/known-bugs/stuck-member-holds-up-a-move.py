"""Promise: a worker that is told to stop hands over its partitions, and exits.

One member of three can write to the store, but its reads of the existing snapshot objects hang: in its own mount namespace, they are pipes.
It stays in the view, and never finishes loading. The other member could take all the partitions."""
import glob, os, signal, subprocess, time
from by_hand import APP, Nodes
from rig import kill, verdict

with Nodes(APP) as cluster:
    cluster.begin(3, "--partitions", "6")
    stuck, _, leaving = cluster.members()
    cluster.nodes[stuck]["command"][:0] = ["unshare", "--mount"]
    cluster.replace({stuck: subprocess.DEVNULL})
    for _ in range(20):  # long random keys, so that the segments are too large for mirrors
        cluster.batch([{"entity": "shelf", "key": os.urandom(450).hex(), "function": "fill", "args": {"count": 1, "size": 1}} for _ in range(1000)])
    time.sleep(6)  # until checkpoints have all of that
    os.mkfifo(pipe := f"{cluster.dir}/pipe")
    for path in glob.glob(f"{cluster.dir}/store/v*"):
        subprocess.run(["nsenter", "--mount", "--target", str(cluster.nodes[stuck]["pid"]), "mount", "--bind", pipe, path])
    kill(cluster.nodes[leaving]["pid"], signal.SIGTERM)
    end = time.time() + 40
    while time.time() < end and leaving in cluster.members():
        time.sleep(0.2)
    verdict(leaving not in cluster.members(), f"{leaving} was told to stop, and the members are {cluster.members()}")
