"""The CPU time of each operation, engine included: `python benches/operations.py`."""

import time
from datetime import timedelta
from typing import Annotated

from msgspec import Meta

from epochwright import Entity, SortedMap, Value
from epochwright.testing import Kit

Cents = Annotated[int, Meta(ge=0)]
REPEATS = range(20)
MINUTE = timedelta(minutes=1)


class Line(Value):
    name: str
    seats: tuple[int, ...]
    total: Cents


LINE = Line("hamlet", (3, 4), 5000)


class Other(Entity):
    def take(self, line: Line) -> None: ...

    def give(self) -> Line:
        return LINE


class Bench(Entity):
    entries: SortedMap[str, Cents]

    def take(self, line: Line) -> None: ...

    def call(self) -> None:
        for _ in REPEATS:
            Other("a").take(LINE)

    def call_for_a_result(self) -> None:
        for _ in REPEATS:
            assert Other("a").give()

    def call_through_self(self) -> None:
        for _ in REPEATS:
            self.take(LINE)

    def emit_an_event(self) -> None:
        for _ in REPEATS:
            self.emit("lines", LINE)

    def set_and_cancel_a_timer(self) -> None:
        for _ in REPEATS:
            self.after(MINUTE, name="t").take(LINE)
            self.cancel("t")

    def put_an_entry(self) -> None:
        for n in REPEATS:
            self.entries[f"k{n}"] = n

    def miss_an_entry(self) -> None:
        for n in REPEATS:
            self.entries.get(f"k{n}")


def one_round(kit: Kit, function: str, name: int) -> float:
    calls = [getattr(kit.queue(Bench, f"{function}-{name}-{n}"), function)() for n in range(30)]
    start = time.process_time()
    calls[0].result()
    # The kit runs every call twice.
    return (time.process_time() - start) / len(calls) / len(REPEATS) / 2


if __name__ == "__main__":
    kit = Kit(Bench, Other, workers=1, compare_processes=False)
    for function in (it for it in vars(Bench) if it[0] != "_" and it not in ("entries", "take")):
        print(f"{function:24}{min(one_round(kit, function, n) for n in range(60)) * 1e6:6.1f} µs")
