import pytest
from epochwright import Aborted
from epochwright.testing import Kit

import app
from app import HOLD, Fan, Order, Receipt, Sales, Section, Show

TOPICS = ["seats", "holds", "sales", "orders", "emails"]


@pytest.fixture
def kit() -> Kit:
    kit = Kit(app)
    kit.entity(Show, "hamlet").open(price=2500, limit=4, sections=2, seats_per_section=10)
    return kit


def test_a_purchase_takes_the_seats_for_good_and_emits_five_events(kit: Kit) -> None:
    receipt = kit.entity(Fan, "ada").buy("hamlet", 1, (3, 4))
    assert receipt == Receipt("ada/1", "ada", "hamlet", 1, (3, 4), 5000)
    kit.advance(HOLD)
    assert kit.entity(Order, "ada/1").get() == ("confirmed", receipt)
    assert kit.entity(Section, "hamlet/1").list_taken() == [(3, "ada/1"), (4, "ada/1")]
    assert kit.entity(Show, "hamlet").sales() == Sales(2, 5000)
    assert kit.entity(Show, "hamlet").latest_orders() == ["ada/1"]
    assert [len(kit.events(topic)) for topic in TOPICS] == [1] * 5
    assert not kit.events("failed_timers")


def test_a_fan_is_found_by_a_unique_address_and_lists_confirmed_orders(kit: Kit) -> None:
    ada = kit.entity(Fan, "ada")
    ada.register("Ada@example.com")
    with pytest.raises(Aborted, match="duplicate"):
        kit.entity(Fan, "bo").register("ada@example.com")
    assert kit.index(Fan.by_email).get("ada@example.com") == "ada"
    first = ada.buy("hamlet", 1, (1,))
    ada.reserve("hamlet", 1, (2,))
    kit.advance(HOLD)
    assert [ada.buy("hamlet", 1, (3,)), first] == ada.my_tickets()


@pytest.mark.parametrize(
    ("code", "show", "section", "seats"),
    [
        ("not_on_sale", "lear", 1, (1,)),
        ("no_such_seat", "hamlet", 3, (1,)),
        ("no_such_seat", "hamlet", 1, (11,)),
        ("over_limit", "hamlet", 2, (1, 2, 3)),
        ("seat_taken", "hamlet", 1, (2, 3)),
        ("seat_taken", "hamlet", 1, (7, 7)),
    ],
)
def test_a_refused_purchase_changes_nothing(
    kit: Kit, code: str, show: str, section: int, seats: tuple[int, ...]
) -> None:
    ada = kit.entity(Fan, "ada")
    ada.buy("hamlet", 1, (3, 4))
    with pytest.raises(Aborted, match=code):
        ada.buy(show, section, seats)
    assert ada.list_tickets() == [("hamlet", 2)]
    assert len(kit.entity(Section, "hamlet/1").list_taken()) == 2
    assert [len(kit.events(topic)) for topic in TOPICS] == [1] * 5


def test_one_of_many_fans_gets_the_seat(kit: Kit) -> None:
    race = [kit.queue(Fan, f"fan-{n}").buy("hamlet", 1, (5,)) for n in range(10)]
    assert sum(call.exception() is None for call in race) == 1
    assert kit.entity(Show, "hamlet").sales() == Sales(1, 2500)


def test_a_hold_keeps_its_price_until_it_expires(kit: Kit) -> None:
    ada = kit.entity(Fan, "ada")
    kept, lost = ada.reserve("hamlet", 1, (1,)), ada.reserve("hamlet", 1, (2,))
    kit.entity(Show, "hamlet").set_price(9000)
    kit.entity(Order, kept.order).confirm()
    kit.advance(HOLD)
    with pytest.raises(Aborted, match="not_held"):
        kit.entity(Order, lost.order).confirm()
    assert ada.list_tickets() == [("hamlet", 1)]
    kit.entity(Fan, "bo").buy("hamlet", 1, (2,))
    assert kit.entity(Show, "hamlet").sales() == Sales(2, 11_500)
