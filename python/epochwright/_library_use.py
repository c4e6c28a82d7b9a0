"""Finds what a function takes from libraries' modules and classes, and whether it assigns there.

So `sys.path` counts just as `from sys import path` does, and no list must name each such member.
"""

import dis
import itertools
import sys
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from ._code import names_in, texts_in

_READING = ("LOAD_ATTR", "LOAD_METHOD", "IMPORT_FROM")
#: The methods of loguru's logger that leave its settings alone.
_LOGGING = """
    bind catch contextualize critical debug error exception info log opt success trace warning
    """.split()
_SETTING = ("setattr", "delattr")
_ASSIGNING = ("STORE_ATTR", "DELETE_ATTR")


def imports_in(code: CodeType) -> Iterator[str]:
    """Only the absolute ones, since a relative import stays in the application's package."""
    for inner in _with_inner(code):
        if dis.opmap["IMPORT_NAME"] in inner.co_code[::2]:
            steps = _steps(inner)
            for level, step in zip(steps, steps[2:], strict=False):
                if step.opname == "IMPORT_NAME" and not level.argval:
                    yield step.argval


def taken_by(function: FunctionType, is_own: Callable[[Any], bool]) -> tuple[list[Any], bool]:
    """The members that it may use, and whether it may change something there."""

    def is_owner(it: Any) -> bool:
        return issubclass(type(it), (type, ModuleType)) and not (_is_ours(it) or is_own(it))

    code = function.__code__
    named = [(name, function.__globals__.get(name)) for name in names_in(code)]
    for module in imports_in(code):
        named += [(it, sys.modules.get(it)) for it in (module, module.partition(".")[0])]
    owners = [it for it in named if is_owner(it[1])]
    loggers = {name for name, it in named if type(it).__module__ == "loguru._logger"}
    if not owners and not loggers:
        return [], False
    steps = [step for inner in _with_inner(code) for step in _steps(inner)]
    attributes = {it.argval for it in steps if it.opname in _READING}.union(texts_in(code))
    members = []
    for _, owner in owners:
        for found in _members(owner, attributes):
            members.append(found[1])
            if is_owner(found[1]) and found not in owners:
                owners.append(found)
    open_names = {name for name, it in owners if _can_be_assigned_to(it)}
    assigned = [earlier for earlier, it in itertools.pairwise(steps) if it.opname in _ASSIGNING]
    assigned += (it for earlier, it in itertools.pairwise(steps) if str(earlier.argval) in _SETTING)
    may_assign = any(str(it.argval) in open_names for it in assigned)
    used = (it for earlier, it in itertools.pairwise(steps) if str(earlier.argval) in loggers)
    configures = any(it.opname in _READING and it.argval not in _LOGGING for it in used)
    return members, may_assign or configures


def _is_ours(owner: Any) -> bool:
    held = _held_by(owner)
    return str(held.get("__module__", held.get("__name__"))).partition(".")[0] == "epochwright"


def _held_by(owner: Any) -> Any:
    """This does not make a lazy module load."""
    base: Any = type if issubclass(type(owner), type) else object
    return base.__getattribute__(owner, "__dict__")


def _members(owner: Any, names: set[str]) -> list[tuple[str, Any]]:
    held = _held_by(owner)
    return [(it, held[it]) for it in sorted(names) if it in held and not it.startswith("__")]


def _can_be_assigned_to(owner: Any) -> bool:
    """Classes that are written in C have `Py_TPFLAGS_IMMUTABLETYPE`."""
    return not (issubclass(type(owner), type) and owner.__flags__ & 1 << 8)


def _steps(code: CodeType) -> list[dis.Instruction]:
    return [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]


def _with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _with_inner(constant)
