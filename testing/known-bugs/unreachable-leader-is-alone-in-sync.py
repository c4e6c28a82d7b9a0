"""H30: in a Kafka without our watchdog, nobody can connect to one broker. Commits must resume within 30 s.

That fails if the broker drops its followers before the nodes elect one. It depends on the moment, so there are several cuts."""
import os, subprocess, sys, threading
from replicated import Replicated
from rig import *

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

def firewall(rule=""):
    table = f"flush ruleset\ntable inet cut {{ chain out {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

def deposit():
    return cluster.insist("wallet", uuid.uuid4().hex, "deposit", {"amount": 1}, patience=31)

def load():
    try:
        while True:
            deposit()
    except OSError:
        pass

with Replicated() as cluster:
    cluster.begin("--no-kafka-watchdog")
    for _ in range(8):
        threading.Thread(target=load, daemon=True).start()
    for cut in range(12):
        time.sleep(3)
        firewall(f"tcp dport {cluster.port + 2 + cut % 3 * 3} drop")
        time.sleep(1)
        began = time.time()
        deposit()
        took = time.time() - began
        firewall()
        if took > 30:
            break
    verdict(took <= 30, f"in cut {cut + 1}, a call waited for {took:.0f} s")
