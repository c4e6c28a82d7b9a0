"""An ordinary purchase finishes in its first epoch, and still sees every change."""

import pytest

from epochwright import Abort, Aborted, Entity, SortedMap
from epochwright.testing import Kit


class Show(Entity):
    price: int = 0
    revenue: int = 0
    orders: SortedMap[str, int]

    def set_price(self, price: int) -> None:
        self.price = price

    def terms(self) -> int:
        if not self.price:
            raise Abort("not_on_sale")
        return self.price

    def record(self, order: str, price: int) -> None:
        self.revenue += price
        self.orders[order] = price
        self.emit("sales", order)

    def sales(self) -> tuple[int, int]:
        return self.revenue, len(self.orders)

    def call_off(self) -> None:
        self.delete()


class Seat(Entity):
    holder: str = ""

    def take(self, fan: str, price: int) -> None:
        if self.holder:
            raise Abort("taken")
        self.holder = fan
        Show("hamlet").record(self.key, price)
        self.emit("seats", fan)


class Fan(Entity):
    def buy(self, seat: str) -> int:
        price = Show("hamlet").terms()
        Seat(seat).take(self.key, price)
        return price


def buy(kit, seats):
    return [kit.queue(Fan, f"fan-{seat}").buy(str(seat)) for seat in seats]


@pytest.fixture
def kit():
    kit = Kit(Show, Seat, Fan, workers=4, compare_processes=False)
    kit.entity(Show, "hamlet").set_price(10)
    assert {call.result() for call in buy(kit, range(50))} == {10}
    return kit


def test_purchases_are_not_deferred_even_after_a_pause(kit):
    for _ in range(20):
        kit.entity(Show, "other").set_price(1)
    calls = buy(kit, range(40, 150))
    assert [call.exception().code for call in calls[:10]] == ["taken"] * 10
    assert len({call.position()[0] for call in calls}) == 1
    assert kit.entity(Show, "hamlet").sales() == (1500, 150)
    assert sorted(int(event.value) for event in kit.events("sales")) == [*range(150)]


def test_a_kept_copy_never_gives_an_old_answer(kit):
    kit.entity(Show, "hamlet").set_price(20)
    assert {call.result() for call in buy(kit, range(50, 100))} == {20}
    assert kit.entity(Show, "hamlet").sales() == (1500, 100)
    kit.entity(Show, "hamlet").call_off()
    for call in buy(kit, range(100, 150)):
        with pytest.raises(Aborted, match="not_on_sale"):
            call.result()
