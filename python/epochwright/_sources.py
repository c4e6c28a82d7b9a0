"""The application's source files: read once, and imported from memory from then on.

A version must be exactly the code that runs, and people edit files while a cluster runs. So the
bytes that are hashed are the bytes that are compiled, and a process hands them on to the processes
that take its place. Once the application has loaded, no other file of its own can be imported.

A module's top level may change anything in the process, so it must not run in whichever call is
first to import it. The modules that functions import are therefore imported while loading,
unless no call can reach the function.
"""

import ast
import builtins
import contextlib
import functools
import glob
import importlib.util
import io
import linecache
import os
import sys
import sysconfig
from collections.abc import Callable, Iterable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

import msgspec

from . import _ambient, _native
from ._data_files import DataFiles

NOT_THE_APPLICATIONS = {*sys.stdlib_module_names, "epochwright"}
_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_NEVER_TRUE = {"TYPE_CHECKING", "typing.TYPE_CHECKING", "__name__ == '__main__'"}
#: With these, code may call a function that it does not name.
FINDS_FUNCTIONS = frozenset(
    "getattr globals locals vars eval exec __dict__ getmembers attrgetter methodcaller".split()
)


class Source(msgspec.Struct):
    path: str
    code: bytes


class Sources(msgspec.Struct):
    """It is also the import system's first finder."""

    #: The path of the file that the command was given.
    main: str
    #: By module name.
    modules: dict[str, Source] = {}
    #: Installed packages that define entity types, and so are the application's own.
    packages: list[str] = []
    #: By path: the source files that were read without being imported.
    files: dict[str, bytes] = {}
    #: By path: the data files that were read while loading.
    data: dict[str, bytes] = {}
    #: The variables that it asked for while loading.
    environment: dict[str, str | None] = {}
    #: By path: what was in the folders that it listed while loading.
    listings: dict[str, list[str]] = {}
    #: The working directory, and the folders of `PYTHONPATH`.
    folder: str = ""
    python_path: list[str] = []
    is_complete: bool = False

    @contextlib.contextmanager
    def where_it_first_loaded(self) -> Iterator[None]:
        """A node may be started from any folder, and without its cluster's `PYTHONPATH`."""
        own = os.open(".", os.O_PATH)
        with contextlib.suppress(OSError):
            if self.is_complete:
                sys.path[:0] = [it for it in self.python_path if it not in sys.path]
                os.chdir(self.folder)
            else:
                given = filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))
                self.python_path, self.folder = [*map(os.path.abspath, given)], os.getcwd()
        yield
        with contextlib.suppress(OSError):
            # The application may have moved to a folder of its choice.
            if os.getcwd() == self.folder:
                os.chdir(own)
        os.close(own)

    def install(self) -> None:
        sys.meta_path.insert(0, self)

    @contextlib.contextmanager
    def keeping_files(self) -> Iterator[DataFiles]:
        """Meanwhile, a file that is read by its path, as for `exec`, comes from the copy."""
        data = DataFiles(self.main, self.data, self.listings, _holds_libraries)
        get_code, open_file, open_code = SourceFileLoader.get_code, io.open, io.open_code

        def get_kept_code(loader: SourceFileLoader, fullname: str) -> CodeType | None:
            if (code := self._kept(loader.path)) is None:
                return get_code(loader, fullname)
            return _Loader(fullname, Source(loader.path, code)).get_code(fullname)

        def open_kept(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
            if isinstance(mode, str) and {*mode} <= {*"rbt"}:
                if (code := self._kept(file)) is None:
                    code = data.copy_of(file)
                if code is not None and kwargs.get("opener") is None:
                    kwargs["opener"] = lambda *_: _memory_file(code)
            return open_file(file, mode, *args, **kwargs)

        def open_kept_code(path: str) -> Any:
            return open_code(path) if self._kept(path) is None else open_kept(path, "rb")

        places = [
            (SourceFileLoader, "get_code"),
            (builtins, "open"),
            (io, "open"),
            (io, "open_code"),
            (os, "listdir"),
            (os, "scandir"),
        ]
        stand_ins: list[Any] = [get_kept_code, open_kept, open_kept, open_kept_code]
        stand_ins += [_Listing(data, os.listdir), _Listing(data, os.scandir)]
        # From Python 3.13, `Path.glob` has a reference of its own.
        if getattr(globber := getattr(glob, "_StringGlobber", glob), "scandir", 0) == os.scandir:
            places.append((globber, "scandir"))
            stand_ins.append(stand_ins[-1])
        with contextlib.ExitStack() as undo:
            for (owner, name), stand_in in zip(places, stand_ins, strict=True):
                undo.callback(setattr, owner, name, getattr(owner, name))
                setattr(owner, name, stand_in)
            undo.enter_context(_ambient.listening(data.hear))
            yield data

    def _kept(self, file: Any) -> bytes | None:
        if not isinstance(file, str | Path) or not str(file).endswith(".py"):
            return None
        path = os.path.abspath(file)
        if not self.is_complete and path not in self.files and self._owns_file(path):
            self.files[path] = _read(path)
        return self.files.get(path)

    def _owns_file(self, path: str) -> bool:
        """Like `owns`, for a file that has no module's name."""
        if not _is_source(path) or Path(path).is_relative_to(Path(__file__).parent):
            return False
        main = Path(self.main)
        return not any(_holds_libraries(it) for it in Path(path).parents if it not in main.parents)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in self.modules:
            finders = (
                finder
                for finder in sys.meta_path
                if finder is not self and hasattr(finder, "find_spec")
            )
            spec = next(filter(None, (it.find_spec(name, path, target) for it in finders)), None)
            if spec is None and any(other.startswith(f"{name}.") for other in self.modules):
                # It was a folder without `__init__.py`, and is gone.
                return ModuleSpec(name, None, is_package=True)
            if spec is None or not _is_source(spec.origin) or not self.owns(name, spec.origin):
                return spec
            if self.is_complete:
                return _library_instead(name, path)
            self._add(name, spec.origin)
        source = self.modules[name]
        return importlib.util.spec_from_file_location(
            name, source.path, loader=_Loader(name, source)
        )

    def owns(self, name: str, file: Any) -> bool:
        """Whether this module's file is the application's, and not that of an installed library."""
        top = name.partition(".")[0]
        path, folder = Path(os.path.abspath(file)), Path(self.main).parent.resolve()
        depth = name.count(".") + (path.stem == "__init__")
        root = path.parents[min(depth, len(path.parents) - 1)]
        return top != "epochwright" and (
            top in self.packages
            or root.resolve() == folder
            or folder.is_relative_to((root / top).resolve())
            or not _holds_libraries(root)
        )

    def complete(self, entities: Iterable[type]) -> None:
        """Imports what the application's functions may import later."""
        if not self.is_complete:
            tops = {base.__module__.partition(".")[0] for it in entities for base in it.__mro__}
            self.packages = sorted(tops - NOT_THE_APPLICATIONS)
            for name, module in list(sys.modules.items()):
                if name.partition(".")[0] in self.packages and name not in self.modules:
                    self._add(name, getattr(module, "__file__", None))
        # The top-level statements of the loaded modules, each with its module's name.
        statements: dict[ast.stmt, str] = {}
        seen: set[str] = set()
        done: set[ast.stmt] = set()
        while names := sorted((self.modules.keys() & sys.modules.keys()) - seen):
            seen.update(names)
            for name in names:
                statements |= dict.fromkeys(ast.parse(self.modules[name].code).body, name)
            for statement in reachable(statements):
                if statement not in done:
                    done.add(statement)
                    self._import_early(statements[statement], statement)
        if not self.is_complete:
            for statement, name in statements.items():
                if statement not in done:
                    self._add_imported(self._package_of(name), statement)
            for code in list(self.files.values()):
                # A file that was only read may be a template.
                with contextlib.suppress(SyntaxError, ValueError):
                    self._add_imported("", ast.parse(code))
        self.is_complete = True

    def _package_of(self, name: str) -> str:
        return name if Path(self.modules[name].path).stem == "__init__" else name.rpartition(".")[0]

    def _add_imported(self, package: str, tree: ast.AST) -> None:
        """Takes in what this part of a module imports, at any depth, without running any of it."""
        for node in ast.walk(tree):
            if isinstance(node, ast.Import | ast.ImportFrom):
                start = ""
                if isinstance(node, ast.ImportFrom):
                    start = "." * node.level + (f"{node.module}." if node.module else "")
                for alias in node.names:
                    with contextlib.suppress(Exception):
                        self._add_named(importlib.util.resolve_name(start + alias.name, package))
            elif _is_importer(node):
                self._cover("")

    def _add_named(self, name: str) -> Sequence[str]:
        """Takes in a module of its own and its packages. Returns where its submodules are."""
        parent = name.rpartition(".")[0]
        folders = self._add_named(parent) if parent else sys.path
        if name in sys.modules:
            return getattr(sys.modules[name], "__path__", ())
        spec = PathFinder.find_spec(name, folders) if folders else None
        if spec and _is_source(spec.origin) and name not in self.modules:
            if self.owns(name, spec.origin):
                self._add(name, spec.origin)
                self._add_imported(self._package_of(name), ast.parse(self.modules[name].code))
        return [*(spec and spec.submodule_search_locations or ())]

    def _import_early(self, name: str, tree: ast.stmt) -> None:
        package = self._package_of(name)
        known = {"__name__": name, "__package__": package}
        callees = {id(it.func) for it in ast.walk(tree) if isinstance(it, ast.Call)}
        if any(_is_importer(it) and id(it) not in callees for it in ast.walk(tree)):
            # It is renamed or passed on, so its calls cannot be found.
            self._cover("")
        for node in in_functions(tree, False):
            match node:
                case ast.Import(names=aliases):
                    for alias in aliases:
                        _try_import(alias.name, package)
                case ast.ImportFrom(module=module, names=aliases, level=level):
                    _try_import("." * level + (module or ""), package, [a.name for a in aliases])
                case ast.Call() if _is_importer(node.func):
                    start, is_whole = _name_in(node, known)
                    if is_whole:
                        _try_import(start, package)
                    else:
                        self._cover(start)

    def _cover(self, start: str) -> None:
        """Takes in every module of its own that a computed name with this start could mean."""
        if parent := start.rpartition(".")[0]:
            _try_import(parent, "")
        if not self.is_complete:
            self._add_folder(Path(self.main).parent, "", start)
            for name in sorted(sys.modules.keys() & {*self.modules, parent}):
                for folder in getattr(sys.modules[name], "__path__", ()):
                    if self.owns(name, Path(folder, "__init__.py")):
                        self._add_folder(Path(folder), f"{name}.", start)
        # Without a start they may well be scripts or tests, which must not run unasked.
        for name in sorted(self.modules) if start else ():
            if name.startswith(start):
                _try_import(name, "")

    def _add_folder(self, folder: Path, package: str, start: str) -> None:
        for path in sorted(folder.iterdir()) if folder.is_dir() else ():
            name = package + path.name.removesuffix(".py")
            if not path.stem.isidentifier() or path.stem.startswith("__"):
                continue
            if name.startswith(start) and name not in {*self.modules, *sys.modules}:
                self._add(name, str(path / "__init__.py" if path.is_dir() else path))
            if path.is_dir() and any(path.glob("*.py")):
                self._add_folder(path, f"{name}.", start)

    def _add(self, name: str, file: Any) -> None:
        if _is_source(file):
            self.modules[name] = Source(file, _read(file))


class _Loader(SourceFileLoader):
    """Ignores cached bytecode too, which misses an edit that keeps a file's size and second."""

    def __init__(self, name: str, source: Source) -> None:
        super().__init__(name, source.path)
        self._code = source.code

    def get_data(self, path: str) -> bytes:
        return self._code if path == self.path else Path(path).read_bytes()

    def get_code(self, fullname: str) -> CodeType:
        code = self.source_to_code(self._code, self.path)
        lines = [f"{line}\n" for line in importlib.util.decode_source(self._code).split("\n")]
        # An entry without a time is never read again, so tracebacks show the code that ran.
        linecache.cache[self.path] = (len(self._code), None, lines, self.path)
        return code


class _Listing:
    """Stands in for `listdir` or `scandir`. As a function it would bind `self` in a class."""

    def __init__(self, data: DataFiles, original: Callable[..., Any]) -> None:
        functools.update_wrapper(self, original)
        self._data, self._original = data, original

    def __call__(self, path: Any = None) -> Any:
        found = self._original(path)
        if not self._data.keeps_listing(folder := "." if path is None else path):
            return found
        entries = {os.fsdecode(getattr(it, "name", it)): it for it in found}
        kept = [entries[name] for name in self._data.listing(folder, entries)]
        return kept if isinstance(found, list) else _Entries(kept)

    # For `os.scandir in os.supports_fd`.
    def __eq__(self, other: object) -> bool:
        return other is self or other is self._original

    def __hash__(self) -> int:
        return hash(self._original)


class _Entries(contextlib.AbstractContextManager[Any], Iterator[Any]):
    def __init__(self, entries: list[Any]) -> None:
        self._entries = iter(entries)

    def __next__(self) -> Any:
        return next(self._entries)

    def close(self, *_: object) -> None:
        self._entries = iter(())

    __exit__ = close


def _read(path: str) -> bytes:
    """It does not use `open`, which `keeping_files` replaces."""
    with io.FileIO(path) as file:
        return file.readall()


def _memory_file(content: bytes) -> int:
    descriptor = os.memfd_create("source")
    with open(descriptor, "wb", closefd=False) as file:
        file.write(content)
        file.seek(0)
    return descriptor


def _is_source(file: object) -> bool:
    return isinstance(file, str) and file.endswith(".py") and os.path.isfile(file)


@functools.cache
def _holds_libraries(root: Path) -> bool:
    is_standard = root.resolve().is_relative_to(Path(sysconfig.get_path("stdlib")).resolve())
    is_site = bool({"site-packages", "dist-packages"} & {*root.parts})
    return is_standard or is_site or any(root.glob("*.dist-info"))


def _library_instead(name: str, path: Sequence[str] | None) -> ModuleSpec:
    """What importing `name` would give if the file that is not in the version did not exist."""
    roots = [root for root in sys.path if _holds_libraries(Path(root))]
    if path is None and (spec := PathFinder.find_spec(name, roots)):
        return spec
    _native.warn(f"`{name}` is not in this version; name it in an `import` statement, and upgrade")
    raise ModuleNotFoundError(f"No module named {name!r}", name=name)


def in_functions(node: ast.AST, is_inside: bool) -> Iterator[ast.AST]:
    """The nodes that may run after the module has been imported."""
    if is_inside:
        yield node
    is_dead = isinstance(node, ast.If) and ast.unparse(node.test) in _NEVER_TRUE
    for child in getattr(node, "orelse", ()) if is_dead else ast.iter_child_nodes(node):
        yield from in_functions(child, is_inside or isinstance(node, _FUNCTIONS))


def reachable(statements: Iterable[ast.stmt]) -> list[ast.stmt]:
    """All but the plain functions that nothing names, such as a script's `main`."""
    waiting = {
        it: it.name
        for it in statements
        if isinstance(it, ast.FunctionDef) and not it.decorator_list and it.name[:2] != "__"
    }
    named: set[str] = set()
    found: list[ast.stmt] = [it for it in statements if it not in waiting]
    while found:
        for node in (node for statement in found for node in in_functions(statement, True)):
            match node:
                case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name):
                    named.add(name)
                case ast.Constant(value=str(text)):
                    named.add(text)
        found = [it for it, name in waiting.items() if name in named or named & FINDS_FUNCTIONS]
        waiting = {it: name for it, name in waiting.items() if it not in found}
    return [it for it in statements if it not in waiting]


