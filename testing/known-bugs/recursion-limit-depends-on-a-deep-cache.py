#!/usr/bin/env python3
"""Two identical calls on identical state must have the same outcome, also if a function remembers its results in a global variable."""
import tempfile

from rig import Cluster, could_not_run, python_app, say, verdict

SOURCE = """
from epochwright import Entity

TOTALS = {0: 0}

def total(n):
    if n not in TOTALS:
        TOTALS[n] = n + total(n - 1)
    return TOTALS[n]

class Sums(Entity):
    def total(self, n: int) -> int:
        return total(n)
"""

with tempfile.TemporaryDirectory() as code:
    with open(f"{code}/app.py", "w") as file:
        file.write(SOURCE)
    with Cluster(python_app(f"{code}/app.py")) as cluster:
        if not cluster.start(1, "--partitions", "8", "--gateways", "1", "--memory-reserve", "0"):
            could_not_run("the cluster did not start")
        steps = [3000, *range(300, 3000, 300), 3000]
        outcomes = [cluster.insist("sums", "a", "total", {"n": n})["outcome"] for n in steps]
        say(list(zip(steps, outcomes)))
        verdict(outcomes[0] == outcomes[-1], f"total(3000) was {outcomes[0]} at first, and {outcomes[-1]} after smaller sums")
