# mypy: ignore-errors
"""A call through `self` has the rules of one through a reference."""

import enum
import functools
from collections import Counter
from decimal import Decimal
from typing import Annotated, Generic, TypeVar

import pytest
from msgspec import Meta

from epochwright import Abort, Aborted, CallError, Entity, Rejected, Value, internal, read_only
from epochwright.testing import Kit

CLOSED = Abort("closed")


class Purse(Entity):
    cents: int = 0

    def add(self, cents: int = None) -> int:
        self.cents += cents or 0
        return self.cents

    def pay(self, error: str) -> None:
        self._pay(error)

    def _pay(self, error):
        Purse("shop").add(5)
        raise eval(error)

    def catch(self, code: str) -> None:
        try:
            eval(code)
        except BaseException:
            pass

    def collect(self, seen: list[int] = []) -> int:  # noqa: B006
        seen.append(1)
        return len(seen)

    def descend(self, depth: int) -> int:
        return depth and self.descend(depth - 1)

    def run(self, code: str) -> int:
        return eval(code)


@pytest.mark.parametrize(
    ("code", "problem"),
    [
        ("self.pay('Abort(\"poor\")')", "poor"),
        ("self._pay('Abort(\"poor\")')", "poor"),
        ("Purse.pay(self, 'CLOSED')", "closed"),
        ("self._pay('CLOSED')", "closed"),
        ("self.pay('KeyError(1)')", "exception: KeyError"),
        ("self.add('5')", "unreadable_arguments"),
        ("self.run('1.5')", "unreadable_result"),
    ],
)
def test_an_abort_cannot_be_caught(code, problem):
    kit = Kit(Purse)
    with pytest.raises(Aborted, match=problem):
        kit.entity(Purse, "ada").catch(code)
    assert kit.entity(Purse, "shop").add(0) == 0


def test_what_raises_no_abort_commits():
    purse = Kit(Purse).entity(Purse, "ada")
    for code in ["Abort('unused')", "self._pay('KeyError(1)')", "self.add(None)"]:
        purse.catch(code)
    assert purse.descend(950) == 0


def test_each_call_has_its_own_default():
    purse = Kit(Purse).entity(Purse, "ada")
    assert [purse.run("self.collect()") for _ in range(2)] == [1, 1]


def test_a_decorator_that_mentions_a_function_does_not_pass_on_its_marks():
    def afterwards(check):
        def decorate(function):
            @functools.wraps(function)
            def wrapper(self, *args):
                return function(self, *args) + check(self)

            return wrapper

        return decorate

    class Till(Entity):
        cents: int = 0

        @internal
        @read_only
        def audit(self) -> int:
            return 0

        @afterwards(audit)
        def add(self, cents: int) -> int:
            self.cents += cents
            return self.cents

        put = afterwards(audit)(add)
        inspect = afterwards(add)(audit)

    till = Kit(Till, compare_processes=False).entity(Till, "a")
    assert [till.add(5), till.put(5)] == [5, 10]
    for closed in (till.audit, till.inspect):
        with pytest.raises(Rejected):
            closed()


class Auditor(Entity):
    @read_only
    def look(self, code: str) -> int:
        return Purse("ada").run(code)

    def ask(self, code: str) -> int:
        return Auditor("other").look(code) + Purse("ada").add(1)


@pytest.mark.xfail(strict=True, reason="K20: a callee does not know who has called it")
def test_what_a_read_only_function_calls_may_change_nothing():
    auditor = Kit(Auditor, Purse).entity(Auditor, "a")
    for code in ("self.add(5)", "Purse('bo').add(5)"):
        with pytest.raises(CallError, match="not_read_only"):
            auditor.ask(code)
    assert auditor.ask("self.cents") == 1


def test_a_type_argument_must_keep_the_constraints_of_its_bound():
    positive = Annotated[int, Meta(gt=0)]
    T = TypeVar("T", bound=positive)

    class Box(Value, Generic[T]):
        it: T

    def kit(hint):
        class Shelf(Entity):
            def put(self, box: Box[hint]) -> None: ...

        return Kit(Shelf, compare_processes=False)

    kit(positive)
    with pytest.raises(TypeError, match="from the bound"):
        kit(int)


Kind = enum.Enum("Kind", {"REFUND": "refund"})


class Ledger(Entity):
    def book(self, kind: Kind, prices: list[Decimal], counts: dict[str, float]) -> str:
        counts["booked"] += 1
        return f"{kind is Kind.REFUND} {prices[0] * 3}"

    def refund(self) -> str:
        return f"{self.book('refund', ['12'], counts := Counter(booked=1))} {counts['booked']}"


def test_plain_data_takes_the_declared_class_and_the_rest_is_not_copied():
    assert Kit(Ledger).entity(Ledger, "a").refund() == "True 36 2"
