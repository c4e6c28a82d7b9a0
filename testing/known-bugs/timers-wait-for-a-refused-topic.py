"""B20: the log refuses a topic, and a worker holds 40 MB of its events and 20 MB from timers. Another timer that emits to it should still run within 30 s."""
import os, time
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/engine_app.py")) as c:
    c.start(1) or could_not_run("the cluster did not start")
    os.makedirs(f"{c.dir}/log-0/topics", exist_ok=True)
    open(f"{c.dir}/log-0/topics/news", "x").close()
    for function, arguments in [("flood", {"topic": "news", "events": 80}), ("flood_later", {"topic": "news", "events": 40}), ("plan", {"topics": ["news"]})]:
        reply = c.insist("clock", "a", function, arguments)
        reply["outcome"] == "committed" or could_not_run(reply)
        time.sleep(1)
    end = time.time() + 32
    while (ticks := c.insist("clock", "a", "get").get("result")) != 1 and time.time() < end:
        time.sleep(0.5)
    verdict(ticks == 1, f"the timer has run {ticks} times")
