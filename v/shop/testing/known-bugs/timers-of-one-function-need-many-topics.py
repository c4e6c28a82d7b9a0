"""B5: the timers of one function emit to 257 topics. Each should run within 30 s, but the last waits for an hour."""
import os, time
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py")) as c:
    c.start(1) or could_not_run("the cluster did not start")
    reply = c.insist("clock", "a", "plan", {"topics": [f"customer-{n}" for n in range(257)]})
    reply["outcome"] == "committed" or could_not_run(reply)
    end = time.time() + 32
    while (ticks := c.insist("clock", "a", "get").get("result")) != 257 and time.time() < end:
        time.sleep(0.5)
    verdict(ticks == 257, f"{ticks} of 257 timers have run")
