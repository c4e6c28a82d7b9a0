"""A set has the same order in every process, or its type is refused, or the kit notices."""

import enum
import multiprocessing
import sys
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Annotated, Any, Literal, NamedTuple, TypedDict
from uuid import UUID

import msgspec
import pytest

from epochwright import Entity, Value
from epochwright.testing import Kit

NAN = float("nan")


class Colour(enum.Enum):
    RED = 1


class Access(enum.Flag):
    READ = 1


class Pair(NamedTuple):
    number: int
    note: str | None


class Part(Value):
    number: int


class Item(Value):
    part: Part
    pair: Pair
    notes: frozenset[Part]
    absent: str | None = None
    access: Access = Access(0)
    weight: float = 0.0
    price: Decimal = Decimal(0)
    side: str | msgspec.UnsetType = msgspec.UNSET


@dataclass(frozen=True)
class Plain:
    number: int
    rest: tuple[str, bytes, bool, date, datetime, timedelta, UUID, Colour]


class Cart(Entity):
    items: frozenset[Item] = frozenset()
    plain: dict[str, set[Plain]] = {}
    untyped: Any = None

    def fill(self, count: int) -> None:
        rest = ("s", b"b", True, date.min, self.now(), timedelta(1), UUID(int=1), Colour.RED)
        for n in range(count):
            notes, nan = frozenset({Part(n), Part(-n)}), float("nan")
            self.items |= {Item(Part(n), Pair(n, None), notes, weight=nan, price=Decimal(n))}
            self.plain.setdefault("a", set()).add(Plain(n, rest))

    def order(self, given: set[Part]) -> tuple[set[Part], list[int]]:
        return given, [item.part.number for item in self.items]

    def store_nans(self) -> None:
        self.untyped = [n for n, _ in {(n, NAN) for n in range(50)}]

    def address(self) -> int:
        return id(Cart)

    def process(self) -> int:
        return multiprocessing.current_process().pid or 0


def test_sets_of_everything_that_is_allowed_agree_between_processes() -> None:
    cart = Kit(Cart).entity(Cart, "a")
    cart.fill(50)
    parts = set(map(Part, range(50)))
    given, order = cart.order(parts)
    assert given == parts and sorted(order) == list(range(50))


def test_equal_values_hash_alike() -> None:
    plain: Any = (1.0, None)
    assert len({Item(Part(1), pair, frozenset()) for pair in (Pair(1, None), plain)}) == 1
    assert Part(1) in {Part(True)}


@pytest.mark.parametrize("function", ["address", "process"])
def test_the_kit_catches_what_is_stable_only_within_a_process(function: str) -> None:
    with pytest.raises(AssertionError, match=f"cart.{function} is not .* two processes"):
        getattr(Kit(Cart).entity(Cart, "a"), function)()


def test_the_kit_catches_a_field_that_differs_between_processes() -> None:
    with pytest.raises(AssertionError, match="cart.store_nans is not .* two processes"):
        Kit(Cart).entity(Cart, "a").store_nans()


def test_the_kit_says_when_it_cannot_compare_processes() -> None:
    class Local(Entity): ...

    with pytest.warns(match="cannot compare"):
        Kit(Local)


class Struct(msgspec.Struct, frozen=True):
    number: int


@dataclass(eq=False)
class ByIdentity:
    number: int


@dataclass(frozen=True)
class Measure:
    size: float


class Holder(Value):
    measure: Measure


class Tree(TypedDict):
    children: list["Tree"]
    sizes: Annotated[set[float], msgspec.Meta(title="sizes")]


@dataclass(frozen=True)
class Sparse:
    side: str | msgspec.UnsetType = msgspec.UNSET


class Careless(NamedTuple):
    number: int = NAN  # type: ignore[assignment]


REFUSED: list[Any] = [
    set[object],
    set[Sparse],
    set[Careless],
    set,
    set[float],
    set[Decimal],
    set[Struct],
    set[ByIdentity],
    set[Holder],
    Tree,
]
if sys.version_info < (3, 12):
    REFUSED += [frozenset[str | None], dict[str, set[Pair]], set[Access]]
    REFUSED += [set[tuple[int, Literal["aisle", None]]]]


@pytest.mark.parametrize("hint", REFUSED, ids=str)
@pytest.mark.parametrize(
    "body", ["x: T | None = None", "def f(_, x: T): ...", "def f(_) -> T: ..."]
)
def test_a_set_that_hashes_by_address_is_refused(body: str, hint: Any) -> None:
    namespace: dict[str, Any] = {"Entity": Entity, "T": hint}
    exec(f"class Bad(Entity):\n {body}", namespace)
    problem = "does not fit" if hint == set[Careless] else "different order in each process"
    with pytest.raises(TypeError, match=problem):
        Kit(namespace["Bad"])


class Tagged(Entity):
    tags: set[int] = set()
    unset: set[int] = {7, 15, 23}

    def tag(self) -> None:
        self.tags = {7, 15, 23}

    def orders(self) -> list[list[int]]:
        return [list(self.tags), list(self.unset)]


def test_reading_a_set_does_not_store_it_in_another_order() -> None:
    tagged = Kit(Tagged).entity(Tagged, "a")
    tagged.tag()
    assert tagged.orders() == tagged.orders()
