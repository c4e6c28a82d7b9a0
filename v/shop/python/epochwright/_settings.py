"""What an application declares in `pyproject.toml`, and the environment that it sees.

    [tool.epochwright]
    settings = ["FEE", "SHOP_*", "/etc/shop"]    # in the version
    per-node = ["LOG_LEVEL", "cache"]            # may differ between nodes

A variable that is in neither list does not exist for the application. If it asks for one that is
set, hiding it would silently give a default, so that is an error.

`pydantic-settings` asks in its own copy of the whole environment. So a listing shows it decoys for
the undeclared variables, which notice when they are asked for. An application that has seen decoys
while it loaded is loaded again without them.
"""

import contextlib
import os
import sys
import tomllib
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatchcase
from pathlib import Path, PurePath
from typing import Any

import msgspec

from . import _ambient
from ._bundle import Bundle
from ._native import is_running
from ._owners import is_asked_by_library, is_loading_own_code

#: These are per node unless they are declared as settings. The Helm chart sets `POD_*`.
_MACHINES_VARIABLES = """
    _ HOME HOST HOSTNAME LOGNAME USER PATH PWD OLDPWD SHELL TMPDIR TMP TEMP XDG_* LD_* POD_IP
    POD_NAME TERM TERM_* COLORTERM *_COLOR COLUMNS LINES CI LANG LANGUAGE LC_* TZ SSL_CERT_*
    VIRTUAL_ENV CONDA_* PYTHON* EPOCHWRIGHT_*
""".split()
_MACHINES_FILES = """
    *.log *.log.* log logs nohup.out *.lock lock *.pid *.tmp *~ .*.sw? __pycache__
    .cache /proc /sys /dev /bin /usr/bin /usr/local/bin /var/cache
""".split()
#: What is here may be a setting or may be the node's, so the application has to say which.
_CONFIGURATION = ("/etc", "/run", "/var/run")

_TABLE = "under [tool.epochwright] in"


class _Table(msgspec.Struct, forbid_unknown_fields=True, rename="kebab"):
    settings: list[str] | None = None
    per_node: list[str] = []


def read_declarations(bundle: Bundle) -> None:
    """Fills a new bundle in from the nearest `pyproject.toml`, and from the environment."""
    files = (it / "pyproject.toml" for it in Path(bundle.main).parents)
    file = next(filter(Path.is_file, files), None)
    bundle.project = str(file.parent) if file else bundle.root
    try:
        tools = tomllib.loads(file.read_text("utf-8-sig") if file else "").get("tool", {})
        table = msgspec.convert(tools.get("epochwright", {}), _Table)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        sys.exit(f"error: cannot read `settings` and `per-node` {_TABLE} {file}: {error}")
    bundle.settings, bundle.per_node = table.settings, table.per_node
    declared = [*(table.settings or ()), *table.per_node]
    bundle.environment = {it: os.environ[it] for it in sorted(os.environ) if _matches(it, declared)}


def _matches(name: str, patterns: Iterable[str] | None) -> bool:
    return any(fnmatchcase(name, it) for it in patterns or ())


class _Decoy(str):
    """The name of an undeclared variable, in any case. It calls `found` when a search picks it."""

    found: Callable[[], None]

    def __new__(cls, name: str, found: Callable[[], None] = lambda: None) -> "_Decoy":
        decoy = super().__new__(cls, name)
        decoy.found = found
        return decoy

    def _answer(self, is_match: bool, sought: object) -> bool:
        if is_match is True and sought and not isinstance(sought, _Decoy):
            self.found()
        return is_match

    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        return self._answer(super().__eq__(other), other)

    def __contains__(self, part: Any) -> bool:
        return self._answer(super().__contains__(part), part)

    def startswith(self, part: Any, *span: Any) -> bool:
        return self._answer(super().startswith(part, *span), part)

    def endswith(self, part: Any, *span: Any) -> bool:
        return self._answer(super().endswith(part, *span), part)

    def lower(self) -> "_Decoy":
        return _Decoy(super().lower(), self.found)

    def upper(self) -> "_Decoy":
        return _Decoy(super().upper(), self.found)


