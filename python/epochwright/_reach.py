"""Tells which functions can reach state that is not watched.

Undoing only the watched part of such a function's changes could leave a table empty while a flag
elsewhere says that it is filled. This goes by names alone, so it errs towards saying that one can.
"""

import dis
from collections import defaultdict
from collections.abc import Iterable, Iterator
from types import CodeType

#: These packages keep nothing that a function could set and a later one could ask for.
STATELESS = frozenset(
    """
    __future__ abc annotated_types argparse array attr attrs babel base64 binascii bisect blake2
    builtins cachetools calendar cmath collections configparser contextlib contextvars copy
    dataclasses datetime dateutil decimal difflib enum epochwright fnmatch fractions functools
    hashlib heapq hmac html importlib inspect ipaddress itertools json logging loguru math msgspec
    numbers operator os pathlib pickle posix posixpath pprint pydantic pydantic_core
    pydantic_settings pytz random re secrets statistics string struct structlog sys textwrap thread
    threading time traceback types typing typing_extensions unicodedata urllib uuid warnings zlib
    zoneinfo
    """.split()
)
#: Nor do the functions and classes of these, but their instances do.
_STATE_IN_INSTANCES = frozenset(
    """
    ast bz2 codecs colorsys csv elementtree email errno graphlib gzip io keyword lzma plistlib queue
    quopri reprlib shlex stat tarfile tomllib weakref weakrefset xml zipfile
    """.split()
)
#: The exceptions among their members. Code uses one if it mentions all its names.
_SETTERS = (
    *({"sys", "modules"}, {"structlog", "configure"}, {"logger", "configure"}, {"setLevel"}),
    *({"register_dialect"}, {"codecs", "register"}),
)
#: With these, code can reach what it does not name.
_REFLECTION = """
    __dict__ __getattribute__ __globals__ __import__ attrgetter eval exec f_globals getattr
    getattr_static getmembers globals import_module methodcaller resolve_name vars
    """.split()


def is_stateless(module: object, of_instance: bool = False) -> bool:
    package = str(module).partition(".")[0]
    names = {package, package.removeprefix("_")}
    return bool(names & STATELESS or (names & _STATE_IN_INSTANCES and not of_instance))


def imports_in(code: CodeType) -> Iterator[str]:
    if dis.opmap["IMPORT_NAME"] in code.co_code[::2]:
        yield from (it.argval for it in dis.get_instructions(code) if it.opname == "IMPORT_NAME")
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from imports_in(constant)


class Reach:
    """A *place* is a path such as `app.TABLE`. Code reaches it by mentioning a name in it."""

    def __init__(self) -> None:
        self._mentioned_by: defaultdict[str, set[str]] = defaultdict(set)
        self._unwatched: set[str] = set()
        #: The names of entities' functions. Unlike other code, these never run unannounced.
        self.functions: set[str] = set()

    def leads_to(self, place: str, names: Iterable[str]) -> None:
        names = {*names}
        if any(map(names.issuperset, _SETTERS)):
            self.add_unwatched(place)
        for name in names:
            self._mentioned_by[name].update(self.names_of(place))
            if name in self._unwatched:
                self.add_unwatched(place)

    def add_unwatched(self, place: str) -> None:
        names = self.names_of(place) + _REFLECTION
        for name in names:
            if name not in self._unwatched:
                self._unwatched.add(name)
                names += self._mentioned_by[name]

    def find_unwatched(self, functions: list[str], changed: Iterable[str]) -> str | None:
        """Code that can reach unwatched state, among the functions of a run and the users of the
        places that it has changed. A user may have run without being named, as a validator does."""
        if found := self._unwatched.intersection(functions):
            return min(found)
        names = [name for place in changed for name in self.names_of(place)]
        seen = self.functions.union(names)
        for name in names:
            if name in self._unwatched:
                return name
            names += (users := self._mentioned_by.get(name, seen) - seen)
            seen |= users
        return None

    @staticmethod
    def names_of(place: str) -> list[str]:
        """A class's own name stands only for its special methods."""
        owner, *names = place.removesuffix("(...)").split(".")
        return [it for it in names if not it.endswith("__")] or [owner]
