"""The `export` command, on a running Python application."""

import bisect
import contextlib
import functools
import json
import subprocess
from pathlib import Path

from cluster import run, up
from epochwright import Aborted, Client

SOURCE = """
from datetime import UTC, datetime
from msgspec import Raw, msgpack
from epochwright import Entity, SortedMap, Value, field

def to_cents(dollars: int) -> int:
    return dollars * 100

class Place(Value):
    row: int = 7

class Shelf(Entity):
    {price}
    place: Place = Place()
    since: datetime | None = None
    grid: dict[tuple[int, int], str] = dict()
    limits: dict[tuple[int, datetime], float] = dict()
    counts: dict[str | None, int] = dict()
    owners: dict[Place, str] = dict()
    mixed: dict[int | str, int] = dict()
    raw: Raw = Raw(msgpack.encode(53))
    best: float = float("-inf")
    books: SortedMap[tuple[str, int], bytes]

    def fill(self) -> None:
        self.price = 3
        self.owners[Place(1)] = "ada"
        self.mixed.update([(1, 1), ("1", 2)])
        self.counts.update([(None, 1), ("null", 2)])
        self.since = datetime(2030, 1, 2, tzinfo=UTC)
        self.grid[1, 2] = "long" * 100
        self.limits[1, self.since] = float("nan")
        self.books["b", 1] = b"one"
        self.books["a", 2] = b"two"
"""


def test_it_has_every_field_as_the_version_that_runs_it_reads_them(tmp_path: Path) -> None:
    def version(name: str, price: str) -> Path:
        (tmp_path / name).write_text(SOURCE.format(price=price))
        return tmp_path / name

    first = version("first.py", "price: int = 0")
    converted = version("converted.py", "price: int = field(0, convert=[to_cents])")
    with up(first, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        client.entity("shelf", "s").fill()

        def export(app: Path) -> subprocess.CompletedProcess[str]:
            return run("export", app, "--entity", "shelf", "--dir", cluster.folder)

        outputs, other = [export(first)], export(converted)
        run("upgrade", converted, "--dir", cluster.folder).check_returncode()
        outputs.append(export(converted))
    fields = {
        "place": {"row": 7},
        "since": "2030-01-02T00:00:00Z",
        "grid": {"[1,2]": "long" * 100},
        "limits": {'[1,"2030-01-02T00:00:00Z"]': "NaN"},
        "counts": {"null": 1, '"null"': 2},
        "owners": {'{"row":1}': "ada"},
        "mixed": {"1": 1, '"1"': 2},
        "raw": 53,
        "best": "-Infinity",
        "books": [[["a", 2], "dHdv"], [["b", 1], "b25l"]],
    }
    for output, price in zip(outputs, [3, 300], strict=True):
        entity, last = map(json.loads, output.stdout.splitlines())
        assert entity == {"key": "s", "fields": {"price": price, **fields}}
        assert list(last) == ["position"]
    assert other.returncode != 0 and "the version that the workers run" in other.stderr


AWKWARD = """
from dataclasses import dataclass
from datetime import timedelta
from typing import Any
from msgspec import Raw
from epochwright import Entity, SortedMap, Value

@dataclass
class Link:
    next: "Link | None" = None
    best: float = float("inf")
    {added}

class Knot(Value):
    next: "Knot | None" = None
    {added}

def nested(wrap: Any, depth: int) -> Any:
    value = None
    for _ in range(depth):
        value = wrap(value)
    return value

class Chain(Entity):
    link: Link | None = None
    untyped: Any = None
    knots: SortedMap[int, Knot]
    raw: Raw = Raw(b"\\xc0")

    def in_field(self, depth: int) -> None:
        self.link = nested(Link, depth)
        self.raw = Raw(b"\\x81\\x80\\x01")

    def in_any(self, depth: int) -> None:
        self.untyped = nested(lambda it: dict([(None, it)]), depth)

    def in_entry(self, depth: int) -> None:
        self.knots[0] = nested(Knot, depth)

    def in_timer(self, depth: int) -> None:
        self.after(timedelta(days=1), name="only").wake(nested(Knot, depth), 10**400)

    def wake(self, knot: Knot, count: int) -> None:
        pass
"""


def test_the_deepest_value_that_commits_is_exported_and_upgraded(tmp_path: Path) -> None:
    old, new, folder = tmp_path / "old/app.py", tmp_path / "new/app.py", tmp_path / "data"
    for app, added in ((old, ""), (new, "added: int = 0")):
        app.parent.mkdir()
        app.write_text(AWKWARD.format(added=added))

    with up(old, folder) as cluster, Client(cluster.gateways) as client:

        def is_refused(function: str, depth: int) -> bool:
            with contextlib.suppress(Aborted):
                getattr(client.entity("chain", "a"), function)(depth=depth)
                return False
            return True

        deepest = {
            name: bisect.bisect(range(1, 6000), False, key=functools.partial(is_refused, name))
            for name in ("in_field", "in_any", "in_entry", "in_timer")
        }
        assert min(deepest.values()) > 900, deepest
        exported = run("export", old, "--dir", folder, "--entity", "chain", "--timers")
        assert exported.returncode == 0, exported.stderr
        assert exported.stdout.count('"Infinity"') == deepest["in_field"]
        assert exported.stdout.count('{"null":') == deepest.pop("in_any")
        assert exported.stdout.count('{"next":') == sum(deepest.values())
        assert '"raw":"gYAB"' in exported.stdout
        upgraded = run("upgrade", new, "--dir", folder)
        assert upgraded.returncode == 0, upgraded.stderr
