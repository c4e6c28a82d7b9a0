"""Which types read back all their values, in JSON and in MessagePack alike.

Such a type has no constraint but bounds on integers and lengths, and decoding it runs none of the
application's code. A value that has exactly that type and is within the bounds, which `proof.rs`
checks, is stored or passed without being read back.
"""

import enum
import sys
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _native

_Outline = tuple[Any, ...]
_NOTHING: _Outline = ("among",)
#: An outline is a tree, so that of records which share their parts grows quickly with depth.
_MAX_RECORD_DEPTH = 4


def proof(hint: Any, encode: Callable[[Any], bytes], has_checks: bool) -> _native.Proof:
    """`has_checks` says whether anything but msgspec's own decoder may refuse a value."""
    # Unlike our own `type_info`, this shows a type of Pydantic's as unknown, not as its content.
    outline = _NOTHING if has_checks else _outline(kinds.type_info(hint), ())
    return _native.Proof(outline, encode, msgspec.structs.astuple)


def _outline(kind: kinds.Type, inside: tuple[type, ...]) -> _Outline:
    """Those of its values that are sure to read back."""

    def of(name: str, *parts: kinds.Type) -> _Outline:
        return name, *(_outline(it, inside) for it in parts)

    def sized(limits: Any, outline: _Outline) -> _Outline:
        least, most = limits.min_length, limits.max_length
        if least is most is None:
            return outline
        return "sized", least or 0, sys.maxsize if most is None else most, outline

    match kind:
        case kinds.Metadata(type=described):
            return _outline(described, inside)
        case kinds.IntType(multiple_of=None):
            return _integers(kind)
        # One with a constraint is not equal to the plain one.
        case kinds.FloatType() if kind == kinds.FloatType():
            return ("float",)
        case kinds.StrType(pattern=None):
            return sized(kind, ("str",))
        case kinds.LiteralType(values=values):
            return "literal", *(it for it in values if type(it) in (int, str))
        case kinds.NoneType():
            return "among", None
        case kinds.BoolType():
            return "among", False, True
        case kinds.EnumType(cls=cls) if not issubclass(cls, enum.Flag):
            return "among", *filter(_reads_back, cls)
        case kinds.ListType(item_type=item):
            return sized(kind, of("list", item))
        case kinds.VarTupleType(item_type=item):
            return sized(kind, of("var_tuple", item))
        case kinds.TupleType(item_types=items):
            return of("tuple", *items)
        case kinds.DictType(key_type=kinds.StrType() | kinds.IntType()):
            return sized(kind, of("dict", kind.key_type, kind.value_type))
        # In any other union, one member might read what another wrote.
        case kinds.UnionType(types=(one, other)) if kinds.NoneType() in (one, other):
            return of("union", one, other)
        case kinds.StructType(cls=record, fields=fields) if _is_plain(record, inside):
            return "struct", record, *(_outline(it.type, (*inside, record)) for it in fields)
    return _NOTHING


def _integers(kind: kinds.IntType) -> _Outline:
    least = max(it for it in (-(2**63), kind.ge, _plus(kind.gt, 1)) if it is not None)
    most = min(it for it in (2**63 - 1, kind.le, _plus(kind.lt, -1)) if it is not None)
    return ("int", least, most) if least <= most else _NOTHING


def _plus(bound: int | None, step: int) -> int | None:
    return None if bound is None else bound + step


def _reads_back(member: enum.Enum) -> bool:
    """An enum's `__new__` or `__init__` can make a member be written as another, or as none."""
    try:
        forms: list[Any] = [msgspec.json, msgspec.msgpack]
        return all(it.decode(it.encode(member), type=type(member)) is member for it in forms)
    except Exception:
        return False


def _is_plain(record: Any, inside: tuple[type, ...]) -> bool:
    return (
        isinstance(record, msgspec.StructMeta)
        and record not in inside
        and len(inside) < _MAX_RECORD_DEPTH
        and not hasattr(record, "__post_init__")
        and not (record.__struct_config__.dict or record.__struct_config__.omit_defaults)
    )
