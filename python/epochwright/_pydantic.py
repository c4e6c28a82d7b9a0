"""Pydantic's models and types, as parts of the values that msgspec encodes and decodes.

msgspec hands each such part to the hooks here. It travels and is stored in Pydantic's JSON form, so
every validator runs whenever it is decoded. Pydantic is optional, and is imported on first need.
"""

import collections.abc as abc
import enum
import functools
import typing
from typing import Annotated, Any, Literal

import msgspec
from msgspec import inspect as kinds

from . import _constraints, _hints, _native
from ._constraints import Check, Invalid, check_floats, package_of

#: What is inside each class that msgspec leaves to Pydantic, in msgspec's terms.
outlines: dict[Any, kinds.Type] = {}
#: Those that may hold a `float`, which Pydantic would also make from the text "Infinity".
_with_floats: set[type] = set()


class _StandIn(type):
    """A class that msgspec takes in place of a hint that it would refuse or decode by itself."""

    hint: Any

    def __instancecheck__(cls, value: object) -> bool:
        return True


def is_model(cls: Any) -> bool:
    return hasattr(cls, "__pydantic_root_model__")


def owns(hint: Any) -> bool:
    """Whether only Pydantic knows what this class allows."""
    cls = typing.get_origin(hint) or hint
    return hasattr(cls, "__pydantic_validator__") or hasattr(cls, "__get_pydantic_core_schema__")


def is_secret(cls: Any) -> bool:
    bases = getattr(cls, "__mro__", ())
    return any(it.__name__ == "_SecretBase" and package_of(it) == "pydantic" for it in bases)


def extra_members(record: Any) -> dict[str, Any]:
    return getattr(record, "__pydantic_extra__", None) or {}


def written_members(model: Any) -> list[Any]:
    names = (name for name, field in model.__pydantic_fields__.items() if not field.exclude)
    return [*map(vars(model).get, names), *extra_members(model).values()]


def has_outer_validator(adopted: type) -> bool:
    """Whether its hint has a validator beyond those that have run when a model was made."""
    notes = _hints.unwrap(adopted.hint)[1] if isinstance(adopted, _StandIn) else ()
    return any(type(note).__name__.endswith("Validator") for note in notes)


@functools.cache
def may_change_input(cls: type) -> bool:
    """Whether it has a validator at any depth, or a setting that changes text."""
    parts, entered = [_adapter(cls).core_schema], set()
    for part in parts:
        if isinstance(part, dict | list | tuple) and id(part) not in entered:
            entered.add(id(part))
            parts += [*part, *part.values()] if isinstance(part, dict) else part
        if isinstance(part, dict) and (part.get("post_init") or part.get("custom_init")):
            return True
    changers = ("function-", "strip_whitespace", "to_lower", "to_upper", "coerce_numbers")
    return any(it.removeprefix("str_").startswith(changers) for it in parts if isinstance(it, str))


def may_read_other_names(cls: Any) -> bool:
    """Whether its input may have keys that it uses, but does not write."""
    if not (decorators := getattr(cls, "__pydantic_decorators__", None)):
        return False
    fields = cls.__pydantic_fields__.values()
    has_alias = any(it.validation_alias != it.serialization_alias for it in fields)
    return has_alias or any(it.info.mode != "after" for it in decorators.model_validators.values())


def written_hint(hint: Any) -> Any:
    """Undoes `adopt`."""
    return hint.hint if isinstance(hint, _StandIn) else hint


def adopt(where: str, hint: Any) -> type:
    """A class for msgspec to decode, which has Pydantic decode this hint."""
    is_plain = isinstance(hint, type) and is_model(hint)
    cls = hint if is_plain else _StandIn(getattr(hint, "__name__", "Union"), (), {"hint": hint})
    outlines[cls] = (outline := _Outline()).of(where, hint, False)
    if outline.has_float:
        _with_floats.add(cls)
    try:
        _adapter(cls).rebuild()
        # A function would have to work this out anew in each run.
        may_change_input(cls)
    except Exception as error:
        raise TypeError(f"{where}: {str(error).splitlines()[0]}") from None
    return cls


