"""The example, tested as its authors would. `test_cluster.py` puts it to the checker."""

from datetime import timedelta

import pytest

import larkspur
from epochwright import Aborted
from epochwright.testing import Kit
from larkspur import Floor, Order, Promoter, Report, Sale, Seat, Section, Takings, Ticket, Wallet

FANS = [f"fan-{n}" for n in range(20)]


@pytest.fixture
def kit() -> Kit:
    kit = Kit(larkspur)
    for fan in FANS:
        kit.entity(Wallet, fan).deposit(100)
    for seat in "ABC":
        kit.entity(Seat, seat).list(price=60, promoter="pat")
    return kit


def test_one_fan_wins_a_seat_and_a_refund_frees_it(kit: Kit) -> None:
    race = {fan: kit.queue(Seat, "A").purchase(fan) for fan in FANS}
    [winner] = [fan for fan, call in race.items() if not call.exception()]
    assert kit.entity(Promoter, "pat").get() == Takings(balance=60, sales=1)

    kit.entity(Seat, "A").refund(winner)
    assert kit.entity("ticket", "seat:A#1").get() == {"fan": winner, "price": 60, "void": True}
    assert kit.entity(Seat, "A").purchase(winner) == Sale("seat:A#2", 60)
    assert kit.entity(Report, "r").total(FANS, ["pat"]).total == 100 * len(FANS)


def test_an_order_is_all_or_nothing(kit: Kit) -> None:
    with pytest.raises(Aborted, match="insufficient_funds"):
        kit.entity(Order, "o").place(FANS[0], ["A", "B"])
    assert kit.entity(Seat, "A").get().owner is None
    assert kit.entity(Ticket, "seat:A#1").get() is None


def test_floor_tickets_are_numbered_in_the_serial_order(kit: Kit) -> None:
    kit.entity(Floor, "f").open(capacity=5, price=1, promoter="pat")
    calls = sorted([kit.queue(Floor, "f").purchase(f) for f in FANS], key=lambda c: c.position())
    assert [call.result().ticket for call in calls[:5]] == [f"floor:f#{n}" for n in range(1, 6)]
    assert {call.exception().code for call in calls[5:]} == {"sold_out"}


def test_best_available_skips_what_is_sold(kit: Kit) -> None:
    section = kit.entity(Section, "s")
    section.open(("A", "B"))
    kit.entity(Seat, "A").purchase(FANS[0])
    assert section.best_available(FANS[1]) == Sale("seat:B#1", 60)
    assert section.best_available(FANS[2]) is None


@pytest.mark.parametrize("amount", [0, -1, 10**12 + 1, 10**30])
def test_an_amount_out_of_range_aborts(kit: Kit, amount: int) -> None:
    with pytest.raises(Aborted, match="bad_amount"):
        kit.entity(Wallet, "ada").deposit(amount)


def test_a_hold_lapses_unless_it_is_confirmed(kit: Kit) -> None:
    for fan, seat in zip(FANS, "AB", strict=False):
        kit.entity(larkspur.Hold, seat).place(fan, seat, seconds=600)
    kit.entity(larkspur.Hold, "A").confirm()
    kit.advance(timedelta(minutes=10))
    assert [kit.entity(Seat, seat).get().owner for seat in "AB"] == [FANS[0], None]
    assert [event.key for event in kit.events("tickets") + kit.events("lapses")] == ["A", "B"]
    assert kit.entity(larkspur.Hold, "B").get() is None
