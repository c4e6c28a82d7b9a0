"""The application of the scripts for W9 and H7."""
from datetime import timedelta

from epochwright import Entity, SortedMap, internal


class Alarm(Entity):
    has_rung: bool = False

    def set(self, seconds: int) -> None:
        self.after(timedelta(seconds=seconds)).ring()

    @internal
    def ring(self) -> None:
        self.has_rung = True

    def look(self) -> tuple[float, bool]:
        return self.now().timestamp(), self.has_rung


class Shelf(Entity):
    items: SortedMap[int, str]

    def fill(self, count: int, size: int) -> None:
        for number in range(count):
            self.items[number] = "x" * size
