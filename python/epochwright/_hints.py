"""Reads type hints: what is behind an alias, what a type parameter is, and a record's members."""

import collections.abc as abc
import dataclasses
import types
import typing
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from itertools import product
from typing import Annotated, Any, Final, NewType, NotRequired, Required, TypeVar, Union
from uuid import UUID

import msgspec

# The decoder calls this too, so the two cannot disagree about a record.
from msgspec._utils import get_class_annotations  # type: ignore[attr-defined]

from . import _bounds

UNIONS = (Union, types.UnionType)
SCALARS = (
    *(types.NoneType, bool, int, float, Decimal, str, bytes, bytearray, memoryview),
    *(datetime, date, time, timedelta, UUID, msgspec.Raw, msgspec.msgpack.Ext),
)
#: What each is decoded as.
COLLECTIONS: dict[Any, type] = {
    **dict.fromkeys((list, abc.Collection, abc.Sequence, abc.MutableSequence), list),
    **dict.fromkeys((set, abc.Set, abc.MutableSet), set),
    **dict.fromkeys((dict, abc.Mapping, abc.MutableMapping), dict),
    frozenset: frozenset,
    tuple: tuple,
}


def unwrap(hint: Any) -> tuple[Any, list[Any]]:
    """The type behind all aliases and qualifiers, and its annotations, the innermost first."""
    notes: list[Any] = []
    while True:
        origin, arguments = typing.get_origin(hint), typing.get_args(hint)
        if origin in (Annotated, Final, Required, NotRequired):
            hint, notes = arguments[0], [*arguments[1:], *notes]
        elif hint is Final:
            hint = Any
        elif isinstance(hint, NewType):
            hint = hint.__supertype__
        elif isinstance(hint, TypeVar) and not getattr(hint, "has_default", bool)():
            hint = hint.__bound__ or union(hint.__constraints__ or [Any])
        elif type(alias := origin or hint).__name__ == "TypeAliasType":
            hint = substitute(alias.__value__, given_types(alias.__type_params__, arguments))
        else:
            return types.NoneType if hint is None else hint, notes


def qualifier(hint: Any) -> Any:
    """What a field's hint starts with, such as `Final` or `ClassVar`."""
    hint = typing.get_args(hint)[0] if typing.get_origin(hint) is Annotated else hint
    return typing.get_origin(hint) or hint


def is_annotated(hint: Any) -> bool:
    """Whether it has an annotation outside the members of its records."""
    return bool(_all_notes(hint))


def union(alternatives: abc.Iterable[Any]) -> Any:
    return subscript(Union, alternatives)


def subscript(generic: Any, arguments: abc.Iterable[Any]) -> Any:
    return generic[tuple(arguments)]


def substitute(hint: Any, given: dict[Any, Any]) -> Any:
    """Puts types in the place of type parameters."""
    if isinstance(hint, TypeVar):
        return given.get(hint, hint)
    parameters = getattr(hint, "__parameters__", ()) if typing.get_origin(hint) else ()
    return subscript(hint, (given.get(it, it) for it in parameters)) if parameters else hint


def given_types(parameters: abc.Iterable[Any], arguments: abc.Iterable[Any]) -> dict[Any, Any]:
    """By type parameter. Each replaces its parameter's bound, so it must have those constraints."""
    given = dict(zip(parameters, arguments, strict=False))
    for parameter, argument in given.items():
        for note in _lost_notes(getattr(parameter, "__bound__", None) or Any, argument):
            raise TypeError(
                f"nothing would enforce `{note!r}`, from the bound of `{parameter}`, on "
                f"`{argument}`; put it into that type too"
            )
    return given


def _lost_notes(bound: Any, argument: Any) -> list[Any]:
    """The bound's annotations that do not follow from the argument's in the same place."""
    lost = []
    for own, own_notes in _alternatives(argument):
        options = []
        every = [*_alternatives(bound)]
        for other, notes in [it for it in every if _is_of_class(own, it[0])] or every:
            parts = [it for it in typing.get_args(other) if it is not ...]
            own_parts = [it for it in typing.get_args(own) if it is not ...] or [Any]
            pairs = zip(parts, own_parts, strict=False)
            found = [] if own is types.NoneType else _bounds.missing(notes, own_notes)
            for pair in pairs if len(parts) == len(own_parts) else product(parts, own_parts):
                found += _lost_notes(*pair) if is_annotated(pair[0]) else []
            options.append(found)
        lost += options[0] if all(options) else []
    return lost


def _alternatives(hint: Any) -> abc.Iterator[tuple[Any, list[Any]]]:
    inner, notes = unwrap(hint)
    if typing.get_origin(inner) not in UNIONS:
        yield inner, notes
        return
    for choice in typing.get_args(inner):
        yield from ((it, own + notes) for it, own in _alternatives(choice))


def _is_of_class(hint: Any, other: Any) -> bool:
    cls, base = (typing.get_origin(it) or it for it in (hint, other))
    return cls is base or base in getattr(cls, "__mro__", ())


def _all_notes(hint: Any) -> list[Any]:
    """Its annotations, outside the members of its records."""
    inner, notes = unwrap(hint)
    return notes + [note for part in typing.get_args(inner) for note in _all_notes(part)]


def type_arguments(cls: type) -> dict[type, dict[Any, Any]]:
    """For each class that this one derives from, the types that it gave to its parameters."""
    found: dict[type, dict[Any, Any]] = {base: {} for base in cls.__mro__}
    for derived in cls.__mro__:
        for base in vars(derived).get("__orig_bases__", ()):
            parameters = getattr(origin := typing.get_origin(base), "__parameters__", ())
            for parameter, argument in given_types(parameters, typing.get_args(base)).items():
                found[origin].setdefault(parameter, substitute(argument, found[derived]))
    return found


def is_record(cls: Any) -> bool:
    return isinstance(cls, type) and (
        issubclass(cls, msgspec.Struct)
        or dataclasses.is_dataclass(cls)
        or hasattr(cls, "__attrs_attrs__")
        or (issubclass(cls, tuple) and hasattr(cls, "_fields"))
        or (issubclass(cls, dict) and hasattr(cls, "__total__"))
    )


def member_hints(record: Any) -> dict[str, Any]:
    """Those of a record's members. A generic record may come with its types, as `Box[int]`."""
    cls = typing.get_origin(record) or record
    hints: dict[str, Any] = get_class_annotations(record)
    if issubclass(cls, dict):
        return hints
    if hasattr(cls, "__attrs_attrs__"):
        return {it.name: hints.get(it.name, it.type or Any) for it in cls.__attrs_attrs__}
    names = cls._fields if tuple in cls.__mro__ else member_names(cls)
    return {name: hints.get(name, Any) for name in names}


def member_names(kind: Any) -> list[str]:
    """Those of a struct, a dataclass, an `attrs` class or a model. Other types have none."""
    if dataclasses.is_dataclass(kind):
        return [member.name for member in dataclasses.fields(kind)]
    if hasattr(kind, "__struct_fields__"):
        return [*kind.__struct_fields__]
    attributes = getattr(kind, "__attrs_attrs__", ())
    return [*getattr(kind, "__pydantic_fields__", ()), *(member.name for member in attributes)]
