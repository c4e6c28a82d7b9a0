"""Whether a value has the classes that its type declares, so that a callee may get it as it is."""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from collections.abc import Set as AbstractSet
from datetime import date, datetime
from typing import Any, get_args, get_origin

import msgspec
from msgspec import inspect as kinds

from . import _hints, _pydantic
from ._hashing import class_of

_Parts = Iterable[tuple[Any, kinds.Type]]
_SINGLE: dict[type, Any] = {
    **{type(kinds.type_info(it)): it for it in _hints.SCALARS},
    kinds.FloatType: (int, float),
}
#: A `list` is also what `Sequence` and `Collection` are read as.
_COLLECTIONS: dict[type, Any] = {
    kinds.ListType: (list, tuple, deque, range, AbstractSet),
    kinds.SetType: AbstractSet,
    kinds.FrozenSetType: frozenset,
    kinds.VarTupleType: tuple,
}


def fits(value: Any, kind: kinds.Type) -> bool:
    """A subclass fits. Constraints and the members of models are left to decoding."""
    # Recursion would give up on values that msgspec can still encode.
    parts, entered = [(value, kind)], set()
    for part, declared in parts:
        if (key := (id(part), id(declared))) not in entered:
            entered.add(key)
            if (inner := _parts(part, declared)) is None:
                return False
            parts += inner
    return True


def _parts(value: Any, kind: kinds.Type) -> _Parts | None:
    """Each part with its type, or `None` if the value itself has a wrong class."""
    match kind:
        case kinds.AnyType():
            return ()
        case kinds.Metadata(type=inner):
            return _parts(value, inner)
        case kinds.UnionType(types=choices):
            return next((it for one in choices if (it := _parts(value, one)) is not None), None)
        case kinds.CustomType(cls=cls) if isinstance(value, datetime):
            return _parts(value, _pydantic.outlines[cls])
        case kinds.CustomType(cls=cls):
            is_right = isinstance(value, (*_validated_classes(_pydantic.written_hint(cls)),))
        case kinds.LiteralType(values=values):
            is_right = any(_is_instance(value, type(it)) and value == it for it in values)
        case kinds.EnumType(cls=cls):
            is_right = isinstance(value, cls)
        case kinds.CollectionType(item_type=item) if isinstance(value, _COLLECTIONS[type(kind)]):
            return ((it, item) for it in value)
        case kinds.TupleType(item_types=items) if isinstance(value, tuple):
            return zip(value, items, strict=True) if len(value) == len(items) else None
        case kinds.DictType(key_type=key, value_type=item) if isinstance(value, Mapping):
            return [*((it, key) for it in value), *((it, item) for it in value.values())]
        case kinds.TypedDictType(fields=fields) if isinstance(value, dict):
            given = [(value[it.name], it.type) for it in fields if it.name in value]
            return given if all(it.name in value for it in fields if it.required) else None
        case kinds.StructType() | kinds.DataclassType() | kinds.NamedTupleType():
            return _members(value, kind.fields) if isinstance(value, class_of(kind)) else None
        case _:
            is_right = _is_instance(value, _SINGLE.get(type(kind), ()))
    return () if is_right else None


def _is_instance(value: Any, classes: Any) -> bool:
    if type(value) is bool or (classes is date and isinstance(value, datetime)):
        return type(value) is classes
    return isinstance(value, classes)


def _members(record: Any, fields: Iterable[kinds.Field]) -> _Parts:
    for field in fields:
        member = getattr(record, field.name, msgspec.UNSET)
        if member is not field.default and member is not msgspec.UNSET:
            yield member, field.type


def _validated_classes(hint: Any) -> Iterator[type]:
    """Those of a hint for Pydantic whose instances were validated when they were made."""
    hint = _hints.unwrap(hint)[0]
    if (origin := get_origin(hint)) in _hints.UNIONS:
        yield from (cls for it in get_args(hint) for cls in _validated_classes(it))
    elif hint is type(None) or _pydantic.owns(hint):
        yield origin or getattr(hint, "__pydantic_generic_metadata__", {}).get("origin") or hint
