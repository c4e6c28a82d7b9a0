"""A function's mutable fields are saved only when a callee could see them."""

import time

from epochwright import Entity
from epochwright.testing import Kit


class Member(Entity):
    paid: int = 0

    def pay(self) -> None:
        self.paid += 1

    def count(self, club: str) -> int:
        return Club(club).size()


class Club(Entity):
    members: list[str] = []

    def enrol(self, count: int) -> None:
        self.members += [f"fan-{n}" for n in range(count)]

    def size(self) -> int:
        return len(self.members)

    def pay(self, count: int) -> None:
        for member in self.members[:count]:
            Member(member).pay()

    def grow(self) -> list[int]:
        sizes = []
        for n in range(6):
            self.members.append(f"fan-{n}")
            Member(f"fan-{n}").pay()
            sizes += [Member(f"fan-{n}").count(self.key), Member("other").count("other")]
        return sizes


def test_a_long_list_does_not_make_each_call_slower() -> None:
    club = Kit(Club, Member).entity(Club, "c")
    club.enrol(100_000)

    def cpu_time(calls: int) -> float:
        began = time.process_time()
        club.pay(calls)
        return time.process_time() - began

    assert cpu_time(1000) < 50 * cpu_time(1)


def test_a_call_that_comes_back_sees_the_changes_in_place() -> None:
    kit = Kit(Club, Member)
    for key in "abcdef":
        assert kit.entity(Club, key).grow() == [1, 0, 2, 0, 3, 0, 4, 0, 5, 0, 6, 0]
        assert kit.entity(Club, key).size() == 6
