"""The hash that the builds which recorded no shapes had in an application's version.

If a checkpoint's version has it, the code is unchanged, and so are the stored types.
"""

import ast
import contextlib
import os
import sys
import typing
from collections.abc import Iterator, Sequence
from pathlib import Path

from . import _native
from ._bundle import Bundle
from ._entity import Entity
from ._fingerprint import defaults, file_of, hash_of
from ._hashing import all_parts, class_of
from ._owners import NOT_THE_APPLICATIONS
from ._sorted_map import SortedMap

_MAY_HAVE_DOCSTRING = (ast.Module, ast.ClassDef, ast.FunctionDef)


def early_fingerprint(bundle: Bundle, entities: Sequence[type[Entity]]) -> str:
    sources = [it for name, it in bundle.modules.items() if name in sys.modules]
    parts = [*defaults(entities), *(_essence(it.code) for it in sources)]
    names = {base.__module__ for it in entities for cls in _classes(it) for base in cls.__mro__}
    found = (sys.modules.get(it) for it in names if it.split(".")[0] not in NOT_THE_APPLICATIONS)
    files = [file for file in map(file_of, found) if file.suffix == ".py"]
    seen = {Path(it.path) for it in sources}
    while files:
        file = files.pop()
        if seen.isdisjoint([file, Path(os.path.abspath(file))]) and file.is_file():
            seen.add(file)
            parts.append(_essence(code := file.read_bytes()))
            files += _imported_from_own_package(ast.parse(code), file)
    return hash_of(parts)


def _classes(entity: type[Entity]) -> Iterator[type]:
    yield entity
    for name, hint in typing.get_type_hints(entity).items():
        if isinstance(field := vars(entity).get(name), _native.Field | SortedMap):
            stored = field._storage.value_type if isinstance(field, SortedMap) else hint
            # Those builds had no type that msgspec cannot describe, such as a union of models.
            with contextlib.suppress(TypeError):
                yield from (class_of(kind) for kind in all_parts(stored) if hasattr(kind, "cls"))


def _essence(code: bytes) -> str:
    tree = ast.parse(code)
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
