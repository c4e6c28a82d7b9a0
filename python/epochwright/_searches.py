"""Tells `DataFiles` which files the application's own code looks for while it loads.

It watches the functions that the application calls, and not the listings below them, because a
listing also has the names that a pattern then drops. What libraries look for is left out.
"""

import functools
import glob
import os
import sys
from collections.abc import Callable, Container, Iterator
from pathlib import Path
from typing import Any

from ._data_files import DataFiles

#: An object, the name of one of its attributes, and what takes that attribute's place.
StandIn = tuple[Any, str, Any]


def stand_ins(data: DataFiles, modules: Container[str]) -> Iterator[StandIn]:
    """`modules` are the application's own. `listdir` and `scandir` have other stand-ins."""

    def exists(answer: bool, path: Any = None, *_: Any, **__: Any) -> bool:
        return data.exists(path, answer)

    def paths(found: Any, *_: Any, root_dir: Any = None, **__: Any) -> Any:
        note = data.search()

        def noted(path: Any) -> Any:
            note([os.path.join(root_dir, path) if root_dir else path])
            return path

        return [*map(noted, found)] if isinstance(found, list) else (noted(it) for it in found)

    def walk(steps: Any, *_: Any, **__: Any) -> Any:
        note = data.search()
        for step in steps:
            note(os.path.join(step[0], name) for name in step[2])
            yield step

    def watched(original: Callable[..., Any], watch: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def call(*args: Any, **kwargs: Any) -> Any:
            result = original(*args, **kwargs)
            is_watched = data.is_loading and is_called_by(modules)
            return watch(result, *args, **kwargs) if is_watched else result

        return call

    for owner, names, watch in (
        (os.path, "exists lexists isfile", exists),
        (Path, "exists is_file", exists),
        (glob, "glob iglob", paths),
        (Path, "glob rglob iterdir", paths),
        (os, "walk", walk),
        (Path, "walk", walk),
    ):
        for name in names.split():
            if hasattr(owner, name):
                yield owner, name, watched(getattr(owner, name), watch)


def is_called_by(modules: Container[str]) -> bool:
    """Whether one of these modules has called the function that asks."""
    caller = sys._getframe(1).f_back
    return bool(caller and caller.f_globals.get("__name__") in modules)
