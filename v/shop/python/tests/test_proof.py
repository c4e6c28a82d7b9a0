"""What is proved is never read back, so these tests do that in its place."""

import enum
import itertools
from datetime import UTC, datetime
from typing import Annotated, Any, Literal

import msgspec
import pytest
from msgspec import Meta

from epochwright import Value
from epochwright._proof import proof
from epochwright._stored import is_identical


class Tier(enum.Enum):
    GOLD = "gold"


class Level(enum.IntEnum):
    ONE = 1


class Shifted(enum.Enum):
    """A member is written with its new value, and looked up by its old one."""

    FIRST = 0
    SECOND = 1

    def __init__(self, value: int) -> None:
        self._value_ = value + 1


class Blank(enum.StrEnum):
    """A member is written as its text, which is not its value."""

    RED = "red"

    def __new__(cls, value: str) -> "Blank":
        member = str.__new__(cls)
        member._value_ = value
        return member


class Text(str):
    pass


class Seat(Value):
    row: int
    note: str | None = None


class Box(Seat):
    guests: int = 4


class Doubling(msgspec.Struct):
    row: int

    def __post_init__(self) -> None:
        self.row *= 2


class Open(msgspec.Struct, dict=True):
    row: int


class Renamed(Value, tag=True, array_like=True, rename="upper"):
    seats: tuple[Seat, ...]


class Link(Value):
    next: "Link | None"


def with_attribute() -> Any:
    record: Any = Open(1)
    record.extra = 2
    return record


PROVED: list[tuple[Any, Any]] = [
    (int, -(2**63)),
    (float, -0.0),
    (float, 1e16),
    (str, 'é"\0'),
    (bool, True),
    (datetime | None, None),
    (Tier, Tier.GOLD),
    (Level | None, Level.ONE),
    (list[int], [1]),
    (tuple[int, ...], (1,)),
    (tuple[int, str], (1, "a")),
    (dict[int, Seat], {2: Seat(1), 1: Seat(2, "aisle")}),
    (dict[str, float], {"1": 1.0}),
    (Seat, Seat(1)),
    (Renamed, Renamed((Seat(1),))),
    (Annotated[int, Meta(ge=2, le=3, description="a few")], 2),
    (Annotated[int, Meta(gt=2, lt=4)], 3),
    (Annotated[int, Meta(gt=3)] | None, 4),
    (Annotated[str, Meta(min_length=2, max_length=2)], "é😀"),
    (Annotated[list[int], Meta(min_length=2)], [1, 2]),
    (Annotated[tuple[int, ...], Meta(max_length=0)], ()),
    (dict[Annotated[int, Meta(ge=2)], Seat], {2: Seat(1)}),
    (Literal["gold", 1], "gold"),
    (Literal["gold", 1, None], 1),
]
OTHER_HINTS: list[Any] = [
    *(Any, Shifted, Blank, Doubling, Open, Link, int | float, dict[bool, int], set[int]),
    Annotated[int, Meta(multiple_of=2)],
    Annotated[float, Meta(gt=0)],
    Annotated[str, Meta(max_length=1)],
    Annotated[tuple[int, ...], Meta(min_length=2)],
    Annotated[dict[str, float], Meta(max_length=0)],
    dict[Annotated[str, Meta(pattern="a")], float],
]
OTHER_VALUES: list[Any] = [
    *(1, 2**64, float("nan"), "gold", "\ud800", Text("a"), datetime(2030, 1, 1, tzinfo=UTC)),
    *([True], [1.0], (1, "a", 2), {1}, {True: 1}, {"1": 1}, {"1": Seat(1)}, {"row": 1}),
    *(Box(1), Seat(True), Renamed((Box(1),)), Doubling(1), with_attribute(), Link(Link(None))),
    *Shifted,
    *Blank,
]


@pytest.mark.parametrize("form", [msgspec.json, msgspec.msgpack])
def test_whatever_is_proved_reads_back_as_it_was(form: Any) -> None:
    for hint, value in PROVED:
        assert proof(hint, form.encode, has_checks=False).encode(value), hint
        assert proof(hint, form.encode, has_checks=True).encode(value) is None
    hints, values = zip(*PROVED, strict=True)
    for hint, value in itertools.product((*hints, *OTHER_HINTS), (*values, *OTHER_VALUES)):
        if encoded := proof(hint, form.encode, has_checks=False).encode(value):
            assert is_identical(value, form.decode(encoded, type=hint)), (hint, value)
