"""The data files that an application reads while it loads.

Those that can reach its functions are in its version, and in the copy of its code. Most are read
through `open`, which then gives out the copy. The others, such as an SQLite database, are only seen
in an audit event. They are hashed, and stay where they are.

The version has what this process has really read, so other data cannot pass for the copy's.
"""

import hashlib
import io
import os
import sys
import urllib.parse
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from ._where import Place, place

#: A larger file is not copied.
MAX_COPIED_BYTES = 16 << 20
#: What these hold is the machine's, and may differ between the nodes of one cluster.
_SYSTEM_FOLDERS = "/proc /sys /dev /run /etc /usr /lib /var/cache".split()
_CODE = (".py", ".pyc", ".so")


class DataFiles:
    def __init__(
        self,
        main: str,
        copies: dict[str, bytes],
        listings: dict[str, list[str]],
        is_library: Callable[[Path], bool],
    ):
        self._listings = listings
        #: By absolute path, with where they were made.
        self._new_listings: list[tuple[str, list[str], Place]] = []
        self._main, self._copies, self._is_library = Path(main), copies, is_library
        #: By path, as it was given: a node may run in another folder.
        self._hashes: dict[str, str] = {}
        self._others: set[str] = set()
        self._written: set[str] = set()
        #: Where each file was opened, by its absolute path.
        self._places: dict[str, set[Place]] = {}
        self._is_reading = False
        self.is_loading = True

    def copy_of(self, file: Any) -> bytes | None:
        """What opening this file for reading gives, unless that is left to the disk."""
        path = _path(file)
        if not self.is_loading or not path or os.path.abspath(path) in self._written:
            return None
        if path not in self._copies and self._is_own_file(path):
            self._copy(path)
        if path in self._copies:
            self._hashes[path] = hashlib.blake2b(self._copies[path]).hexdigest()
        return self._copies.get(path)

    def keeps_listing(self, folder: Any) -> bool:
        path = _path(folder)
        if not self.is_loading or not path or self._is_reading:
            return False
        # Telling a library's folder takes a listing too.
        self._is_reading = True
        try:
            return self._is_own(os.path.join(path, "any"))
        finally:
            self._is_reading = False

    def listing(self, folder: Any, names: Collection[str]) -> list[str]:
        """Those that were there at first. They are sorted, as file systems differ in the order."""
        path = os.path.abspath(_path(folder))
        found = sorted({*names}.intersection(self._listings.get(path, names)))
        self._new_listings.append((path, found, place()))
        return found

    def hear(self, event: str, args: tuple[Any, ...]) -> None:
        if event not in ("open", "sqlite3.connect") or self._is_reading:
            return
        path = _path(args[0])
        if event == "sqlite3.connect" and path.startswith("file:"):
            path = urllib.parse.unquote(urllib.parse.urlparse(path).path)
        self._places.setdefault(os.path.abspath(path), set()).add(place())
        if event == "open" and args[2] & (os.O_WRONLY | os.O_RDWR):
            self._written.add(os.path.abspath(path))
        elif path and path not in self._hashes and self._is_own_file(path):
            self._hash(path)
        elif path and not path.endswith(_CODE):
            self._others.add(path)

    def finish(
        self, packages: list[str], matters: Callable[[Place], bool], setters: set[Place]
    ) -> list[str]:
        """Returns their part of the version. The files in `packages` count even if installed.

        `setters` have set variables that are in the version, perhaps from a file such as `.env`.
        """
        self.is_loading = False
        self._listings |= {path: names for path, names, at in self._new_listings if matters(at)}
        modules = (sys.modules[name] for name in packages if name in sys.modules)
        folders = [folder for it in modules for folder in getattr(it, "__path__", ())]
        for path in self._others - self._hashes.keys():
            if any(map(Path(path).is_relative_to, folders)) and os.path.isfile(path):
                self._copy(path)
                self._hash(path)
        for path in list(self._hashes):
            # What it has written is its output, even if it has read that too.
            is_output = os.path.abspath(path) in self._written
            if is_output or not self._matters(path, matters):
                del self._hashes[path]
                # A node that runs in another folder finds a relative path only in the copy.
                is_needed = not os.path.isabs(path) or self._matters(path, setters.__contains__)
                if is_output or not is_needed:
                    self._copies.pop(path, None)
        # Their folders may differ between nodes, so files of one name are told apart by order.
        by_name: dict[str, dict[str, None]] = {}
        for path in sorted(self._hashes, key=os.path.abspath):
            by_name.setdefault(Path(path).name, {})[self._hashes[path]] = None
        return [" ".join([name, *digests]) for name, digests in by_name.items()]

    def may_have_filled_a_cache(self, matters: Callable[[Place], bool]) -> bool:
        """The next process would read that file, and so have it in its version."""
        written = (it for it in self._written if not os.path.isdir(it))
        return any(self._is_own(it) and self._matters(it, matters) for it in written)

    def _matters(self, path: str, matters: Callable[[Place], bool]) -> bool:
        return any(map(matters, self._places.get(os.path.abspath(path), [()])))

    def _is_own_file(self, path: str) -> bool:
        return not path.endswith(_CODE) and os.path.isfile(path) and self._is_own(path)

    def _is_own(self, path: str) -> bool:
        file = Path(os.path.abspath(path))
        folders = [it for it in file.parents if it not in self._main.parents]
        # Libraries keep their caches in hidden folders.
        if any(it.name.startswith(".") or self._is_library(it) for it in folders):
            return False
        real, home = file.resolve(), self._main.parent.resolve()
        places = map(Path, [*_SYSTEM_FOLDERS, sys.prefix, sys.base_prefix])
        return not any(
            real.is_relative_to(it) and not (home.is_relative_to(it) and real.is_relative_to(home))
            for it in places
        )

    def _copy(self, path: str) -> None:
        if os.path.getsize(path) <= MAX_COPIED_BYTES:
            self._read(path, lambda file: self._copies.setdefault(path, file.readall()))

    def _hash(self, path: str) -> None:
        def note(file: io.FileIO) -> None:
            self._hashes[path] = hashlib.file_digest(file, "blake2b").hexdigest()

        self._read(path, note)

    def _read(self, path: str, use: Callable[[io.FileIO], object]) -> None:
        self._is_reading = True
        try:
            with io.FileIO(path) as file:
                use(file)
        except OSError:
            pass  # The application gets the error when it opens the file itself.
        finally:
            self._is_reading = False


def _path(file: Any) -> str:
    """Empty for a descriptor."""
    return os.fsdecode(file) if isinstance(file, str | bytes | os.PathLike) else ""
