"""A function's mutable fields are saved only when a callee could see them."""

import itertools
import time

import pytest

from epochwright import Aborted, Entity
from epochwright.testing import Kit


class Member(Entity):
    paid: int = 0

    def pay(self) -> None:
        self.paid += 1

    def count(self, club: str) -> int:
        return Club(club).size()

    def confirm(self, club: str) -> None:
        Club(club).note_confirmation()


class Club(Entity):
    members: list[str] = []
    confirmations: int = 0

    def enrol(self, count: int) -> None:
        self.members += [f"fan-{n}" for n in range(count)]

    def size(self) -> int:
        return len(self.members)

    def pay(self, count: int) -> None:
        for member in self.members[:count]:
            Member(member).pay()

    def ask(self, count: int) -> int:
        for member in self.members[:count]:
            Member(member).confirm(self.key)
        return self.confirmations

    def note_confirmation(self) -> None:
        self.confirmations += 1

    def grow(self) -> list[int]:
        sizes = []
        for n in range(6):
            self.members.append(f"fan-{n}")
            Member(f"fan-{n}").pay()
            sizes += [Member(f"fan-{n}").count(self.key), Member("other").count("other")]
        return sizes


@pytest.mark.parametrize("function", ["pay", "ask"])
def test_a_long_list_does_not_make_each_call_slower(function: str) -> None:
    club = Kit(Club, Member).entity(Club, "c")
    club.enrol(100_000)

    def cpu_time(calls: int) -> float:
        began = time.process_time()
        getattr(club, function)(calls)
        return time.process_time() - began

    assert cpu_time(1000) < 50 * cpu_time(1)


def test_a_call_that_comes_back_sees_the_changes_in_place() -> None:
    kit = Kit(Club, Member)
    for key in "abcdef":
        assert kit.entity(Club, key).grow() == [1, 0, 2, 0, 3, 0, 4, 0, 5, 0, 6, 0]
        assert kit.entity(Club, key).size() == 6


#: What a function may do at each depth, before and after it calls back into its own entity.
STEPS = ["count", "read", "append", "assign", "delete"]


def take(step: str, it: "Nest | Plain", item: int) -> list[int]:
    if step == "count":
        it.count += 1
    elif step == "append":
        it.items.append(item)
    elif step == "assign":
        it.items = [-item]
    elif step == "delete":
        it.delete()
    return list(it.items) if step == "read" else []


def take_all(steps: list[str], it: "Nest | Plain", callee: "Nest | Plain") -> list[int]:
    seen = take(steps[0], it, len(steps))
    if len(steps) > 1:
        seen += callee.nest(steps[1:-1])
        seen += take(steps[-1], it, len(steps) + 1)
    return seen


class Plain:
    def __init__(self) -> None:
        self.delete()

    def nest(self, steps: list[str]) -> list[int]:
        return take_all(steps, self, self)

    def delete(self) -> None:
        self.items: list[int] = []
        self.count = 0


class Nest(Entity):
    items: list[int] = []
    count: int = 0

    def nest(self, steps: list[str]) -> list[int]:
        return take_all(steps, self, Nest(self.key))

    def state(self) -> tuple[list[int], int]:
        return self.items, self.count

    def change_an_old_list_for_a_while(self) -> list[int]:
        old = self.items
        Nest(self.key).nest(["append"])
        old.append(7)
        seen = Nest(self.key).nest(["read"])
        old.pop()
        return seen


def test_calls_that_come_back_see_and_leave_what_plain_methods_would() -> None:
    kit = Kit(Nest, workers=1, compare_processes=False)
    for number, steps in enumerate(itertools.product(STEPS, repeat=5)):
        plain, nest = Plain(), kit.entity(Nest, str(number))
        # The second time, the fields may have been stored.
        for _ in range(2):
            assert nest.nest(list(steps)) == plain.nest(list(steps)), steps
        assert nest.state() == (plain.items, plain.count), steps


def test_a_callee_does_not_miss_a_change_to_a_list_that_was_replaced() -> None:
    with pytest.raises(Aborted, match="stale_field"):
        Kit(Nest).entity(Nest, "a").change_an_old_list_for_a_while()


class Relay(Entity):
    laps: list[list[int]] = [[0]]

    def note(self, lap: int) -> None:
        self.laps = [[lap]]

    def run(self, turns: int) -> int:
        for _ in range(turns):
            Relay(self.key).note(self.laps[0][0] + 1)
        return self.laps[0][0]

    def change_a_part_of_an_old_list(self) -> None:
        Relay(self.key).note(1)
        part = self.laps[0]
        self.run(3)
        part.append(7)


def test_a_loop_keeps_no_list_that_a_callee_has_replaced() -> None:
    # Checking each of them in each turn would take minutes.
    assert Kit(Relay, workers=1, compare_processes=False).entity(Relay, "a").run(20_000) == 20_000


def test_a_replaced_list_is_watched_while_a_part_of_it_is_held() -> None:
    with pytest.raises(Aborted, match="stale_field"):
        Kit(Relay).entity(Relay, "a").change_a_part_of_an_old_list()
