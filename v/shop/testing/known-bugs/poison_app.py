"""The application of the script for U3, which preloads the library that has `doom`."""
import ctypes

from epochwright import Entity

doom = ctypes.PyDLL(None).doom


class Box(Entity):
    count: int = 0

    def add(self) -> None:
        self.count += 1

    def poison(self) -> None:
        doom()
