"""JSON on its way into a function and out of it."""

import enum
from collections import OrderedDict
from dataclasses import dataclass, field
from datetime import UTC, datetime, time, timedelta, timezone
from typing import Any, TypedDict
from zoneinfo import ZoneInfo

import msgspec
import pytest

from epochwright import Aborted, Entity, Value
from epochwright.testing import Kit


class Document(Entity):
    reads: int = 0

    def show(self, text: str) -> Any:
        self.reads += 1
        return [msgspec.Raw(text.encode("latin-1"))]

    def announce(self, text: str) -> None:
        self.emit("documents", msgspec.Raw(text.encode("latin-1")))


@pytest.mark.parametrize("text", ['{"a":', '1],"id":"pay","x":[1', '"\xff"', '"a\nb"'])
def test_raw_text_that_is_not_json_commits_nothing(text: str) -> None:
    document = Kit(Document).entity(Document, "a")
    assert document.show('{"a":\n1}') == [{"a": 1}]
    document.announce('{"a":\n1}')
    with pytest.raises(Aborted, match="unreadable_result"):
        document.show(text)
    with pytest.raises(Aborted, match="not JSON"):
        document.announce(text)


class Seat(Value):
    row: int


class Box(Seat):
    guests: int


class Card(Value, tag=True):
    number: int


class Cash(Value, tag=True):
    notes: int


class Order(Value):
    payment: Card | Cash


@dataclass
class Stock:
    left: int

    def __post_init__(self) -> None:
        assert self.left > 0


@dataclass
class Price:
    cents: int
    taxes: list[str] = field(default_factory=list)
    seat: Seat = field(default=Seat(1), compare=False)

    def __post_init__(self) -> None:
        self.cents *= 100
        self.taxes += self.taxes


class Size(TypedDict):
    width: int
    height: int


def reordered() -> dict[str, int]:
    counts = OrderedDict(a=1, b=2)
    counts.move_to_end("a")
    return counts


def nested(depth: int) -> list[Any]:
    tree: list[Any] = []
    for _ in range(depth):
        tree = [tree]
    return tree


PARIS = ZoneInfo("Europe/Paris")
#: The first values fit their parameters without a loss, and the others do not.
PASSED: dict[str, list[Any]] = {
    "number": [2**53, 2**53 + 1],
    "seats": [(Seat(1),), [Seat(1)], (Box(1, 2),), {Box(1, 2)}, "text"],
    "chosen": [frozenset([Seat(2), Seat(1)]), [Seat(1)], frozenset([Box(1, 2)])],
    "orders": [frozenset([Order(Card(1)), Order(Cash(2))])],
    "tree": [(nested(600),), ((),)],
    "price": [Price(0), Price(1), Price(0, ["vat"]), Price(0, seat=Box(1, 2))],
    "counts": [{"b": 2, "a": 1}, OrderedDict(b=2, a=1), reordered()],
    "size": [{"height": 2, "width": 1}],
    "opens": [time(9, tzinfo=UTC), time(9, tzinfo=PARIS)],
    "ends": [datetime(2027, 10, 31, 2, 30, fold=1, tzinfo=it) for it in (UTC, PARIS)],
    "anything": [{"1": [2]}, {"1": (2,)}, {1: 2}, {1: 2, "1": 3}],
    "time": [datetime(2030, 1, 1, tzinfo=timezone(timedelta(seconds=it))) for it in (60, 30)],
}


class Relay(Entity):
    def take(
        self,
        number: float = 0,
        seats: tuple[Seat, ...] = (),
        chosen: frozenset[Seat] = frozenset(),
        price: Price | None = None,
        counts: dict[str, int] | None = None,
        size: Size | None = None,
        opens: time | None = None,
        ends: datetime | None = None,
        time: datetime | None = None,
        anything: Any = None,
        orders: frozenset[Order] = frozenset(),
        tree: tuple[Any, ...] = (),
    ) -> None:
        pass

    def send(self, name: str, at: int, is_timer: bool) -> None:
        target = self.after(timedelta(days=1)) if is_timer else Relay("other")
        target.take(**{name: PASSED[name][at]})

    def give(self) -> Seat:
        return Box(1, 2)

    def describe(self) -> dict[str, Any]:
        return {"seat": Seat(1)}

    def quote(self) -> int:
        return len(Relay("other").describe())

    def sell_out(self) -> Stock:
        stock = Stock(1)
        stock.left = 0
        return stock

    def order_nothing(self) -> None:
        Relay("other").restock(self.sell_out())

    def restock(self, stock: Stock) -> None:
        pass

    def fetch(self) -> int:
        return Relay("other").give().row


@pytest.mark.parametrize("is_timer", [False, True])
def test_an_argument_arrives_whole_or_aborts(is_timer: bool) -> None:
    relay = Kit(Relay).entity(Relay, "a")
    for name, values in PASSED.items():
        relay.send(name, 0, is_timer)
        for at in range(1, len(values)):
            with pytest.raises(Aborted, match="unreadable_arguments"):
                relay.send(name, at, is_timer)


def test_a_result_that_would_lose_a_part_is_only_for_clients() -> None:
    relay = Kit(Relay).entity(Relay, "a")
    assert relay.give().row == 1
    with pytest.raises(Aborted, match="unreadable_result"):
        relay.fetch()


def test_a_result_that_would_become_plain_json_is_only_for_clients() -> None:
    relay = Kit(Relay).entity(Relay, "a")
    assert relay.describe() == {"seat": {"row": 1}}
    with pytest.raises(Aborted, match="unreadable_result"):
        relay.quote()


@pytest.mark.parametrize("text", ['"\\ud800"', "1e999", "[" * 20_000 + "]" * 20_000], ids=len)
def test_an_event_that_python_cannot_decode_does_not_block_the_next(text: str) -> None:
    kit = Kit(Document)
    for value in (text, '"next"'):
        kit.entity(Document, "a").announce(value)
    assert [it.value for it in kit.events("documents")] == [msgspec.Raw(text), "next"]


def test_a_value_that_its_class_refuses_reaches_no_client_and_no_function() -> None:
    relay = Kit(Relay).entity("relay", "a")
    with pytest.raises(Aborted, match="unreadable_result"):
        relay.sell_out()
    with pytest.raises(Aborted, match="unreadable_arguments"):
        relay.order_nothing()


class Rights(enum.IntFlag):
    READ = 1
    WRITE = 2


class Mask(enum.IntFlag):
    LOW = 1
    ALL = 0xFFFF_FFFF


class Mode(enum.Flag, boundary=enum.KEEP):
    ON = 1


class Lock(Entity):
    def set_up(self, masks: list[Mask], modes: list[Mode]) -> bool:
        return all(it == type(it)(it.value) for it in [*masks, *modes])

    def grant(self, rights: list[Rights]) -> list[bool]:
        return [it is Rights.READ | Rights.WRITE or it == Rights(it.value) for it in rights]


def test_a_client_cannot_fill_the_memory_with_unknown_flags() -> None:
    assert all(Kit(Lock).entity("lock", "a").grant(rights=[*range(-500, 500)]))
    assert len(Rights._value2member_map_) == 4


def test_nor_with_a_member_that_has_all_bits_or_a_plain_flag_that_keeps_unknown_ones() -> None:
    values = [*range(-500, 500)]
    assert Kit(Lock).entity("lock", "a").set_up(masks=values, modes=values)
    assert (len(Mask._value2member_map_), len(Mode._value2member_map_)) == (3, 2)
