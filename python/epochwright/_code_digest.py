"""A hash of the code that reads stored values, so that an upgrade notices any edit of it.

It takes a function's instructions, and everything of the application's that has a name which they
mention, and so on from there. That may be too much, which costs a declaration. Libraries are known
only by their names.
"""

import copyreg
import dis
import enum
import functools
import gc
import hashlib
import inspect
import itertools
import os
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType
from typing import Any

from . import _hints
from ._owners import is_installed

#: As in the engine. Each upgrade must then declare that the code is as it was.
UNSEEN = "unseen"
_PLAIN = (type(None), bool, int, float, complex, str, bytes)
_NO_DEFAULT = ("NoDefaultType", "_MISSING_TYPE", "_Nothing")


def digest(things: list[Any], classes: Iterable[type] = (), with_members: bool = True) -> str:
    """Empty for no things. Their code may be given values of these classes, and call their methods.

    Unless `with_members`, the classes that they mention may gain members.
    """
    if not things:
        return ""
    walk = _Walk(with_members)
    found: dict[tuple[int, str], str] = {}
    try:
        text = walk.text(things)
        walk.owners += classes if walk.has_code else ()
        while new := {(id(it), name): part for it, name, part in walk.attributes(found)}:
            found |= {key: f"{key[1]}={walk.text(part)}" for key, part in new.items()}
    except Exception:
        # An object is too deep, or refuses to be looked at.
        return UNSEEN
    text += repr(sorted(found.values()))
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


class _Walk:
    def __init__(self, with_members: bool) -> None:
        #: All that the code mentions, and the modules and classes that may have it.
        self.names: set[str] = set()
        self.owners: list[Any] = []
        self.has_code = False
        self._with_members = with_members
        self._texts: dict[int, tuple[Any, str]] = {}

    def attributes(self, known: dict[tuple[int, str], str]) -> Iterator[tuple[Any, str, Any]]:
        bases = (it.__mro__ if isinstance(it, type) else [it] for it in self.owners)
        for owner in [*itertools.chain(*bases)]:
            for name, part in [*vars(owner).items()] if is_own(owner) else ():
                # An operator or a library calls those without naming them.
                is_special = name[0] == name[-1] == "_" and name != "__annotate_func__"
                function = getattr(part, "__func__", part) if is_special else None
                is_special = isinstance(function, FunctionType) and is_own(function)
                is_named = name in self.names and not isinstance(part, MemberDescriptorType)
                if (is_named or is_special) and (id(owner), name) not in known:
                    yield owner, name, part

    def text(self, thing: Any) -> str:
        if type(thing) is str:
            self.names.add(thing)
        if type(thing) in _PLAIN:
            return hex(thing) if type(thing) is int else repr(thing)
        if id(thing) not in self._texts:
            self._texts[id(thing)] = thing, "itself"
            text = repr([*map(self.text, self._parts(thing))])
            self._texts[id(thing)] = thing, hashlib.blake2b(text.encode()).hexdigest()
        return self._texts[id(thing)][1]

    def _parts(self, thing: Any) -> Iterable[Any]:
        if type(thing) in (list, tuple):
            return [type(thing).__name__, *thing]
        if type(thing) is dict:
            return ["dict", *thing.items()]
        if type(thing) in (set, frozenset):
            return sorted(map(self.text, thing))
        if isinstance(thing, CodeType):
            names = [*thing.co_names, *(it for it in thing.co_consts if type(it) is str)]
            self.has_code = True
            if dis.opmap["IMPORT_NAME"] in thing.co_code[::2] or "import_module" in names:
                words = {word for name in names for word in name.split(".")}
                modules = sorted(sys.modules.items())
                self.owners += (it for name, it in modules if name.rpartition(".")[2] in words)
            return thing.co_code, thing.co_exceptiontable, thing.co_names, thing.co_consts
        if isinstance(thing, FunctionType | type | ModuleType) and not is_own(thing):
            # A library's decorator may hold a function of the application's.
            held = _cells(thing) if isinstance(thing, FunctionType) else []
            return (
                _package(thing),
                thing.__name__,
                [it for it in held if type(it) in (FunctionType, dict)],
            )
        if isinstance(thing, FunctionType):
            code = thing.__code__
            constants = tuple(None if it is thing.__doc__ else it for it in code.co_consts)
            names = [name for name in _global_names(code) if name in thing.__globals__]
            used = [thing.__globals__[name] for name in names]
            defaults = thing.__defaults__, thing.__kwdefaults__
            return code.replace(co_consts=constants), used, defaults, _cells(thing)
        if isinstance(thing, type | ModuleType):
            self.owners.append(thing)
            return _members(thing) if isinstance(thing, type) and self._with_members else ()
        if isinstance(thing, MethodType):
            return thing.__func__, thing.__self__
        if isinstance(thing, enum.Enum):
            return type(thing), thing.name, thing.value, _attributes(thing)
        if isinstance(thing, property | functools.cached_property):
            return [getattr(thing, "fget", None) or getattr(thing, "func", None)]
        if isinstance(thing, classmethod | staticmethod) or hasattr(thing, "__wrapped__"):
            counts = is_own(type(thing)) or is_own(inspect.unwrap(thing))
            return type(thing), thing.__wrapped__, _attributes(thing) if counts else None
        try:
            own = copyreg.dispatch_table.get(type(thing))
            made = own(thing) if own else thing.__reduce_ex__(4)
            return [made] if isinstance(made, str) else [*made[:3], *map(_listed, made[3:5])]
        except Exception:
            # It cannot be copied, as a constraint, a cache or a `MappingProxyType` cannot.
            shown: Any = getattr(thing, "__rich_repr__", tuple)()
            return type(thing), [*shown], _attributes(thing), gc.get_referents(thing)


