"""Tells whether a running function is in the middle of a statement that only prints or logs."""

import ast
import functools
import linecache
from collections.abc import Container
from types import FrameType

from ._native import call_apart
from ._reference import is_call_between_entities

_LEVELS = frozenset("log debug info warn warning error exception critical fatal".split())


def is_logging(frame: FrameType | None, modules: Container[str]) -> bool:
    """It looks at the code of `modules`, in this frame and in those that have called it."""
    while frame and not is_call_between_entities(frame):
        if frame.f_globals.get("__name__") in modules:
            if frame.f_lineno in call_apart(_lines, frame.f_code.co_filename):
                return True
        frame = frame.f_back
    return False


@functools.cache
def _lines(file: str) -> set[int]:
    lines: set[int] = set()
    for node in ast.walk(ast.parse("".join(linecache.getlines(file)))):
        match node:
            case ast.Expr(ast.Call(func=ast.Name(id="print" as name) | ast.Attribute(attr=name))):
                if name == "print" or name in _LEVELS:
                    lines.update(range(node.lineno, (node.end_lineno or node.lineno) + 1))
    return lines
