"""Gives `self.name(...)` and `super().name(...)` the rules of a call through a reference.

Hints hold, each call has its own defaults, and what the callee raises aborts the transaction.
But nothing is sent, so the callee gets the caller's own objects, if they have the declared classes.
"""

import contextlib
import copy
import functools
import inspect
import itertools
import typing
from collections.abc import Callable, Iterator
from datetime import date, time, timedelta
from decimal import Decimal
from enum import Enum
from types import SimpleNamespace
from typing import Any
from uuid import UUID

import msgspec

from . import _hints, _native
from ._constraints import Check, Invalid, check_part
from ._declared import Declared
from ._entity import Entity
from ._members import abort, function_hints, is_marked, place, replace, written_members
from ._proof import proof
from ._same_objects import once_if_large
from ._sharing import needs_a_copy

#: For each function: by entity type, what enforces each of its hints, by name.
_checks: dict[Any, dict[type, dict[str, Check]]] = {}
#: A mixin may also serve a class that is no entity type.
_NO_ENTITY: dict[str, Check] = {}
_Types = Iterator[tuple[str, Declared]]
#: These have no part that could change.
_SINGLE = (int, float, Decimal, str, bytes, date, time, timedelta, UUID, Enum, type(None))
_WOULD_BE_COPIED = (
    "it would have to be copied, and a change to the copy would be lost; give it exactly the "
    "declared classes, such as `Decimal(0)` for `0`"
)


def check_direct_calls(entity: type) -> None:
    """Of those rules, only constraints apply to a private method."""
    for owner, name, function in written_members(entity):
        if inspect.isfunction(function):
            is_private = name.startswith("_")
            found = (_helper_types if is_private else _function_types)(
                entity, owner, name, function
            )
            checks = {it: _enforcer(hint, is_private) for it, hint in found}
            if checks or not is_private:
                _checks.setdefault(function, {})[entity] = checks
                if vars(owner)[name] is function:
                    replace(owner, name, function, _checking(name, function))


def _enforcer(declared: Declared, is_private: bool) -> Check:
    is_proved = proof(declared.hint, msgspec.json.encode, bool(declared.check)).encode
    enforce = declared.enforce if is_private else declared.fit

    def check(value: Any) -> Any:
        checked = value if is_proved(value) else check_part(enforce, value)
        # One that fits was changed by a validator, which is there to make another value.
        if checked is value or is_private or _is_constant(value) or declared.fits(value):
            return checked
        raise Invalid(_WOULD_BE_COPIED)

    return check if declared.is_constrained else once_if_large(check)


def _is_constant(value: Any) -> bool:
    """Whether it is known that nothing in it can change, so that a copy can lose no change."""
    if isinstance(value, tuple | frozenset):
        return all(map(_is_constant, value))
    options = getattr(value, "__struct_config__", getattr(value, "__dataclass_params__", None))
    if options and options.frozen:
        return _is_constant(
            tuple(getattr(value, it, None) for it in _hints.member_names(type(value)))
        )
    return isinstance(value, _SINGLE)


def _function_types(entity: type, owner: type, name: str, function: Any) -> _Types:
    for parameter, hint in function_hints(entity, owner, name, function).items():
        if hint not in (Any, object):
            yield parameter, Declared(place(f"{owner.__name__}.{name}", parameter), hint)


def _helper_types(entity: type, owner: type, name: str, function: Any) -> _Types:
    """A private method may name what cannot be sent, or what only a type checker imports."""
    scope = getattr(inspect.unwrap(function), "__globals__", {})
    for parameter, written in function.__annotations__.items():
        with contextlib.suppress(Exception):
            one = SimpleNamespace(__annotations__={parameter: written})
            hint = typing.get_type_hints(one, scope, include_extras=True)[parameter]
            hint = _hints.substitute(hint, _hints.type_arguments(entity)[owner])
            if _hints.is_annotated(hint) and (declared := Declared(name, hint)).is_constrained:
                yield parameter, declared


def _checking(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
    by_entity, is_private = _checks[function], name.startswith("_")
    parameters = inspect.signature(function).parameters.values()
    in_order = [it.name for it in parameters if it.kind < it.VAR_POSITIONAL]
    by_name = {
        it.name for it in parameters if it.kind in (it.POSITIONAL_OR_KEYWORD, it.KEYWORD_ONLY)
    }
    other_given = next((it.name for it in parameters if it.kind is it.VAR_POSITIONAL), "")
    other_named = next((it.name for it in parameters if it.kind is it.VAR_KEYWORD), "")
    defaults = {it.name: it.default for it in parameters if it.default is not it.empty}
    mutable = [it for it in defaults if not is_private and needs_a_copy(defaults[it])]
    is_read_only = not is_private and is_marked(name, function, "_read_only")

    @functools.wraps(function)
    def check_and_call(self: Entity, /, *given: Any, **named: Any) -> Any:
        def refusal(parameter: str, problem: object) -> BaseException:
            code = "unreadable_result" if parameter == "return" else "unreadable_arguments"
            return abort(code, f"{place(f'{self._name}.{name}', parameter)}: {problem}")

        def enforce(parameter: str, value: Any) -> Any:
            # `None` may stand for "not given", whatever the type.
            if parameter not in checks or value is defaults.get(parameter, ...) is None:
                return value
            try:
                return _native.call_with_full_limit(checks[parameter], value)
            except Invalid as error:
                raise refusal(parameter, error) from None

        if (checks := by_entity.get(type(self), _NO_ENTITY)) is _NO_ENTITY:
            return function(self, *given, **named)
        places = itertools.chain(in_order, itertools.repeat(other_given))
        checked = [*map(enforce, places, (self, *given))]
        for key, value in named.items():
            named[key] = enforce(key if key in by_name else other_named, value)
        for key in mutable:
            if key not in named and key not in in_order[: len(checked)]:
                named[key] = copy.deepcopy(defaults[key])
        _native.add_frames(1)
        try:
            if is_read_only:
                result = _native.call_read_only(f"{self._name}.{name}", function, *checked, **named)
            else:
                result = function(*checked, **named)
        except BaseException as error:
            if not is_private:
                _native.abort_with(error)
            raise
        finally:
            _native.add_frames(-1)
        return enforce("return", result)

    return check_and_call
