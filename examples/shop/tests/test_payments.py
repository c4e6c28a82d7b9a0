from datetime import timedelta

import pytest
from epochwright import CallError, Refused
from epochwright.testing import Kit

import app
from app import HOLD, Fan, Order, Sales, Section, Show
from check import Wrong
from faults import check


@pytest.fixture
def kit() -> Kit:
    kit = Kit(app)
    kit.entity(Show, "hamlet").open(price=2500, limit=4, sections=2, seats_per_section=10)
    kit.entity(Fan, "ada").reserve("hamlet", 1, (3, 4))
    kit.entity(Order, "ada/1").pay("card")
    return kit


def refunds(kit: Kit) -> list[str]:
    return [it.args["charge"] for it in kit.attempts() if it.action == "refund"]


def test_a_charge_confirms_the_order_until_it_is_given_back(kit: Kit) -> None:
    order, [attempt] = kit.entity(Order, "ada/1"), kit.attempts()
    assert attempt.args == {"card": "card", "cents": 5000}
    attempt.succeed(attempt.id)
    assert (order.get()[0], order.payment(), refunds(kit)) == ("confirmed", attempt.id, [])
    order.give_back()
    assert refunds(kit) == [attempt.id]
    assert kit.entity(Show, "hamlet").sales() == Sales(0, 0)
    assert kit.entity(Section, "hamlet/1").list_taken() == []


def test_a_charge_after_the_hold_has_lapsed_is_refunded(kit: Kit) -> None:
    kit.advance(HOLD)
    [attempt] = kit.attempts()
    attempt.succeed(attempt.id)
    assert (kit.entity(Order, "ada/1").get()[0], refunds(kit)) == ("expired", [attempt.id])


def test_calling_off_refunds_the_paid_orders_and_those_being_paid(kit: Kit) -> None:
    [early], show = kit.attempts(), kit.entity(Show, "hamlet")
    early.succeed(early.id)
    kit.entity(Fan, "bo").buy("hamlet", 1, (5,))
    kit.entity(Order, kit.entity(Fan, "cy").reserve("hamlet", 2, (1,)).order).pay("card")
    [late] = kit.attempts()
    show.call_off()
    kit.run_jobs()
    late.succeed(late.id)
    assert sorted(refunds(kit)) == sorted([early.id, late.id])
    assert (result := show.refunded()) and (result.committed, result.aborted) == (2, 0)
    assert show.sales() == Sales(0, 0)


def test_only_a_decline_that_is_in_doubt_is_refunded(kit: Kit) -> None:
    kit.attempts()[0].fail(Refused("declined"))
    assert refunds(kit) == []
    kit.entity(Order, "ada/1").pay("another")
    kit.attempts()[0].time_out()
    kit.advance(timedelta(seconds=1))
    [attempt] = kit.attempts()
    attempt.fail(Refused("declined"))
    assert refunds(kit) == [attempt.id]


@pytest.mark.parametrize(
    ("refunded", "orders", "revenue", "problem"),
    [
        ([], {"a": ("expired", 5, None)}, 0, "neither an order nor a refund"),
        (["c"], {"a": ("confirmed", 5, "c")}, 5, "no charge of 5"),
        ([], {"a": ("confirmed", 5, "c"), "b": ("confirmed", 5, "c")}, 5, "for it alone"),
        ([], {"a": ("refunded", 5, "c")}, 0, "was given back"),
        ([], {"a": ("confirmed", 5, "c")}, 10, "revenue"),
    ],
)
def test_the_check_finds_money_that_is_astray(
    refunded: list[str], orders: dict[str, object], revenue: int, problem: str
) -> None:
    with pytest.raises(Wrong, match=problem):
        check({"charges": {"c": 5}, "refunds": refunded}, orders, revenue)


def test_a_fan_cannot_touch_anothers_order_or_skip_the_payment(kit: Kit) -> None:
    ada, bo = (kit.user(it).entity(Order, "ada/1") for it in ("ada", "bo"))
    assert ada.progress() == "paying"
    for call in bo.progress, bo.abandon, lambda: bo.pay("card"):
        with pytest.raises(CallError, match="not_yours"):
            call()
    for closed in ada.confirm, lambda: kit.user("ada").entity(Fan, "ada").buy("hamlet", 1, (1,)):
        with pytest.raises(CallError, match="forbidden"):
            closed()
    assert kit.anonymous().entity(Section, "hamlet/1").map() == [3, 4]
