"""The application's modules: read into the bundle once, and imported from there.

People edit files while a cluster runs, so what is hashed must be what is compiled.
The bundle has the modules that loading imports, those that they may import later, and the whole
package of each. Once it is sealed, no other module of the application can be imported, so one that
was missed is missing on every node alike.
"""

import contextlib
import dis
import importlib.abc
import importlib.util
import inspect
import linecache
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from fnmatch import fnmatchcase
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from . import _native, _owners
from ._ambient import NotDeterministic
from ._bundle import Bundle, Source
from ._files import is_foreign_folder
from ._module_state import keeper
from ._owners import is_installed, on_the_machine

#: These are in the bundle only if loading imports them.
_NOT_FOR_FUNCTIONS = ("test_*", "*_test", "tests", "conftest", "__*")


class Sources:
    """The import system's first finder."""

    def __init__(self, bundle: Bundle) -> None:
        self._bundle, self._modules = bundle, bundle.modules
        #: After loading: whether the version has the library with this top-level module.
        self.has_library: Callable[[str], bool] | None = None

    def install(self) -> None:
        sys.meta_path.insert(0, self)
        get_code = SourceFileLoader.get_code

        def get_bundled_code(loader: SourceFileLoader, fullname: str) -> CodeType | None:
            """A file that is loaded by its path is read as any data file is."""
            if _is_library(fullname, loader.path):
                return get_code(loader, fullname)
            source = Source(loader.path, _owners.for_the_application(_read, loader.path))
            return _Loader(fullname, source).get_code(fullname)

        SourceFileLoader.get_code = get_bundled_code  # type: ignore[method-assign, assignment]

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in self._modules:
            others = (it for it in sys.meta_path if it is not self and hasattr(it, "find_spec"))
            spec = next(filter(None, (it.find_spec(name, path, target) for it in others)), None)
            if spec is None and any(other.startswith(f"{name}.") for other in self._modules):
                # It was a folder without `__init__.py`, and is gone.
                return ModuleSpec(name, None, is_package=True)
            if spec is None or not spec.has_location or not spec.origin:
                return spec
            if _is_library(name, spec.origin):
                return self._if_in_version(spec)
            # A compiled or zipped module is hashed once it is loaded, and is not copied.
            is_source = spec.origin.endswith(".py") and on_the_machine(os.path.isfile, spec.origin)
            if self.has_library or (is_source and self._bundle.is_sealed):
                return self._if_in_version(_library_instead(name, path))
            if not is_source:
                return spec
            self._modules[name] = Source(spec.origin, on_the_machine(_read, spec.origin))
        source = self._modules[name]
        if source.path == self._bundle.main and name != self._bundle.module:
            return ModuleSpec(name, _Alias(self._bundle.module))
        loader = _Loader(name, source)
        return importlib.util.spec_from_file_location(name, source.path, loader=loader)

    def _if_in_version(self, spec: ModuleSpec) -> ModuleSpec:
        """What a library imports is its own affair, and must not be interrupted."""
        if self.has_library and not self.has_library(spec.name.partition(".")[0]):
            if not _owners.is_asked_by_library():
                raise _not_in_version(spec.name)
        return spec

    def complete(self) -> None:
        """Takes in the modules that a function may import later."""
        self._add_importable()
        self._import_early()
        self._add_importable()

    def _add_importable(self) -> None:
        """A script that only lies beside the application must not change its version."""
        home = [self._bundle.root, os.path.dirname(self._bundle.main)]
        names = {it for code in _Loader.compiled.values() for it in _importable(code)}
        searched, done = {*_Loader.compiled}, set[str]()
        while not self._bundle.is_sealed:
            for name in self._modules.keys() - searched:
                searched.add(name)
                with contextlib.suppress(SyntaxError, ValueError):
                    names.update(_importable(compile(self._modules[name].code, name, "exec")))
            tops = {it.partition(".")[0] for it in (*names, *self._modules)} - done
            if not tops:
                self._bundle.importable = sorted(done)
                return
            done |= tops
            for top in sorted(it for it in tops if it.isidentifier() or it == "*"):
                for folder in getattr(sys.modules.get(top), "__path__", ()):
                    on_the_machine(self._add_folder, Path(folder), f"{top}.")
                for folder in () if top in sys.modules else home if top == "*" else sys.path:
                    on_the_machine(self._add_folder, Path(os.path.abspath(folder)), "", top)

    def _add_folder(self, folder: Path, package: str, name: str = "*") -> None:
        for path in sorted({*folder.glob(name), *folder.glob(f"{name}.py")}):
            stem = path.name.removesuffix(".py")
            if not stem.isidentifier() or any(fnmatchcase(stem, it) for it in _NOT_FOR_FUNCTIONS):
                continue
            if _is_library(package + stem, str(path)) or is_foreign_folder(str(path)):
                continue
            first = None if package else PathFinder.find_spec(stem)
            if first and first.origin and _is_library(stem, first.origin):
                continue
            file = path if path.suffix else path / "__init__.py"
            if os.path.isfile(file) and os.access(file, os.R_OK):
                self._modules.setdefault(package + stem, Source(str(file), _read(str(file))))
            is_loop = path.is_symlink() and folder.resolve().is_relative_to(path.resolve())
            if not is_loop and any(path.glob("*.py")):
                self._add_folder(path, f"{package}{stem}.")

    def _import_early(self) -> None:
        """A module's top level may change anything, so no call should be the first to run it.

        This imports what methods import, and the functions that they name. It leaves out a script's
        `main`. What it misses, only an action can import.
        """
        waiting: list[tuple[str, CodeType]] = []
        seen: set[str] = set()
        named: set[str] = set()

        def is_due(code: CodeType) -> bool:
            return code.co_name in named or not code.co_flags & inspect.CO_OPTIMIZED

        while True:
            for name in sorted(_Loader.compiled.keys() - seen):
                seen.add(name)
                waiting += [(name, it) for it in _inner(_Loader.compiled[name])]
            if not (due := [it for it in waiting if is_due(it[1])]):
                return
            waiting = [it for it in waiting if not is_due(it[1])]
            for name, code in due:
                due += [(name, it) for it in _inner(code)]
                named.update(code.co_names)
                for arguments in _imports(code, [*self._modules]):
                    # The function gets the error, if it ever runs.
                    with contextlib.suppress(Exception, SystemExit):
                        __import__(arguments[0], vars(sys.modules[name]), None, *arguments[1:])


