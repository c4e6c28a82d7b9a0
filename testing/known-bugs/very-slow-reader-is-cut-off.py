"""V1: a client reads a backlog of events at 1 KiB a second for a minute, and then at full speed. It must get all of them."""
from rig import *

with Cluster(python_app(os.path.dirname(__file__) + "/careless_app.py")) as c:
    c.start(1, "--gateways", "1") or could_not_run("the cluster did not start")
    for _ in range(40):
        c.insist("door", "a", "announce", {"count": 25})["outcome"] == "committed" or could_not_run("a call did not commit")
    path = "/v1/events/news?follow=false"
    whole = c.http("GET", path)[1].count(b'"value"')
    whole == 1000 or could_not_run(f"a fast reader got {whole} events")
    link = http.client.HTTPConnection("127.0.0.1", c.port, timeout=30)
    link.request("GET", path)
    reply, read = link.getresponse(), b""
    try:
        for _ in range(60):
            read += reply.read(1024)
            time.sleep(1)
        while more := reply.read(1 << 16):
            read += more
    except (OSError, http.client.HTTPException):
        pass
    got = read.count(b'"value"')
    verdict(got == whole, f"it got {got} of {whole} events")
