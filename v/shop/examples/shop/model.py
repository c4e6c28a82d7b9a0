"""What the shop must do if its calls run one at a time. It shares no code with the application."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

#: A topic, the key of the entity that emits, and the value.
Emitted = tuple[str, str, Any]


class Refused(Exception):
    """Its argument is the code with which the call must abort."""


@dataclass
class Show:
    price: int = 0
    limit: int = 0
    sections: int = 0
    seats_per_section: int = 0
    tickets: int = 0
    orders: dict[str, int] = field(default_factory=dict)


class Model:
    """Has a method for each function that the load calls, which returns its result and events."""

    def __init__(self) -> None:
        self.shows = defaultdict[str, Show](Show)
        self.sections = defaultdict[str, dict[int, str]](dict)
        self.fans = defaultdict[str, dict[str, int]](dict)
        self.orders_made = defaultdict[str, int](int)
        self.orders: dict[str, dict[str, Any]] = {}

    def show_open(self, key: str, **terms: Any) -> tuple[None, list[Emitted]]:
        if self.shows[key].limit:
            raise Refused("exists")
        self.shows[key] = Show(**terms)
        return None, []

    def show_set_price(self, key: str, price: int) -> tuple[None, list[Emitted]]:
        self.shows[key].price = price
        return None, []

    def fan_buy(
        self, fan: str, show: str, section: int, seats: list[int]
    ) -> tuple[dict[str, Any], list[Emitted]]:
        place = f"{show}/{section}"
        # A refused call leaves empty entries, so that the check also reads what it must not change.
        sale, owned, taken = self.shows[show], self.fans[fan], self.sections[place]
        if not sale.limit:
            raise Refused("not_on_sale")
        if section > sale.sections or max(seats) > sale.seats_per_section:
            raise Refused("no_such_seat")
        if owned.get(show, 0) + len(seats) > sale.limit:
            raise Refused("over_limit")
        if len(set(seats)) < len(seats) or not taken.keys().isdisjoint(seats):
            raise Refused("seat_taken")

        self.orders_made[fan] += 1
        order, total = f"{fan}/{self.orders_made[fan]}", sale.price * len(seats)
        owned[show] = owned.get(show, 0) + len(seats)
        taken.update(dict.fromkeys(seats, order))
        sale.tickets += len(seats)
        sale.orders[order] = total
        receipt = dict(order=order, fan=fan, show=show, section=section, seats=seats, total=total)
        self.orders[order] = receipt
        return receipt, [
            ("seats", place, {"taken": seats}),
            ("holds", order, receipt),
            ("sales", show, {"order": order, "total": total}),
            ("orders", order, receipt),
            ("emails", fan, {"subject": "Your tickets", "order": order}),
        ]
