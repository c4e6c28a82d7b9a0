"""`self.field += n` is left to the engine where it can be, and must keep its meaning."""

from typing import Annotated

import pytest
from msgspec import Meta

from epochwright import Aborted, Entity, Rejected, read_only
from epochwright._additions import _places
from kits import predicting_kit


class Counter(Entity):
    plain: int = 0
    cents: Annotated[int, Meta(ge=0)] = 0
    percent: Annotated[int, Meta(le=100)] = 0
    even: Annotated[int, Meta(multiple_of=2)] = 0
    from_ten: int = 10

    def get(self, field: str) -> int:
        return int(getattr(self, field))

    def add(self, plain: int = 0, cents: int = 0, percent: int = 0, even: int = 0) -> None:
        self.plain += plain
        self.cents -= -cents
        self.percent += percent
        self.even += even
        self.from_ten += len([plain])

    def add_half(self) -> None:
        self.plain += 0.5  # type: ignore[assignment]

    def add_and_get(self) -> int:
        self.plain += 1
        self.plain += self.plain
        return self.plain

    def add_while_assigning(self) -> None:
        self.plain += self._assign()

    def add_while_adding(self) -> None:
        self.plain += self._add()

    def add_while_calling(self) -> None:
        self.plain += Counter(self.key).add_and_get()

    def add_while_deleting(self) -> None:
        self.plain += self._delete()

    def add_after_failing(self) -> None:
        try:
            self.plain += int("x")
        except ValueError:
            self.plain += 2

    @read_only
    def add_in_a_read(self) -> None:
        self.plain += 1

    def _assign(self) -> int:
        self.plain = 100
        return 1

    def _add(self) -> int:
        self.plain += 100
        return 1

    def _delete(self) -> int:
        self.delete()
        return 1


class Caller(Entity):
    def add(self, plain: int = 0, cents: int = 0, percent: int = 0, even: int = 0) -> None:
        Counter("c").add(plain, cents, percent, even)

    def do(self, function: str) -> None:
        getattr(Counter("c"), function)()


class Capped(Entity):
    total: int = 0

    def __setattr__(self, name, value):
        super().__setattr__(name, min(value, 5))

    def add(self) -> None:
        self.total += 3

    def add_to(self, other: str) -> None:
        Capped(other).add()

    def get(self) -> int:
        return self.total


@pytest.fixture
def kit():
    return predicting_kit(Counter, Caller)


def test_only_reads_that_begin_an_addition_are_found():
    def function(self, other):
        self.a += 1
        self.a -= len(other) * other.a
        self.a *= 2
        self.a = self.a + 1
        self.a += 1 if other else 2
        self.b += self.a

    code = function.__code__
    lines = [[*code.co_positions()][offset // 2][0] for _, offset in _places(code, "a")]
    assert [line - code.co_firstlineno for line in lines] == [1, 2]


def test_many_additions_at_once_keep_the_bounds(kit):
    calls = [kit.queue(Caller, str(n)).add(plain=-n, cents=3, percent=7) for n in range(30)]
    kept = []
    for n, call in enumerate(calls):
        try:
            call.result()
            kept.append(n)
        except Aborted as abort:
            assert abort.code == "bad_field"
    values = [kit.entity(Counter, "c").get(it) for it in ("plain", "cents", "percent", "from_ten")]
    assert len(kept) == 14
    assert values == [-sum(kept), 42, 98, 24]


@pytest.mark.parametrize("caller", "abcd")
def test_a_sum_must_fit_its_type(kit, caller):
    adder = kit.entity(Caller, caller)
    adder.add(plain=2**63 - 1, cents=5)
    adder.add(plain=2**62, cents=-5)
    for wrong in ({"cents": -1}, {"percent": 101}, {"even": 1}, {"plain": 2**63 - 1}):
        with pytest.raises(Aborted, match="bad_field"):
            adder.add(**wrong)
    with pytest.raises(Aborted, match="bad_field"):
        adder.do("add_half")
    with pytest.raises(Rejected, match="not_read_only"):
        adder.do("add_in_a_read")
    assert kit.entity(Counter, "c").get("plain") == 2**63 - 1 + 2**62


@pytest.mark.parametrize(
    ("function", "expected"),
    [
        ("add_and_get", 12),
        ("add_while_assigning", 6),
        ("add_while_adding", 6),
        ("add_while_calling", 17),
        ("add_while_deleting", 6),
        ("add_after_failing", 7),
    ],
)
def test_the_left_side_is_read_before_the_right(kit, function, expected):
    counter = kit.entity(Counter, "c")
    for caller in "abcd":
        counter.add(plain=5 - counter.get("plain"))
        kit.entity(Caller, caller).do(function)
        assert counter.get("plain") == expected


def test_a_type_that_watches_its_assignments_sees_each_sum():
    kit = predicting_kit(Capped)
    for caller in "abcd":
        kit.entity(Capped, caller).add_to("capped")
    assert kit.entity(Capped, "capped").get() == 5
