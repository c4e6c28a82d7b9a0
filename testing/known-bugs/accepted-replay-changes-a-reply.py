"""K18: a reply is final. The cluster crashes, its build is lost, and another version takes over with `--accept-replay-through`."""
import pathlib
from rig import *

SOURCE = """from epochwright import Entity
class Till(Entity):
    total: int = 0
    def sell(self) -> int:
        self.total += {price}
        return self.total
"""

with tempfile.TemporaryDirectory() as folder, Cluster(python_app(app := pathlib.Path(folder, "app.py"))) as c:
    results = []
    for price in 5, 7:
        app.write_text(SOURCE.format(price=price))
        c.start(1, "--partitions", "4") or could_not_run("the cluster did not start")
        reply = c.insist("till", "t", "sell", id="sale")
        reply["outcome"] == "committed" or could_not_run(reply)
        results.append(reply["result"])
        c.crash()
        shutil.rmtree(f"{c.dir}/builds")
        c.env["EPOCHWRIGHT_ACCEPT_REPLAY_THROUGH"] = "1000000"
    verdict(results == [5, 5], f"one ID had the results {results}")