def _module(thing: Any) -> dict[str, Any]:
    """The variables of the module in which a function or a class was written."""
    if isinstance(thing, FunctionType):
        return thing.__globals__
    return getattr(
        sys.modules.get(thing.__module__) if isinstance(thing, type) else thing, "__dict__", {}
    )


def _package(thing: Any) -> str:
    return str(_module(thing).get("__name__")).partition(".")[0]


def is_own(thing: Any) -> bool:
    """Whether this function, class or module is the application's, and is not generated."""
    if isinstance(thing, FunctionType) and thing.__code__.co_filename.startswith("<"):
        return False
    file = _module(thing).get("__file__") or next(iter(_module(thing).get("__path__", ())), None)
    return bool(
        file and _package(thing) != "epochwright" and not is_installed(os.path.abspath(file))
    )


def _attributes(thing: Any) -> dict[str, Any]:
    """Without those that Python has given it, such as its documentation."""
    held = getattr(thing, "__dict__", {})
    return {name: it for name, it in held.items() if not name[0] == name[-1] == "_"}


def _listed(items: Iterable[Any] | None) -> list[Any]:
    return [*(items or ())]


def _cells(function: FunctionType) -> list[Any]:
    return gc.get_referents(*function.__closure__ or ())


def _global_names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in (it for it in code.co_consts if isinstance(it, CodeType)):
        yield from _global_names(inner)


def _members(cls: Any) -> list[Any]:
    """Code may make an enum's member by its number, and a record by position or with defaults."""
    if isinstance(cls, enum.EnumType):
        members: Any = cls.__members__
        return [(name, it.value, _attributes(it)) for name, it in members.items()]
    if found := getattr(cls, "__pydantic_decorators__", None):
        # Their names make the validators count, and their annotations may have more.
        hints = [it.metadata for it in cls.__pydantic_fields__.values()]
        return [member_settings(cls), *found.field_validators, *found.model_validators, hints]
    return [member_settings(cls)] if _hints.is_record(cls) else []


def member_settings(cls: Any) -> dict[str, tuple[str, bool, list[Any]]]:
    """By a record's member: its stored name, whether it is required, and its other settings."""
    if (fields := getattr(cls, "__pydantic_fields__", None)) is not None:
        others = "validation_alias discriminator validate_default default_factory".split()
        return {
            name: (
                it.serialization_alias or name,
                it.is_required(),
                [(key, getattr(it, key)) for key in others if getattr(it, key) is not None]
                + ([] if it.is_required() or it.default_factory else [it.default]),
            )
            for name, it in fields.items()
        }
    if issubclass(cls, dict):
        return {name: (name, name in cls.__required_keys__, []) for name in cls.__annotations__}
    names = stored = getattr(cls, "_fields", None) or _hints.member_names(cls)
    made: dict[str, list[Any]] = {
        name: [it] for name, it in getattr(cls, "_field_defaults", {}).items()
    }
    if hasattr(cls, "__struct_fields__"):
        stored = cls.__struct_encode_fields__
        defaults = zip(reversed(names), reversed(cls.__struct_defaults__), strict=False)
        made = {name: [getattr(it, "factory", it)] for name, it in defaults}
    for it in getattr(cls, "__dataclass_fields__", {}).values():
        made[it.name] = [it.default, it.default_factory]
    for it in getattr(cls, "__attrs_attrs__", ()):
        made[it.name] = [it.default]
    made = {
        name: [it for it in own if type(it).__name__ not in _NO_DEFAULT]
        for name, own in made.items()
    }
    return {
        name: (key, not made.get(name), made.get(name, []))
        for name, key in zip(names, stored, strict=True)
    }
