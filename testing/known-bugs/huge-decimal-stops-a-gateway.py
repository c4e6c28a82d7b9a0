"""V10: a check turns a text into a `Decimal` of ten million digits, and that into an `int`, which no signal stops. Other calls must go on."""
from rig import *

SOURCE = """
from decimal import Decimal
from epochwright import Entity, Value

class Money(Value):
    cents: str

    def __post_init__(self):
        if Decimal(self.cents) != int(Decimal(self.cents)):
            raise ValueError("not whole cents")

class Till(Entity):
    def pay(self, money: Money) -> None: ...
    def ping(self) -> None: ...
"""

with tempfile.TemporaryDirectory() as code:
    with open(f"{code}/app.py", "w") as file:
        file.write(SOURCE)
    with Cluster(python_app(f"{code}/app.py")) as c:
        c.start(1, "--partitions", "4", "--gateways", "1") or could_not_run("the cluster did not start")
        c.insist("till", "a", "pay", {"money": {"cents": "1e9999999"}}, patience=1)
        outcome = c.insist("till", "a", "ping", patience=10)["outcome"]
        verdict(outcome == "committed", f"another call has {outcome}")
