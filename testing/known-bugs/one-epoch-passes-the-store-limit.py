"""H34: batches of tiny calls each rewrite all live data, which is 30% of --store-limit. The store must stay within that limit."""
from rig import *

LIMIT_MIB, KEYS = 128, 40
APP = """
import hashlib
from epochwright import Entity

class Page(Entity):
    text: bytes = b""

    def rewrite(self, seed: str) -> None:
        self.text = hashlib.shake_128(self.text[:16] + seed.encode()).digest(1_000_000)
"""

def rewrite(key):
    id = uuid.uuid4().hex
    return {"id": id, "entity": "page", "key": str(key), "function": "rewrite", "args": {"seed": id}}

with tempfile.TemporaryDirectory() as folder:
    open(f"{folder}/app.py", "w").write(APP)
    with Cluster(python_app(f"{folder}/app.py"), {"EPOCHWRIGHT_STORE_LIMIT": str(LIMIT_MIB)}) as cluster:
        if not cluster.start(2):
            could_not_run("the cluster did not start")
        most, end = 0, time.time() + 40
        while time.time() < end and most <= LIMIT_MIB:
            cluster.batch([rewrite(n % KEYS) for n in range(1000)], timeout=3)
            most = max(most, int(subprocess.run(["du", "-sm", f"{cluster.dir}/store"], capture_output=True).stdout.split()[0]))
        verdict(most <= LIMIT_MIB, f"the store held up to {most} of {LIMIT_MIB} MiB")
