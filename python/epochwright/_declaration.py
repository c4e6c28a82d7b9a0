"""Reads an entity type's fields and functions from its class, and refuses what cannot work.

This happens when the class is first needed, so that its hints may name what is defined after it.
"""

import copy
import enum
import functools
import inspect
import typing
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, ClassVar

import msgspec
from msgspec import inspect as kinds

from . import _native, _schema, _stored
from ._collisions import careful_decoder
from ._entity import Abort, Entity
from ._hashing import all_parts, check_sets, class_of
from ._json import to_json as to_json
from ._passed import find_loss
from ._reference import reference_type
from ._shape import arguments_shape, shape
from ._sharing import check_records, is_mutable
from ._sorted_map import SortedMap, Storage
from ._watch import watch

_to_stored = _stored.encode
#: A type may have its own `delete` and the like. The runtime's is then `Entity.delete(self)`.
_TAKEN_NAMES = {"key", "now", "random"}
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


@dataclass(frozen=True)
class Function:
    name: str
    doc: str
    arguments_type: type[msgspec.Struct]
    result_type: Any
    #: From the method's own arguments to JSON.
    encode_arguments: Callable[..., bytes]
    #: The same inside a function, which aborts unless the callee can read all of them.
    pass_arguments: Callable[..., bytes]
    decode_result: Callable[[bytes], Any]
    native: _native.Function
    read_only: bool


@functools.cache
def declare(entity: type[Entity]) -> dict[str, Function]:
    """Makes the class runnable, and returns its functions by name."""
    instance = object.__new__(entity)
    if hasattr(instance, "__dict__"):
        raise TypeError(f"{entity.__name__}: derive each base from Entity, and name it _LikeThis")
    ancestors = [base for base in reversed(entity.__mro__) if base not in (Entity, object)]
    members = {name: member for base in ancestors for name, member in vars(base).items()}
    hints = typing.get_type_hints(entity, include_extras=True)
    for name in _TAKEN_NAMES & (members.keys() | hints.keys()):
        raise TypeError(f"{entity.__name__}.{name}: every entity has this already; rename it")
    if "__init__" in members:
        raise TypeError(f"{entity.__name__}.__init__ would never run; give the fields defaults")

    bases = [base for base in ancestors if issubclass(base, Entity)]
    options = {name: own for base in bases for name, own in base._own_options.items()}
    dropped = [name for base in bases for name in base._own_dropped]
    for name in options.keys() - hints.keys():
        raise TypeError(f"{entity.__name__}.{name} needs a type hint to be a field")
    for name in members.keys() - hints.keys():
        if isinstance(members[name], SortedMap):
            raise TypeError(f"{entity.__name__}.{name} needs a hint, such as `SortedMap[int, str]`")
        if not name.startswith("__") and is_mutable(members[name]):
            raise TypeError(
                f"{entity.__name__}.{name} needs a type hint to be a field. Without one it is not "
                "stored, and all keys share it. If it is a constant, give it the hint `ClassVar`"
            )
    entity._field_schemas = _schema.dropped_entries(dropped)
    entity._shapes = {}
    names_by_id: dict[int, str] = {}
    for name, hint in hints.items():
        if ClassVar not in (hint, typing.get_origin(hint)):
            own = options.get(name, _schema.FieldOptions())
            schema = _schema.named(name, own.stored_as, dropped, [f.__name__ for f in own.convert])
            entity._field_schemas.append(schema)
            field: _native.Field | SortedMap[Any, Any]
            if SortedMap in (hint, typing.get_origin(hint)):
                field = _sorted_map(instance, schema, hint, own.convert)
                ids, shapes = field._storage.native.ids, field._storage.shapes
            else:
                field = _field(entity, schema, hint, own.convert)
                ids, shapes = field.ids, _schema.shapes(hint, own.convert)
            entity._shapes.update(zip(ids, shapes, strict=True))
            for field_id in ids:
                if (other := names_by_id.setdefault(field_id, name)) != name:
                    raise TypeError(
                        f"{entity.__name__}: the stored names of {name} and {other} hash alike; "
                        "give the newer one another name, or another `stored_as`"
                    )
            setattr(entity, name, field)

    functions = {
        name: _function(instance, name)
        for name, member in members.items()
        if inspect.isfunction(member) and not name.startswith("_")
    }
    entity._reference = reference_type(entity.__name__, functions.values())
    return functions


def _field(
    entity: type[Entity], schema: dict[str, Any], hint: Any, convert: tuple[_schema.Conversion, ...]
) -> _native.Field:
    name = schema["name"]
    where = f"{entity.__name__}.{name}"
    if not hasattr(entity, name):
        raise TypeError(f"{where} needs a default: every key exists from the start")
    try:
        codec = _stored.Codec(hint)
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
    is_immutable = _is_immutable(kinds.type_info(hint)) and not has_dict
    return _native.Field(
        schema=to_json(schema),
        default=default,
        codec=codec,
        watch=None if is_immutable else watch,
        is_sealed=is_immutable and bool(records),
        converters=[_schema.converter(convert[n:], _to_stored) for n in range(len(convert))],
        check_parts=functools.partial(_schema.refuse_lost_parts, shape=shape(hint)),
    )


def _sorted_map(
    instance: Entity, schema: dict[str, Any], hint: Any, convert: tuple[_schema.Conversion, ...]
) -> SortedMap[Any, Any]:
    where = f"{type(instance).__name__}.{schema['name']}"
    if not typing.get_args(hint):
        raise TypeError(f"{where} needs its types, as in `SortedMap[int, str]`")
    if not isinstance(getattr(type(instance), schema["name"], SortedMap()), SortedMap):
        raise TypeError(f"{where} starts empty: give it no default, or `SortedMap()`")
    key, value = typing.get_args(hint)
    if not _is_immutable(kinds.type_info(value)):
        raise TypeError(
            f"{where}: a change to a value in place would not be stored, so its values must be "
            "immutable; use a `Value`, a tuple or a frozenset"
        )
    check_sets(where, value)
    check_records(where, value)
    return Storage(where, instance, schema, (key, value), convert).new_map()


