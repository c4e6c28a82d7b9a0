"""What `_repeats.py` does, for a call by name, which knows none of its function's types.

The gateway's OpenAPI document has their defaults. A member is left out only if the function would
then give it the very value that this call has.
"""

import functools
import itertools
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import quote

import msgspec

from ._hints import member_names
from ._pydantic import is_model
from ._repeats import MAX_FORMS, Edit, Path, choices, drop, edited

#: A record's names in JSON, or its length if it is an array there.
_Shape = tuple[str, ...] | int


def other_forms(
    target: tuple[str, str], given: Any, json: bytes, earlier: bytes, document: str | None
) -> list[bytes] | None:
    """`earlier` lacks the models' unset members. `None` asks for the document."""
    shapes = {*_shapes(given)}
    if earlier == json and not shapes:
        return []
    if document is None:
        return None
    plain, api = msgspec.json.decode(json), _Api(msgspec.json.decode(document))
    schemas = [api.arguments(*target)]
    needless = dict(api.find(_has_default, plain, schemas, ()))
    is_same = dict(api.find(_may_be_unset, plain, schemas, ())).keys() >= {
        *_missing(plain, msgspec.json.decode(earlier), ())
    }

    found: dict[_Shape, dict[str | int, list[Path]]] = {}
    for (*path, member), shape in needless.items():
        if shape in shapes:
            found.setdefault(shape, {}).setdefault(member, []).append((*path,))
    edits: list[list[Edit]] = [
        [functools.partial(drop, paths, it, it) for it, paths in members.items()]
        for members in found.values()
    ]
    chosen = [(), *itertools.islice(choices([], edits), 4 * MAX_FORMS)]
    starts = [json, earlier] if is_same else [json]
    return [*dict.fromkeys(edited(start, it) for it in chosen for start in starts)][1:MAX_FORMS]


def _shapes(given: Any) -> Iterator[_Shape]:
    """Those of its records that, unlike a model or a dict, cannot tell which members were given."""
    parts, seen = [given], set()
    for part in parts:
        if id(part) in seen:
            continue
        seen.add(id(part))
        kind = type(part)
        if isinstance(part, dict | list | tuple | set | frozenset | deque):
            parts += part.values() if isinstance(part, dict) else part
            if hasattr(kind, "_fields"):
                yield len(part)
        elif names := member_names(kind):
            parts += (getattr(part, name, None) for name in names)
            if not is_model(kind):
                yield _shape(msgspec.to_builtins(part, enc_hook=lambda _: None))


def _shape(plain: Any) -> _Shape:
    return (*plain,) if isinstance(plain, dict) else len(plain)


def _members(plain: Any) -> dict[Any, Any]:
    return (
        plain if isinstance(plain, dict) else dict(enumerate(plain)) if type(plain) is list else {}
    )


def _missing(whole: Any, short: Any, path: Path) -> Iterator[Path]:
    kept = _members(short)
    for key, part in _members(whole).items():
        yield from _missing(part, kept[key], (*path, key)) if key in kept else [(*path, key)]


class _Api:
    def __init__(self, document: Any) -> None:
        self._document = document

    def arguments(self, entity: str, function: str) -> Any:
        found = self._document["paths"].get(f"/v1/call/{quote(entity)}/{{key}}/{quote(function)}")
        return found and found["post"]["requestBody"]["content"]["application/json"]["schema"]

    def find(
        self, test: Callable[[Any, Any, Any], bool], plain: Any, schemas: list[Any], path: Path
    ) -> Iterator[tuple[Path, _Shape]]:
        """The members that pass the test in every type that may read them."""
        readers = [it for schema in schemas for it in self._readers(plain, schema)]
        for key, part in _members(plain).items():
            if readers and all(test(it, key, part) for it in readers):
                yield (*path, key), _shape(plain)
            if _members(part):
                yield from self.find(test, part, [_member(it, key) for it in readers], (*path, key))

    def _readers(self, plain: Any, schema: Any) -> Iterator[Any]:
        schema = schema if isinstance(schema, dict) else {}
        if "$ref" in schema:
            name = schema["$ref"].rpartition("/")[2]
            yield from self._readers(plain, self._document["components"]["schemas"].get(name))
        elif alternatives := schema.get("anyOf") or schema.get("oneOf") or schema.get("allOf"):
            yield from (it for other in alternatives for it in self._readers(plain, other))
        elif _may_read(schema, plain):
            yield schema


def _may_read(schema: Any, plain: Any) -> bool:
    kind, members = "object" if isinstance(plain, dict) else "array", _members(plain)
    known = (
        (members[it], _member(schema, it)) for it in schema.get("properties", ()) & members.keys()
    )
    return (
        kind in schema.get("type", kind)
        and members.keys() >= {*schema.get("required", ())}
        and all(value in it.get("enum", [it.get("const", value)]) for value, it in known)
    )


def _member(schema: Any, key: str | int) -> dict[str, Any]:
    if isinstance(key, str):
        found = schema.get("properties", {}).get(key, schema.get("additionalProperties"))
    else:
        found = _members(schema.get("prefixItems")).get(key, schema.get("items"))
    return found if isinstance(found, dict) else {}


def _has_default(schema: Any, key: str | int, value: Any) -> bool:
    if "default" in (member := _member(schema, key)):
        default = member["default"]
        return isinstance(default, bool) == isinstance(value, bool) and bool(default == value)
    # The document does not show what a factory such as `list` makes.
    is_optional = key in schema.get("properties", ()) and key not in schema.get("required", ())
    return is_optional and value in ([], {})


def _may_be_unset(schema: Any, key: str | int, value: Any) -> bool:
    """Earlier clients left a model's unset member out even if the function took a plain dict."""
    return "properties" not in schema or _has_default(schema, key, value)
