"""The application of the scripts for H95, K41 and K42."""
from epochwright import Entity


class Box(Entity):
    count: int = 0

    def add(self) -> None:
        self.count += 1

    def work(self, steps: int) -> None:
        for _ in range(steps):
            pass


class Link(Entity):
    box: str = ""

    def point_to(self, box: str) -> None:
        self.box = box

    def pull(self) -> None:
        if self.box:
            for _ in range(10_000):
                pass
            Box(self.box).add()


class Chain(Entity):
    def link(self, first: int, end: int) -> None:
        for key in range(first, end):
            Link(str(key)).point_to(f"of-{key}")

    def pull(self, end: int) -> None:
        for key in range(end):
            Link(str(key)).pull()
