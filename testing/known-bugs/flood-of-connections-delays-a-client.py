"""V1: a call gets its answer, or `retry` after 5 s, whatever strangers without a token do.

With 512 open files a gateway takes 256 connections instead of 20,000, so a small flood fills it.
"""
import json, resource, socket, time
from rig import LARKSPUR, Cluster, could_not_run, verdict

STRANGERS, TOKEN = 1500, "a-token-for-this-script-only-0123456789"

def deposit():
    began = time.time()
    body = cluster.http("POST", "/v1/call/wallet/ada/deposit", '{"amount": 1}', {"Authorization": f"Bearer {TOKEN}"}, timeout=30)[1]
    return json.loads(body)["outcome"], time.time() - began

resource.setrlimit(resource.RLIMIT_NOFILE, (2 * STRANGERS, 2 * STRANGERS))
with Cluster(["sh", "-c", 'ulimit -n 512 && exec "$@"', "sh", *LARKSPUR], {"EPOCHWRIGHT_TOKEN": TOKEN}) as cluster:
    if not cluster.start(1, "--partitions", "8", "--gateways", "1", "--memory-reserve", "0"):
        could_not_run("the cluster did not start")
    if cluster.call("wallet", "ada", "deposit", {"amount": 1})["outcome"] != "rejected" or deposit()[0] != "committed":
        could_not_run("the gateway does not go by the token")
    links = [socket.create_connection(("127.0.0.1", cluster.port), 30, ("127.0.0.2", 0)) for _ in range(STRANGERS)]
    outcome, seconds = deposit()
    verdict(seconds < 6, f"behind {STRANGERS} silent connections, a call got `{outcome}` after {seconds:.1f} s")
