"""Where in the application's top-level code something happens."""

import sys
from inspect import CO_OPTIMIZED
from typing import Any

#: The modules that are being imported, innermost first, each with the line that it has come to.
#: In a class that a module is defining, that is a line of the class's body.
Place = tuple[tuple[str, int], ...]


def place() -> Place:
    frame: Any = sys._getframe()
    found = []
    while frame := (inner := frame).f_back:
        if frame.f_code.co_name == "<module>":
            is_body = not inner.f_code.co_flags & CO_OPTIMIZED
            line = (inner if is_body and inner.f_code.co_name != "<module>" else frame).f_lineno
            found.append((str(frame.f_globals.get("__name__")), line))
    return tuple(found)
