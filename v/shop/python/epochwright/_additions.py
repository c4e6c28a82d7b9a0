"""Finds the statements `self.field += amount` whose field the engine can add to without a read.

Many such additions to one entity then need not run one after another. Any other statement reads and
writes the field, which costs time but is always right.
"""

import dis
import inspect
from collections.abc import Iterator
from types import CodeType

from msgspec import inspect as kinds

from . import _members, _native
from ._declared import Declared
from ._hashing import type_info
from ._reference import JUMPS, growth


def additions(entity: type, name: str, declared: Declared) -> _native.Additions | None:
    """`None` unless the field is an integer that starts at zero, with no constraint but bounds."""
    kind = type_info(declared.hint)
    kind = kind.type if isinstance(kind, kinds.Metadata) else kind
    if not isinstance(kind, kinds.IntType) or kind.multiple_of or declared.check:
        return None
    # A `__setattr__` of the type's own is given the sum.
    if getattr(entity, name) != 0 or any("__setattr__" in vars(it) for it in entity.__mro__[:-1]):
        return None
    # The engine leaves any sum outside its range to the function, so a narrower range will do.
    is_signed = kind.ge is None and kind.gt is None
    highest = min(it for it in (kind.le, kind.lt and kind.lt - 1, 2**64 - 1) if it is not None)
    bits = min((highest + 1).bit_length() - 1 + is_signed, 64)
    members = (
        it for *_, member in _members.written_members(entity) for it in _members.layers(member)
    )
    codes = (it.__code__ for it in members if inspect.isfunction(it))
    places = [place for code in codes for place in _places(code, name)]
    return _native.Additions(bits, is_signed, places) if places and bits else None


def _places(code: CodeType, name: str) -> Iterator[tuple[CodeType, int]]:
    instructions = (
        [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
        if name in code.co_names
        else []
    )
    for index, read in enumerate(instructions):
        is_read = read.opname == "LOAD_ATTR" and read.argval == name and growth(read) == 0
        if is_read and instructions[index - 1].opname == "COPY":
            if _is_added_to(instructions[index + 1 :], name):
                yield code, read.offset
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _places(inner, name)


def _is_added_to(rest: list[dis.Instruction], name: str) -> bool:
    """Follows the stack from the field's value until an instruction has used it."""
    depth = 1
    for index, instruction in enumerate(rest):
        if instruction.opcode in JUMPS or "YIELD" in instruction.opname:
            return False
        depth += growth(instruction)
        if depth < 2:
            after = [(it.opname, it.argval) for it in rest[index + 1 : index + 3]]
            is_sum = instruction.opname == "BINARY_OP" and instruction.argrepr in ("+=", "-=")
            return is_sum and after == [("SWAP", 2), ("STORE_ATTR", name)]
    return False
