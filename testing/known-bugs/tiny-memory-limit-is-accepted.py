"""Promise: a worker stays within its memory limit.

A worker is given a limit that it cannot keep. It would be right to refuse to start."""
import time
from rig import LARKSPUR, Cluster, rss_mib, verdict

LIMIT_MIB = 16

with Cluster(LARKSPUR, {"EPOCHWRIGHT_MEMORY_LIMIT": str(LIMIT_MIB)}) as cluster:
    cluster.start(1, "--no-restart", wait=10)
    peak, end = 0, time.time() + 5
    while time.time() < end and peak <= LIMIT_MIB:
        cluster.batch([{"entity": "wallet", "key": str(key), "function": "deposit", "args": {"amount": 1}} for key in range(1000)], 2)
        peak = max([peak, *map(rss_mib, cluster.workers().values())])
    verdict(peak <= LIMIT_MIB, f"a worker with a limit of {LIMIT_MIB} MiB took {peak} MiB")
