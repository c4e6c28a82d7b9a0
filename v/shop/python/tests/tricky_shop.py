"""A shop whose calls mostly run on predicted rows, and do what could make those go wrong."""

from datetime import timedelta
from decimal import Decimal
from typing import Annotated

from msgspec import Meta

from epochwright import Abort, Entity, SortedMap, read_only


class Odd(int):
    def __radd__(self, other):
        return int(self) + 2 * other


class Show(Entity):
    price: int = 0
    poster: str = ""
    revenue: int = 0
    small: Annotated[int, Meta(ge=-3, le=300)] = 0
    weight: float = 0.0
    exact: Decimal = Decimal(0)
    notes: str = ""
    recent: list[int] = []  # noqa: RUF012
    orders: SortedMap[int, int]

    def terms(self, n: int) -> int:
        if self.price == 3:
            raise Abort("closed")
        return self.price

    def look(self, n: int) -> str:
        return self.poster[-3:]

    def record(self, n: int) -> None:
        self.revenue += n
        self.orders[n % 40] = n
        if n % 3 == 0:
            self.orders[n % 40] = -n
        if n % 4 == 0:
            self.orders.discard(n // 4 % 40)
        self.emit("all", ["record", n])

    def nudge(self, n: int) -> None:
        self.small += n % 41 - 18
        self.revenue -= n % 2 == 0

    def charge(self, n: int) -> None:
        self.revenue += self.price
        self.emit("all", ["charge", self.price])

    def swell(self, n: int) -> None:
        self.revenue += [2**62, -(2**62), 2**63, -(2**63), 2**64, Odd(1), 0][n % 7]

    def mix(self, n: int) -> None:
        self.weight += 1 / (n + 1)
        self.exact += Decimal(n) / 8
        self.notes = self.notes[-9:]
        self.notes += str(n)
        self.recent += [n]
        del self.recent[:-4]

    def record_and_count(self, n: int) -> str:
        self.orders[n % 40] = n
        self.revenue += 1
        return str([len(self.orders), self.orders.first(), self.revenue])

    def add_answer(self, n: int) -> None:
        self.revenue += Seat(str(n % 30)).call_back(self.key, n)

    def try_to_add(self, n: int) -> None:
        try:
            self.revenue += 6 // (n % 3)
        except ZeroDivisionError:
            self.revenue -= 1

    def remind(self, n: int) -> None:
        self.after(timedelta(milliseconds=n % 50), name=str(n % 5)).ring(n)

    def forget(self, n: int) -> None:
        self.cancel(str(n % 5))

    def ring(self, n: int) -> None:
        self.price = n % 3
        self.emit("all", ["ring", n])

    def change(self, n: int) -> None:
        match n % 6:
            case 0:
                self.delete()
            case 1:
                self.poster = "x" * [10, 5_000, 40_000][n // 6 % 3] + str(n // 18 % 2)
            case 2:
                self.orders.clear()
            case _:
                self.price = n // 6 % 4

    @read_only
    def audit(self, n: int) -> str:
        fields = self.price, self.revenue, self.small, self.weight, self.exact, self.notes
        return str([fields, self.recent, len(self.orders), self.orders.all().ascending(50)])


class Seat(Entity):
    holder: str = ""
    takers: SortedMap[int, int]

    def take(self, show: str, n: int) -> None:
        if n % 50 in self.takers:
            raise Abort("taken")
        self.takers[n % 50] = n
        self.emit("all", ["take", n])
        Show(show).record(n)

    def pass_on(self, fan: str) -> None:
        self.emit("all", ["from", self.holder[:1]])
        self.holder = fan

    def free(self, n: int) -> None:
        if first := self.takers.first():
            self.takers.discard(first[0])
        self.emit("all", ["free", n])

    def call_back(self, show: str, n: int) -> int:
        Show(show).try_to_add(n)
        return len(self.holder)


class Promoter(Entity):
    cents: Annotated[int, Meta(ge=0)] = 0

    def credit(self, n: int) -> None:
        self.cents += n

    def refund(self, n: int) -> None:
        self.cents -= n

    def pay_out(self, n: int) -> int:
        paid = max(self.cents - n % 20, 0)
        self.cents -= paid
        return paid


class Fan(Entity):
    spent: int = 0

    def run(self, show: str, steps: list[tuple[str, int]]) -> str:
        answers = []
        for step, n in steps:
            seat = Seat(str(n // 50 % 30))
            if step in ("terms", "look", "record_and_count", "audit"):
                answers.append(getattr(Show(show), step)(n))
            elif step == "pay_out":
                answers.append(Promoter("p").pay_out(n))
            elif step == "refuse":
                raise Abort("refused", str(answers))
            elif step == "spend":
                self.spent += n
                self.emit("all", ["spent", self.spent])
            elif step == "swallow":
                try:
                    seat.take(show, n)
                except Abort:
                    Show(show).record(n)
            else:
                self._tell(show, seat, step, n)
        return str(answers)

    def _tell(self, key: str, seat: Seat, step: str, n: int) -> None:
        """Spelled out, since only then is it known that no result is used."""
        show = Show(key)
        match step:
            case "take":
                seat.take(key, n)
            case "pass_on":
                seat.pass_on(self.key)
            case "free":
                seat.free(n)
            case "credit":
                Promoter("p").credit(n % 20)
            case "refund":
                Promoter("p").refund(n % 20)
            case "record":
                show.record(n)
            case "nudge":
                show.nudge(n)
            case "charge":
                show.charge(n)
            case "swell":
                show.swell(n)
            case "mix":
                show.mix(n)
            case "add_answer":
                show.add_answer(n)
            case "try_to_add":
                show.try_to_add(n)
            case "remind":
                show.remind(n)
            case "forget":
                show.forget(n)
            case "change":
                show.change(n)
