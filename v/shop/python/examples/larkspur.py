#!/usr/bin/env epochwright
"""Larkspur Tickets, the example application. Run it with `epochwright up larkspur.py`.

Fans keep money in wallets and buy seats or floor tickets with it. A purchase holds the seat,
charges the fan, pays the promoter and issues a ticket, or does none of these. Money is whole cents.
"""

from datetime import timedelta

from epochwright import Abort, Entity, Value, gather, internal, read_only

MAX_PROFILE_BYTES = 256 * 1024
MAX_HOLD_SECONDS = 86_400


def check(amount: int) -> None:
    if not 1 <= amount <= 10**12:
        raise Abort("bad_amount", "amounts, prices and capacities are 1 to 10^12")


class Balance(Value):
    balance: int


class Profile(Value):
    profile: str


class Summary(Value):
    balance: int
    profile_bytes: int


class Wallet(Entity):
    """A fan's money and profile."""

    balance: int = 0
    about: str = ""

    def deposit(self, amount: int) -> Balance:
        check(amount)
        self.balance += amount
        return Balance(self.balance)

    @internal
    def debit(self, amount: int) -> None:
        check(amount)
        if self.balance < amount:
            raise Abort("insufficient_funds", "the wallet's balance is too low")
        self.balance -= amount

    def transfer(self, to: str, amount: int) -> Balance:
        """Moves money to another wallet, and returns what is left in this one."""
        self.debit(amount)
        Wallet(to).deposit(amount)
        return Balance(self.balance)

    def set_profile(self, profile: str) -> None:
        if len(profile.encode()) > MAX_PROFILE_BYTES:
            raise Abort("too_long", "a profile is at most 256 KiB")
        self.about = profile

    def close(self) -> None:
        """Deletes an empty wallet, with its profile."""
        if self.balance != 0:
            raise Abort("not_empty", "the wallet still has money in it")
        self.delete()

    @read_only
    def profile(self) -> Profile:
        return Profile(self.about)

    @read_only
    def get(self) -> Summary:
        return Summary(self.balance, len(self.about.encode()))


class Takings(Value):
    balance: int
    sales: int


class Promoter(Entity):
    """Whoever puts on a show, and gets its takings."""

    balance: int = 0
    sales: int = 0

    @internal
    def credit(self, amount: int) -> None:
        check(amount)
        self.balance += amount
        self.sales += 1

    @internal
    def reverse(self, amount: int) -> None:
        self._withdraw(amount)
        self.sales -= 1

    def payout(self, to: str, amount: int) -> Balance:
        self._withdraw(amount)
        Wallet(to).deposit(amount)
        return Balance(self.balance)

    @read_only
    def get(self) -> Takings:
        return Takings(self.balance, self.sales)

    def _withdraw(self, amount: int) -> None:
        check(amount)
        if self.balance < amount:
            raise Abort("insufficient_funds", "the promoter's balance is too low")
        self.balance -= amount


class Issued(Value):
    fan: str
    price: int
    void: bool


class Ticket(Entity):
    """The proof of one sale."""

    issued: Issued | None = None

    @internal
    def issue(self, fan: str, price: int) -> None:
        check(price)
        if self.issued:
            raise Abort("exists", "this ticket was already issued")
        self.issued = Issued(fan, price, void=False)

    @internal
    def void(self) -> None:
        if self.issued:
            self.issued = Issued(self.issued.fan, self.issued.price, void=True)

    @read_only
    def get(self) -> Issued | None:
        return self.issued


class Sale(Value):
    ticket: str
    price: int


class Offer(Value):
    """What selling a seat and selling a place on the floor have in common."""

    price: int
    promoter: str

    def sell(self, fan: str, ticket: str) -> Sale:
        Wallet(fan).debit(self.price)
        Promoter(self.promoter).credit(self.price)
        Ticket(ticket).issue(fan, self.price)
        return Sale(ticket, self.price)


class Refund(Value):
    ticket: str


class Holder(Value):
    owner: str | None
    ticket: str | None


