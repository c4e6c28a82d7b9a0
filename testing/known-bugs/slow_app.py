"""The application of the scripts for K41 and K42."""
from epochwright import Entity


class Box(Entity):
    count: int = 0

    def add(self) -> None:
        self.count += 1

    def work(self, steps: int) -> None:
        for _ in range(steps):
            pass
