"""Where in the application's top-level code something happens."""

import sys
from typing import Any

#: The modules that are being imported, innermost first, each with the line that it has come to.
Place = tuple[tuple[str, int], ...]


def place() -> Place:
    frame: Any = sys._getframe()
    found = []
    while frame := frame.f_back:
        if frame.f_code.co_name == "<module>":
            found.append((str(frame.f_globals.get("__name__")), frame.f_lineno))
    return tuple(found)
