"""L6: an upgrade renumbers an enum, and the last checkpoint has no shapes. It must be refused, or keep the value.

The old version records no shapes, and so writes the checkpoints that earlier builds wrote."""
from rig import *

SOURCE = """
from enum import Enum
from epochwright import Entity

State = Enum("State", "{}")

class Order(Entity):
    state: State = State.NEW

    def pay(self) -> None:
        self.state = State.PAID

    def show(self) -> str:
        return self.state.name
"""

with tempfile.TemporaryDirectory() as code:
    with open(f"{code}/old.py", "w") as file:
        file.write(SOURCE.format("NEW PAID") + "\nimport epochwright._schema\nepochwright._schema.shapes = lambda *_: ['']\n")
    with open(f"{code}/new.py", "w") as file:
        file.write(SOURCE.format("NEW CANCELLED PAID"))
    with Cluster(python_app(f"{code}/old.py")) as c:
        c.start(1, "--partitions", "4") or could_not_run("the cluster did not start")
        c.insist("order", "a", "pay")["outcome"] == "committed" or could_not_run("the call did not commit")
        upgrade = subprocess.run([*python_app(f"{code}/new.py"), "upgrade", "--dir", c.dir], capture_output=True, timeout=150)
        state = c.insist("order", "a", "show").get("result") or could_not_run("the value was not read")
        verdict(state == "PAID", f"`upgrade` ended with {upgrade.returncode}, and the paid order is {state}")