class Seat(Entity):
    """One numbered seat at one show."""

    offer: Offer | None = None
    owner: str | None = None
    # A refunded seat sells again under a new ticket.
    sales: int = 0

    def list(self, price: int, promoter: str) -> None:
        check(price)
        if self.offer:
            raise Abort("exists", "this seat is already listed")
        self.offer = Offer(price, promoter)

    def purchase(self, fan: str) -> Sale:
        """Holds the seat, charges the fan, pays the promoter and issues a ticket."""
        if not self.offer:
            raise Abort("unknown_seat", "this seat is not listed")
        if self.owner is not None:
            raise Abort("sold", "this seat is sold")
        self.owner = fan
        self.sales += 1
        return self.offer.sell(fan, self._ticket())

    def refund(self, fan: str) -> Refund:
        if not self.offer or self.owner != fan:
            raise Abort("not_owner", "this fan does not own this seat")
        self.owner = None
        Promoter(self.offer.promoter).reverse(self.offer.price)
        Wallet(fan).deposit(self.offer.price)
        Ticket(self._ticket()).void()
        return Refund(self._ticket())

    @read_only
    def get(self) -> Holder:
        return Holder(self.owner, None if self.owner is None else self._ticket())

    def _ticket(self) -> str:
        return f"seat:{self.key}#{self.sales}"


class Attendance(Value):
    sold: int


class Floor(Entity):
    """General admission, with numbered tickets."""

    offer: Offer | None = None
    capacity: int = 0
    sold: int = 0

    def open(self, capacity: int, price: int, promoter: str) -> None:
        check(capacity)
        check(price)
        if self.offer:
            raise Abort("exists", "this floor is already open")
        self.offer = Offer(price, promoter)
        self.capacity = capacity

    def purchase(self, fan: str) -> Sale:
        if not self.offer:
            raise Abort("unknown_floor", "this floor is not open")
        if self.sold >= self.capacity:
            raise Abort("sold_out", "this floor is sold out")
        self.sold += 1
        return self.offer.sell(fan, f"floor:{self.key}#{self.sold}")

    @read_only
    def get(self) -> Attendance:
        return Attendance(self.sold)


class Cursor(Value):
    next: int


class Section(Entity):
    """Sells a list of seats in order, best first, skipping those bought some other way."""

    seats: tuple[str, ...] | None = None
    next: int = 0

    def open(self, seats: tuple[str, ...]) -> None:
        if self.seats is not None:
            raise Abort("exists", "this section is already open")
        self.seats = seats

    def best_available(self, fan: str) -> Sale | None:
        seats = self.seats or ()
        while self.next < len(seats):
            seat = Seat(seats[self.next])
            self.next += 1
            if seat.get().owner is None:
                return seat.purchase(fan)
        return None

    @read_only
    def get(self) -> Cursor:
        return Cursor(self.next)


class Placed(Value):
    tickets: list[str]


class Order(Entity):
    def place(self, fan: str, seats: list[str]) -> Placed:
        """Buys several seats, all or nothing."""
        return Placed(gather(lambda seat: Seat(seat).purchase(fan).ticket, seats))


class Total(Value):
    total: int


class Report(Entity):
    @read_only
    def total(self, wallets: list[str], promoters: list[str]) -> Total:
        """A consistent sum of many balances."""
        accounts: list[Wallet | Promoter] = [*map(Wallet, wallets), *map(Promoter, promoters)]
        return Total(sum(gather(lambda account: account.get().balance, accounts)))


class Held(Value):
    fan: str
    seat: str
    ticket: str


class HeldTicket(Value):
    ticket: str


class Hold(Entity):
    """A purchase that lapses unless it is confirmed."""

    held: Held | None = None

    def place(self, fan: str, seat: str, seconds: int) -> HeldTicket:
        """Buys the seat, and gives it back after so many seconds unless the fan confirms."""
        if not 1 <= seconds <= MAX_HOLD_SECONDS:
            raise Abort("bad_amount", "a hold lasts 1 to 86,400 seconds")
        if self.held:
            raise Abort("exists", "this hold has already been placed")
        ticket = Seat(seat).purchase(fan).ticket
        self.held = Held(fan, seat, ticket)
        self.after(timedelta(seconds=seconds), name="lapse").lapse()
        return HeldTicket(ticket)

    def confirm(self) -> HeldTicket:
        held = self._current()
        self.cancel("lapse")
        self.emit("tickets", {"fan": held.fan, "ticket": held.ticket})
        self.delete()
        return HeldTicket(held.ticket)

    @internal
    def lapse(self) -> None:
        """If the refund aborts, the hold stays, and can still be confirmed."""
        held = self._current()
        if Seat(held.seat).get().ticket == held.ticket:
            Seat(held.seat).refund(held.fan)
        self.emit("lapses", {"fan": held.fan, "ticket": held.ticket})
        self.delete()

    @read_only
    def get(self) -> Held | None:
        return self.held

    def _current(self) -> Held:
        if not self.held:
            raise Abort("no_hold", "there is no such hold")
        return self.held
