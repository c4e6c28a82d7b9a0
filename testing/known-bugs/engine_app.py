"""The application of the scripts for H15, B5 and B20."""
from datetime import timedelta

from epochwright import Entity, internal, read_only


class Clock(Entity):
    ticks: int = 0

    def plan(self, topics: list[str]) -> None:
        for topic in topics:
            self.after(timedelta(0)).tick(topic)

    def flood(self, topic: str, events: int) -> None:
        for _ in range(events):
            self.emit(topic, "x" * 500_000)

    def announce(self, topic: str) -> None:
        self.emit(topic, "news")

    def flood_later(self, topic: str, events: int) -> None:
        self.after(timedelta(0)).flood(topic, events)

    @internal
    def tick(self, topic: str) -> None:
        self.emit(topic, 1)
        self.ticks += 1

    @read_only
    def get(self) -> int:
        return self.ticks

    def add(self) -> None:
        self.ticks += 1


class File(Entity):
    a: bytes = b""
    b: bytes = b""
    c: bytes = b""
    d: bytes = b""

    def fill(self, size: int) -> None:
        self.a, self.b, self.c, self.d = ((self.key + part).encode().ljust(size) for part in "abcd")
