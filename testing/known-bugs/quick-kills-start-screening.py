"""Workers that are killed from outside, one after another, must not make the cluster screen its harmless input."""
from by_hand import *

with Nodes(LARKSPUR) as c:
    c.begin(9, "--partitions", "16")
    until(lambda: len(c.members()) == 9, "the workers did not join")
    for name in c.members()[1:]:
        kill(c.nodes[name]["pid"])
        until(lambda: name not in (c.members() or [name]), "the worker was not evicted")
        reply = c.insist("wallet", "w", "deposit", {"amount": 1})
        reply["outcome"] == "committed" or could_not_run(reply)
    lines, _ = c.grep("input is screened")
    verdict(not lines, f"after eight kills, workers logged `input is screened` {lines} times")
