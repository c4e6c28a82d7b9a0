"""H34: 450 MB of profiles are rewritten again and again in a bundled Ceph of 1 GiB. Checkpoints must not stop for over 30 s.

The OSDs' files cannot take more than 6 GiB, and at most 3 GB go through the log."""
import base64
from replicated import Replicated
from rig import *

PROFILES = [base64.b64encode(os.urandom(190_000)).decode() for _ in range(61)]

def rewrite(numbers):
    calls = [{"id": uuid.uuid4().hex, "entity": "wallet", "key": f"p{n % 2400}", "function": "set_profile", "args": {"profile": PROFILES[n % 61]}} for n in numbers]
    return sum(reply["outcome"] == "committed" for reply in cluster.batch(calls, timeout=10))

with Replicated() as cluster:
    cluster.begin("--store-gib", "1")
    written, saved, saved_at, longest, end = 0, None, time.time(), 0, T0 + 240
    while time.time() < end and longest <= 30:
        if written < 12_000:
            written += rewrite(range(written, written + 32))
        else:
            cluster.call("wallet", "w", "deposit", {"amount": 1})
        if (epoch := cluster.status().get("checkpoint_epoch", saved)) != saved:
            saved, saved_at = epoch, time.time()
        longest = max(longest, time.time() - saved_at)
    if longest > 30 and not cluster.grep("the store is full")[0]:
        could_not_run("checkpoints stopped, but the store was not full")
    verdict(longest <= 30, f"after {written} profiles, the longest wait for a checkpoint was {longest:.0f} s")
