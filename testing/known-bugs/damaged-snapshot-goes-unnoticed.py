"""L8: bits flip in a stored snapshot while the cluster runs. If it still commits 20 s later, it must survive a crash."""
from rig import *

with Cluster(LARKSPUR) as c:
    c.start(1, "--partitions", "4") or could_not_run("the cluster did not start")
    key, end = uuid.uuid4().hex, time.time() + 60
    epoch = c.insist("wallet", key, "deposit", {"amount": 7})["position"][0]
    while (c.status().get("checkpoint_epoch") or 0) < epoch:
        time.time() < end or could_not_run("no checkpoint came")
        time.sleep(0.05)
    flips = 0
    for name in os.listdir(f"{c.dir}/store"):
        with open(f"{c.dir}/store/{name}", "r+b") as file:
            if (at := file.read().find(key.encode())) >= 0:
                file.seek(at)
                flips += file.write(bytes([ord(key[0]) ^ 1]))
    flips or could_not_run("the key is not in the store")
    time.sleep(20)
    if c.insist("wallet", "bo", "deposit", {"amount": 1}, patience=5)["outcome"] != "committed":
        verdict(True, "the cluster has stopped committing")
    c.crash()
    c.start(1, wait=0)
    reply = c.insist("wallet", key, "get")
    verdict(reply["outcome"] == "committed", f"it went on committing, and after a crash a read has {reply['outcome']}: {c.grep('fails its checksum', 1)[1]}")
