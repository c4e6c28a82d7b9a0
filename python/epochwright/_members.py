"""What an entity type's methods declare, under any inheritance, alias and decorator."""

import dis
import gc
import inspect
import itertools
import typing
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

from . import _hints, _native
from ._entity import INTERNAL_NAMES, Abort, Entity
from ._priority import Priority
from ._public import MARKED, Mark
from ._reference import looks_up_method

#: What the application wrote, by the `id` of what has taken its place in a class, which it keeps.
_replaced: dict[int, tuple[Any, Any]] = {}


def written_members(entity: type) -> list[tuple[type, str, Any]]:
    """Each member with its class and name, also those that are overridden. Bases come first."""
    return [
        (base, name, _replaced.get(id(member), (member,))[0])
        for base in reversed(entity.__mro__)
        if base not in (Entity, object)
        for name, member in vars(base).items()
    ]


def replace(cls: type, name: str, written: Any, replacement: Any) -> None:
    _replaced[id(replacement)] = written, replacement
    setattr(cls, name, replacement)


def layers(member: Any) -> list[Any]:
    """A member and all that it wraps, whether or not its decorators use `functools.wraps`."""
    found = [member]
    for layer in found:
        if isinstance(layer, FunctionType):
            held = [*gc.get_referents(*layer.__closure__ or ()), *(layer.__defaults__ or ())]
            held += [*(layer.__kwdefaults__ or {}).values(), *vars(layer).values()]
        elif _is_method_like(layer):
            held = [*gc.get_referents(layer), *getattr(layer, "__dict__", {}).values()]
        else:
            held = []
        found += [it for it in held if _is_method_like(it) and id(it) not in map(id, found)]
    return found


def _is_method_like(thing: Any) -> bool:
    return not isinstance(thing, type) and (callable(thing) or hasattr(type(thing), "__get__"))


def _own_layers(name: str, member: Any) -> list[Any]:
    """Without the functions that a decorator only mentions, as in `@afterwards(audit)`.

    If nothing shows which function is the decorated one, any of them may be.
    """
    every = layers(member)
    cores = [it for it in every if isinstance(it, FunctionType) and it.__code__.co_name == name]
    own = {
        *map(id, cores or layers(inspect.unwrap(member) if inspect.isfunction(member) else member))
    }
    return [it for it in every if own & {*map(id, layers(it))}]


def is_marked(name: str, member: Any, mark: str) -> bool:
    return any(getattr(it, "__dict__", {}).get(mark) is True for it in _own_layers(name, member))


def internal_names(entity: type) -> set[str]:
    """A name that is internal in any base stays so, as does any other name for its function."""
    members = written_members(entity)
    names = {name for base in entity.__mro__ for name in vars(base).get(INTERNAL_NAMES, ())}
    names |= {name for _, name, member in members if is_marked(name, member, "_internal")}
    while True:
        closed = {id(it) for _, name, it in members if name in names and _is_method_like(it)}
        aliases = {name for _, name, it in members if closed & {*map(id, _own_layers(name, it))}}
        if aliases <= names:
            return names
        names |= aliases


def marks(entity: type) -> dict[tuple[type, str], list[Mark | Priority]]:
    """By the class that a function is written in, and its name."""
    found: dict[tuple[type, str], list[Mark | Priority]] = {}
    for base in entity.__mro__:
        own = {name: it for owner, name, it in written_members(base) if owner is base}
        for function, mark in vars(base).get(MARKED, ()):
            names = [n for n, it in own.items() if id(function) in map(id, _own_layers(n, it))]
            where = f"{base.__name__}.{names[0] if names else function.__name__}"
            where += " is marked with " + ("`@allow`" if isinstance(mark, Mark) else "`@priority`")
            if len(names) != 1:
                count = f"the names {' and '.join(names)}" if names else "no name in its class"
                raise TypeError(f"{where}, but has {count}; it needs one")
            [name] = names
            if name[0] == "_" or name in internal_names(base) or not inspect.isfunction(own[name]):
                raise TypeError(f"{where}, but no client can call it")
            found.setdefault((base, name), []).append(mark)
    return found


def function_hints(entity: type, owner: type, name: str, function: Any) -> dict[str, Any]:
    """The hints of a function that `entity` has from `owner`, which may be generic."""
    hints = typing.get_type_hints(function, include_extras=True)
    for layer in layers(function)[1:]:
        if getattr(layer, "__qualname__", None) == f"{owner.__qualname__}.{name}":
            for lost, hint in inspect.get_annotations(layer).items():
                if function.__annotations__.get(lost, Any) != hint:
                    raise TypeError(
                        f"{entity.__name__}.{name}: a decorator hides the hint of `{lost}`, which "
                        "would go unchecked; put `@functools.wraps(function)` on its wrapper"
                    )
    given = _hints.type_arguments(entity)[owner]
    return {name: _hints.substitute(hint, given) for name, hint in hints.items()}


def place(function: str, parameter: str) -> str:
    return f"the result of {function}" if parameter == "return" else f"{function}({parameter})"


def abort(code: str, message: str) -> Abort:
    """Aborts the running function even if it catches the result, which the caller must raise."""
    _native.abort(code, message)
    return Abort(code, message)


def guard_hidden_names(entity: type, fields: set[str]) -> None:
    """A type may have its own `cancel` or the like, as long as no code could mean either."""
    written = written_members(entity)
    members = {name: member for _, name, member in written}
    functions = [it for _, _, member in written for it in layers(member) if inspect.isfunction(it)]
    for name in sorted(vars(Entity).keys() & (members.keys() | fields)):
        # Types had these of their own before every entity had them, and theirs still win.
        if name.startswith("_") or name in ("start", "for_each", "cancel_job", "caller"):
            continue
        if isinstance(vars(Entity)[name], property):
            raise TypeError(f"{entity.__name__}.{name}: every entity has this already; rename it")
        problem = (
            f"{entity.__name__}.{name} hides the `{name}` that every entity has. In place of "
            f"`self.{name}(...)`, write `Entity.{name}(self, ...)` for that one"
        )
        if name not in fields:
            problem += f", or `{entity.__name__}.{name}(self, ...)` for your own"
        for function in functions:
            if name in _called_on_self(function.__code__):
                raise TypeError(f"{function.__qualname__}: {problem}")
        if name not in fields and _is_method_like(own := members[name]):
            if not isinstance(own, property):
                checked = inspect.getattr_static(entity, name)
                replace(entity, name, own, _Unclear(entity, checked, problem))


def _called_on_self(code: CodeType) -> Iterator[str]:
    for load, lookup in itertools.pairwise(dis.get_instructions(code)):
        if load.argval == "self" and looks_up_method(lookup):
            yield lookup.argval
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _called_on_self(inner)


class _Unclear:
    """Stops the uses that a class's own code does not show, as in a helper that is given `self`."""

    def __init__(self, entity: type, own: Any, problem: str) -> None:
        self._entity, self._own, self._problem = entity, own, problem

    def __get__(self, instance: object, owner: type) -> Any:
        # An instance of another type has come here through `super()`.
        if type(instance) is self._entity:
            raise abort("exception", f"TypeError: {self._problem}")
        return self._own.__get__(instance, owner) if hasattr(self._own, "__get__") else self._own
