"""The application of the script for K41."""
from epochwright import Entity


class Box(Entity):
    count: int = 0

    def add(self) -> None:
        self.count += 1

    def add_up(self, steps: int) -> None:
        """The whole loop is inside one call of C."""
        sum(range(steps))
