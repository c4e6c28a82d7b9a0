# mypy: ignore-errors
"""A call through `self` has the rules of one through a reference."""

import enum
import functools
import gc
from collections import Counter
from dataclasses import make_dataclass
from datetime import datetime
from decimal import Decimal
from typing import Annotated, Any, Generic, Literal, TypeVar
from unittest import TestCase  # noqa: F401
from zoneinfo import ZoneInfo

import attrs
import pytest
from msgspec import Meta
from pydantic import AwareDatetime, Field, create_model

from epochwright import Abort, Aborted, CallError, Entity, Rejected, Value, internal, read_only
from epochwright.testing import Kit

CLOSED = Abort("closed")


class NoFunds(LookupError, Abort):
    code, message = "no_funds", ""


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
        ("self._pay('NoFunds()')", "no_funds"),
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


class Quiet(Exception):
    def __init_subclass__(cls): ...


class Hidden(Quiet, Abort): ...


HIDDEN = Hidden()
HIDDEN.code, HIDDEN.message = "poor", ""


def local_class():
    class Local(Quiet, Abort): ...

    return Local


@pytest.mark.parametrize(
    "kind",
    [
        "Hidden",
        "local_class()",
        'type("Made", (Quiet, Abort), {})',
    ],
)
def test_not_even_behind_a_base_that_hides_its_subclasses(kind):
    with pytest.raises(Aborted):
        Kit(Purse).entity(Purse, "ada").catch(f"self._pay('{kind}()')")


class Missing(AttributeError, Abort):
    code, message = "poor", ""


class Card:
    @property
    def limit(self):
        raise Missing


@pytest.mark.parametrize(
    "code",
    [
        "self._pay('HIDDEN')",
        "getattr(Card(), 'limit', 0)",
        pytest.param(
            "TestCase().assertRaises(Abort, self._pay, 'Abort(\"poor\")')",
            marks=pytest.mark.xfail(strict=True, reason="W122: that takes the traceback away"),
        ),
    ],
)
def test_nor_if_it_is_a_constant_or_no_handler_runs(code):
    with pytest.raises(Aborted, match="^poor"):
        Kit(Purse).entity(Purse, "ada").catch(code)


def test_nor_if_its_class_is_gone_by_the_end() -> None:
    purse = Kit(Purse).entity(Purse, "ada")
    caught = """self.catch('self._pay(%r)' % 'type("Made", (Quiet, Abort), {})()')"""
    with pytest.raises(Aborted, match="a caught `Made`"):
        purse.run(f"{caught} or 0 * gc.collect()")
    assert purse.run("0 * gc.collect()") == 0


class Basket:
    @functools.cached_property
    def total(self) -> int:
        return 1

    def names(self) -> list[str]:
        self.tax = self.total
        gc.collect()
        return [*vars(self)]


def test_the_search_for_such_classes_leaves_the_functions_objects_alone() -> None:
    assert Kit(Purse).entity(Purse, "ada").run("Basket().names().index('tax')") == 1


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
    notes: list[int] = []

    def run(self, code: str) -> None:
        eval(code)

    @read_only
    def peek(self, code: str) -> None:
        eval(code)

    @read_only
    def look(self, code: str) -> int:
        return Purse("ada").run(code)

    def ask(self, code: str) -> int:
        return Auditor("other").look(code) + Purse("ada").add(1)


@pytest.mark.parametrize(
    "code", ["self.add(5)", "Purse('bo').add(5)", "Purse('bo').catch('self.emit(\"a\", 1)') or 0"]
)
def test_what_a_read_only_function_calls_may_change_nothing(code):
    auditor = Kit(Auditor, Purse).entity(Auditor, "a")
    with pytest.raises(CallError, match="not_read_only"):
        auditor.ask(code)
    with pytest.raises(CallError, match="not_read_only"):
        auditor.run(f"self.look({code!r})")
    assert auditor.ask("self.cents") == 1
    with pytest.raises(Aborted, match="closed"):
        auditor.look(f"({code}) + self._pay('CLOSED')")


