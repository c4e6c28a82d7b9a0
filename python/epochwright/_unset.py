"""Leaves out of an argument what was never set in its models, so that the callee can tell.

A member is left out only if the callee is sure to give it the same value.
"""

import builtins
import copy
import dataclasses
import enum
import functools
import typing
from collections.abc import Callable
from decimal import Decimal
from types import BuiltinMethodType, FunctionType, MethodType, ModuleType
from typing import Any, Literal

import msgspec

from . import _hints, _pydantic
from ._code import names_in
from ._constraints import package_of
from ._pydantic import is_model
from ._stored import is_identical

_PLAIN_PACKAGES = ("builtins", "collections", "copy", "decimal", "datetime")
_PLAIN_FUNCTIONS = (copy.copy, copy.deepcopy, len, sorted)
_VARYING = ("now", "utcnow", "today", "pop", "popitem")
_DATA = (int, float, str, tuple, list, dict, set, frozenset, Decimal, enum.Enum)


class Form(enum.Enum):
    PRESENT = enum.auto()
    #: That of earlier clients. It knows only the factories `list`, `dict` and `set`, and does not
    #: look into root models and dataclasses.
    EARLIER = enum.auto()
    #: That, for a callee whose type is unknown. It keeps what a base class has another default for.
    EARLIER_BY_NAME = enum.auto()


def encoder(form: Form) -> Callable[[Any], bytes]:
    return msgspec.json.Encoder(
        enc_hook=lambda value: _pydantic.encode(value, _unset(value, form) or None)
    ).encode


def shows_if_set(cls: Any, name: str) -> bool:
    """Whether a callee can tell that this member was given. A `Literal`, which may tell the models
    of a union apart, is always sent."""
    if not is_model(cls):
        return False
    return typing.get_origin(cls.__pydantic_fields__[name].annotation) is not Literal


def _unset(value: Any, form: Form) -> dict[Any, Any]:
    found: dict[Any, Any] = {}
    if is_model(cls := type(value)) and value.__pydantic_root_model__:
        return _unset(value.root, form) if form is Form.PRESENT else {}
    if is_model(cls):
        for name in value.__pydantic_fields__:
            if name not in value.model_fields_set and shows_if_set(cls, name):
                readers = cls.__mro__ if form is Form.EARLIER_BY_NAME else [cls]
                if all(_is_default(it, name, getattr(value, name, None), form) for it in readers):
                    found[name] = True
        value = vars(value)
    elif form is Form.PRESENT and dataclasses.is_dataclass(cls):
        value = {name: getattr(value, name, None) for name in _hints.member_names(cls)}
    if isinstance(value, dict | list | tuple):
        parts = value.items() if isinstance(value, dict) else enumerate(value)
        return {at: inner for at, part in parts if (inner := _unset(part, form))} | found
    return found


def _is_default(cls: type, name: str, value: Any, form: Form) -> bool:
    """It is also true if the class has no such member."""
    if not (field := getattr(cls, "__pydantic_fields__", {}).get(name)):
        return True
    if form is not Form.PRESENT:
        is_empty = field.default_factory in (list, dict, set)
        return bool(value == (field.default_factory() if is_empty else field.default))
    if (make := field.default_factory) and not _is_constant(make):
        return False
    default = make() if make else field.default
    is_same = is_identical(value, default) if make and default else bool(value == default)
    return is_same and _unset(value, form) == _unset(default, form)


def _is_constant(make: Any, inside: tuple[Any, ...] = ()) -> bool:
    """Whether a factory only builds plain data and records, unlike `date.today`."""
    make = typing.get_origin(make) or make
    if isinstance(make, _DATA) or any(make is it for it in (*inside, *_PLAIN_FUNCTIONS)):
        return True
    is_constant = functools.partial(_is_constant, inside=(*inside, make))
    if isinstance(make, ModuleType):
        return make.__name__ in _PLAIN_PACKAGES
    if isinstance(make, BuiltinMethodType):
        return make.__name__ == "copy"
    if isinstance(make, functools.partial):
        return all(map(is_constant, (make.func, *make.args, *make.keywords.values())))
    if isinstance(make, FunctionType):
        names, scope = {*names_in(make.__code__)}, vars(builtins) | make.__globals__
        used = [scope[name] for name in names & scope.keys()]
        used += (cell.cell_contents for cell in make.__closure__ or ())
        is_simple = not make.__code__.co_argcount and names.isdisjoint(_VARYING)
        has = (any(hasattr(it, name) for it in used) for name in names - scope.keys())
        # A record's own class method may do anything.
        is_simple &= not any(
            isinstance(getattr(it, name, None), MethodType | FunctionType)
            for it in used
            if isinstance(it, type)
            for name in names
        )
        return is_simple and all(has) and all(map(is_constant, used))
    if not isinstance(make, type):
        return False
    if is_model(make) or dataclasses.is_dataclass(make):
        fields = getattr(make, "__pydantic_fields__", getattr(make, "__dataclass_fields__", {}))
        factories = (it.default_factory for it in fields.values())
        return all(it in (None, dataclasses.MISSING) or is_constant(it) for it in factories)
    return package_of(make) in _PLAIN_PACKAGES or issubclass(make, enum.Enum)
