"""What a declared type looks like in an export. The names are those of the engine's `FieldType`."""

from msgspec import inspect as kinds

_TEXTS = (
    kinds.StrType,
    kinds.BytesType,
    kinds.ByteArrayType,
    kinds.DecimalType,
    kinds.UUIDType,
    kinds.DateTimeType,
    kinds.DateType,
    kinds.TimeType,
    kinds.TimeDeltaType,
)
_NAMES: dict[type, str] = {
    **dict.fromkeys((bool, kinds.BoolType), "Boolean"),
    **dict.fromkeys((int, kinds.IntType), "Integer"),
    **dict.fromkeys((float, kinds.FloatType), "Float"),
    **dict.fromkeys((str, *_TEXTS), "Text"),
    kinds.CustomType: "Unknown",
}


def field_type(kind: kinds.Type) -> str:
    names = {_NAMES.get(it, "Json") for it in _classes(kind) - {type(None), kinds.NoneType}}
    return names.pop() if len(names) == 1 else "Json"


def _classes(kind: kinds.Type) -> set[type]:
    if isinstance(kind, kinds.Metadata):
        return _classes(kind.type)
    if isinstance(kind, kinds.UnionType):
        return {it for alternative in kind.types for it in _classes(alternative)}
    if isinstance(kind, kinds.EnumType):
        return {type(it.value) for it in kind.cls}
    if isinstance(kind, kinds.LiteralType):
        return {type(it) for it in kind.values}
    return {type(kind)}
