"""The hash in an application's version.

Workers check stored data only when the version changes, and replay only what their own version ran.
So it covers the application's own code, and all that decides how a field is stored or starts.
"""

import ast
import hashlib
import sys
import typing
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from types import ModuleType

from . import _native
from ._declaration import declare
from ._entity import Entity
from ._hashing import all_parts
from ._sorted_map import SortedMap

_MAY_HAVE_DOCSTRING = (ast.Module, ast.ClassDef, ast.FunctionDef)
_NOT_THE_APPLICATIONS = {*sys.stdlib_module_names, "epochwright"}


def fingerprint(
    folder: Path, imported: Iterable[ModuleType], entities: Sequence[type[Entity]]
) -> str:
    """Ignores where the files are, and their layout, comments and docstrings."""
    modules = {module for module in imported if _is_in(folder, module)}
    parts: list[str] = []
    for entity in entities:
        declare(entity)
        classes = list(entity.__mro__)
        for name, hint in typing.get_type_hints(entity).items():
            if isinstance(field := vars(entity).get(name), _native.Field):
                parts.append(f"{entity._name}.{name} = {field.default!r}")
                classes += [kind.cls for kind in all_parts(hint) if hasattr(kind, "cls")]
            elif isinstance(field, SortedMap):
                value_parts = all_parts(field._storage.value_type)
                classes += [kind.cls for kind in value_parts if hasattr(kind, "cls")]
        names = {base.__module__ for cls in classes for base in cls.__mro__}
        modules |= {sys.modules[n] for n in names if n.split(".")[0] not in _NOT_THE_APPLICATIONS}

    files = [Path(getattr(module, "__file__", None) or "") for module in modules]
    seen = set()
    while files:
        if (file := files.pop()) not in seen and file.suffix == ".py" and file.is_file():
            seen.add(file)
            tree = ast.parse(file.read_bytes(), file)
            for node in ast.walk(tree):
                if isinstance(node, _MAY_HAVE_DOCSTRING) and ast.get_docstring(node):
                    del node.body[0]
                elif isinstance(node, ast.Import | ast.ImportFrom):
                    files += _files_imported_by(node, file, folder)
            parts.append(ast.dump(tree))
    return hashlib.blake2b("\n".join(sorted(parts)).encode(), digest_size=8).hexdigest()


def _is_in(folder: Path, module: ModuleType) -> bool:
    """Whether it is imported from the application's folder, and not from a venv that lies there."""
    path = Path(getattr(module, "__file__", None) or "/")
    if not path.is_relative_to(folder):
        return False
    top = path.relative_to(folder).parts[0]
    return top.removesuffix(".py") == module.__name__.partition(".")[0]


def _files_imported_by(
    statement: ast.Import | ast.ImportFrom, file: Path, folder: Path
) -> Iterator[Path]:
    """The files that it may name in `folder` or its own package. It may run only in a function."""
    names = [alias.name for alias in statement.names]
    if isinstance(statement, ast.ImportFrom):
        names = [f"{statement.module or ''}.{name}" for name in names]
        folder = file.parents[statement.level - 1] if statement.level else folder
    for name in names:
        path = folder
        for step in filter(None, name.split(".")):
            path /= step
            yield from (path.with_suffix(".py"), path / "__init__.py")
