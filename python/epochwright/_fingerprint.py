"""The hash in an application's version.

Workers check stored data only when the version changes, and replay only what their own version ran.
So it covers the application's own code, data files and variables, the releases of its libraries,
and all that decides how a field is stored or starts.
"""

import ast
import base64
import contextlib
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
from zipimport import zipimporter

from . import _native
from ._declaration import declare
from ._entity import Entity
from ._hashing import all_parts, class_of
from ._sorted_map import SortedMap
from ._sources import NOT_THE_APPLICATIONS, Sources

_STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib"))
_MAY_HAVE_DOCSTRING = (ast.Module, ast.ClassDef, ast.FunctionDef)
#: With these, a comment or a docstring can end up in a result, or move a line number that does.
_READS_OWN_TEXT = re.compile(rb"\b__doc__\b|^\s*(import|from)\b.*\b(traceback|inspect)\b", re.M)


def fingerprints(
    sources: Sources,
    files_and_variables: Iterable[str],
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
    own += [*files_and_variables, *_libraries(sources, imported)]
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
    """Their releases, which are alike on every platform, and any source that is of no release."""
    files: list[tuple[str, bytes]] = []
    for module in filter(lambda it: _file(it).name, imported):
        name, file = module.__name__, _file(module)
        if (top := name.partition(".")[0]) in NOT_THE_APPLICATIONS or name in sources.modules:
            continue
        if isinstance(loader := getattr(module, "__loader__", None), zipimporter):
            files.append((top, loader.get_data(str(file))))
        elif file.is_file() and not sources.owns(name, file) and file.parent != _STANDARD_LIBRARY:
            # A library's compiled modules differ between platforms.
            files.append((top, file.read_bytes() if file.suffix == ".py" else b""))
    by_top = importlib.metadata.packages_distributions() if files else {}
    parts, released = set(), set()
    for name in {name for top, _ in files for name in by_top.get(top, ()) if name}:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            library = importlib.metadata.distribution(name)
            parts.add(f"{name}=={library.version}")
            released.update(re.findall(r",sha256=([\w-]+)", library.read_text("RECORD") or ""))
    for top, code in files:
        digest = base64.urlsafe_b64encode(hashlib.sha256(code).digest()).decode().rstrip("=")
        if code and digest not in released:
            parts.add(f"{top} {digest}")
    return parts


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
