"""Copies of attributes, of which only some are the application's."""

import contextlib
import enum
import gc
from collections.abc import Callable, Iterable, Iterator
from types import ModuleType
from typing import Any

from ._entity import Entity
from ._saved import MISSING, Change, Saved

#: By class: the attributes of its instances that Python or the runtime keeps.
_NOT_OWN: dict[type, Iterable[str]] = {
    object: ["__annotations__"],
    ModuleType: ["__builtins__", "__loader__", "__path__", "__spec__", "__warningregistry__"],
    enum.Enum: ["_inverted_"],
    enum.EnumType: ["_member_map_", "_value2member_map_"],
    type(Entity): Entity.__annotations__,
}
_LIBRARY_PREFIXES = tuple(
    "__attrs __dataclass __msgspec __private __pydantic __slot __struct".split()
)


class SavedNames(Saved):
    """Those of a module, a function or an instance."""

    __slots__ = ("_ignored", "_is_own", "_names")
    part = "dict"

    def __init__(self, target: Any, name: str, is_own: Callable[[Any], bool] = bool) -> None:
        super().__init__(target, name)
        kinds = (it for it in _NOT_OWN if issubclass(type(target), it))
        self._ignored = {name for kind in kinds for name in _NOT_OWN[kind]}
        self._is_own = is_own
        self._names: dict[Any, Any] = vars(target)

    def stamped(self) -> object:
        return self._names

    def named_parts(self) -> Iterator[tuple[str, Any]]:
        for name, value in self.contents.items():
            is_method = type(self) is SavedClass and (callable(value) or type(value) is classmethod)
            if is_method or self._is_watched(name):
                yield (self.name if name == "__wrapped__" else f"{self.name}.{name}"), value

    def replace(self, part: object, other: object) -> None:
        self._write({name: other for name, it in self.contents.items() if it is part})

    def has_changed(self) -> bool:
        return bool(self._changed())

    def was_put_back(self) -> bool:
        """An attribute that is not watched may account for the stamp."""
        old, new = self.contents, self._names
        return old.keys() == new.keys() and all(it is new[name] for name, it in old.items())

    def present_parts(self) -> Iterable[Any]:
        return self._changed().values()

    def changed_places(self) -> list[str]:
        return [f".{name}" for name in self._changed()]

    def undo(self) -> Change | None:
        if not (made := self._changed()):
            return None
        self._write({name: self.contents.get(name, MISSING) for name in made})
        return Change(f"{self.name}.{next(iter(made))}", lambda: self._write(made))

    def ignore_changes(self) -> bool:
        self._ignored.update(self._changed())
        return True

    def _is_watched(self, name: Any) -> bool:
        return self._is_own(name) and name not in self._ignored

    def _changed(self) -> dict[Any, Any]:
        old, new = self.contents, dict.fromkeys(self.contents, MISSING) | self._names
        changed = (it for it in new.items() if old.get(it[0], MISSING) is not it[1])
        return {name: it for name, it in changed if self._is_watched(name)}

    def _read(self) -> dict[Any, Any]:
        return self._names.copy()

    def _write(self, contents: dict[Any, Any]) -> None:
        for name, value in contents.items():
            if value is MISSING:
                self._names.pop(name, None)
            else:
                self._names[name] = value


class SavedClass(SavedNames):
    __slots__ = ("_mentioned",)

    def __init__(self, target: type, name: str, mentioned: set[str]) -> None:
        super().__init__(target, name, self._is_not_prepared)
        self._mentioned = mentioned
        self._names = gc.get_referents(self._names)[0]

    def _is_not_prepared(self, name: Any) -> bool:
        """Libraries prepare a class on its first use, and keep that under special names."""
        if not (f"{name}".startswith("__") and name.endswith("__")):
            return True
        kind = type(self.contents.get(name))
        is_data = kind in (int, list, dict, set)
        is_data |= name in self._mentioned and not hasattr(kind, "__get__")
        return is_data and not name.startswith(_LIBRARY_PREFIXES)

    def _write(self, contents: dict[Any, Any]) -> None:
        for name, value in contents.items():
            if value is MISSING:
                with contextlib.suppress(AttributeError):
                    type.__delattr__(self.target, name)
            else:
                type.__setattr__(self.target, name, value)
