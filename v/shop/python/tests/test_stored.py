"""What commits reads back as it was written, and reading a field does not write it."""

import collections
import contextlib
import dataclasses
import enum
import functools
import io
import random
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple, TypedDict
from uuid import UUID
from zoneinfo import ZoneInfo

import msgspec
import pytest

from cluster import run, up
from epochwright import Aborted, Client, Entity, SortedMap, Value, read_only
from epochwright.testing import Kit

TOKYO = timezone(timedelta(hours=9))
NIGHT = datetime(2027, 3, 1, 0, 30)


class Entry(Value):
    amount: int


class Refund(Entry):
    reason: str = ""


class Status(enum.StrEnum):
    PAID = "paid"


class Point(NamedTuple):
    x: int


class Options(TypedDict):
    size: int


@dataclasses.dataclass
class Lot:
    quantity: int
    remaining: int = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        self.remaining = self.quantity


@dataclasses.dataclass
class Box:
    size: int

    def __post_init__(self) -> None:
        self.unstored = 0
        self.itself = self

    @functools.cached_property
    def volume(self) -> int:
        return self.size**3


def thing(hint: Any, default: Any, *steps: Callable[[Any], object]) -> Any:
    """An entity with the field `x`, whose functions run one of the steps."""

    def call(self: Any, step: int) -> str:
        return repr(steps[step](self))

    def read(self: Any, step: int) -> str:
        return repr(steps[step](self))

    members = {"__annotations__": {"x": hint}, "x": default, "call": call, "read": read_only(read)}
    metaclass: Any = type(Entity)
    entity = metaclass("Thing", (Entity,), members)
    return Kit(entity, workers=1, compare_processes=False).entity(entity, "a")


def assign(value: Any) -> Callable[[Any], None]:
    return lambda self: setattr(self, "x", value)


def get(self: Any) -> Any:
    return self.x


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (list[Entry], [Refund(5, "cancelled")]),
        (frozenset[str], {"ada"}),
        (tuple[int, ...], [1]),
        (dict[str, int], collections.Counter("a")),
        (str, Status.PAID),
        (Point, (1,)),
        (Options, {"size": 1, "colour": 2}),
        (float, 2**53 + 1),
        (Decimal, 0.1),
        (dict[str, Any], {"a": Decimal(1)}),
        (list[Any], [NIGHT.replace(tzinfo=TOKYO)]),
        (datetime, NIGHT.replace(tzinfo=ZoneInfo("Europe/London"))),
        (time, time(9, tzinfo=ZoneInfo("Europe/London"))),
    ],
    ids=str,
)
def test_a_value_that_would_read_back_as_another_is_refused(hint: Any, value: Any) -> None:
    with pytest.raises(Aborted, match="bad_field"):
        thing(hint | None, None, assign(value)).call(0)
    with pytest.raises(TypeError, match="cannot be stored"):
        thing(hint, value)


@pytest.mark.parametrize(("hint", "member"), [(Lot, "remaining"), (Box, "unstored")])
def test_a_change_that_decoding_would_undo_aborts(hint: Any, member: str) -> None:
    def change(self: Any) -> None:
        setattr(self.x[0], member, 3)

    entity = thing(list[hint], [], assign([hint(5)]), change)
    entity.call(0)
    with pytest.raises(Aborted, match=f"bad_field.*`{hint.__name__}` would not read back"):
        entity.call(1)


@dataclasses.dataclass
class Deck:
    size: int

    def __post_init__(self) -> None:
        self.dice = random.Random(self.size)
        self.cards = iter(range(self.size))
        self.notes = io.StringIO()
        self.on_change = self.__post_init__


@pytest.mark.parametrize("change", ["dice.random()", "cards.__next__()", "notes.write('a')"])
def test_so_does_a_change_to_state_that_is_kept_in_c(change: str) -> None:
    entity = thing(list[Deck], [], assign([Deck(5)]), get, lambda self: eval(f"self.x[0].{change}"))
    entity.call(0)
    entity.read(1)
    with pytest.raises(Aborted, match="bad_field.*would not read back"):
        entity.call(2)


def test_a_change_in_place_that_keeps_the_encoding_is_checked_too() -> None:
    def change(self: Any) -> None:
        self.x[0] = (1,)

    entity = thing(list[list[int]], [], assign([[1]]), change)
    entity.call(0)
    with pytest.raises(Aborted, match="a `tuple` would read back as a `list`"):
        entity.call(1)


def test_a_change_to_an_equal_value_is_stored() -> None:
    def change(self: Any) -> None:
        self.x[:] = [1, NIGHT.replace(tzinfo=UTC).astimezone(TOKYO)]

    entity = thing(
        list[int | float | datetime], [], assign([1.0, NIGHT.replace(tzinfo=UTC)]), change, get
    )
    entity.call(0)
    entity.call(1)
    assert entity.read(2) == repr([1, NIGHT.replace(hour=9, tzinfo=TOKYO)])


def test_a_datetime_keeps_its_offset() -> None:
    night = NIGHT.replace(tzinfo=TOKYO)
    field = thing(datetime | None, None, assign(night), get)
    entries = thing(
        SortedMap[int, datetime],
        SortedMap(),
        lambda self: self.x.__setitem__(1, night),
        lambda self: self.x[1],
    )
    for entity in (field, entries, thing(datetime, night, get, get)):
        entity.call(0)
        assert entity.read(1) == repr(night)