class _Loader(SourceFileLoader):
    """Ignores cached bytecode too, which misses an edit that keeps a file's size and second."""

    compiled: dict[str, CodeType] = {}

    def __init__(self, name: str, source: Source) -> None:
        super().__init__(name, source.path)
        self._code = source.code

    def create_module(self, spec: ModuleSpec) -> None:
        """What its top level changes would stay, and only on the workers that have run it."""
        if keeper().has_begun:
            raise NotDeterministic(
                f"`{spec.name}` did not load with the application, and a function may not be the "
                "first to import it. Import it at the top of one of your modules"
            )

    def get_data(self, path: str) -> bytes:
        return self._code if path == self.path else _read(path)

    def get_code(self, fullname: str) -> CodeType:
        code = self.compiled[fullname] = self.source_to_code(self._code, self.path)
        lines = [f"{line}\n" for line in importlib.util.decode_source(self._code).split("\n")]
        # An entry without a time is never read again, so tracebacks show the code that ran.
        linecache.cache[self.path] = (len(self._code), None, lines, self.path)
        return code


class _Alias(importlib.abc.Loader):
    """Gives `shop.app` for `import app`, which would otherwise define its entity types again."""

    def __init__(self, target: str) -> None:
        self._target = target

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = importlib.import_module(self._target)


def _read(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def _is_library(name: str, path: str) -> bool:
    return name.partition(".")[0] == "epochwright" or is_installed(os.path.abspath(path))


def _library_instead(name: str, path: Sequence[str] | None) -> ModuleSpec:
    """What importing `name` would give if the file that is not in the bundle did not exist."""
    roots = [it for it in sys.path if is_installed(os.path.abspath(os.path.join(it, name)))]
    if path is None and (spec := PathFinder.find_spec(name, roots)):
        return spec
    raise _not_in_version(name)


def _not_in_version(name: str) -> ModuleNotFoundError:
    advice = "import it at the top of the application, and upgrade"
    _native.warn(f"`{name}` is not in this version; {advice}")
    return ModuleNotFoundError(f"No module named {name!r}", name=name)


def _inner(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if isinstance(it, CodeType)]


def _importable(code: CodeType) -> Iterator[str]:
    """The absolute names that it imports at any depth. A computed one is `*`."""
    if {"import_module", "__import__"} & {*code.co_names}:
        yield "*"
    yield from (name for name, _, level in _imports(code, []) if not level)
    for inner in _inner(code):
        yield from _importable(inner)


def _imports(code: CodeType, modules: list[str]) -> Iterator[tuple[str, Any, int]]:
    """The module, the members and the level of each import, as for `__import__`."""
    if "import_module" in code.co_names:
        starts = tuple(it for it in code.co_consts if isinstance(it, str) and "." in it)
        yield from ((name, (), 0) for name in sorted(modules) if name.startswith(starts))
    if dis.opmap["IMPORT_NAME"] not in code.co_code[::2]:
        return
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    for level, members, step in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname == "IMPORT_NAME":
            yield step.argval, members.argval, level.argval