def _is_immutable(kind: kinds.Type, inside: tuple[type, ...] = ()) -> bool:
    """Whether no part of such a value can be changed in place, so that runs may share it."""
    match kind:
        case kinds.UnionType(types=parts) | kinds.TupleType(item_types=parts):
            return all(_is_immutable(part, inside) for part in parts)
        case kinds.VarTupleType(item_type=part) | kinds.FrozenSetType(item_type=part):
            return _is_immutable(part, inside)
        case kinds.StructType(cls=cls, fields=fields) if class_of(kind).__struct_config__.frozen:
            return cls in inside or all(_is_immutable(f.type, (*inside, cls)) for f in fields)
    return isinstance(kind, _IMMUTABLE_KINDS)


def _function(instance: Entity, name: str) -> Function:
    method = getattr(instance, name)
    where = f"{type(instance).__name__}.{name}"
    if inspect.iscoroutinefunction(method):
        raise TypeError(f"{where}: remove `async`; a call to an entity returns its result directly")
    if inspect.isgeneratorfunction(method) or inspect.isasyncgenfunction(method):
        raise TypeError(f"{where} cannot yield; return a list")

    hints = typing.get_type_hints(method, include_extras=True)
    parameters: list[Any] = []
    for parameter in inspect.signature(method).parameters.values():
        if parameter.kind is not parameter.POSITIONAL_OR_KEYWORD:
            raise TypeError(f"{where}: make `{parameter}` a plain parameter, without * or /")
        default = () if parameter.default is parameter.empty else (_own_copy(parameter.default),)
        parameters.append((parameter.name, hints.get(parameter.name, Any), *default))
    arguments = msgspec.defstruct(
        f"{instance._name}.{name}", parameters, forbid_unknown_fields=True
    )

    def encode_arguments(*args: Any, **kwargs: Any) -> bytes:
        try:
            return to_json(arguments(*args, **kwargs))
        except TypeError as error:
            raise TypeError(f"{where}: {error}") from None

    for cls in (class_of(it) for it in all_parts(arguments) if isinstance(it, kinds.EnumType)):
        if issubclass(cls, enum.Flag) and not isinstance(cls._value2member_map_, _KnownFlags):
            cls._value2member_map_ = _KnownFlags(cls)
    decode_arguments = careful_decoder(arguments)

    def pass_arguments(*args: Any, **kwargs: Any) -> bytes:
        json = encode_arguments(*args, **kwargs)
        try:
            loss = find_loss(arguments(*args, **kwargs), decode_arguments(json))
        except Exception as error:
            loss = str(error) or repr(error)
        if loss:
            message = f"wrong arguments for {instance._name}.{name}: {loss}"
            _native.abort("unreadable_arguments", message)
            raise Abort("unreadable_arguments", message)
        return json

    result = hints.get("return", Any)
    decode_result = msgspec.json.Decoder(result).decode

    def encode_result(value: Any) -> bytes:
        """See `ONLY_FOR_CLIENTS` in the engine. A `__post_init__` may raise anything."""
        json = to_json(value).rstrip()
        if result is Any or type(value) is result and result in (int, str, bool):
            return json
        try:
            return json + b" " if find_loss(value, decode_result(json)) else json
        except Exception:
            return json + b" "

    check_sets(where, tuple[arguments, result])  # type: ignore[valid-type]
    check_records(where, tuple[arguments, result])  # type: ignore[valid-type]
    native = _native.Function(
        entity=instance._name,
        name=name,
        internal=hasattr(method, "_internal"),
        instance=instance,
        method=method,
        decode_arguments=decode_arguments,
        unpack_arguments=msgspec.structs.astuple,
        encode_result=encode_result,
        decode_result=decode_result,
        arguments_shape=arguments_shape(arguments),
    )
    doc = inspect.getdoc(method) or ""
    read_only = hasattr(method, "_read_only")
    return Function(
        name,
        doc,
        arguments,
        result,
        encode_arguments,
        pass_arguments,
        decode_result,
        native,
        read_only,
    )


class _KnownFlags(dict[int, Any]):
    """A flag keeps each value that it has met for ever, and a client may send any.

    This keeps only combinations of members. A plain `Flag` compares by identity, so its other
    values stay for as long as they are in use.
    """

    def __init__(self, flags: Any) -> None:
        super().__init__(flags._value2member_map_)
        self._members: list[int] = [it._value_ for it in flags.__members__.values()]
        self._in_use = weakref.WeakValueDictionary[int, Any]()

    def setdefault(self, value: int, member: Any = None) -> Any:
        named_bits = 0
        for bits in self._members:
            if value & bits == bits:
                named_bits |= bits
        if named_bits == value:
            return super().setdefault(value, member)
        return member if isinstance(member, int) else self._in_use.setdefault(value, member)

    def __setitem__(self, value: int, member: Any) -> None:
        self.setdefault(value, member)


def _own_copy(default: Any) -> Any:
    """Gives each call a mutable default of its own."""
    if not is_mutable(default):
        return default
    if type(default) in (list, dict, set, bytearray) and not default:
        # msgspec copies these itself, and shows them in the OpenAPI document.
        return default
    return msgspec.field(default_factory=functools.partial(copy.deepcopy, copy.deepcopy(default)))
