"""W2: a call ends its worker's process without a trace, each time. It must be set aside."""
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/careless_app.py")) as c:
    c.start(2) or could_not_run("the cluster did not start")
    before = c.workers()
    reply = c.insist("door", "a", "vanish", patience=45)
    c.workers() != before or could_not_run(f"no worker ended: {reply}")
    verdict(reply.get("error", {}).get("code") == "set_aside", f"after 45 s, the call has {reply}")
