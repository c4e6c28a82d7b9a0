"""H95: a loop over many entities that passes `--call-time` should soon commit, or be set aside."""
from by_hand import *

with Cluster(python_app(os.path.dirname(__file__) + "/slow_app.py")) as c:
    c.start(3, "--partitions", "64") or could_not_run("the cluster did not start")
    for first in range(0, 30_000, 1000):
        reply = c.insist("chain", "a", "link", {"first": first, "end": first + 1000})
        reply["outcome"] == "committed" or could_not_run(reply)
    reply = c.insist("chain", "a", "pull", {"end": 30_000}, patience=90)
    verdict(reply["outcome"] != "retry", f"within 90 s the call got {reply}")
