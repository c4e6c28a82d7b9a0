"""Pydantic makes `Page[Item]` a class of its own. This says which of those are interchangeable."""

import typing
from typing import Any, TypeVar

from . import _hints


def unparametrized(hint: Any) -> Any:
    return _split(hint)[0]


def may_arrive_as(made: Any, declared: Any) -> bool:
    """Whether they differ only in parameters that one leaves open, or that `declared` widens.

    No member may use a parameter, as in `Money[EUR]`, so the values alone cannot tell.
    """
    if made == declared:
        return True
    (origin, own), (other_origin, others) = _split(made), _split(declared)
    if origin is not other_origin:
        return False
    return not (own and others) or (len(own) == len(others) and all(map(_fits, own, others)))


def _fits(made: Any, declared: Any) -> bool:
    if any(it is Any or it is object or isinstance(it, TypeVar) for it in (made, declared)):
        return True
    if typing.get_origin(made) in _hints.UNIONS:
        return all(_fits(it, declared) for it in typing.get_args(made))
    if typing.get_origin(declared) in _hints.UNIONS:
        return any(_fits(made, it) for it in typing.get_args(declared))
    return may_arrive_as(made, declared)


def _split(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    if origin := typing.get_origin(hint):
        return origin, typing.get_args(hint)
    found = getattr(hint, "__pydantic_generic_metadata__", {})
    return found.get("origin") or hint, found.get("args", ())
