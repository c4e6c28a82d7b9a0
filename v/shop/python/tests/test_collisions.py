"""An argument whose members collide in a set or a dict is refused before that is built."""

from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Annotated, Any, NamedTuple
from uuid import UUID

import msgspec
import pytest

from epochwright import Aborted, Entity, Rejected, Value
from epochwright.testing import Kit

#: They all hash to 0.
ALIKE = [n * (2**61 - 1) for n in range(3000)]


class Number(Value):
    number: int


class Pair(NamedTuple):
    listed: list[int]
    unique: frozenset[int]


class Listed(Value, tag=True):
    listed: list[int]


class Tree(Value, tag=True, rename={"members": "m"}):
    members: frozenset[int] = frozenset()
    children: tuple["Tree", ...] = ()


@dataclass
class Counts:
    counts: Annotated[dict[int, int], msgspec.Meta(description="by number")]


class Sink(Entity):
    def take(
        self,
        numbers: frozenset[int] = frozenset(),
        tuples: set[tuple[int, str]] | None = None,
        values: set[Number] | None = None,
        ids: set[UUID] | None = None,
        prices: dict[Decimal, int] | None = None,
        pair: Pair | None = None,
        tree: Tree | Listed | None = None,
        counts: dict[str, list[Counts]] | None = None,
        anything: Any = None,
        groups: set[frozenset[int]] | None = None,
    ) -> None:
        pass

    def forward(self, numbers: list[int]) -> None:
        Sink("other").take(numbers)  # type: ignore[arg-type]


def shapes(numbers: list[int]) -> Iterator[dict[str, Any]]:
    keyed = {str(n): 0 for n in numbers}
    yield {"numbers": numbers}
    yield {"tuples": [[n, "a"] for n in numbers]}
    yield {"values": [{"number": n} for n in numbers]}
    yield {"ids": [UUID(int=n) for n in numbers]}
    yield {"prices": keyed}
    yield {"pair": [[], numbers]}
    yield {"tree": {"type": "Tree", "children": [{"type": "Tree", "m": numbers}]}}
    yield {"counts": {"a": [{"counts": keyed}]}}


@pytest.fixture(scope="module")
def sink() -> Any:
    return Kit(Sink, compare_processes=False).entity(Sink, "a")


def refuse(sink: Any, **arguments: Any) -> None:
    with pytest.raises(Rejected, match="bad_request.*collide"):
        sink.take(**arguments)


@pytest.mark.parametrize("arguments", [*shapes(ALIKE)], ids=lambda it: next(iter(it)))
def test_equal_hashes_are_refused_wherever_they_are(sink: Any, arguments: dict[str, Any]) -> None:
    refuse(sink, **arguments)


def test_a_bad_member_at_the_end_does_not_hide_them(sink: Any) -> None:
    refuse(sink, numbers=[*ALIKE, "bad"])


def test_a_worker_refuses_them_from_a_function(sink: Any) -> None:
    with pytest.raises(Aborted, match="unreadable_arguments.*collide"):
        sink.forward(ALIKE)


def test_distinct_hashes_that_fill_one_path_are_refused(sink: Any) -> None:
    """The set has 32,768 slots. The path of 0 is taken, and then 0 comes again and again."""
    path: list[int] = []
    slot = 0
    for _ in range(1000):
        path += range(slot, slot + 10)
        slot = (slot * 5 + 1) % 2**15
    refuse(sink, numbers=[2**15, *path[1:], *[0] * 20_000])


def test_untyped_keys_that_share_their_first_slots_are_counted_too(
    sink: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Strings hash differently in each run of the tests, so this lowers the limit."""
    monkeypatch.setattr("epochwright._collisions.MAX_STEPS_PER_MEMBER", 1)
    refuse(sink, anything=[{str(n): 0 for n in range(3000)}])


@pytest.mark.parametrize("step", [0, 1, 1000, 2**16, 2**32, 2**48])
def test_ordinary_members_pass(sink: Any, step: int) -> None:
    for arguments in shapes([n * step for n in range(6000)]):
        sink.take(**arguments)


def test_a_list_may_hold_anything(sink: Any) -> None:
    sink.take(pair=[ALIKE, []], tree={"type": "Listed", "listed": ALIKE}, anything=ALIKE)


@pytest.mark.parametrize("padding", [[[]] * 20_000, [[n] for n in range(20_000)]], ids=len)
def test_small_members_do_not_pay_for_comparing_large_ones(sink: Any, padding: Any) -> None:
    groups = [[*ALIKE[:40], last] for last in ALIKE[40:140]]
    refuse(sink, groups=padding + groups)
    sink.take(groups=padding + [[n + group for n in range(41)] for group in range(100)])
