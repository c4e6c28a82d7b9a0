"""A function behaves the same under its caller as alone, where its entity's owner checks it."""

import contextlib
import decimal
import sys
import time
from collections.abc import Callable

import msgspec
import pytest

from epochwright import Aborted, Entity, Value
from epochwright.testing import Kit

KEYS = [f"key-{n}" for n in range(12)]
TOO_DEEP = "too_deep: a function ran out of stack"


def down(frames: int, then: Callable[[], int]) -> int:
    return down(frames - 1, then) if frames else then()


def down_through_c(frames: int, then: Callable[[], int]) -> int:
    return next(map(down_through_c, [frames - 1], [then])) if frames else then()


def swallow_the_limit() -> None:
    with contextlib.suppress(RecursionError):
        down(5000, int)


class Careless(Value):
    careful: bool = True

    def __post_init__(self) -> None:
        if not self.careful:
            swallow_the_limit()


class Third(Value):
    text: str = ""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "text", str(decimal.Decimal(1) / 3))


class Timed(Exception):
    def __str__(self) -> str:
        return f"after 1970: {time.time() > 0}"


class Diver(Entity):
    third: str = ""

    def dive(self, frames: int, route: list[str]) -> None:
        """Calls the next entity from `frames` down, and goes as deep again afterwards."""
        if route:
            down(900, lambda: Diver(route[0]).dive(frames, route[1:]) or 0)  # type: ignore[func-returns-value]
        down(frames, int)

    def swallow(self, route: list[str], then: str) -> None:
        if route:
            return Diver(route[0]).swallow(route[1:], then)
        swallow_the_limit()
        self.third = "changed"
        if then == "call":
            Diver("elsewhere").fail([])

    def swallow_in_codec(self, careful: bool) -> Careless:
        value = Careless()
        msgspec.structs.force_setattr(value, "careful", careful)
        return value

    def decode_carelessly(self) -> bool:
        return Diver("a").swallow_in_codec(False).careful

    def nest(self, calls: int, frames: int) -> int:
        return down_through_c(frames, lambda: calls and Diver("a").nest(calls - 1, frames) + 1)

    def divide_roughly(self, other: str) -> None:
        with decimal.localcontext(prec=2):
            Diver(other).divide()

    def divide(self) -> None:
        self.third = str(decimal.Decimal(1) / 3)

    def pass_roughly(self, other: str) -> None:
        with decimal.localcontext(prec=2):
            Diver(other).keep(Third())

    def keep(self, third: Third) -> None:
        self.third = third.text

    def raise_the_limit(self) -> int:
        sys.setrecursionlimit(sys.getrecursionlimit() + 500)
        return down(1200, int)

    def fail(self, route: list[str]) -> None:
        if not route:
            raise Timed
        Diver(route[0]).fail(route[1:])

    def get(self) -> str:
        return self.third


@pytest.mark.parametrize("workers", [1, 3])
def test_each_function_has_the_same_recursion_limit(workers: int) -> None:
    kit = Kit(Diver, workers=workers)
    for key in KEYS:
        for route in ([key], [key, "a", key]):
            kit.entity(Diver, "a").dive(990, route)
            with pytest.raises(Aborted, match=TOO_DEEP):
                kit.entity(Diver, "a").dive(1000, route)


@pytest.mark.parametrize("then", ["return", "call"])
def test_passing_the_limit_aborts_even_if_the_error_is_caught(then: str) -> None:
    kit = Kit(Diver)
    for route in [[], *([key] for key in KEYS)]:
        with pytest.raises(Aborted, match=TOO_DEEP):
            kit.entity(Diver, "a").swallow(route, then)
    assert {kit.entity(Diver, key).get() for key in ["a", *KEYS]} == {""}


def test_passing_the_limit_aborts_even_if_a_codec_catches_the_error() -> None:
    with pytest.raises(Aborted, match=TOO_DEEP):
        Kit(Diver).entity(Diver, "a").decode_carelessly()


def test_the_stack_has_room_for_every_function_of_the_deepest_chain() -> None:
    kit = Kit(Diver, workers=1, compare_processes=False)
    assert kit.entity(Diver, "a").nest(255, 900) == 255


def test_a_function_does_not_inherit_its_callers_context() -> None:
    kit = Kit(Diver)
    for key in KEYS:
        kit.entity(Diver, "a").divide_roughly(key)
        assert kit.entity(Diver, key).get() == "0." + "3" * 28


def test_its_arguments_are_not_decoded_in_its_callers_context() -> None:
    kit = Kit(Diver)
    for key in KEYS:
        kit.entity(Diver, "a").pass_roughly(key)
        assert kit.entity(Diver, key).get() == "0." + "3" * 28


def test_a_function_cannot_raise_its_limit() -> None:
    with pytest.raises(Aborted, match=TOO_DEEP):
        Kit(Diver).entity(Diver, "a").raise_the_limit()


def test_the_text_of_an_exception_is_made_under_the_same_rules_everywhere() -> None:
    kit = Kit(Diver)
    for route in [[], *([key] for key in KEYS)]:
        with pytest.raises(Aborted, match="exception: it has no text"):
            kit.entity(Diver, "a").fail(route)
