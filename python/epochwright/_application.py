"""Hands a set of entity types to the runtime, and turns their exceptions into aborts."""

import enum
import logging
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _ambient, _arithmetic, _native, _owners, _pydantic, _schema
from ._action import Action, Failure, takers
from ._declaration import Function, declare, to_json
from ._entity import Abort, Entity, find_hidden_aborts
from ._hashing import all_parts, parts_of
from ._job import JobResult
from ._sorted_map import SortedMap

log = logging.getLogger("epochwright")


def application(
    entities: Iterable[type[Entity]],
    version: str,
    dropped: Iterable[str] = (),
    same_types_as: Iterable[str] = (),
    actions: Iterable[Action[Any, Any]] = (),
) -> _native.Application:
    by_name: dict[str, type[Entity]] = {}
    for entity in entities:
        if by_name.setdefault(entity._name, entity) is not entity:
            raise TypeError(
                f"two entity types are named `{entity._name}`; give one another name, as in "
                f'`class {entity.__name__}(Entity, name="...")`'
            )
    functions = [f for name in sorted(by_name) for f in declare(by_name[name]).values()]
    named: dict[str, Action[Any, Any]] = {}
    for action in actions:
        if named.setdefault(action.__name__, action) is not action:
            raise TypeError(f"two actions are named `{action.__name__}`; rename one")
    with_takers = [(it.native, it.takers(functions)) for _, it in sorted(named.items())]
    _owners.claim(_owners.packages_of(by_name.values()))
    _ambient.guard()
    _arithmetic.adopt()
    find_hidden_aborts()
    natives = [function.native for function in functions]
    fields = {
        name: (
            [it for it in vars(entity).values() if isinstance(it, _native.Field)],
            [it._storage.native for it in vars(entity).values() if isinstance(it, SortedMap)],
            {field_id: describe() for field_id, describe in entity._shapes.items()},
        )
        for name, entity in by_name.items()
    }
    field_types = {name: entity._field_types for name, entity in by_name.items()}
    description = to_json(_describe(functions) | {"fields": field_types})
    schema = to_json(
        _schema_of([by_name[name] for name in sorted(by_name)], _schema.names(dropped))
    )
    return _native.Application(
        version,
        [*same_types_as],
        {name: ord(it._place_by_prefix) for name, it in by_name.items() if it._place_by_prefix},
        natives,
        fields,
        schema,
        to_json([index for name in sorted(by_name) for index in by_name[name]._index_types]),
        description,
        _explain,
        _report,
        with_takers,
        takers(functions if named else (), Failure),
        takers(functions, JobResult),
    )


def is_entity_type(thing: object) -> bool:
    """A class whose name starts with `_` is only a base for others."""
    is_subclass = isinstance(thing, type) and issubclass(thing, Entity) and thing is not Entity
    return is_subclass and not getattr(thing, "__name__", "").startswith("_")


def _schema_of(entities: Sequence[type[Entity]], dropped: Sequence[str]) -> list[dict[str, Any]]:
    live = [_schema.named(e._name, e._stored_as, dropped, e._field_schemas) for e in entities]
    names_by_stored: dict[str, str] = {}
    for entity in live:
        name, stored = entity["name"], entity["stored"]
        if (other := names_by_stored.setdefault(stored, name)) != name:
            raise TypeError(
                f"the entity types `{name}` and `{other}` are both stored as `{stored}`; "
                "give the newer one another `stored_as`"
            )
    return live + _schema.dropped_entries(dropped)


def _describe(functions: Sequence[Function]) -> dict[str, Any]:
    types = [part for f in functions for part in (f.arguments_type, f.result_type)]
    parts = (part for kind in kinds.multi_type_info(types) for part in parts_of(kind))
    foreign = dict.fromkeys(it.cls for it in parts if isinstance(it, kinds.CustomType))
    models, their_schemas = _pydantic.json_schemas(foreign, ref := "#/components/schemas/")
    found, schemas = msgspec.json.schema_components(
        types, schema_hook=lambda cls: models[cls] or {"title": "Any"}, ref_template=ref + "{name}"
    )
    signatures = [
        {
            "doc": f.doc,
            "arguments": schemas.pop(ref["$ref"].rpartition("/")[2]),
            "result": result,
            "read_only": f.read_only,
        }
        for f, ref, result in zip(functions, found[::2], found[1::2], strict=True)
    ]
    schemas = their_schemas | schemas
    # A flag's members can be combined, so they are not all of its values.
    enums = (it.cls for it in all_parts(tuple[*types]) if isinstance(it, kinds.EnumType))  # type: ignore[valid-type]
    flags = {it.__name__ for it in enums if issubclass(it, enum.Flag)}
    for schema in schemas.values():
        if schema.get("title") in flags and {*map(type, schema.get("enum", ()))} == {int}:
            del schema["enum"]
            schema["type"] = "integer"
    return {"functions": signatures, "schemas": schemas}


def _explain(error: BaseException) -> tuple[str, str, bool]:
    """The abort's code and message, and whether the author should see a traceback."""
    if isinstance(error, Abort):
        return str(error.code), str(error.message), False
    if isinstance(error, _ambient.NotDeterministic):
        return "not_deterministic", str(error), True
    return "exception", f"{type(error).__name__}: {error}", True


def _report(function: str, error: BaseException) -> None:
    log.warning(
        "%s raised an exception; its call aborts, unless this run was speculative",
        function,
        exc_info=error,
    )
