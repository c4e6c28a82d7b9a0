"""An application with actions, indexes, jobs, timers, events and a conversion.

Every transaction that no client sends first emits its own call, so that the judge learns its position.
"""

import json
import os
import urllib.request
from datetime import timedelta
from urllib.error import HTTPError

from epochwright import (
    Abort, Attempt, Entity, Failure, Index, JobResult, Refused, SortedMap, TryLater,
    action, field, internal,
)  # fmt: skip

#: 0 stores tags as numbers. 1 converts and indexes them. 2 drops that index and another.
STAGE = 1


def post(**body: object) -> None:
    try:
        urllib.request.urlopen(os.environ["PROVIDER_URL"], json.dumps(body).encode(), 2).close()
    except HTTPError as error:
        raise {402: Refused("declined"), 429: TryLater("busy")}.get(error.code, error) from None


@action(attempts=3, concurrency=150, timeout=timedelta(seconds=3), backoff=timedelta(seconds=0.2))
def charge(attempt: Attempt, order: str) -> str:
    post(id=attempt.id, action="charge", argument=order)
    return attempt.id


@action(attempts=99, concurrency=150, timeout=timedelta(seconds=3), backoff=timedelta(seconds=0.02))
def refund(attempt: Attempt, charge: str) -> str:
    post(id=attempt.id, action="refund", argument=charge)
    return attempt.id


def as_text(tag: int) -> str:
    return str(tag) * (90 if tag % 10 == 0 else 1)


def trace(entity: Entity, function: str, **args: object) -> None:
    entity.emit("trace", {"call": function, "args": args, "now": entity.now().isoformat()})


class Fan(Entity):
    email: str = field("", unique=True)
    spent: int = 0
    tickets: SortedMap[str, int]
    if STAGE == 0:
        tag: int = 0
    else:
        tag: str = field("", convert=[as_text])
    if STAGE == 1:
        by_tag = Index("tag", "spent")

    def register(self, email: str) -> str:
        old, self.email = self.email, email
        return old

    def set_tag(self, tag: int) -> None:
        self.tag = tag if STAGE == 0 else as_text(tag)

    def leave(self) -> None:
        self.delete()

    def get(self) -> tuple[str, int, list[tuple[str, int]]]:
        return self.email, self.spent, list(self.tickets.all().ascending(99))

    @internal
    def add(self, order: str, cents: int) -> None:
        if len(self.tickets) >= 6:
            raise Abort("limit")
        self.tickets[order] = cents
        self.spent += cents

    @internal
    def remove(self, order: str, cents: int) -> None:
        """The entry is nearly always there, and its value is its own. So predictions are often wrong."""
        if order not in self.tickets:
            raise Abort("no_ticket")
        self.spent -= self.tickets[order]
        del self.tickets[order]
        self.emit("trace", {"removed": order, "again": cents % 9 == 0 and order in self.tickets})


class Section(Entity):
    seats: SortedMap[int, str]

    def evict(self, seat: int) -> None:
        self.seats.discard(seat)

    def get(self) -> list[tuple[int, str]]:
        return list(self.seats.all().ascending(1000))

    @internal
    def take(self, seat: int, order: str) -> int:
        while seat in self.seats:
            seat += 1
        if seat >= 60:
            raise Abort("full")
        self.seats[seat] = order
        return seat

    @internal
    def release(self, seat: int) -> None:
        if seat in self.seats:
            del self.seats[seat]
            self.emit("trace", {"released": seat})


class Order(Entity):
    show: str = ""
    fan: str = ""
    section: str = ""
    seat: int | None = None
    cents: int = 0
    status: str = ""
    paid: str = ""
    memo: str = ""
    by_show = Index("show")
    by_fan = Index("fan", "status")
    by_seat = Index("section", "seat", unique=True)
    if STAGE != 2:
        by_status = Index("status", "cents")

    def buy(self, show: str, fan: str, section: str, seat: int, cents: int, hold: int) -> int:
        self.seat = Section(section).take(seat, self.key)
        self.show, self.fan, self.section, self.cents = show, fan, section, cents
        self.status, self.memo = "paying", self.key * (cents % 7 == 0 and 100)
        if cents % 16 == 0 and len(Order.by_fan.prefix(fan).ascending(9).keys()) > 2:
            raise Abort("greedy")
        Fan(fan).add(self.key, cents)
        id = self.start(charge(self.key), then=self.settle, failed=self.decline, undo=self.pay_back)
        self.emit("trace", {"started": id, "now": self.now().isoformat()})
        self.after(timedelta(milliseconds=hold), name="lapse").lapse()
        Show(show).enter(self.key, cents)
        if cents % 50 == 1:
            raise Abort("unlucky")
        return self.seat

    def forget(self) -> None:
        self.delete()

    def get(self) -> tuple[str, int | None, str, str]:
        return self.status, self.seat, self.paid, self.memo

    @internal
    def settle(self, charge: str) -> None:
        trace(self, "settle", charge=charge)
        if self.status != "paying":
            raise Abort("lapsed")
        self.status, self.paid = "paid", charge
        self.cancel("lapse")

    @internal
    def decline(self, failure: Failure) -> None:
        trace(self, "decline", failure={"id": failure.id, "refused": failure.refused})
        self.status = "declined"
        if not failure.refused:
            start_refund(self, failure.id)

    @internal
    def pay_back(self, charge: str) -> None:
        trace(self, "pay_back", charge=charge)
        start_refund(self, charge)

    @internal
    def refunded(self, id: str) -> None:
        trace(self, "refunded", id=id)

    @internal
    def refunded_late(self, id: str) -> None:
        trace(self, "refunded_late", id=id)

    @internal
    def lapse(self) -> None:
        trace(self, "lapse")
        self.status = "lapsed"

    @internal
    def call_off(self, job: str) -> None:
        trace(self, "call_off", job=job)
        if self.seat is None:
            raise Abort("gone")
        Section(self.section).release(self.seat)
        Show(self.show).drop(self.key, self.cents)
        Fan(self.fan).remove(self.key, self.cents)
        paid = self.paid
        self.delete()
        if paid:
            start_refund(self, paid)


def start_refund(order: Order, charge: str) -> None:
    id = order.start(refund(charge), then=order.refunded, undo=order.refunded_late)
    order.emit("trace", {"started": id})


class Show(Entity):
    orders: SortedMap[str, None]
    revenue: int = 0
    job: str = ""

    def call_off(self, job: str, by_index: bool) -> None:
        if self.job:
            raise Abort("busy")
        self.job = job
        if by_index:
            self.for_each(Order.by_show.prefix(self.key), then=self.end, name="j").call_off(job)
        else:
            self.for_each(self.orders, Order, then=self.end, name="j").call_off(job)

    def stop(self) -> None:
        self.cancel_job("j")

    def get(self) -> tuple[int, int, str]:
        return len(self.orders), self.revenue, self.job

    @internal
    def enter(self, order: str, cents: int) -> None:
        self.orders[order] = None
        self.revenue += cents

    @internal
    def drop(self, order: str, cents: int) -> None:
        self.orders.discard(order)
        self.revenue -= cents

    @internal
    def end(self, result: JobResult) -> None:
        counts = {it: getattr(result, it) for it in ("committed", "aborted", "cancelled")}
        trace(self, "end", result=counts)
        self.job = ""
