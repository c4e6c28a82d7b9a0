"""Edits of an indexed conversion on a real cluster: python conversions.py FOLDER.

Whether or not an edit is accepted, the index must then agree with what functions read.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

FOLDER, PORT, COUNT = Path(sys.argv[1]), int(os.environ["PORT"]) + 500, 20000
APP = """
from epochwright import Entity, Index, field
def tidy(old: str) -> str:
    return {body}
class Fan(Entity):
    email: str = field("", convert=[{convert}])
    n: int = 0
    {index}
    def put(self, email: str) -> None:
        self.email = email
    def get(self) -> str:
        return self.email
"""


def version(
    name: str, body: str, convert: str = "tidy", index: str = 'by = Index("email", "n")'
) -> list[str]:
    (FOLDER / name).mkdir(parents=True, exist_ok=True)
    (app := FOLDER / name / "app.py").write_text(
        APP.format(body=body, convert=convert, index=index)
    )
    return [sys.executable, "-P", "-m", "epochwright", str(app)]


def command(what: str, program: list[str], word: str = "upgrade") -> None:
    ended = subprocess.run(
        [*program, word, "--dir", FOLDER / "data"], capture_output=True, text=True
    )
    print(what, "succeeds" if ended.returncode == 0 else ended.stderr.strip()[-210:-70], flush=True)


def send(requests: list[dict[str, object]]) -> list:
    results: dict[int, object] = {}
    turn = time.time()
    while len(results) < len(requests):
        lines = [
            json.dumps(it | {"id": f"{turn}:{at}"})
            for at, it in enumerate(requests)
            if at not in results
        ]
        try:
            for line in urllib.request.urlopen(
                f"http://127.0.0.1:{PORT}/v1/batch", "\n".join(lines[:3000]).encode()
            ):
                assert (reply := json.loads(line))["outcome"] in ("committed", "retry"), reply
                if "result" in reply:
                    results[int(reply["id"].split(":")[1])] = reply["result"]
        except OSError:
            time.sleep(0.2)
    return [results[at] for at in range(len(requests))]


def compare() -> None:
    found, page = {}, {"next": None}
    while not found or page["next"]:
        query = {"limit": 1000, "after": page["next"]}
        [page] = send(
            [{"entity": "$indexes", "key": "a", "function": "fan.by", "args": query, "read": True}]
        )
        found |= {it["key"]: it["values"][0] for it in page["entries"]}
    read = send(
        [{"entity": "fan", "key": str(it), "function": "get", "read": True} for it in range(COUNT)]
    )
    assert found == {str(at): it for at, it in enumerate(read)}
    print("  the index agrees", flush=True)


def up(program: list[str]) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [*program, "up", "--dir", FOLDER / "data", *f"--port {PORT} --workers 2".split()]
    )


first, tidy = version("first", "old", "", ""), version("tidy", "old.strip()")
# It differs for one entity, whose value and note are stored apart from its row.
edited = version("edited", "old.strip() + 'x' * (old.strip() == 'e7000')")
cluster = up(first)
try:
    values = [f"e{it}".ljust(3000 * (it % 100 == 0)) for it in range(COUNT)]
    send(
        [
            {"entity": "fan", "key": str(at), "function": "put", "args": {"email": it}}
            for at, it in enumerate(values)
        ]
    )
    command("the conversion", tidy)
    command("an edit during the build", edited)
    compare()
    command("the way back", tidy)
    command("a purge", tidy, "purge")
    command("an edit after it", edited)
    compare()
    send([{"entity": "$indexes", "key": "all", "function": "rebuild", "args": {"index": "fan.by"}}])
    command("an edit during a rebuild", edited)
    compare()
    command("an edit that drops the index", version("plain", "old.upper().strip()", index=""))
    command("its return", upper := version("upper", "old.upper().strip()"))
    time.sleep(15)
    command("its return, later", upper)
    compare()
    command("a rollback to the first body", tidy)
    compare()
    cluster.terminate()
    cluster.wait()
    cluster = up(edited)
    print("an edit while stopped ends with", cluster.wait(90))
finally:
    cluster.terminate()
    cluster.wait()
