"""References from one entity to another, and whether their callers use the results.

A call whose result is dropped need not be waited for. That is known of a function declared
`-> None`, and of a statement of the form `reference.name(...)`, which the caller's bytecode shows.
Any other call counts as used, which costs time but is always right.
"""

import dis
from collections.abc import Callable, Collection
from types import CodeType, FrameType, NoneType
from typing import TYPE_CHECKING, Any

from ._native import Choice
from ._timer import timer_type

if TYPE_CHECKING:
    from ._declaration import Function

JUMPS = {*dis.hasjrel, *dis.hasjabs}


class Reference:
    __slots__ = ("key",)
    key: str
    _entity: type
    _timer: Callable[[int, str | None, str], Any]

    def __eq__(self, other: Any) -> bool:
        """The entity's own `self` counts as a reference to it."""
        return (
            self.key == other.key if type(other) in (type(self), self._entity) else NotImplemented
        )

    def __hash__(self) -> int:
        # A class hashes by its address, which would give a set another order in each process.
        return hash((type(self).__name__, self.key))

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.key!r})"

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(
            f"{type(self).__name__} has no function `{name}`; another entity's fields and helpers "
            "can be reached only through its functions"
        )


def reference_type(entity: type, functions: Collection["Function"]) -> type[Reference]:
    methods = {
        f.name: _caller(f, result_used=False) if f.result_type is NoneType else _choice(f)
        for f in functions
    }
    timer = timer_type(entity.__name__, {f.name: f.native for f in functions})
    members = {"__slots__": (), "_entity": entity, "_timer": timer, **methods}
    return type(entity.__name__, (Reference,), members)


def _caller(function: "Function", result_used: bool) -> Callable[..., Any]:
    call = function.native.call

    def caller(reference: Reference, /, *args: Any, **kwargs: Any) -> Any:
        return call(reference.key, args, kwargs, result_used)

    return caller


def is_call_between_entities(frame: FrameType) -> bool:
    """This frame and those below it are missing when the callee's owner runs it alone."""
    return frame.f_globals is globals() and frame.f_code.co_name == "caller"


def _choice(function: "Function") -> Choice:
    """A method that tells the engine whether its caller uses the result."""
    name = function.name

    def find_dropped(code: CodeType) -> list[int]:
        return [offset for offset, called in dropped_calls(code).items() if called == name]

    heard, unheard = _caller(function, result_used=True), _caller(function, result_used=False)
    return Choice(heard, unheard, find_dropped)


def dropped_calls(code: CodeType) -> dict[int, str]:
    """The offset and name of each lookup of a method that is called only to discard the result."""
    instructions = list(dis.get_instructions(code))
    return {
        lookup.offset: lookup.argval
        for index, lookup in enumerate(instructions)
        if looks_up_method(lookup) and _is_discarded(instructions, index + 1)
    }


def looks_up_method(instruction: dis.Instruction) -> bool:
    pushes_self = instruction.opname == "LOAD_ATTR" and growth(instruction) == 1
    return pushes_self or instruction.opname == "LOAD_METHOD"


def _is_discarded(instructions: list[dis.Instruction], start: int) -> bool:
    """Follows the stack from a method and its `self` until only the call's result is left."""
    depth = 2
    for index in range(start, len(instructions) - 1):
        instruction = instructions[index]
        if instruction.opcode in JUMPS:
            return False
        depth += growth(instruction)
        if depth < 2:
            is_call = instruction.opname in ("CALL", "CALL_KW")
            return is_call and instructions[index + 1].opname == "POP_TOP"
    return False


def growth(instruction: dis.Instruction) -> int:
    return dis.stack_effect(instruction.opcode, instruction.arg)
