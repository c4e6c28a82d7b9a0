"""The `import` command, on a running Python application."""

from pathlib import Path

from cluster import run, up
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
