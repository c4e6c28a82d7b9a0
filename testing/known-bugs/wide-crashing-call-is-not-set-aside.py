"""H12: a call reads 20,000 entities one after another, and then crashes its worker. It must be set aside."""
import os
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/sleepy_app.py")) as c:
    c.start(2) or could_not_run("the cluster did not start")
    reply = c.insist("job", "wide", "survey_and_crash", {"count": 20_000}, patience=40)
    crashes = c.grep("crash_kind=Crashed")[0] or could_not_run(f"the call did not crash: {reply}")
    verdict(reply.get("error", {}).get("code") == "set_aside", f"40 s and {crashes} crashes later, the call has {reply}")
