"""H40: a gateway takes 512 readers of events, so that many must fit in the Helm chart's 2 GiB.

This starts 40 readers far behind on Kafka, and multiplies what each takes.
"""
import json, os, socket, time
from rig import LARKSPUR, Cluster, could_not_run, rss_mib, verdict

READERS, MOST_READERS, LIMIT_MIB = 40, 512, 2048

def calls(n):
    return [("seat", f"s{n}", "list", {"price": 1, "promoter": "p"}), ("wallet", f"w{n}", "deposit", {"amount": 1}),
        ("hold", f"h{n}", "place", {"fan": f"w{n}", "seat": f"s{n}", "seconds": 3600}), ("hold", f"h{n}", "confirm", {})]

TOOLS = os.environ.get("EPOCHWRIGHT_TOOLS", os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../.tools"))

with Cluster(LARKSPUR, {"EPOCHWRIGHT_TOOLS": TOOLS}) as cluster:
    if not cluster.start(1, "--replicated", wait=150):
        could_not_run("the cluster did not start")
    for first in range(0, 40_000, 5000):
        for step in zip(*map(calls, range(first, first + 5000))):
            lines = [{"id": f"{e}.{k}.{f}", "entity": e, "key": k, "function": f, "args": args} for e, k, f, args in step]
            if not any([reply["outcome"] for reply in cluster.batch(lines)] == ["committed"] * 5000 for _ in range(10)):
                could_not_run("the calls did not commit")
    processes = json.load(open(f"{cluster.dir}/cluster.json"))["processes"]
    gateway = next(process["pid"] for process in processes if process["name"] == "gateway-0")
    before, most, links = rss_mib(gateway), 0, []
    for _ in range(READERS):
        links.append(socket.create_connection(("127.0.0.1", cluster.port)))
        links[-1].sendall(b"GET /v1/events/tickets HTTP/1.1\r\nHost: localhost\r\n\r\n")
    for _ in range(20):
        time.sleep(0.25)
        most = max(most, rss_mib(gateway))
each = (most - before) / READERS
verdict(before + each * MOST_READERS <= LIMIT_MIB, f"each reader took {each:.1f} MiB")
