"""H22: an entity with a long key fills a worker with its timers. Deleting it should end the shortage, but the deletion aborts."""
import os
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py"), {"EPOCHWRIGHT_MEMORY_LIMIT": "400"}) as c:
    c.start(1) or could_not_run("the cluster did not start")
    key, timers = "k" * 1000, 0
    while (reply := c.insist("clock", key, "plan_next_week", {"count": 5000, "topic": "t" * 1000}, patience=8))["outcome"] == "committed":
        timers += 5000
    "memory" in str(reply) or could_not_run(f"after {timers} timers: {reply}")
    deletion = c.insist("clock", key, "close")
    verdict(deletion["outcome"] == "committed", f"with {timers} timers and memory short, the deletion got {deletion}")
