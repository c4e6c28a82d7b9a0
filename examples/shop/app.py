"""A ticket shop, written as the guides suggest. It is never changed to suit the runtime."""

from datetime import datetime, timedelta
from typing import Annotated, Literal

from epochwright import (
    ANYONE,
    OWNER,
    SIGNED_IN,
    Abort,
    Entity,
    Failure,
    Index,
    JobResult,
    SortedMap,
    Value,
    allow,
    gather,
    internal,
    read_only,
)
from msgspec import Meta

from payments import charge, refund

Cents = Annotated[int, Meta(ge=0)]
Number = Annotated[int, Meta(ge=1)]
Seats = Annotated[tuple[Number, ...], Meta(min_length=1, max_length=20)]
Email = Annotated[str, Meta(pattern="^[!-~]+@[!-~]+$", max_length=254)]
Status = Literal["unknown", "held", "confirmed", "expired", "refunded"]

HOLD = timedelta(minutes=10)
PAGE = 1000


class Terms(Value):
    price: Cents
    #: The most tickets that one fan may have.
    limit: Number
    sections: Number
    seats_per_section: Number


class Receipt(Value):
    order: str
    fan: str
    show: str
    section: int
    seats: tuple[int, ...]
    total: Cents


class Sales(Value):
    tickets: int
    revenue: Cents


class Show(Entity, dropped=["orders"]):
    on_sale: bool = False
    price: Cents = 0
    limit: Number = 1
    sections: Number = 1
    seats_per_section: Number = 1
    tickets: int = 0
    revenue: Cents = 0
    is_called_off: bool = False
    #: How its refunds went, once they have all been made.
    refunds: JobResult | None = None

    def open(
        self, price: Cents, limit: Number, sections: Number, seats_per_section: Number
    ) -> None:
        if self.on_sale:
            raise Abort("exists", "this show is on sale already")
        self.on_sale = True
        self.price = price
        self.limit = limit
        self.sections = sections
        self.seats_per_section = seats_per_section

    def set_price(self, price: Cents) -> None:
        self.price = price

    def call_off(self) -> None:
        """Ends the sale, and refunds every order."""
        self._check_is_on()
        self.is_called_off = True
        self.for_each(Order.by_show.prefix(self.key, "confirmed"), then=self.called_off).refund()

    @internal
    def called_off(self, refunds: JobResult) -> None:
        self.refunds = refunds

    @read_only
    def refunded(self) -> JobResult | None:
        return self.refunds

    @allow(ANYONE)
    @read_only
    def terms(self) -> Terms:
        self._check_is_on()
        if not self.on_sale:
            raise Abort("not_on_sale", "this show is not on sale")
        return Terms(self.price, self.limit, self.sections, self.seats_per_section)

    @internal
    def record_sale(self, order: str, tickets: int, total: Cents) -> None:
        self._check_is_on()
        self.tickets += tickets
        self.revenue += total
        self.emit("sales", {"order": order, "total": total})

    @internal
    def record_refund(self, tickets: int, total: Cents) -> None:
        self.tickets -= tickets
        self.revenue -= total

    @read_only
    def sales(self) -> Sales:
        return Sales(self.tickets, self.revenue)

    @read_only
    def latest_orders(self) -> list[str]:
        return Order.by_show.prefix(self.key, "confirmed").descending(20).keys()

    def _check_is_on(self) -> None:
        if self.is_called_off:
            raise Abort("called_off", "this show has been called off")


class Section(Entity):
    """Its key is the show's key and its own number, as in `hamlet/3`."""

    #: Each seat that is held or sold, with its order.
    taken: SortedMap[int, str]

    @internal
    def take(self, order: str, seats: tuple[int, ...]) -> None:
        for seat in seats:
            if seat in self.taken:
                raise Abort("seat_taken", f"seat {seat} is taken")
            self.taken[seat] = order
        self.emit("seats", {"taken": seats})

    @internal
    def release(self, seats: tuple[int, ...]) -> None:
        for seat in seats:
            del self.taken[seat]
        self.emit("seats", {"released": seats})

    @allow(ANYONE)
    @read_only
    def map(self) -> list[int]:
        """The seats that are taken, without their orders."""
        seats: list[int] = []
        while page := self.list_taken(seats[-1] if seats else 0):
            seats += [seat for seat, _ in page]
        return seats

    @read_only
    def list_taken(self, after: int = 0) -> list[tuple[int, str]]:
        return self.taken.all().after(after).ascending(PAGE)


