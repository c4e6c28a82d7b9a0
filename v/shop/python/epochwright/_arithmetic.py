"""Gives functions the `decimal` settings that the application made while it loaded.

Each function starts with empty context variables, so its context is a copy of `DefaultContext`.
"""

import decimal
from typing import Any

_AS_SHIPPED = {
    "prec": 28,
    "rounding": decimal.ROUND_HALF_EVEN,
    "Emin": -999_999,
    "Emax": 999_999,
    "capitals": 1,
    "clamp": 0,
    "traps": ["DivisionByZero", "InvalidOperation", "Overflow"],
}
#: What `DefaultContext` had before the last `adopt`. One process may load many kits.
_replaced: dict[str, Any] = {}


def changes() -> dict[str, Any]:
    """The settings in which this thread's context differs from Python's own."""
    context = decimal.getcontext()
    found = {name: getattr(context, name) for name in _AS_SHIPPED}
    found["traps"] = sorted(it.__name__ for it, is_on in context.traps.items() if is_on)
    return {name: value for name, value in found.items() if value != _AS_SHIPPED[name]}


def adopt() -> None:
    context, default = decimal.getcontext(), decimal.DefaultContext
    while _replaced:
        setattr(default, *_replaced.popitem())
    for name in changes():
        _replaced[name] = _setting(default, name)
        setattr(default, name, _setting(context, name))


def _setting(context: decimal.Context, name: str) -> Any:
    return dict(context.traps) if name == "traps" else getattr(context, name)
