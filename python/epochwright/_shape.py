"""Describes what a type's stored bytes mean, so that a later version can be held against it.

The engine's `shape.rs` reads this, and says why it is needed.
"""

import enum
from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _stored
from ._hashing import class_of

_RECORDS = (kinds.StructType, kinds.DataclassType, kinds.NamedTupleType, kinds.TypedDictType)
#: Any other factory may give another value each time.
_CONSTANT_FACTORIES = (list, dict, set, frozenset, tuple, bytearray, bytes, str, int, float, bool)
#: Stands for `msgspec.UNSET`, which has no encoding.
_UNSET = msgspec.msgpack.Ext(127, b"")


def shape(hint: Any, key_parts: Sequence[type] = ()) -> str:
    """Empty for a type without enums and records, whose bytes say all that there is.

    A sorted map gives the types of its keys' parts too, since a `datetime` is stored as an `int`.
    """
    nodes = _Nodes()
    nodes.index(kinds.type_info(hint))
    if key_parts:
        nodes.all[0]["key_parts"] = [part.__name__ for part in key_parts]
    has_meaning = any(node.keys() & {"names", "records", "key_parts"} for node in nodes.all)
    return msgspec.json.encode(nodes.all).decode() if has_meaning else ""


class _Nodes:
    def __init__(self) -> None:
        self.all: list[dict[str, Any]] = []
        self._indexes: dict[object, int] = {}

    def index(self, kind: kinds.Type) -> int:
        # One node serves all the scalars, and one all the uses of an enum.
        is_scalar = not any(
            isinstance(it, kinds.Type | tuple) for it in msgspec.structs.astuple(kind)
        )
        key = getattr(kind, "cls", None) if is_scalar else id(kind)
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
            for alternative in kind.types:
                self._describe(alternative, node)
        elif isinstance(kind, kinds.EnumType):
            members = kind.cls.__members__.items()
            node.setdefault("names", []).extend((name, it.value) for name, it in members)
            if issubclass(kind.cls, enum.Flag):
                node["is_flag"] = True
        elif isinstance(kind, kinds.CollectionType):
            node["items"] = self.index(kind.item_type)
        elif isinstance(kind, kinds.TupleType):
            node["positions"] = [self.index(item) for item in kind.item_types]
        elif isinstance(kind, _RECORDS):
            node.setdefault("records", []).append(self._record(kind))
        elif isinstance(kind, kinds.DictType | kinds.FrozenDictType):
            node["keys"], node["values"] = self.index(kind.key_type), self.index(kind.value_type)

    def _record(self, kind: Any) -> dict[str, Any]:
        members = [
            {"name": it.encode_name, "node": self.index(it.type)} | _default(kind, it)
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
    if member.default_factory in _CONSTANT_FACTORIES:
        default = member.default_factory()
    elif member.default_factory is not msgspec.NODEFAULT:
        return {}
    elif default is msgspec.NODEFAULT or default is msgspec.UNSET:
        default = _UNSET
    try:
        return {"default": list(_stored.encode(default))}
    except _stored.ERRORS:
        return {}
