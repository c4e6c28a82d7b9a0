"""Tells which functions can reach state that is not watched.

Undoing only the watched part of such a function's changes could leave a table empty while a flag
elsewhere says that it is filled. This goes by names alone, so it errs towards saying that one can.
"""

import dis
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from types import CodeType

#: The functions and classes of these packages keep nothing that one call could leave for another.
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
    ast bz2 codecs colorsys csv elementtree email errno graphlib gzip io keyword lzma plistlib queue
    quopri reprlib shlex stat tarfile tomllib weakref weakrefset xml zipfile
    """.split()
)
#: The exceptions among their functions. Code uses one if it mentions all its names.
_SETTERS = (
    *({"structlog", "configure"}, {"logger", "configure"}, {"setLevel"}, {"addLevelName"}),
    *({"register_dialect"}, {"codecs", "register"}, {"setfirstweekday"}, {"__subclasses__"}),
    *({"current_thread"}, {"main_thread"}, {"_value2member_map_", "__new__"}),
)
#: With these, code can reach any library.
COMPUTED_IMPORTS = frozenset(("__import__", "import_module", "resolve_name"))
#: With these, code can reach what it does not name.
_REFLECTION = """
    __dict__ __getattribute__ __globals__ attrgetter eval exec f_globals getattr getattr_static
    getmembers globals methodcaller vars
    """.split()
#: With these, or with reflection, code can change a frozen record.
_FORCING = frozenset("__delattr__ __set__ __setattr__ __setstate__ force_setattr".split())
_CONSTANT_GETATTR = re.compile(
    r"LOAD_GLOBAL 'getattr'\nLOAD_\w+ '\w+'\n(?:LOAD_ATTR .*\n)*LOAD_CONST '(\w+)'\n"
    r"(?:(?:PRE)?CALL 2|(?:LOAD_\w+ .*|BUILD_\w+ 0)\n(?:PRE)?CALL 3)\n"
)


def is_stateless(module: object) -> bool:
    package = str(module).partition(".")[0]
    names = {package, package.removeprefix("_")}
    # That is the module of a named tuple's `__new__`.
    return bool(names & STATELESS) or package.startswith("namedtuple_")


def names_reached(code: CodeType) -> Iterator[str]:
    """Its globals and attributes. `getattr(it, "name")` counts as `it.name`."""
    # The methods that a decorator generates set only the members of a new record.
    harmless = _FORCING if code.co_filename.startswith("<") else ()
    yield from (it for it in code.co_names if it != "getattr" and it not in harmless)
    if "getattr" in code.co_names:
        steps = "".join(f"{it.opname} {it.argval!r}\n" for it in dis.get_instructions(code))
        yield from _CONSTANT_GETATTR.findall(steps)
        if " 'getattr'\n" in _CONSTANT_GETATTR.sub("", steps):
            yield "getattr"
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from names_reached(constant)


class Reach:
    """A *place* is a path such as `app.TABLE`. Code reaches it by mentioning a name in it."""

    def __init__(self) -> None:
        self._mentioned_by: defaultdict[str, set[str]] = defaultdict(set)
        self._unwatched = {*COMPUTED_IMPORTS}
        #: The names of entities' functions. Unlike other code, these never run unannounced.
        self.functions: set[str] = set()
        #: Actions never run in a worker.
        self.named_by_actions: set[str] = set()
        #: The classes whose instances come from decoding.
        self.records: set[str] = set()

    def leads_to(self, place: str, names: Iterable[str]) -> None:
        names = {*names}
        if any(map(names.issuperset, _SETTERS)):
            self.add_unwatched(place)
        for name in names:
            self._mentioned_by[name].update(self.names_of(place))
            if name in self._unwatched:
                self._spread(self.names_of(place))

    def add_unwatched(self, place: str) -> None:
        self._spread(self.names_of(place) + _REFLECTION)

    def _spread(self, names: list[str]) -> None:
        for name in names:
            if name not in self._unwatched:
                self._unwatched.add(name)
                names += self._mentioned_by[name]

    def add_frozen_rows(self) -> None:
        for name in _FORCING - self._unwatched:
            self.add_unwatched(name)

    def find_unwatched(self, function: str | None, changed: Iterable[str]) -> str | None:
        """Code that can reach unwatched state and may have made these changes: the function, or
        code that can run without being named, as a validator does."""
        if function in self._unwatched:
            return function
        names = [name for place in changed for name in self.names_of(place)]
        seen = self.functions.union(names)
        for name in names:
            users = self._mentioned_by.get(name, set()) - {name}
            is_named = bool(users) or name in self.named_by_actions
            if name in self._unwatched and (name in self.records or not is_named):
                return name
            names += users - seen
            seen |= users
        return None

    @staticmethod
    def names_of(place: str) -> list[str]:
        """A class's own name stands only for its special methods."""
        owner, *names = place.removesuffix("(...)").split(".")
        return [it for it in names if not it.endswith("__")] or [owner]
