"""A correct function whose loop ends only on its own entity's fields."""
from itertools import cycle, pairwise

from epochwright import Entity


class Player(Entity):
    ring: tuple[str, ...] = ()

    def join(self) -> None:
        self.ring = (self.key, "ada")

    def play(self) -> None:
        self.emit("turns", next(b for a, b in pairwise(cycle(self.ring)) if a == self.key))

    def nudge(self, other: str) -> None:
        Player(other).play()