@pytest.mark.parametrize("code", ["setattr(self, 'notes', [])", "self.notes.append(1)"])
def test_nor_may_one_that_is_called_through_self(code):
    auditor = Kit(Auditor, Purse).entity(Auditor, "a")
    with pytest.raises(CallError, match="not_read_only: auditor.peek"):
        auditor.run(f"self.peek({code!r})")
    auditor.run(f"{code}, self.peek('self.notes'), {code}, Purse('ada').add(1)")


def test_not_even_in_a_list_that_its_caller_has_read():
    with pytest.raises(CallError, match="not_read_only"):
        Kit(Auditor).entity(Auditor, "a").run("self.notes, self.peek('self.notes.append(1)')")


def test_but_the_callers_own_changes_are_not_held_against_it():
    loop = "[(it.notes.append(1), it.peek('self.notes')) for it in [self] * 1000]"
    Kit(Auditor).entity(Auditor, "a").run(loop)


@pytest.mark.xfail(strict=True, reason="K20: a long loop over a large field is only sampled")
def test_not_even_once_in_a_long_loop():
    turns = "zip([self] * 99, ['0'] * 98 + ['self.notes.pop()'])"
    with pytest.raises(CallError, match="not_read_only"):
        Kit(Auditor).entity(Auditor, "a").run(
            f"self.notes.extend(range(9999)), [it.peek(code) for it, code in {turns}]"
        )


Positive = Annotated[int, Meta(gt=0)]


@pytest.mark.parametrize(
    ("bound", "narrow", "wide"),
    [
        (Positive, Positive, int),
        (Positive, Annotated[int, Field(ge=5)], Annotated[int, Meta(ge=0)]),
        (Annotated[int, Field(gt=0)], Annotated[int, Field(gt=0)], Annotated[int, Field(lt=0)]),
        (Annotated[int, Meta(gt=0, title="count")], Positive, int),
        (tuple[Positive, Positive], tuple[Positive, Positive], tuple[Positive, int]),
        (Positive | str | None, str | None, int | None),
    ],
)
def test_a_type_argument_must_keep_the_constraints_of_its_bound(bound, narrow, wide):
    T = TypeVar("T", bound=bound)

    class Box(Value, Generic[T]):
        it: T

    def kit(hint):
        class Shelf(Entity):
            def put(self, box: Box[hint]) -> None: ...

        return Kit(Shelf, compare_processes=False)

    kit(narrow)
    with pytest.raises(TypeError, match="from the bound"):
        kit(wide)


Kind = enum.Enum("Kind", {"REFUND": "refund"})


class Ledger(Entity):
    def book(self, kind: Kind, prices: list[Decimal], counts: dict[str, float]) -> str:
        counts["booked"] += 1
        return f"{kind is Kind.REFUND} {prices[0] * 3}"

    def refund(self) -> str:
        booked = self.book(Kind.REFUND, [Decimal(12)], counts := Counter(booked=1))
        return f"{booked} {counts['booked']}"


def test_a_subclass_is_not_copied():
    assert Kit(Ledger).entity(Ledger, "a").refund() == "True 36 2"


Approved, Declined = (create_model(it, cents=int) for it in ("Approved", "Declined"))
Patch = create_model("Patch", more=(dict[str, Any], {}), credit=(Decimal, 0))
Line = make_dataclass("Line", [("cents", int), ("side", Literal["buy", "sell"])])
Euros = make_dataclass("Euros", [("cents", int)])
SAME, REFUSED = object(), object()


