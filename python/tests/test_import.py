"""The `import` command, on a running Python application."""

import contextlib
import json
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster import TIMEOUT, run, up
from epochwright import Client

SOURCE = """
from decimal import Decimal
from epochwright import Entity

class Book(Entity):
    lines: list[str] = list()

    def pay(self, amount: {amount}, note: str = "", ref: str = "") -> None:
        self.lines.append(f"{{amount}}|{{note}}|{{ref}}")

    def tip(self, amount: float | str) -> None:
        self.lines.append(f"{{float(amount)}}")

    def get(self) -> list[str]:
        return self.lines
"""


def test_a_row_runs_once_however_it_is_spelled_or_typed(tmp_path: Path) -> None:
    app, older = tmp_path / "app.py", tmp_path / "older.py"
    app.write_text(SOURCE.format(amount="Decimal"))
    older.write_text(SOURCE.format(amount="int"))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:

        def load(job: str, text: str, *more: str, name: str = "a.csv", version: Path = app) -> str:
            (tmp_path / name).write_bytes(text.encode())
            options = ["--name", job, "--entity", "book", "--function", "pay", *more]
            done = run("import", version, tmp_path / name, "--dir", cluster.folder, *options)
            return done.stdout + done.stderr

        load("a", 'key,amount,note\nsaved,12.50,"a\nb"\nsaved,1,007\n')
        saved = load("a", 'note;amount;key\r\n"a\r\nb";12.5;saved\r\n7;1;saved\r\n;2;saved\r\n')
        load("b", "key,amount\nupgraded,5\n", version=older)
        load("b", "key,amount\nupgraded,5\n")
        load("c", "key,amount,note\nalike,1,01\nalike,1,1\n")
        load("c", "key,amount,note\nalike,1,001\nalike,1,01\nalike,1,1\n")
        load("d", "key;amount\ndoubtful;1.000\n")
        load("e", 'key,amount,note\nstray,1,"5 inch\nstray,2,\nstray,3,"x"\n')
        load("f", '{"key": "own", "amount": "1", "ref": "r1"}', "--id", "ref", name="a.ndjson")
        # The gateway refuses the first row, which is then fixed.
        rows = '{"key": "fixed", "amount": "1", "note": %s}\n{"key": "fixed", "amount": "1"}'
        load("g", rows % "null", name="a.ndjson")
        load("g", rows % '"x"', name="a.ndjson")
        # A row is inserted, and the IDs, which are arguments too, are numbered again.
        for key, amount in [("moved", "5"), ("pushed", "$5")]:
            load(key, f"ref,key,amount\n1,{key},30\n", "--id", "ref")
            load(key, f"ref,key,amount\n1,{key},{amount}\n2,{key},30\n", "--id", "ref")
        expected = {
            "moved": ["30||1"],
            "pushed": ["30||1"],
            "saved": ["12.50|a\nb|", "1|007|", "2||"],
            "upgraded": ["5||"],
            "alike": ["1|01|", "1|1|", "1|001|"],
            "fixed": ["1||", "1|x|"],
            "doubtful": [],
            "stray": [],
            "own": ["1||r1"],
        }
        found = {key: client.entity("book", key).get() for key in expected}
    assert found == expected
    assert "2 refused" in saved and "id_reused" in saved


def test_a_doubtful_number_is_refused_although_text_would_do(tmp_path: Path) -> None:
    app, file = tmp_path / "app.py", tmp_path / "a.csv"
    app.write_text(SOURCE.format(amount="int"))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        options = ["--dir", cluster.folder, "--name", "a", "--entity", "book", "--function", "tip"]
        for rows in ["key,amount\na,2.125\n", "key;amount\na;2.125\na;1.234\na;1.5\n"]:
            file.write_text(rows)
            done = run("import", app, file, *map(str, options))
        assert client.entity("book", "a").get() == ["2.125", "1.5"]
    assert "1 refused" in done.stdout and "line 3" in done.stderr


def test_a_row_that_has_lost_its_id_to_another_does_not_run_again(tmp_path: Path) -> None:
    app, file = tmp_path / "app.py", tmp_path / "a.ndjson"
    app.write_text(SOURCE.format(amount="int"))
    call = {"entity": "book", "function": "pay", "args": {"amount": 5}}
    first = [{"key": "ada", "id": "1"}, {"key": "bo", "id": "2"}]
    second = [{"key": "cy", "id": "1"}, {"key": "ada", "id": "2"}, {"key": "bo"}]
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for rows in first, second:
            file.write_text("\n".join(json.dumps(call | it) for it in rows))
            done = run("import", app, file, "--dir", cluster.folder, "--name", "a")
        assert client.entity("book", "bo").get() == ["5||"]
    assert "3 refused" in done.stdout


@contextlib.contextmanager
def holding_rows(gateway: str, is_held: threading.Event, may_go: threading.Event) -> Iterator[str]:
    """A proxy that lets an import make its plan, and then holds its calls."""

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if b'"pay"' in body:
                is_held.set()
                may_go.wait(TIMEOUT)
            with urllib.request.urlopen(gateway + self.path, body or None, TIMEOUT) as reply:
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(reply.read())

        do_GET = do_POST

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_nor_does_one_that_is_renumbered_while_another_run_has_yet_to_send_it(
    tmp_path: Path,
) -> None:
    (app := tmp_path / "app.py").write_text(SOURCE.format(amount="int"))
    options = ["--name", "a", "--entity", "book", "--function", "pay", "--id", "no"]
    with (
        up(app, tmp_path / "data") as cluster,
        Client(cluster.gateways) as client,
        contextlib.ExitStack() as proxies,
        ThreadPoolExecutor() as pool,
    ):
        runs = []
        for number, rows in enumerate(["1,ada,30\n", "1,ada,5\n2,ada,30\n"]):
            (file := tmp_path / f"{number}.csv").write_text("no,key,amount\n" + rows)
            is_held, may_go = threading.Event(), threading.Event()
            url = proxies.enter_context(holding_rows(cluster.gateways[0], is_held, may_go))
            ended = pool.submit(run, "import", app, file, "--gateways", url, *options)
            assert is_held.wait(TIMEOUT)
            runs.append((may_go, ended))
        for may_go, ended in runs:
            may_go.set()
            ended.result()
        assert client.entity("book", "ada").get() == ["5||", "30||"]
