"""Functions that count on a change to a global variable, and caches that do not."""

import queue
from collections import Counter, defaultdict
from collections.abc import Callable
from datetime import timedelta

from epochwright import Abort, Entity, SortedMap, gather

NEXT = HITS = IS_FILLED = QUEUED = 0
FREE, TAKEN = [3, 2, 1], [0]
SOLD: list[str] = []
BY_SHOW: dict[str, int] = {}
TALLY = Counter[str]()
RATES = defaultdict[str, int](int)
BY_NUMBER: dict[int, int] = {}
MEMO: dict[str, int] = {}
LAST_USED: dict[str, int] = {}
WAITING = queue.SimpleQueue[int]()


def number(kind: str) -> int:
    global NEXT
    if kind == "global":
        NEXT += 1
    elif kind == "list":
        SOLD.append("ticket")
    elif kind == "dict":
        BY_SHOW["a"] = BY_SHOW.get("a", 0) + 1
    else:
        TALLY["a"] += 1
    return NEXT + len(SOLD) + BY_SHOW.get("a", 0) + TALLY["a"]


def remembered(name: str, compute: Callable[[], int]) -> int:
    global HITS, IS_FILLED
    if not IS_FILLED:
        MEMO["vat"], IS_FILLED = 19, 1
    if name not in MEMO:
        print("computing", name)
        MEMO[name] = compute()
    HITS += 1
    LAST_USED[name] = HITS
    return MEMO[name] + RATES[name]


class Desk(Entity):
    last: int = 0
    fee: int = 3
    notes: list[int] = []
    essay: str = ""
    tickets: SortedMap[int, str] = SortedMap()

    def issue(self, kind: str, use: str) -> int:
        ticket = number(kind)
        if use == "field":
            self.last = ticket
        elif use == "sum":
            self.last += ticket
        elif use == "map":
            self.tickets[ticket] = "sold"
        elif use == "event":
            self.emit("tickets", ticket)
        elif use == "timer":
            self.after(timedelta(0)).note(ticket)
        elif use == "key":
            return Desk(f"ticket-{ticket}").state()[0]
        elif use == "argument":
            Desk("other").note(ticket)
        elif use == "once" and ticket == 1:
            Desk("other").note(0)
        elif use == "abort" and ticket > 1:
            raise Abort("sold_out")
        elif use == "come back":
            self.notes.append(ticket)
            Desk(self.key).note(0)
        return ticket if use == "result" else 0

    def issue_for_own_caller(self) -> None:
        self.notes.append(0)
        Desk(self.key).issue("global", "come back")

    def issue_beside_a_queue(self, seats: int = 1) -> int:
        global QUEUED
        QUEUED += seats
        return seats * QUEUED + WAITING.qsize() + Desk("far").state()[0]

    def note(self, ticket: int) -> None:
        self.notes.append(ticket + remembered("nothing", int))

    def state(self) -> tuple[int, list[int], int]:
        return self.last, self.notes, len(self.tickets)

    def prices(self, items: list[str]) -> dict[str, int]:
        return {it: 10 for it in items if it == "tea"}

    def check_out(self, items: list[str], asks_twice: bool) -> int:
        self.last = 1
        if missing := [it for it in items if it not in MEMO]:
            MEMO.update(Desk("catalog").prices(missing))
        if asks_twice:
            Desk("catalog").prices(missing)
        self.delete()
        return sum(MEMO.get(it, 0) for it in items)

    def charge(self, cents: int) -> None:
        self.last = self.last + cents

    def charge_back(self, key: str) -> None:
        Desk(key).charge(100)

    def buy(self, deletes: bool, counts_hits: bool) -> int:
        before = self.last
        if deletes:
            self.delete()
        for _ in range(2):
            Desk("item").charge_back(self.key)
        if counts_hits:
            remembered("tea", lambda: Desk("catalog").prices(["tea"])["tea"])
        elif "tea" not in MEMO:
            MEMO.update(Desk("catalog").prices(["tea"]))
        return self.last + MEMO["tea"] - (0 if deletes else before)

    def poll(self) -> int:
        if "start" not in MEMO:
            MEMO["start"] = 0 * self.random.randrange(1 << 60)
        return self.random.randrange(1 << 60) + MEMO["start"]

    def issue_at_a_cached_price(self) -> int:
        return remembered("tea", lambda: Desk("catalog").prices(["tea"])["tea"]) + number("global")

    def issue_and_then_count(self, use: str) -> int:
        global NEXT
        ticket = FREE[-1] if use == "pool" else NEXT
        if use == "map":
            self.tickets[ticket] = "sold"
        elif use == "result":
            self.last = Desk("catalog").prices([str(ticket)]).get("tea", 0)
        else:
            Desk(f"ticket-{ticket}").charge(1)
        if use == "pool":
            TAKEN.append(FREE.pop())
        else:
            NEXT += 1
        return ticket

    def known_prices(self, items: list[str]) -> list[int]:
        return [10 * (it == "tea") for it in items]

    def look_up(self) -> int:
        missing = [it for it in ("tea", "bag") if it not in MEMO]
        found = zip(missing, Desk("catalog").known_prices(missing), strict=False)
        MEMO.update(it for it in found if it[1])
        return MEMO["tea"]

    def redeem(self) -> None:
        if "coupon" in MEMO:
            raise Abort("used")
        MEMO["coupon"] = 1
        Desk("wallet").charge(10)

    def issue_through_a_call(self) -> int:
        return Desk(f"ticket-{number('dict')}").state()[0]

    def total(self, items: list[int]) -> int:
        def price_of(item: int) -> int:
            if item not in BY_NUMBER:
                BY_NUMBER[item] = Desk(f"item-{item}").state()[0]
            return BY_NUMBER[item]

        return sum(gather(price_of, items))

    def total_with_a_small_cache(self, items: list[int]) -> int:
        total = 0
        for item in items:
            if item not in BY_NUMBER:
                if len(BY_NUMBER) == 3:
                    BY_NUMBER.clear()
                BY_NUMBER[item] = Desk(f"free-{item}").state()[0]
            total += BY_NUMBER[item]
        return total

    def sell_from_stock(self) -> None:
        if number("global") > 2:
            raise Abort("sold_out")

    def sell(self) -> int:
        price = remembered("vat", int) + remembered("fee", lambda: self.fee + 0 * self.last)
        price += remembered("far", lambda: Desk("far").state()[0] + len(self.essay) % 10)
        self.last += price
        self.last += remembered("other", lambda: Desk("other").state()[0])
        self.essay += "long words" * 2000
        self.tickets[len(self.tickets)] = f"{self.now()} {self.random.random()} {self.fee}"
        self.emit("sales", self.last)
        self.notes.append(price)
        Desk(self.key).note(len(self.tickets))
        return sum(self.notes)