class Order(Entity):
    status: Status = "unknown"
    receipt: Receipt | None = None
    is_paying: bool = False
    #: The charge that has paid for it, if a card has.
    paid_by: str | None = None
    fan: str = ""
    show: str = ""
    placed_at: datetime | None = None

    by_show = Index("show", "status", "placed_at")
    by_fan = Index("fan", "placed_at")

    @internal
    def hold(self, receipt: Receipt) -> None:
        Section(f"{receipt.show}/{receipt.section}").take(self.key, receipt.seats)
        self.status = "held"
        self.receipt = receipt
        self.fan, self.show, self.placed_at = receipt.fan, receipt.show, self.now()
        self.after(HOLD, name="expire").expire()
        self.emit("holds", receipt)

    def confirm(self) -> None:
        receipt = self._held()
        self.status = "confirmed"
        self.cancel("expire")
        Show(receipt.show).record_sale(self.key, len(receipt.seats), receipt.total)
        self.emit("orders", receipt)

    @allow(SIGNED_IN)
    def pay(self, card: str) -> None:
        """Charges the card, and then confirms the order if it is still held."""
        self._check_caller()
        total = self._held().total
        if self.is_paying:
            raise Abort("paying", "a card is being charged for this order")
        self.is_paying = True
        self.start(charge(card, total), then=self.settle, failed=self.decline, undo=self.pay_back)

    @internal
    def settle(self, charge: str) -> None:
        self.confirm()
        self.is_paying = False
        self.paid_by = charge

    @internal
    def decline(self, failure: Failure) -> None:
        self.is_paying = False
        if not failure.refused:
            self.pay_back(failure.id)

    @internal
    def pay_back(self, charge: str) -> None:
        self.start(refund(charge))

    @allow(SIGNED_IN)
    def abandon(self) -> None:
        """Ends the hold early."""
        self._check_caller()
        self.cancel("expire")
        self.expire()

    def give_back(self) -> None:
        """Returns the tickets, and refunds the card."""
        if self.status != "confirmed" or self.paid_by is None:
            raise Abort("not_paid", "no card has paid for this order")
        self.refund()

    @internal
    def refund(self) -> None:
        if self.status != "confirmed" or self.receipt is None:
            raise Abort("not_confirmed", f"this order is {self.status}")
        self.status = "refunded"
        self._release(self.receipt)
        Show(self.receipt.show).record_refund(len(self.receipt.seats), self.receipt.total)
        if self.paid_by is not None:
            self.pay_back(self.paid_by)

    @internal
    def expire(self) -> None:
        self._release(self._held())
        self.status = "expired"

    @read_only
    def payment(self) -> str | None:
        return self.paid_by

    @read_only
    def get(self) -> tuple[Status, Receipt | None]:
        return self.status, self.receipt

    @allow(SIGNED_IN)
    @read_only
    def progress(self) -> Status | Literal["paying"]:
        self._check_caller()
        return "paying" if self.is_paying else self.status

    def _check_caller(self) -> None:
        if self.caller.kind == "user" and self.caller.subject != self.fan:
            raise Abort("not_yours", "this is not your order")

    def _release(self, receipt: Receipt) -> None:
        Section(f"{receipt.show}/{receipt.section}").release(receipt.seats)
        Fan(receipt.fan).give_back(receipt.show, len(receipt.seats))

    def _held(self) -> Receipt:
        if self.status != "held" or self.receipt is None:
            raise Abort("not_held", f"this order is {self.status}")
        return self.receipt


class Fan(Entity):
    orders_made: int = 0
    #: For each show, how many tickets this fan holds or has bought.
    tickets: SortedMap[str, int]
    email: str = ""

    by_email = Index("email", unique=True)

    def register(self, email: Email) -> None:
        self.email = email.lower()

    @allow(OWNER)
    @read_only
    def my_tickets(self) -> list[Receipt]:
        """The confirmed orders, newest first."""
        keys = Order.by_fan.prefix(self.key).descending(PAGE).keys()
        orders = gather(lambda key: Order(key).get(), keys)
        return [receipt for status, receipt in orders if receipt and status == "confirmed"]

    @allow(OWNER)
    def reserve(self, show: str, section: Number, seats: Seats) -> Receipt:
        """Holds the seats for ten minutes, in which the order can be confirmed."""
        terms = Show(show).terms()
        if section > terms.sections or max(seats) > terms.seats_per_section:
            raise Abort("no_such_seat", "the show has no such seat")
        count = self.tickets.get(show, 0) + len(seats)
        if count > terms.limit:
            raise Abort("over_limit", f"a fan may have {terms.limit} tickets for this show")
        self.tickets[show] = count
        self.orders_made += 1
        order = f"{self.key}/{self.orders_made}"
        receipt = Receipt(order, self.key, show, section, seats, terms.price * len(seats))
        Order(order).hold(receipt)
        return receipt

    def buy(self, show: str, section: Number, seats: Seats) -> Receipt:
        """Reserves the seats and confirms the order at once."""
        receipt = self.reserve(show, section, seats)
        Order(receipt.order).confirm()
        self.emit("emails", {"subject": "Your tickets", "order": receipt.order})
        return receipt

    @internal
    def give_back(self, show: str, count: int) -> None:
        self.tickets[show] -= count

    @read_only
    def list_tickets(self, after: str = "") -> list[tuple[str, int]]:
        return self.tickets.all().after(after).ascending(PAGE)
