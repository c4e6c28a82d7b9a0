"""A function behaves the same under its caller as alone, where its entity's owner checks it."""

import decimal
import sys
import time
from collections.abc import Callable

import msgspec
import pytest

from epochwright import Aborted, Entity, Value
from epochwright.testing import Kit

KEYS = [f"key-{n}" for n in range(12)]


def down(frames: int, then: Callable[[], int]) -> int:
    return down(frames - 1, then) if frames else then()


def down_through_c(frames: int, then: Callable[[], int]) -> int:
    return next(map(down_through_c, [frames - 1], [then])) if frames else then()


def room() -> int:
    try:
        return room() + 1
    except RecursionError:
        return 0


class Third(Value):
    text: str = ""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "text", str(decimal.Decimal(1) / 3))


class Timed(Exception):
    def __str__(self) -> str:
        return f"after 1970: {time.time() > 0}"


class Diver(Entity):
    rooms: list[int] = []
    third: str = ""

    def dive(self, frames: int, route: list[str]) -> None:
        """Notes how deep it can go, and calls the next entity from `frames` down."""
        self.rooms.append(room())
        if route:
            down(frames, lambda: Diver(route[0]).dive(frames, route[1:]) or 0)  # type: ignore[func-returns-value]
            self.rooms.append(room())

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
        return room()

    def fail(self, route: list[str]) -> None:
        if not route:
            raise Timed
        Diver(route[0]).fail(route[1:])

    def get(self) -> tuple[list[int], str]:
        return self.rooms, self.third


@pytest.mark.parametrize("workers", [1, 3])
def test_each_function_has_the_same_recursion_limit(workers: int) -> None:
    kit = Kit(Diver, workers=workers)
    for key in KEYS:
        kit.entity(Diver, "a").dive(900, [key])
        kit.entity(Diver, "a").dive(900, [key, "a", key])
    (only,) = {room for key in ["a", *KEYS] for room in kit.entity(Diver, key).get()[0]}
    assert 990 < only < 1000


def test_passing_the_limit_aborts_with_one_message() -> None:
    with pytest.raises(Aborted, match="too_deep: a function may recurse 1000 frames deep"):
        Kit(Diver).entity(Diver, "a").dive(1000, ["b"])


def test_the_stack_has_room_for_every_function_of_the_deepest_chain() -> None:
    kit = Kit(Diver, workers=1, compare_processes=False)
    assert kit.entity(Diver, "a").nest(255, 900) == 255


def test_a_function_does_not_inherit_its_callers_context() -> None:
    kit = Kit(Diver)
    for key in KEYS:
        kit.entity(Diver, "a").divide_roughly(key)
        assert kit.entity(Diver, key).get()[1] == "0." + "3" * 28


def test_its_arguments_are_not_decoded_in_its_callers_context() -> None:
    kit = Kit(Diver)
    for key in KEYS:
        kit.entity(Diver, "a").pass_roughly(key)
        assert kit.entity(Diver, key).get()[1] == "0." + "3" * 28


def test_a_function_cannot_raise_its_limit() -> None:
    assert 990 < Kit(Diver).entity(Diver, "a").raise_the_limit() < 1000


def test_the_text_of_an_exception_is_made_under_the_same_rules_everywhere() -> None:
    kit = Kit(Diver)
    for route in [[], *([key] for key in KEYS)]:
        with pytest.raises(Aborted, match="exception: it has no text"):
            kit.entity(Diver, "a").fail(route)
