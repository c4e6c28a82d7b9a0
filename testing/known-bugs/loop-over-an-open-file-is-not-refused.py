"""W5: a function reads the next line of a file that is already open and buffered. A replay would get another, so the call must abort."""
from rig import *

SOURCE = """
from epochwright import Entity

FILE = open(__file__, "rb")
FILE.readline()

class Till(Entity):
    def line(self) -> str:
        for line in FILE:
            return line.decode()
        return ""
"""

with tempfile.TemporaryDirectory() as code:
    with open(f"{code}/app.py", "w") as file:
        file.write(SOURCE)
    with Cluster(python_app(f"{code}/app.py")) as c:
        c.start(1, "--partitions", "4") or could_not_run("the cluster did not start")
        outcome = c.insist("till", "a", "line")["outcome"]
        outcome != "retry" or could_not_run("the call got no answer")
        verdict(outcome == "aborted", f"the call has {outcome}")
