"""The application of the script for K28."""
import hashlib
from datetime import timedelta

from epochwright import Entity


class Page(Entity):
    edition: int = 0
    text: str = ""

    def render(self) -> None:
        self.edition += 1
        self.text = hashlib.shake_128(f"{self.key}/{self.edition}".encode()).hexdigest(20_000)

    def keep_fresh(self) -> None:
        self.render()
        self.after(timedelta(seconds=1)).keep_fresh()