@pytest.mark.parametrize(
    ("hint", "value"), [(list[float], [1]), (list[Decimal], [0]), (list[Box], [Box(2)])], ids=str
)
def test_reading_a_field_does_not_write_it(hint: Any, value: Any) -> None:
    def look(self: Any) -> None:
        getattr(self.x[0], "volume", None)

    entity = thing(hint, value, look, assign(value))
    entity.read(0)
    entity.call(1)
    entity.read(0)


def test_nor_does_reading_a_record_that_has_gained_a_member(tmp_path: Path) -> None:
    source = """
from epochwright import Entity, Value
class Line(Value): item: str{}
class Cart(Entity):
    lines: list[Line] = []
    def add(self) -> None: self.lines.append(Line("tea"))
    def count(self) -> int: return len(self.lines)
"""
    (old := tmp_path / "old.py").write_text(source.format(""))
    (new := tmp_path / "new.py").write_text(source.format("; note: str = ''"))
    with up(old, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        client.entity("cart", "a").add()
        assert run("upgrade", new, "--dir", cluster.folder).returncode == 0
        assert client.read("cart", "a").count() == 1


#: For each type: values that fit it, and values that an encoder takes for it but that may not.
LEAVES: list[tuple[Any, list[Any], list[Any]]] = [
    (int, [0, -1, 2**63], [True, 1.0, 2**64]),
    (str, ["", "é"], [Status.PAID, UUID(int=1), Decimal(1)]),
    (bytes, [b"", b"\xff"], [bytearray(b"a")]),
    (bool, [False, True], [1]),
    (float, [-0.0, 0.1, float("inf"), float("nan")], [2**53 + 1]),
    (Decimal, [Decimal("1.50"), Decimal("-0")], [0.1, "1.5", Decimal("NaN")]),
    (date, [date.min, date.max], ["2027-03-01"]),
    (timedelta, [timedelta(-1, 0, 1), timedelta(999)], ["P1D"]),
    (UUID, [UUID(int=7)], [str(UUID(int=7))]),
    (Status, [Status.PAID], ["paid"]),
    (Entry, [Entry(1)], [Refund(1, "late")]),
    (time, [time(1), time(1, tzinfo=TOKYO)], [time(1, tzinfo=ZoneInfo("Asia/Tokyo"))]),
    (
        datetime,
        [NIGHT.replace(tzinfo=zone) for zone in (None, UTC, TOKYO, timezone(-timedelta(hours=3)))],
        [
            NIGHT.replace(tzinfo=ZoneInfo("Asia/Tokyo")),
            NIGHT.replace(tzinfo=timezone(timedelta(seconds=61))),
            NIGHT.replace(fold=1),
        ],
    ),
]
#: Makes a value. It is told how likely each part is not to fit.
Maker = Callable[[float], Any]


def draw_type(rng: random.Random, depth: int, is_frozen: bool) -> tuple[Any, Maker]:
    def pick(risk: float, fitting: Any, other: Any) -> Any:
        return other if rng.random() < risk else fitting

    if depth == 0:
        leaf, good, bad = rng.choice(LEAVES)
        return leaf, lambda risk: rng.choice(pick(risk, good, bad))
    shapes = ["tuple", "frozenset", "value"] + ([] if is_frozen else ["list", "dict", "dataclass"])
    shape = rng.choice(shapes)
    part, make = draw_type(rng, rng.randrange(depth), is_frozen or shape == "frozenset")
    record: Any = msgspec.defstruct(
        "Record", [("part", part)], bases=(Value,), array_like=rng.random() < 0.5
    )
    if shape == "dataclass":
        record = dataclasses.make_dataclass("Record", [("part", part)], slots=rng.random() < 0.5)
    subclass = type("Subclass", (record,), {})

    def several(risk: float) -> list[Any]:
        return [make(risk) for _ in range(rng.randrange(3))]

    match shape:
        case "tuple":
            return tuple[part, ...], lambda risk: pick(risk, tuple, list)(several(risk))  # type: ignore[valid-type]
        case "list":
            return list[part], lambda risk: pick(risk, list, tuple)(several(risk))  # type: ignore[valid-type]
        case "frozenset":
            # One member at most, so that its `repr` has one order.
            return frozenset[record], lambda risk: pick(risk, frozenset, set)([record(make(0))])
        case "dict":
            key, make_key = draw_type(rng, rng.randrange(2), True)
            return dict[key, part], lambda risk: {make_key(0): it for it in several(risk)}  # type: ignore[valid-type]
    return record, lambda risk: pick(risk, record, subclass)(make(risk))


@pytest.mark.parametrize("in_map", [False, True])
def test_generated_values_read_back_or_abort(in_map: bool) -> None:
    def write(value: Any) -> Callable[[Any], None]:
        return (lambda self: self.x.__setitem__(0, value)) if in_map else assign([value])

    aborts = 0
    for seed in range(200):
        hint, make = draw_type(random.Random(seed), seed % 4, is_frozen=in_map)
        values = [make(risk) for risk in (0, 0, 0, 0.3, 0.3, 0.3)]
        field = (SortedMap[int, hint], SortedMap()) if in_map else (list[hint], [])  # type: ignore[valid-type]
        entity = thing(*field, *map(write, values), lambda self: self.x[0])
        for step, value in enumerate(values):
            aborts += 1
            with contextlib.suppress(Aborted) if step >= 3 else contextlib.nullcontext():
                entity.call(step)
                aborts, stored = aborts - 1, value
            assert entity.read(len(values)) == repr(stored), f"seed {seed}"
    assert aborts > 100
