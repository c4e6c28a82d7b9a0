"""H22: one entity fills a worker with over a million timers. Deleting it should end the shortage, but the deletion aborts."""
import os
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py"), {"EPOCHWRIGHT_MEMORY_LIMIT": "400"}) as c:
    c.start(1) or could_not_run("the cluster did not start")
    timers = 0
    while (reply := c.insist("clock", "a", "plan_next_week", {"count": 20_000}, patience=8))["outcome"] == "committed":
        timers += 20_000
    "memory" in str(reply) or could_not_run(f"after {timers} timers: {reply}")
    deletion = c.insist("clock", "a", "close")
    verdict(deletion["outcome"] == "committed", f"with {timers} timers and memory short, the deletion got {deletion}")
