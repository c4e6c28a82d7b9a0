"""Reads an entity type's fields and functions from its class, and refuses what cannot work.

This happens when the class is first needed, so that its hints may name what is defined after it.
"""

import functools
import inspect
import typing
from collections.abc import Callable
from typing import Any, ClassVar, Final

from msgspec import inspect as kinds

from . import _constraints, _hints, _members, _native, _pydantic, _schema, _stored
from ._additions import additions
from ._declared import Declared
from ._direct_calls import check_direct_calls
from ._entity import Entity
from ._field_type import field_type
from ._function import Function as Function
from ._function import declare_function
from ._hashing import all_parts, check_sets, class_of, type_info
from ._index import Index
from ._json import to_json as to_json
from ._reference import reference_type
from ._sharing import check_records, is_mutable
from ._sorted_map import SortedMap, Storage
from ._watch import watch

_to_stored = _stored.encode
_IMMUTABLE_KINDS = (
    kinds.NoneType,
    kinds.BoolType,
    kinds.IntType,
    kinds.FloatType,
    kinds.DecimalType,
    kinds.StrType,
    kinds.BytesType,
    kinds.DateTimeType,
    kinds.DateType,
    kinds.TimeType,
    kinds.TimeDeltaType,
    kinds.UUIDType,
    kinds.EnumType,
    kinds.LiteralType,
)


@functools.cache
def declare(entity: type[Entity]) -> dict[str, Function]:
    """Makes the class runnable, and returns its functions by name."""
    instance = object.__new__(entity)
    if hasattr(instance, "__dict__"):
        raise TypeError(f"{entity.__name__}: derive each base from Entity, and name it _LikeThis")
    ancestors = [base for base in reversed(entity.__mro__) if base not in (Entity, object)]
    written = {name: (base, member) for base, name, member in _members.written_members(entity)}
    members = {name: member for name, (_, member) in written.items()}
    hints = _field_hints(entity)
    _refuse_idle_members(entity, members)

    bases = [base for base in ancestors if issubclass(base, Entity)]
    options = {name: own for base in bases for name, own in base._own_options.items()}
    dropped = [name for base in bases for name in base._own_dropped]
    for name in options.keys() - hints.keys():
        raise TypeError(f"{entity.__name__}.{name} needs a type hint to be a field")
    indexes = {name: it for name, it in sorted(vars(entity).items()) if isinstance(it, Index)}
    for name in (name for name, it in options.items() if it.unique):
        index = indexes.get(f"by_{name}")
        if index is None or (index._fields, index._unique) != ((name,), True):
            raise TypeError(
                f"{entity.__name__}.{name} is unique, so `by_{name}` must be its index; rename "
                "the other member of that name"
            )
    hints = {name: hint for name, hint in hints.items() if name not in indexes}
    for name in members.keys() - hints.keys() - indexes.keys():
        if isinstance(members[name], SortedMap):
            raise TypeError(f"{entity.__name__}.{name} needs a hint, such as `SortedMap[int, str]`")
        if not name.startswith("__") and is_mutable(members[name]):
            raise TypeError(
                f"{entity.__name__}.{name} needs a type hint to be a field. Without one it is not "
                "stored, and all keys share it. If it is a constant, give it the hint `ClassVar`"
            )
    entity._field_schemas = _schema.dropped_entries(dropped)
    entity._shapes, entity._field_types = {}, {}
    names_by_id: dict[int, str] = {}
    for name, hint in hints.items():
        if _hints.qualifier(hint) is not ClassVar:
            own = options.get(name, _schema.FieldOptions())
            schema = _schema.named(name, own.stored_as, dropped, [f.__name__ for f in own.convert])
            entity._field_schemas.append(schema)
            field: _native.Field | SortedMap[Any, Any]
            if SortedMap in (hint, typing.get_origin(hint)):
                field = _sorted_map(instance, schema, hint, own.convert)
                ids, shapes = field._storage.native.ids, field._storage.shapes
                entity._field_types[name] = "Json"
            else:
                field, shapes = _field(entity, schema, hint, own.convert)
                ids = field.ids
            entity._shapes.update(zip(ids, shapes, strict=True))
            for field_id in ids:
                if (other := names_by_id.setdefault(field_id, name)) != name:
                    raise TypeError(
                        f"{entity.__name__}: the stored names of {name} and {other} hash alike; "
                        "give the newer one another name, or another `stored_as`"
                    )
            setattr(entity, name, field)

    entity._index_types = [index._declare(hints) for index in indexes.values()]
    internal, marks = _members.internal_names(entity), _members.marks(entity)
    functions = {
        name: declare_function(
            instance, owner, name, member, name in internal, marks.get((owner, name), [])
        )
        for name, (owner, member) in written.items()
        if inspect.isfunction(member) and not name.startswith("_")
    }
    check_direct_calls(entity)
    _members.guard_hidden_names(entity, {*hints})
    entity._reference = reference_type(entity, functions.values())
    return functions


def _field_hints(entity: type) -> dict[str, Any]:
    hints, given = typing.get_type_hints(entity, include_extras=True), _hints.type_arguments(entity)
    owners = {name: it for it in reversed(entity.__mro__) for name in inspect.get_annotations(it)}
    return {name: _hints.substitute(hint, given[owners[name]]) for name, hint in hints.items()}


