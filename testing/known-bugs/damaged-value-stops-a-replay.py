"""H33: a call reads a large value from memory, all nodes crash, and one bit of that value flips in the store. Other calls must still commit."""
import os, secrets, time
from rig import *

with Cluster(LARKSPUR) as c:
    c.start(2, "--partitions", "4") or could_not_run("the cluster did not start")
    profile = secrets.token_hex(1000)
    epoch = c.insist("wallet", "ada", "set_profile", {"profile": profile})["position"][0]
    end = time.time() + 60
    while c.status().get("checkpoint_epoch", 0) < epoch:
        time.time() < end or could_not_run("no checkpoint came")
        time.sleep(0.05)
    c.insist("wallet", "ada", "get")["outcome"] == "committed" or could_not_run("the value was not read")
    c.crash()
    flips = 0
    for name in os.listdir(f"{c.dir}/store"):
        with open(f"{c.dir}/store/{name}", "r+b") as file:
            if (at := file.read().find(profile.encode())) >= 0:
                file.seek(at)
                flips += file.write(bytes([ord(profile[0]) ^ 1]))
    flips or could_not_run("the value is not in the store")
    c.start(2, wait=0)
    reply = c.insist("wallet", "bo", "deposit", {"amount": 1}, patience=30)
    verdict(reply["outcome"] == "committed", f"a deposit to another wallet got {reply['outcome']} after 30 s: {c.grep('cannot be read', 1)[1]}")
