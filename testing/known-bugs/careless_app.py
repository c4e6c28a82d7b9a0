"""The application of the scripts for V6 and B2."""
import re
from dataclasses import dataclass

from epochwright import Entity


@dataclass(frozen=True)
class Code:
    text: str

    def __post_init__(self) -> None:
        """The pattern takes twice as long for each further `a` of a text that does not match."""
        if not re.fullmatch("(a+)+", self.text):
            raise ValueError("not a code")


class Door(Entity):
    visits: int = 0

    def enter(self, code: Code) -> None:
        self.visits += 1

    def announce(self, count: int) -> None:
        for _ in range(count):
            self.emit("news", "n" * 10_000)


class Item(Entity):
    def next(self) -> str:
        return str(int(self.key) + 1)


class Pool(Entity):
    head: str = "0"

    def take(self) -> None:
        self.head = Item(self.head).next()
