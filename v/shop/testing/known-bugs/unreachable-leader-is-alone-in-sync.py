"""H30: on Kafka, nobody can connect to one broker. Commits must resume within 30 s.

That fails if the broker drops its followers before the nodes elect one. So the nodes are paused for the first seconds of the cut.
It also takes a record that no follower has confirmed, so the other brokers are paused just before."""
import os, signal, subprocess, sys, threading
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

def send(number, pids):
    for pid in pids:
        os.kill(pid, number)

with Replicated() as cluster:
    cluster.begin("--on-kafka")
    for _ in range(8):
        threading.Thread(target=load, daemon=True).start()
    ours = cluster.pids(*cluster.named("worker", "coordinator", "gateway"))
    for broker in range(3):
        others = cluster.pids(*(f"log-{other}" for other in range(3) if other != broker))
        time.sleep(3)
        send(signal.SIGSTOP, others)
        time.sleep(0.2)
        send(signal.SIGSTOP, ours)
        firewall(f"tcp dport {cluster.port + 2 + broker * 3} drop")
        send(signal.SIGCONT, others)
        time.sleep(4)
        send(signal.SIGCONT, ours)
        began = time.time()
        deposit()
        took = time.time() - began
        firewall()
        if took > 30:
            break
    verdict(took <= 30, f"while broker {broker} was cut off, a call waited for {took:.0f} s")
