"""Describes what decides which class of a union Pydantic reads a value as.

The engine's `model/shape/unions.rs` reads this. What is in doubt is left out, or called opaque.
"""

import enum
import typing
from typing import Any, Literal

from msgspec import inspect as kinds

from . import _hints
from ._hashing import class_of
from ._pydantic import is_model

_EXACT: dict[type, str] = {bool: "boolean", int: "integer", str: "string", type(None): "null"}
_JSON_TYPES = _EXACT | {int: "number", float: "number", list: "array", dict: "object"}
#: The settings of a model that do not limit its members' values.
_PLAIN_SETTINGS = frozenset(
    "alias_generator extra from_attributes frozen json_schema_extra populate_by_name title "
    "serialize_by_alias use_enum_values validate_assignment validate_by_alias "
    "validate_by_name".split()
)


def alternative(
    kind: kinds.Type, hint: Any, record: int, seen: list[Any], is_picked: bool
) -> dict[str, Any]:
    """If it is a record, it has this place among the union's. `seen` numbers the members' hints.

    It is empty for `None`, and for an inner union, whose own alternatives are listed in its place.
    """
    inner, notes = _hints.unwrap(hint)
    if inner is type(None) or typing.get_origin(inner) in _hints.UNIONS:
        is_plain = all(type(it).__name__ in ("str", "FieldInfo", "Discriminator") for it in notes)
        return {} if is_plain else {"is_opaque": True}
    if not hasattr(kind, "cls"):
        origin = typing.get_origin(inner) or inner
        is_plain = not notes and origin in (*_hints.SCALARS, list, set, frozenset, tuple, Literal)
        return {"is_opaque": True, "refuses_maps": is_plain}
    cls = class_of(kind)
    described: dict[str, Any] = {"title": cls.__name__}
    is_plain = inner is cls and not (notes or is_picked or _has_own_schema(cls))
    if isinstance(kind, kinds.EnumType):
        values = [it.value for it in cls]
        is_open = any("_missing_" in vars(it) for it in cls.__mro__ if it is not enum.Enum)
        if is_plain and not is_open and {*map(type, values)} <= {int, str}:
            return described | {"values": values}
    elif hasattr(kind, "fields"):
        described["record"] = record
        if is_plain and is_model(cls) and not _has_own_form(cls):
            return described | _model(cls, seen)
    return described | {"is_opaque": True}


def _has_own_schema(cls: type) -> bool:
    owners = (it for it in cls.__mro__ if "__get_pydantic_core_schema__" in vars(it))
    return any(it.__module__ != "pydantic.main" for it in owners)


def _has_own_form(model: Any) -> bool:
    """Whether it may read or write other members, or other values, than it declares."""
    found = model.__pydantic_decorators__
    validators = (*found.model_validators.values(), *found.field_validators.values())
    return bool(
        any(it.info.mode != "after" for it in validators)
        or found.model_serializers
        or found.field_serializers
        or found.validators
        or found.root_validators
        or model.__pydantic_custom_init__
        or model.model_config.keys() & {"coerce_numbers_to_str", "json_encoders"}
    )


def _model(model: Any, seen: list[Any]) -> dict[str, Any]:
    members = []
    for name, field in model.__pydantic_fields__.items():
        if (hint := (field.annotation, field.metadata, field.discriminator)) not in seen:
            seen.append(hint)
        member = {
            "name": field.serialization_alias or name,
            "hint": seen.index(hint),
            "is_required": field.is_required(),
        }
        members.append(member if field.metadata else member | _forms(field.annotation))
    found = model.__pydantic_decorators__
    has_code = found.model_validators or found.field_validators or model.__pydantic_post_init__
    return {
        "members": members,
        "keeps_other_members": model.model_config.get("extra") == "allow",
        "has_checks": bool(has_code or model.model_config.keys() - _PLAIN_SETTINGS),
    }


def _forms(hint: Any) -> dict[str, Any]:
    """Some values that fit this hint exactly, and the limits of those that it can keep."""
    origin, parts = typing.get_origin(hint), typing.get_args(hint)
    if origin is Literal:
        is_plain = all(isinstance(it, str | int) and not isinstance(it, bool) for it in parts)
        only = [{"kind": "any", "only": parts}] if is_plain else []
        return {"forms": only, "limits": only}
    parts = parts if origin in _hints.UNIONS else (hint,)
    limits = [*map(_json_type, parts)]
    return {
        "forms": [{"kind": name} for cls, name in _EXACT.items() if cls in parts],
        "limits": [{"kind": it} for it in limits] if all(limits) else [],
    }


def _json_type(hint: Any) -> str | None:
    cls = typing.get_origin(hint) or hint
    if is_model(cls) and not (cls.__pydantic_root_model__ or _has_own_schema(cls)):
        return None if _has_own_form(cls) else "object"
    return next((name for known, name in _JSON_TYPES.items() if cls is known), None)
