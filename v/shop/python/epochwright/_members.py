"""What an entity type's methods declare, under any inheritance, alias and decorator."""

import contextlib
import dis
import functools
import gc
import inspect
import itertools
import typing
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType, SimpleNamespace
from typing import Any

import msgspec

from . import _hints, _native
from ._constraints import Check, Invalid, check_part
from ._declared import Declared
from ._entity import INTERNAL_NAMES, Abort, Entity
from ._proof import proof
from ._reference import looks_up_method

#: What the application wrote, by the `id` of what has taken its place in a class, which it keeps.
_replaced: dict[int, tuple[Any, Any]] = {}
#: For a function that has constraints: by entity type, what enforces each, by name.
_constrained: dict[Any, dict[type, dict[str, Check]]] = {}
_Types = Iterator[tuple[str, Declared]]


def written_members(entity: type) -> list[tuple[type, str, Any]]:
    """Each member with its class and name, also those that are overridden. Bases come first."""
    return [
        (base, name, _replaced.get(id(member), (member,))[0])
        for base in reversed(entity.__mro__)
        if base not in (Entity, object)
        for name, member in vars(base).items()
    ]


def _replace(cls: type, name: str, written: Any, replacement: Any) -> None:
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


def is_marked(member: Any, mark: str) -> bool:
    return any(getattr(layer, "__dict__", {}).get(mark) is True for layer in layers(member))


def internal_names(entity: type) -> set[str]:
    """A name that is internal in any base stays so, as does any other name for its function."""
    members = written_members(entity)
    names = {name for base in entity.__mro__ for name in vars(base).get(INTERNAL_NAMES, ())}
    names |= {name for _, name, member in members if is_marked(member, "_internal")}
    while True:
        closed = {id(it) for _, name, it in members if name in names and _is_method_like(it)}
        aliases = {name for _, name, it in members if closed & {*map(id, layers(it))}}
        if aliases <= names:
            return names
        names |= aliases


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


def check_direct_calls(entity: type) -> None:
    """Makes constraints hold in `self.name(...)` and `super().name(...)`, which send nothing."""
    for owner, name, function in written_members(entity):
        if inspect.isfunction(function):
            find = _helper_types if name.startswith("_") else _function_types
            found = find(entity, owner, name, function)
            if checks := {it: _enforcer(hint) for it, hint in found if hint.is_constrained}:
                _constrained.setdefault(function, {})[entity] = checks
                if vars(owner)[name] is function:
                    _replace(owner, name, function, _checking(name, function))


def _enforcer(declared: Declared) -> Check:
    is_proved = proof(declared.hint, msgspec.json.encode, bool(declared.check)).encode
    return lambda value: value if is_proved(value) else check_part(declared.enforce, value)


def _function_types(entity: type, owner: type, name: str, function: Any) -> _Types:
    for parameter, hint in function_hints(entity, owner, name, function).items():
        yield parameter, Declared(place(f"{owner.__name__}.{name}", parameter), hint)


def _helper_types(entity: type, owner: type, name: str, function: Any) -> _Types:
    """A private method may name what cannot be sent, or what only a type checker imports."""
    scope = getattr(inspect.unwrap(function), "__globals__", {})
    for parameter, written in function.__annotations__.items():
        with contextlib.suppress(Exception):
            one = SimpleNamespace(__annotations__={parameter: written})
            hint = typing.get_type_hints(one, scope, include_extras=True)[parameter]
            hint = _hints.substitute(hint, _hints.type_arguments(entity)[owner])
            if _hints.is_annotated(hint):
                yield parameter, Declared(name, hint)


def place(function: str, parameter: str) -> str:
    return f"the result of {function}" if parameter == "return" else f"{function}({parameter})"


def _checking(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
    by_entity = _constrained.setdefault(function, {})
    parameters = inspect.signature(function).parameters.values()
    in_order = [it.name for it in parameters if it.kind < it.VAR_POSITIONAL]
    by_name = {
        it.name for it in parameters if it.kind in (it.POSITIONAL_OR_KEYWORD, it.KEYWORD_ONLY)
    }
    other_given = next((it.name for it in parameters if it.kind is it.VAR_POSITIONAL), "")
    other_named = next((it.name for it in parameters if it.kind is it.VAR_KEYWORD), "")

    @functools.wraps(function)
    def check_and_call(self: Entity, /, *given: Any, **named: Any) -> Any:
        def enforce(parameter: str, value: Any) -> Any:
            try:
                return checks[parameter](value) if parameter in checks else value
            except Invalid as error:
                code = "unreadable_result" if parameter == "return" else "unreadable_arguments"
                raise abort(code, f"{place(f'{self._name}.{name}', parameter)}: {error}") from None

        checks = by_entity.get(type(self), {})
        places = itertools.chain(in_order, itertools.repeat(other_given))
        checked = [*map(enforce, places, (self, *given))]
        for key, value in named.items():
            named[key] = enforce(key if key in by_name else other_named, value)
        return enforce("return", function(*checked, **named))

    return check_and_call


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
        if name.startswith("_") or name in ("start", "for_each", "cancel_job"):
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
                checked = _checking(name, own) if inspect.isfunction(own) else own
                _replace(entity, name, own, _Unclear(entity, checked, problem))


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