def _is_importer(node: ast.AST) -> bool:
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name, asname=str()):
            return name in ("import_module", "__import__")
    return False


def _name_in(call: ast.Call, known: dict[str, str]) -> tuple[str, bool]:
    """How the absolute name that this call imports begins, and whether that is all of it."""
    arguments = [*call.args, *(keyword.value for keyword in call.keywords)]
    start, is_whole = _known_start(arguments[0], known) if arguments else ("", False)
    if start.startswith("."):
        anchor, is_known = _known_start(arguments[-1], known)
        if len(arguments) != 2 or not is_known or start.startswith(".."):
            return "", False
        start = anchor + start
    # `__import__` may be given submodules too.
    is_plain = ast.unparse(call.func).endswith("import_module")
    return start, is_whole and (is_plain or len(arguments) == 1)


def _known_start(text: ast.expr, known: dict[str, str]) -> tuple[str, bool]:
    """How a string begins, such as `rules.` for `f"rules.{name}"`, and whether that is all."""
    match text:
        case ast.Constant(value=str(whole)):
            return whole, True
        case ast.Name(id=name) | ast.FormattedValue(value=ast.Name(id=name)) if name in known:
            return known[name], True
        case ast.JoinedStr(values=parts):
            pass
        case ast.BinOp(op=ast.Add()):
            parts = [text.left, text.right]
        case _:
            return "", False
    start = ""
    for part in parts:
        more, is_whole = _known_start(part, known)
        start += more
        if not is_whole:
            return start, False
    return start, True


def _try_import(name: str, package: str, members: Sequence[str] = ()) -> None:
    """The function that has the import gets the error, if it ever runs."""
    with contextlib.suppress(Exception, SystemExit):
        __import__(importlib.util.resolve_name(name, package), fromlist=members)
