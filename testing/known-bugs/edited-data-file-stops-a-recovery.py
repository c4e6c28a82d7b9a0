"""W5: the application reads a data file when it is imported. The file is edited, and all nodes crash. The cluster must recover."""
from rig import *

SOURCE = """
import pathlib
from epochwright import Entity

FEE = int(pathlib.Path(FILE).read_text())

class Till(Entity):
    total: int = 0

    def charge(self) -> int:
        self.total += FEE
        return self.total
"""

def write(path, text):
    with open(path, "w") as file:
        file.write(text)

with tempfile.TemporaryDirectory() as code:
    write(f"{code}/app.py", SOURCE.replace("FILE", repr(f"{code}/fee.txt")))
    write(f"{code}/fee.txt", "1")
    with Cluster(python_app(f"{code}/app.py")) as c:
        c.start(2) or could_not_run("the cluster did not start")
        for _ in range(20):
            c.insist("till", "a", "charge")["outcome"] == "committed" or could_not_run("a call did not commit")
        c.crash()
        write(f"{code}/fee.txt", "2")
        c.start(2, wait=0)
        reply = c.insist("till", "a", "charge")
        if reply["outcome"] == "retry" and not c.grep("came out differently")[0]:
            could_not_run("the cluster did not start again")
        verdict(reply.get("result") in (21, 22), f"the next call has {reply.get('result', reply['outcome'])}: {c.grep('came out differently', 1)[1]}")