@pytest.mark.parametrize(
    ("hint", "value", "expected"),
    [
        (Approved | Declined, Declined(cents=5), SAME),
        (Patch, Patch(more={"price": Decimal(15)}), SAME),
        (Annotated[list[Any], Meta(max_length=3)], [b"a", {1: 2}], SAME),
        (list[float], (float("inf"), 1), SAME),
        (AwareDatetime | None, datetime(2030, 1, 1, tzinfo=ZoneInfo("Europe/Paris")), SAME),
        (tuple[Decimal, ...], (1,), (Decimal(1),)),
        (set[str], ["a", "a"], REFUSED),
        (Kind, "refund", REFUSED),
        (Euros, {"cents": 5}, REFUSED),
        (Euros, {"cents": 5, "currency": "JPY"}, REFUSED),
        (Euros, Line(5, "buy"), REFUSED),
        (Kind, enum.Enum("Other", {"CHARGE": "refund"}).CHARGE, REFUSED),
        (str, b"abc", REFUSED),
        (Line, Line("5", "buy"), REFUSED),
        (list[Line] | None, [Line(5, "BUY")], REFUSED),
    ],
)
def test_a_value_passes_as_it_is_or_as_if_it_were_sent(hint, value, expected):
    arrived = []

    class Desk(Entity):
        def take(self, it: hint) -> None:
            arrived.append(it)

        def give(self) -> hint:
            return value

        def run(self, is_result: bool) -> None:
            arrived.append(self.give()) if is_result else self.take(value)

    desk = Kit(Desk, compare_processes=False).entity(Desk, "a")
    for is_result in False, True:
        if expected is REFUSED:
            with pytest.raises(Aborted, match="unreadable"):
                desk.run(is_result)
        else:
            desk.run(is_result)
            assert arrived[-1] is value if expected is SAME else arrived[-1] == expected


class Book(Entity):
    owed: dict[str, Decimal] = {}
    names: list[str] = ["ada"]

    def credit(self, book: dict[str, Decimal]) -> dict[str, Decimal]:
        book["bo"] += 30
        return book

    def enrol(self, names: set[str]) -> None:
        names.add("bo")

    def same(self, names: set[str]) -> set[str]:
        return names

    def mean(self, prices: list[Decimal]) -> str:
        return str(sum(prices) / len(prices))

    def members(self) -> set[str]:
        return self.names

    def extend(self, lines: list[Line], cents: Any) -> None:
        lines.append(Counted(cents, "buy"))

    def run(self, code: str) -> Decimal:
        exec(code)
        return sum(self.owed.values())


class Counted(Line):
    reads = 0

    def __getattribute__(self, name):
        Counted.reads += name == "cents"
        return super().__getattribute__(name)


def test_a_change_to_what_was_passed_is_kept_or_aborts():
    book = Kit(Book).entity(Book, "a")
    credit = "self.credit(self.owed)['cy'] += 1"
    assert book.run(f"self.owed.update(bo=Decimal(), cy=Decimal()); {credit}") == 31
    for code in (
        f"self.owed.update(bo=0); {credit}",
        "self.enrol(self.names)",
        "self.same(self.names).add('bo')",
        "self.members().add('bo')",
    ):
        with pytest.raises(Aborted, match="unreadable.*exactly the declared classes"):
            book.run(code)


Pot = create_model("Pot", cents=(int, 0))
Jar = attrs.make_class("Jar", ["cents", "rate"])
Jar.__annotations__ = {"cents": int, "rate": Decimal}
NO_JAR = Jar(0, Decimal(1))


@pytest.mark.parametrize(
    ("hint", "value"), [(tuple[Pot, Decimal], (Pot(), 1)), (tuple[Jar], (Jar(0, 0.5),))]
)
def test_that_holds_for_every_kind_of_record(hint: Any, value: Any) -> None:
    class Desk(Entity):
        def credit(self, share: hint) -> int:
            share[0].cents += 30
            return share[0].cents

        def run(self, is_given: bool) -> int:
            return self.credit(value) if is_given else self.fill()

        def fill(self, jar: Jar = NO_JAR) -> int:
            return int(jar is NO_JAR)

    desk = Kit(Desk, compare_processes=False).entity(Desk, "a")
    with pytest.raises(Aborted, match="a change to the copy would be lost"):
        desk.run(True)
    assert desk.run(False) == 1


def test_whole_numbers_in_a_list_of_decimals_never_divide_as_floats():
    with pytest.raises(Aborted, match="such as `Decimal.0.` for `0`"):
        Kit(Book).entity(Book, "a").run("self.mean([10, 0, 0])")


def test_a_loop_walks_a_large_argument_once_and_then_only_what_it_gains():
    book = Kit(Book, compare_processes=False).entity(Book, "a")
    book.run("lines = []\nfor n in range(1000): self.extend(lines, n)")
    assert Counted.reads < 100_000
    with pytest.raises(Aborted, match="unreadable_arguments"):
        book.run("lines = []\nfor n in [*range(200), 'text', 0]: self.extend(lines, n)")
