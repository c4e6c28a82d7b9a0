"""B2: 8,000 calls each read the entity that the call before has named. Each must finish within a few epochs."""
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/careless_app.py")) as c:
    c.start(2) or could_not_run("the cluster did not start")
    calls = [{"id": f"take-{n}", "entity": "pool", "key": "p", "function": "take", "args": {}} for n in range(8000)]
    replies = c.batch(calls, timeout=120) or could_not_run("the batch got no reply")
    epochs = {reply["position"][0] for reply in replies if reply["outcome"] == "committed"}
    late = sum(reply["outcome"] == "retry" for reply in replies)
    verdict(len(epochs) <= 10 and not late, f"the calls committed in {len(epochs)} epochs, and {late} got `retry`")
