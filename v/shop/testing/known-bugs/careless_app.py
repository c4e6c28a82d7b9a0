"""The application of the script for B2."""
from epochwright import Entity


class Item(Entity):
    def next(self) -> str:
        return str(int(self.key) + 1)


class Pool(Entity):
    head: str = "0"

    def take(self) -> None:
        self.head = Item(self.head).next()
