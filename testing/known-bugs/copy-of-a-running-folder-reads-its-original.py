"""W150: a snapshot of a running cluster's folder is started beside it. The copy should never answer with what only the original has."""
from concurrent.futures import ThreadPoolExecutor
from rig import *

with Cluster(LARKSPUR) as original, Cluster(LARKSPUR) as copy, ThreadPoolExecutor() as pool:
    copy.port = original.port + 120
    original.start(2, "--partitions", "16", "--gateways", "1") or could_not_run("the cluster did not start")
    original.insist("wallet", "ada", "deposit", {"amount": 1})
    processes = [original.up.pid, *original.children()]
    for pid in processes:
        kill(pid, signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", f"{original.dir}/.", copy.dir], check=False)
    for pid in processes:
        kill(pid, signal.SIGCONT)
    original.insist("wallet", "ada", "deposit", {"amount": 1000})

    starting, balances = pool.submit(copy.start, 2, "--gateways", "1"), set()
    while not starting.done():
        reply = json.loads(copy.http("POST", "/v1/read/wallet/ada/get", "{}")[1])
        if "result" in reply:
            balances.add(reply["result"]["balance"])
        time.sleep(0.02)
    starting.result() or could_not_run("the copy did not start")
    verdict(balances <= {1}, f"the copy answered with the balances {balances}")