@functools.cache
def _adapter(cls: type) -> Any:
    import pydantic

    return pydantic.TypeAdapter(cls.hint if isinstance(cls, _StandIn) else cls)


def decode(cls: type, plain: Any) -> Any:
    json = msgspec.json.encode(plain)
    value = _validated(_adapter(cls).validate_json, json, by_name=True)
    if cls in _with_floats:
        check_floats(_adapter(cls).dump_python(value, warnings=False))
    return value


def encode(value: Any, exclude: Any = None) -> Any:
    if package_of(cls := type(value)) == "ipaddress":
        return str(value)
    if not owns(cls):
        raise TypeError(f"Encoding objects of type {cls.__name__} is unsupported")
    # A member of a wrong type is found when the value is decoded.
    return _native.call_apart(_adapter, cls).dump_python(
        value, mode="json", by_alias=True, round_trip=True, warnings=False, exclude=exclude
    )


def constraint_check(where: str, classes: abc.Iterable[type], notes: list[Any]) -> Check:
    """Applies annotations to a value that msgspec has decoded as one of these classes."""
    import pydantic

    _refuse_serializers(where, notes)
    plain = (*_hints.SCALARS, *_hints.COLLECTIONS)
    base = _hints.union(it if it in plain else Any for it in classes)
    try:
        adapter = pydantic.TypeAdapter(_hints.subscript(Annotated, (base, *notes)))
    except Exception as error:
        raise TypeError(f"{where}: {str(error).splitlines()[0]}") from None
    return functools.partial(_validated, adapter.validator.validate_python)


def _validated(validate: abc.Callable[..., Any], value: Any, **options: Any) -> Any:
    try:
        return validate(value, **options)
    except ValueError as error:
        if not hasattr(error, "errors"):
            raise
        first = error.errors()[0]
        place = ".".join(map(str, first["loc"]))
        raise Invalid(f"{place}: {first['msg']}" if place else first["msg"]) from None


def _refuse_serializers(where: str, notes: list[Any]) -> None:
    encoders = {"PlainSerializer", "WrapSerializer", "EncodedStr", "EncodedBytes", "Json"}
    for name in sorted(encoders & {type(note).__name__ for note in notes}):
        raise TypeError(f"{where}: `{name}` works only inside a `BaseModel`; move it into one")


def json_schemas(classes: abc.Iterable[type], ref: str) -> tuple[dict[type, Any], dict[str, Any]]:
    """The schema of each class, and the schemas that those refer to, by name."""
    if not (inputs := [(cls, "validation", _adapter(cls)) for cls in classes]):
        return {}, {}
    found, shared = type(inputs[0][2]).json_schemas(inputs, ref_template=ref + "{model}")
    return {cls: schema for (cls, _), schema in found.items()}, shared.get("$defs", {})


