"""The hash in an application's version.

Workers check stored data only when the version changes, and replay only what their own version ran.
So it covers the application's own code, data files and variables, the releases of its libraries,
and all that decides how a field is stored or starts.
"""

import ast
import hashlib
import importlib.metadata
import os
import re
import sys
import sysconfig
import typing
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from types import ModuleType

from . import _native
from ._declaration import declare
from ._entity import Entity
from ._hashing import all_parts, class_of
from ._sorted_map import SortedMap
from ._sources import NOT_THE_APPLICATIONS, Sources

_MAY_HAVE_DOCSTRING = (ast.Module, ast.ClassDef, ast.FunctionDef)
#: With these, a comment or a docstring can end up in a result, or move a line number that does.
_READS_OWN_TEXT = re.compile(rb"\b__doc__\b|^\s*(import|from)\b.*\b(traceback|inspect)\b", re.M)


def fingerprints(
    sources: Sources,
    data_files: Iterable[str],
    imported: Sequence[ModuleType],
    entities: Sequence[type[Entity]],
) -> tuple[str, str]:
    """Ignores where the files are, and their layout, comments and docstrings if it can.

    The second hash covers less, as in the builds that recorded no shapes. If a checkpoint's version
    has it, the code is unchanged, and so are the types.
    """
    modules = {
        it for it in imported if _file(it).is_file() and sources.owns(it.__name__, _file(it))
    }
    own = [f"optimize = {sys.flags.optimize}"] if sys.flags.optimize else []
    is_reflective = any(_READS_OWN_TEXT.search(it.code) for it in sources.modules.values())
    for name, source in sources.modules.items():
        text = repr(source.code) if is_reflective else _essence(source.code)
        own.append(("" if source.path == sources.main else name) + text)
    own += [f"{n}{_essence(code)}" for n, code in enumerate(sources.files.values())]
    own += [*data_files, *_libraries(sources, imported), *map(repr, sources.environment.items())]
    parts = []
    for entity in entities:
        declare(entity)
        classes = list(entity.__mro__)
        for name, hint in typing.get_type_hints(entity).items():
            if isinstance(field := vars(entity).get(name), _native.Field):
                parts.append(f"{entity._name}.{name} = {field.default!r}")
                classes += [class_of(kind) for kind in all_parts(hint) if hasattr(kind, "cls")]
            elif isinstance(field, SortedMap):
                value_parts = all_parts(field._storage.value_type)
                classes += [class_of(kind) for kind in value_parts if hasattr(kind, "cls")]
        names = {base.__module__ for cls in classes for base in cls.__mro__}
        found = [sys.modules[n] for n in names if n.split(".")[0] not in NOT_THE_APPLICATIONS]
        # A library's compiled modules differ between platforms.
        modules |= {module for module in found if _file(module).suffix == ".py"}

    # What is left was not imported from `sources`: libraries, and its own compiled modules.
    files = [_file(module) for module in modules]
    seen = {Path(source.path) for source in sources.modules.values()}
    seen.update(map(Path, sources.files))
    while files:
        file = files.pop()
        if seen.isdisjoint([file, Path(os.path.abspath(file))]) and file.is_file():
            seen.add(file)
            parts.append(_essence(code := file.read_bytes()))
            if file.suffix == ".py":
                files += _imported_from_own_package(ast.parse(code), file)
    early = [_essence(source.code) for source in sources.modules.values()]
    return _hash(parts + own), _hash(parts + early)


def _libraries(sources: Sources, imported: Iterable[ModuleType]) -> set[str]:
    """Their releases, which are the same on every platform. Without one, a library's own source."""
    modules = [
        (top, _file(it))
        for it in imported
        if _file(it).is_file()
        and (top := it.__name__.partition(".")[0]) not in NOT_THE_APPLICATIONS
        and it.__name__ not in sources.modules
        and not sources.owns(it.__name__, _file(it))
        and _file(it).parent != Path(sysconfig.get_path("stdlib"))
    ]
    by_top = importlib.metadata.packages_distributions() if modules else {}
    names = {name for top, _ in modules for name in by_top.get(top, ()) if name}
    unreleased = (file for top, file in modules if top not in by_top and file.suffix == ".py")
    releases = {f"{name}=={_release(name)}" for name in names}
    return releases | {_essence(file.read_bytes()) for file in unreleased}


def _release(name: str) -> str:
    try:
        return importlib.metadata.version(name)
    except importlib.metadata.PackageNotFoundError:
        return ""


def _hash(parts: list[str]) -> str:
    return hashlib.blake2b("\n".join(sorted(parts)).encode(), digest_size=8).hexdigest()


def _file(module: ModuleType) -> Path:
    return Path(getattr(module, "__file__", None) or "")


def _essence(code: bytes) -> str:
    try:
        tree = ast.parse(code)
    except (SyntaxError, ValueError):
        return hashlib.blake2b(code).hexdigest()
    for node in ast.walk(tree):
        if isinstance(node, _MAY_HAVE_DOCSTRING) and ast.get_docstring(node):
            del node.body[0]
    return ast.dump(tree)


def _imported_from_own_package(tree: ast.AST, file: Path) -> Iterator[Path]:
    """The files that its relative imports may name."""
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom) and node.level:
            for alias in node.names:
                path = file.parents[node.level - 1]
                for step in filter(None, f"{node.module or ''}.{alias.name}".split(".")):
                    path /= step
                    yield from (path.with_suffix(".py"), path / "__init__.py")
