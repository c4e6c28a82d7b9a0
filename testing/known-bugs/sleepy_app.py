import time

from epochwright import Entity


class Job(Entity):
    runs: int = 0
    note: str = ""

    def work(self, seconds: float = 0.0) -> None:
        """The sleep stands for computing, so that the result does not depend on the machine's speed."""
        time.sleep(seconds)
        self.runs += 1

    def write(self, size: int) -> None:
        self.note = "a" * size

    def get(self) -> int:
        return self.runs
