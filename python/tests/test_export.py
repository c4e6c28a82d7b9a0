"""The `export` command, on a running Python application."""

import json
from pathlib import Path

import msgspec

from cluster import run, up
from epochwright import Client
from epochwright._json import for_export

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
    renamed = version("renamed.py", "cost: int = 0")
    with up(first, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        client.entity("shelf", "s").fill()
        outputs = [
            run("export", app, "--entity", "shelf", "--dir", cluster.folder)
            for app in (first, converted, renamed)
        ]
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
    for output, price in zip(outputs, [3, 300], strict=False):
        entity, last = map(json.loads, output.stdout.splitlines())
        assert entity == {"key": "s", "fields": {"price": price, **fields}}
        assert list(last) == ["position"]
    assert outputs[2].returncode != 0
    assert "`price` would be lost" in outputs[2].stderr


class Link(msgspec.Struct):
    next: object


def test_a_deeply_nested_value_is_exported() -> None:
    value: object = None
    for _ in range(600):
        value = Link(value)
    assert for_export(value) == b'{"next":' * 600 + b"null" + b"}" * 600