class _Outline:
    """Describes a hint that Pydantic decodes, and refuses what Pydantic would ignore or lose."""

    def __init__(self) -> None:
        self._records: dict[Any, kinds.Type] = {}
        self._entered: list[Any] = []
        self.has_float = False
        self._uses_re = False

    def of(self, where: str, hint: Any, in_model: bool) -> kinds.Type:
        """Outside a model, it is still msgspec that encodes the value."""
        inner, notes = _hints.unwrap(hint)
        for note in (notes := [*_constraints.flatten(where, notes, bool(self._records))]):
            if _constraints.enforcer(where, note) == "msgspec" or type(note).__name__ == "Timezone":
                raise TypeError(
                    f"{where}: Pydantic would ignore `{note!r}`; use its own `Field(...)` or "
                    "`AwareDatetime`"
                )
            if self._uses_re and getattr(note, "pattern", None):
                _constraints.refuse_loose_end(where, note.pattern)
        if not in_model:
            _refuse_serializers(where, notes)
        cls = typing.get_origin(inner) or inner
        if _hints.is_record(cls) or (is_model(cls) and not cls.__pydantic_root_model__):
            return self._records.get((inner, in_model)) or self._record(where, inner, in_model)
        if inner in self._entered:
            return kinds.AnyType()
        self._entered.append(inner)
        kind = self._other(where, inner, in_model)
        self._entered.pop()
        return kind

    def _other(self, where: str, hint: Any, in_model: bool) -> kinds.Type:
        cls, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
        bases = [it.__name__ for it in getattr(cls, "__mro__", ()) if package_of(it) == "pydantic"]
        if is_secret(cls):
            raise TypeError(f"{where}: a secret would be sent and stored as asterisks; use `str`")
        if {"FutureDate", "FutureDatetime", "PastDate", "PastDatetime"} & {*bases}:
            raise TypeError(f"{where}: `{bases[0]}` reads the clock; compare with `self.now()`")
        if cls in (abc.Iterable, abc.Generator):
            raise TypeError(f"{where}: Pydantic checks `{hint}` only as it is used; use a `list`")
        if cls is bytes and not in_model:
            raise TypeError(f"{where}: these `bytes` would be misread; put them in a `BaseModel`")
        if is_model(cls):
            return self.of(where, cls.__pydantic_fields__["root"].rebuild_annotation(), True)
        if cls is Literal:
            classes = dict.fromkeys(map(type, arguments))
            return kinds.UnionType(tuple(map(kinds.type_info, classes)))
        if cls in _hints.SCALARS or isinstance(cls, enum.EnumType):
            self.has_float |= cls is float
            return kinds.type_info(cls)
        parts = [self.of(where, it, in_model) for it in arguments if it is not ...]
        first, last = (parts[0], parts[-1]) if parts else (kinds.AnyType(), kinds.AnyType())
        if cls in _hints.UNIONS:
            return kinds.UnionType(tuple(parts))
        if cls is tuple:
            is_fixed = parts and ... not in arguments
            return kinds.TupleType(tuple(parts)) if is_fixed else kinds.VarTupleType(first)
        if not isinstance(cls, type):
            return kinds.AnyType()
        if package_of(cls) == "pydantic":
            schema = _adapter(cls).json_schema()
            if schema.get("type") == "string":
                is_time = schema.get("format") == "date-time"
                return kinds.DateTimeType() if is_time else kinds.StrType()
        if issubclass(cls, abc.Mapping):
            return kinds.DictType(first, last)
        if issubclass(cls, abc.Set):
            return (kinds.FrozenSetType if cls is frozenset else kinds.SetType)(first)
        return kinds.ListType(first) if parts else kinds.AnyType()

    def _record(self, where: str, hint: Any, in_model: bool) -> kinds.Type:
        cls = typing.get_origin(hint) or hint
        kind = (kinds.NamedTupleType if tuple in cls.__mro__ else kinds.DataclassType)(cls, ())
        self._records[hint, in_model] = kind
        if is_model(cls):
            cls.model_rebuild(raise_errors=False)
            in_model = True
        elif not in_model and (found := getattr(cls, "__pydantic_decorators__", None)):
            if found.field_serializers or found.model_serializers:
                raise TypeError(f"{where}: make {cls.__name__} a `BaseModel`, to use serializers")
        fields = getattr(cls, "__pydantic_fields__", {})
        hints = {name: field.rebuild_annotation() for name, field in fields.items()}
        outer, self._entered = (self._entered, self._uses_re), []
        if config := getattr(cls, "model_config", getattr(cls, "__pydantic_config__", None)):
            self._uses_re = config.get("regex_engine") == "python-re"
        for name, part in (hints if is_model(cls) else _hints.member_hints(hint)).items():
            place = f"{where}: {cls.__name__}.{name}"
            member = kinds.Field(name, name, self.of(place, part, in_model))
            if field := fields.get(name):
                alias = field.serialization_alias or name
                if alias not in (name, field.validation_alias) or field.exclude:
                    raise TypeError(
                        f"{place} would not be read as it was written; remove `exclude`, and use "
                        "`alias` in place of `serialization_alias`"
                    )
                member.encode_name = alias if in_model else name
                member.required = field.is_required()
                if not member.required:
                    make = functools.partial(field.get_default, call_default_factory=True)
                    member.default_factory = make
            kind.fields += (member,)
        self._entered, self._uses_re = outer
        return kind
