"""Describes what a type's stored bytes mean, so that a later version can be held against it.

The engine's `model/shape` reads this, and says why it is needed.
"""

import enum
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _stored
from ._hashing import class_of, type_info
from ._outline import outline

_RECORDS = (kinds.StructType, kinds.DataclassType, kinds.NamedTupleType, kinds.TypedDictType)
#: A type needs a shape if one of its nodes has one of these parts.
_MEANINGS = ("names", "records", "is_datetime")
#: Stands for `msgspec.UNSET`, which has no encoding.
_UNSET = msgspec.msgpack.Ext(127, b"")


def shape(hint: Any, key_parts: Sequence[type] = ()) -> str:
    """Empty for a type without enums, records and datetimes, whose bytes say all that there is.

    A sorted map gives the types of its keys' parts too, since a `datetime` is stored as an `int`.
    """
    nodes = _Nodes()
    nodes.index(type_info(hint))
    if key_parts:
        nodes.all[0]["key_parts"] = [part.__name__ for part in key_parts]
    has_meaning = any(node.keys() & {*_MEANINGS, "key_parts"} for node in nodes.all)
    return msgspec.json.encode(nodes.all).decode() if has_meaning else ""


def arguments_shape(arguments: type[msgspec.Struct], hints: Iterable[Any]) -> str:
    """That of a function's arguments, which timers hold. Their defaults are its own affair."""
    nodes = _Nodes()
    nodes.index(type_info(arguments))
    for member in nodes.all[0]["records"][0]["members"]:
        member.pop("default", None)
    has_meaning = any(node.keys() & {*_MEANINGS, "float_bits", "is_set"} for node in nodes.all[1:])
    described = msgspec.json.encode(nodes.all).decode() if has_meaning else "[]"
    links = zip(arguments.__struct_fields__, hints, strict=True)
    return described + "\n" + outline({f"({name})": hint for name, hint in links})


class _Nodes:
    def __init__(self) -> None:
        self.all: list[dict[str, Any]] = []
        self._indexes: dict[object, int] = {}

    def index(self, kind: kinds.Type) -> int:
        # One node serves all the plain scalars, and one all the uses of any other.
        is_scalar = not any(
            isinstance(it, kinds.Type | tuple) for it in msgspec.structs.astuple(kind)
        )
        is_special = isinstance(kind, kinds.FloatType | kinds.DateTimeType)
        key = getattr(kind, "cls", is_special and type(kind)) if is_scalar else id(kind)
        if key not in self._indexes:
            self._indexes[key] = len(self.all)
            self.all.append({})
            if hasattr(kind, "cls"):
                self.all[-1]["title"] = class_of(kind).__name__
            self._describe(kind, self.all[-1])
        return self._indexes[key]

    def _describe(self, kind: kinds.Type, node: dict[str, Any]) -> None:
        if isinstance(kind, kinds.Metadata):
            self._describe(kind.type, node)
        elif isinstance(kind, kinds.UnionType):
            for choice in kind.types:
                self._describe(choice, node)
            if names := sorted(class_of(it).__name__ for it in kind.types if hasattr(it, "cls")):
                node["type_name"] = " | ".join(names)
            if any(isinstance(it, kinds.IntType) for it in kind.types):
                node.pop("float_bits", None)
        elif isinstance(kind, kinds.FloatType):
            node["float_bits"] = 64
        elif isinstance(kind, kinds.DateTimeType):
            node["is_datetime"] = True
        elif isinstance(kind, kinds.EnumType):
            members = kind.cls.__members__.items()
            node.setdefault("names", []).extend((name, it.value) for name, it in members)
            if issubclass(kind.cls, enum.Flag):
                node["is_flag"] = True
        elif isinstance(kind, kinds.CollectionType):
            node["items"] = self.index(kind.item_type)
            if isinstance(kind, kinds.SetType | kinds.FrozenSetType):
                node["is_set"] = True
        elif isinstance(kind, kinds.TupleType):
            node["positions"] = [self.index(item) for item in kind.item_types]
        elif isinstance(kind, _RECORDS):
            node.setdefault("records", []).append(self._record(kind))
        elif isinstance(kind, kinds.DictType | kinds.FrozenDictType):
            node["keys"], node["values"] = self.index(kind.key_type), self.index(kind.value_type)

    def _record(self, kind: Any) -> dict[str, Any]:
        members = [
            {"name": it.encode_name, "node": self.index(it.type)}
            | ({} if it.name == it.encode_name else {"code": it.name})
            | _default(kind, it)
            for it in kind.fields
        ]
        record: dict[str, Any] = {"members": members}
        if isinstance(kind, kinds.NamedTupleType) or getattr(kind, "array_like", False):
            record["is_positional"] = True
        if isinstance(kind, kinds.StructType):
            if kind.tag_field is not None:
                record["tag"] = kind.tag_field, kind.tag
                record["title"] = class_of(kind).__name__
            if class_of(kind).__struct_config__.omit_defaults:
                record["omits_defaults"] = True
        return record


def _default(record: kinds.Type, member: kinds.Field) -> dict[str, list[int]]:
    """What the member is read as if it is not stored, where that is always the same."""
    if member.required or isinstance(record, kinds.TypedDictType):
        return {}
    default = member.default
    if member.default_factory is not msgspec.NODEFAULT:
        return _made_default(member.default_factory)
    if default is msgspec.NODEFAULT or default is msgspec.UNSET:
        default = _UNSET
    try:
        return {"default": list(_stored.encode(default))}
    except _stored.ERRORS:
        return {}


def _made_default(factory: Callable[[], Any]) -> dict[str, list[int]]:
    """A factory that gives another value each time, or needs a running function, has none."""
    try:
        first, second = _stored.encode(factory()), _stored.encode(factory())
    except Exception:
        return {}
    return {"default": list(first)} if first == second else {}