def _refuse_idle_members(entity: type, members: dict[str, Any]) -> None:
    """These would have no effect on an entity."""
    for name in sorted(members.keys() & {"__init__", "__post_init__", "__attrs_post_init__"}):
        raise TypeError(
            f"{entity.__name__}.{name} would never run; give the fields defaults, and put "
            "constraints into their hints"
        )
    for name in (name for name, it in members.items() if isinstance(it, functools.cached_property)):
        raise TypeError(f"{entity.__name__}.{name} has nowhere to keep its value; use `@property`")
    for name in (name for name, it in members.items() if not inspect.isfunction(it)):
        if any(
            _members.is_marked(name, members[name], mark) for mark in ("_internal", "_read_only")
        ):
            raise TypeError(
                f"{entity.__name__}.{name} is a `{type(members[name]).__name__}`, so it cannot be "
                "a function; its outermost decorator must return a plain `def` that takes `self`"
            )
    _constraints.refuse_stray_validators(entity.__name__, entity)


def _field(
    entity: type[Entity], schema: dict[str, Any], hint: Any, convert: tuple[_schema.Conversion, ...]
) -> tuple[_native.Field, list[Callable[[], str]]]:
    """The field, and the shapes of the types that it has had."""
    name = schema["name"]
    where = f"{entity.__name__}.{name}"
    if typing.get_origin(_hints.unwrap(hint)[0]) is SortedMap:
        raise TypeError(f"{where}: write `SortedMap[K, V]`, and put constraints only on K and V")
    if not hasattr(entity, name):
        raise TypeError(f"{where} needs a default: every key exists from the start")
    _constraints.refuse_as_default(where, getattr(entity, name))
    declared, check_stored = Declared(where, hint), _schema.upgrade_check(where, hint)
    hint, is_final = declared.hint, _hints.qualifier(hint) is Final
    try:
        codec = _stored.Codec(hint, declared.check)
        default, read = codec.store(getattr(entity, name))
        # This also prepares the classes of its records, before any function has run.
        watch(read)
    except _stored.ERRORS as error:
        raise TypeError(f"{where} cannot be stored with this type and default: {error}") from None
    check_sets(where, hint)
    check_records(where, hint)
    records = [class_of(kind) for kind in all_parts(hint) if isinstance(kind, kinds.StructType)]
    # A record with a `__dict__` may keep something mutable there, so runs must not share it.
    has_dict = any(record.__struct_config__.dict for record in records)
    has_dict |= any(isinstance(kind, kinds.DataclassType) for kind in all_parts(hint))
    is_immutable = _is_immutable(info := type_info(hint)) and not has_dict
    entity._field_types[name] = field_type(info)
    field = _native.Field(
        schema=to_json(schema),
        default=default,
        codec=codec,
        watch=None if is_immutable else watch,
        is_sealed=is_immutable and bool(records),
        converters=[_schema.converter(convert[n:], _to_stored) for n in range(len(convert))],
        check_parts=check_stored,
        is_final=is_final,
        additions=None if convert or is_final else additions(entity, name, declared),
    )
    return field, _schema.shapes(hint, convert)


def _sorted_map(
    instance: Entity, schema: dict[str, Any], hint: Any, convert: tuple[_schema.Conversion, ...]
) -> SortedMap[Any, Any]:
    where = f"{type(instance).__name__}.{schema['name']}"
    if not typing.get_args(hint):
        raise TypeError(f"{where} needs its types, as in `SortedMap[int, str]`")
    if not isinstance(getattr(type(instance), schema["name"], SortedMap()), SortedMap):
        raise TypeError(f"{where} starts empty: give it no default, or `SortedMap()`")
    key, value = (Declared(where, it) for it in typing.get_args(hint))
    if not _is_immutable(type_info(value.hint)):
        raise TypeError(
            f"{where}: a change to a value in place would not be stored, so its values must be "
            "immutable; use a `Value`, a tuple or a frozenset"
        )
    check_sets(where, value.hint)
    check_records(where, value.hint)
    check_stored = _schema.upgrade_check(where, typing.get_args(hint)[1])
    return Storage(where, instance, schema, (key, value), check_stored, convert).new_map()


def _is_immutable(kind: kinds.Type, inside: tuple[type, ...] = ()) -> bool:
    """Whether no part of such a value can be changed in place, so that runs may share it."""
    match kind:
        case kinds.UnionType(types=parts) | kinds.TupleType(item_types=parts):
            return all(_is_immutable(part, inside) for part in parts)
        case kinds.VarTupleType(item_type=part) | kinds.FrozenSetType(item_type=part):
            return _is_immutable(part, inside)
        case kinds.Metadata(type=part):
            return _is_immutable(part, inside)
        case kinds.StructType(cls, fields) | kinds.DataclassType(cls, fields) if _is_frozen(kind):
            return cls in inside or all(_is_immutable(f.type, (*inside, cls)) for f in fields)
    return isinstance(kind, _IMMUTABLE_KINDS)


def _is_frozen(kind: kinds.Type) -> bool:
    if _pydantic.is_model(cls := class_of(kind)):
        return bool(cls.model_config.get("frozen"))
    return isinstance(kind, kinds.StructType) and cls.__struct_config__.frozen
