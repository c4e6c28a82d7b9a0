"""A large `Value` is decoded once and shared, so no call may change it."""

import functools

import msgspec
import pytest
from msgspec.structs import force_setattr

from epochwright import Abort, Aborted, Entity, SortedMap, Value
from epochwright.testing import Kit


class Text(Value, dict=True):
    text: str

    @functools.cached_property
    def words(self) -> list[str]:
        return self.text.split()


class Step(Value):
    number: int

    def __post_init__(self) -> None:
        force_setattr(self, "number", abs(self.number))


class Plan(Value):
    steps: tuple[Step, ...] = ()


class Desk(Entity):
    text: Text = Text("")
    texts: SortedMap[int, Text]
    plan: Plan = Plan()

    def fill(self, size: int) -> None:
        self.text = self.texts[0] = Text("a " * size)
        self.plan = Plan((Step(-1),) * size)

    def spoil_words(self) -> None:
        self.text.words.pop()
        self.texts[0].words.pop()
        raise Abort("no")

    def spoil_plan(self, is_replaced: bool) -> None:
        step = self.plan.steps[0]
        if is_replaced:
            self.plan = Plan()
        force_setattr(step, "number", 2)

    def spoil_after_a_call(self) -> None:
        self.plan = Plan((Step(1),))
        Desk("other").fill(1)
        msgspec.structs.force_setattr(self.plan, "steps", ())

    def build(self) -> None:
        plan = msgspec.structs.replace(self.plan)
        force_setattr(plan, "steps", (Step(-3), *plan.steps))
        self.plan = plan

    def look(self) -> tuple[int, int, int]:
        return len(self.text.words), len(self.texts[0].words), self.plan.steps[0].number


@pytest.mark.parametrize("size", [1, 1000])
def test_an_aborted_call_leaves_nothing_in_a_cached_property(size: int) -> None:
    desk = Kit(Desk).entity(Desk, "a")
    desk.fill(size)
    with pytest.raises(Aborted, match="no"):
        desk.spoil_words()
    assert desk.look() == (size, size, 1)


@pytest.mark.parametrize("size", [1, 1000])
def test_a_stored_value_cannot_be_changed_by_force(size: int) -> None:
    desk = Kit(Desk).entity(Desk, "a")
    desk.fill(size)
    for is_replaced in (False, True):
        with pytest.raises(Aborted, match="bad_field"):
            desk.spoil_plan(is_replaced)
    with pytest.raises(Aborted, match="bad_field"):
        desk.spoil_after_a_call()
    assert desk.look() == (size, size, 1)
    desk.build()
    assert desk.look() == (size, size, 3)
