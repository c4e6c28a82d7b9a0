"""V6: one argument keeps the application's own `__post_init__` busy. Other calls at that gateway must go on."""
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/careless_app.py")) as c:
    c.start(1, "--gateways", "1") or could_not_run("the cluster did not start")
    enter = lambda: c.insist("door", "a", "enter", {"code": {"text": "a"}})["outcome"]
    enter() == "committed" or could_not_run("the first call did not commit")
    c.call("door", "b", "enter", {"code": {"text": "a" * 60 + "b"}}, timeout=2)
    outcome = enter()
    verdict(outcome == "committed", f"another client's call, which waited for up to 30 s, has {outcome}")
