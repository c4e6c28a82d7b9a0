"""H2: two workers of four, one after the other, can write only small objects to the store. Commits must resume within 30 s."""
import resource
from by_hand import *

signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
with Nodes(LARKSPUR, {"EPOCHWRIGHT_MEMORY_LIMIT": "512"}) as c:
    def write(count):
        lines = [dict(id=uuid.uuid4().hex, entity="wallet", key=uuid.uuid4().hex, function="set_profile", args={"profile": "p" * 200_000}) for _ in range(count)]
        return any(it["outcome"] == "committed" for it in c.batch(lines))

    forbid_large_files = lambda name: resource.prlimit(c.nodes[name]["pid"], resource.RLIMIT_FSIZE, (50_000, 50_000))
    c.begin(4, "--partitions", "16")
    c.replace({"worker-2": subprocess.DEVNULL, "worker-3": subprocess.DEVNULL})
    client = Client(c)
    forbid_large_files("worker-3")
    write(40)
    time.sleep(6)
    forbid_large_files("worker-2")
    write(40)
    until(lambda: (found := c.members()) and "worker-3" not in found, "the first worker was not evicted")
    kill(c.nodes["worker-3"]["pid"])
    say("the first is evicted, and", c.members(), "are left")
    # Calls go on until the limit on unsaved writes is reached.
    rounds = next((n for n in range(50) if not write(40)), 50)
    say(f"wrote {rounds * 8} MB")
    pause = client.longest_pause(5)
    verdict(pause <= 30, f"no commit for {pause:.0f} s, and the workers are {c.members()}")