class Settings:
    def __init__(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self.is_first_load = True
        self.has_shown_decoys = False
        #: Loading goes on after each of these, so none can be caught, and all are told at once.
        self.problems: dict[str, None] = {}

    @contextlib.contextmanager
    def first_load(self) -> Iterator[None]:
        """Exits if there are problems, which may also be why loading has failed."""
        try:
            yield
        finally:
            self.is_first_load = False
            if self.problems and not self._bundle.is_sealed:
                start = f"error: cannot load {self._bundle.main}:"
                sys.exit("\n".join(f"{start} {it}" for it in self.problems))

    def versioned(self) -> dict[str, str]:
        """The variables that are in the version."""
        bundle = self._bundle
        return {
            name: value
            for name, value in bundle.environment.items()
            if value is not None and not _matches(name, bundle.per_node)
        }

    def is_per_node(self, path: str) -> bool:
        return self._covers(self._bundle.per_node, path) or (
            self._covers(_MACHINES_FILES, path) and not self._covers(self._bundle.settings, path)
        )

    def needs_declaring(self, path: str) -> bool:
        is_hidden = any(it.startswith(".") for it in self._steps_to(path)[:-1])
        is_unclear = is_hidden or self._covers(_CONFIGURATION, path)
        return is_unclear and not self._covers(self._bundle.settings, path)

    def _steps_to(self, path: str) -> list[str]:
        return [it for it in os.path.relpath(path, self._bundle.project).split("/") if it != ".."]

    def _covers(self, patterns: Iterable[str] | None, path: str) -> bool:
        """A name matches at any depth. A folder covers all that is in it, except the project."""
        project, steps = self._bundle.project, self._steps_to(path)
        is_inside = PurePath(path).is_relative_to(project)

        def covers(pattern: str) -> bool:
            if "/" not in pattern:
                return any(fnmatchcase(it, pattern) for it in steps)
            pattern = os.path.normpath(os.path.join(project, pattern, "*"))
            is_around = is_inside and fnmatchcase(f"{project}/", pattern)
            return fnmatchcase(f"{path}/", pattern) and not is_around

        return any(map(covers, patterns or ()))

    def undeclared(self, name: str) -> str:
        return (
            f'it reads {name}, which is not declared. Add "{self._short(name)}" to `settings` '
            f"{self._place()}. If no result depends on it, add it to `per-node` instead"
        )

    def not_per_node(self, what: str, name: str) -> str:
        return (
            f'{what}. If no result depends on that, add "{self._short(name)}" to `per-node` '
            f"{self._place()}"
        )

    def _short(self, name: str) -> str:
        return name.removeprefix(f"{self._bundle.project}/")

    def _place(self) -> str:
        return f"{_TABLE} {os.path.join(self._bundle.project, 'pyproject.toml')}"

    def hide_other_variables(self) -> None:
        """They stay in the process, for the runtime and for libraries while those are imported."""
        bundle, owner = self._bundle, type(os.environ)
        for name, value in bundle.environment.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        for name in os.environ.keys() - bundle.environment.keys():
            if _matches(name, bundle.settings) and not _matches(name, bundle.per_node):
                del os.environ[name]
        visible = [*bundle.per_node, *_MACHINES_VARIABLES]
        hidden = {it for it in os.environ if not _matches(it, visible)} - bundle.environment.keys()
        if not bundle.is_sealed:
            bundle.undeclared = sorted(hidden)
        hidden.update(bundle.undeclared)
        get_item, set_item, iterate = owner.__getitem__, owner.__setitem__, owner.__iter__

        def get_visible(environment: Any, name: Any) -> Any:
            if isinstance(name, _Decoy):
                return f"({name} is not declared {self._place()})"
            if (text := os.fsdecode(name)) in hidden and self._is_asked_by_application():
                if text not in bundle.undeclared:
                    raise KeyError(name)
                self._refuse(self.undeclared(text))
            return get_item(environment, name)

        def set_visible(environment: Any, name: Any, value: Any) -> None:
            if not isinstance(name, _Decoy):
                set_item(environment, name, value)
                hidden.discard(os.fsdecode(name))

        def iterate_visible(environment: Any) -> Iterator[Any]:
            if not self._is_asked_by_application():
                return iterate(environment)
            if bundle.settings is None:
                self._refuse(
                    "it reads the whole environment, and would see only the declared variables. "
                    f'Name those {self._place()}, as in `settings = ["FEE", "SHOP_*"]`, '
                    "or write `settings = []` if there are none"
                )
            names = sorted(it for it in iterate(environment) if os.fsdecode(it) not in hidden)
            needs_decoys = not bundle.is_sealed if self.is_first_load else is_asked_by_library()
            if needs_decoys and environment is os.environ:
                names += [self._decoy(it) for it in bundle.undeclared if it in hidden]
            return iter(names)

        stand_ins: dict[str, Callable[..., Any]] = {
            "__getitem__": get_visible,
            "__setitem__": set_visible,
            "__iter__": iterate_visible,
            "__len__": lambda environment: sum(1 for _ in environment),
        }
        for name, stand_in in stand_ins.items():
            setattr(owner, name, stand_in)

    def _decoy(self, name: str) -> _Decoy:
        self.has_shown_decoys = True
        return _Decoy(name, lambda: self._refuse(self.undeclared(name)))

    def _is_asked_by_application(self) -> bool:
        return not _ambient.is_exempt() if is_running() else is_loading_own_code(self.is_first_load)

    def _refuse(self, problem: str) -> None:
        if self.is_first_load:
            self.problems[problem] = None
        else:
            _ambient.refuse_read(f"the application's bundle lacks a setting: {problem}")
