"""K42: while one function is slow, but within `--call-time`, calls to other entities and workers should commit."""
from by_hand import *

with Cluster(python_app(os.path.dirname(__file__) + "/slow_app.py"), {"EPOCHWRIGHT_CALL_TIME": "60s"}) as c:
    c.start(3, "--partitions", "8") or could_not_run("the cluster did not start")
    pause = pause_after(c, "work", {"steps": 10**12}, limit=4)
    verdict(pause <= 4, f"no other call committed for {pause:.1f} s")
