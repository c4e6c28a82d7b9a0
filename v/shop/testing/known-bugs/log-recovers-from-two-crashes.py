"""U11: commits must resume after each of two crashes that leave one log replica with a flipped bit.

After the first crash the replicas return together. Before the second, one was already down. It returns with the damaged
one, and the only good one 25 s later. The argument names the file to damage. This passes, so bugs.py does not list it."""
import sys, threading, time
from replicated import Replicated
from rig import could_not_run, say, verdict

FILE = sys.argv[1] if sys.argv[1:] else "identity"
committed = {}

def deposit(cluster, name, stop):
    number = 0
    while not stop.is_set():
        number += 1
        reply = cluster.call("wallet", name, "deposit", {"amount": 1}, f"{name}-{number}")
        if reply["outcome"] == "committed":
            committed[name, reply["id"]] = reply

with Replicated() as cluster:
    cluster.begin()
    logs, ours = cluster.named("log"), cluster.named("worker", "coordinator", "gateway")
    for crash in (0, 1):
        victim, second, third = (logs[(2 - crash + step) % 3] for step in range(3))
        stop, known = threading.Event(), len(committed)
        clients = [threading.Thread(target=deposit, args=(cluster, f"w{crash}{it}", stop), daemon=True) for it in range(8)]
        for client in clients:
            client.start()
        time.sleep(6)
        if crash:
            cluster.kill(second)
            cluster.insist("wallet", "probe", "get")
            time.sleep(3)
        cluster.kill(*logs, *ours)
        stop.set()
        for client in clients:
            client.join()
        if len(committed) == known:
            could_not_run("nothing committed")
        with open(f"{cluster.nodes[victim]['data_dir']}/{FILE}", "r+b") as file:
            contents = file.read().rstrip(b"\0")
            file.seek(len(contents) - 1)
            file.write(bytes([contents[-1] ^ 0x20]))
        cluster.revive(victim)
        time.sleep(4)
        cluster.revive(second)
        time.sleep(25 * crash)
        cluster.revive(third, *ours)
        back = time.time()
        if cluster.insist("wallet", "probe", "get", patience=45)["outcome"] != "committed":
            verdict(False, f"nothing commits after crash {crash + 1}: {cluster.grep('ERROR')}")
        say(f"crash {crash + 1}: a call committed {time.time() - back:.1f} s after all nodes were started")
        for (name, id), first in committed.items():
            if (again := cluster.insist("wallet", name, "deposit", {"amount": 1}, id)) != first:
                verdict(False, f"{first} became {again}")
    verdict(True, f"all {len(committed)} committed calls are there")
