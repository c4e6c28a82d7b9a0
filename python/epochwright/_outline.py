"""Describes all that decides how a type reads a value, so that an upgrade sees any change of it.

The engine's `model/shape/outline.rs` compares two of these.
"""

import enum
import inspect
import typing
from collections.abc import Callable, Iterator
from types import FunctionType, NoneType
from typing import Any, Literal

import msgspec

from . import _constraints, _hints, _pydantic
from ._code_digest import UNSEEN, digest, is_own, member_settings

_HOOKS = """__init__ __post_init__ __attrs_post_init__ model_post_init _missing_
    __get_pydantic_core_schema__""".split()
#: The settings of a model that only describe it.
_DESCRIPTIONS = ("title", "json_schema_extra", "model_title_generator", "field_title_generator")


def outline(hints: dict[str, Any], conversion: Callable[[Any], Any] | None = None) -> str:
    """That of a field or a function with these links."""
    parts = _Parts()
    links = {key: parts.link(hint, False) for key, hint in hints.items()}
    if conversion:
        links["'s conversion"] = {"code": [conversion]}
    parts.all[0] |= {"links": links, "may_grow": True}
    for part in parts.all:
        for it in (part, *part.get("links", {}).values()):
            code = digest(it.pop("code", []), parts.classes)
            default = digest(it.pop("default", []), with_members=False)
            if code or default:
                it["code"] = UNSEEN if UNSEEN in (code, default) else code + default
    return msgspec.json.encode(parts.all).decode()


def needs_tags(result: Any, parameter: Any) -> bool:
    """Whether Pydantic would have to try other alternatives for a result than its own type has."""
    own, wider = (
        [
            it
            for it, _ in map(_hints.unwrap, _alternatives(_pydantic.written_hint(hint)))
            if it is not NoneType
        ]
        for hint in (result, parameter)
    )
    is_tried = result is not Any and _pydantic.written_hint(parameter) is not parameter
    return is_tried and len(wider) > 1 and own != wider and not _literal_tags(wider)


def _alternatives(hint: Any) -> Iterator[Any]:
    inner, notes = _hints.unwrap(hint)
    if typing.get_origin(inner) not in _hints.UNIONS:
        yield hint
    else:
        for choice in (it for part in typing.get_args(inner) for it in _alternatives(part)):
            yield _hints.subscript(typing.Annotated, (choice, *notes)) if notes else choice


def _literal_tags(models: list[Any]) -> dict[str, Any]:
    """Each model by its tags, if they all have a member whose `Literal`s tell them apart."""
    fields = [getattr(it, "__pydantic_fields__", {}) for it in models]
    for name in sorted(it for it in fields[0] if all(it in own for own in fields)):
        hints = [own[name].annotation for own in fields]
        tags = [
            (tag, it) for own, it in zip(hints, models, strict=True) for tag in typing.get_args(own)
        ]
        are_literals = all(typing.get_origin(it) is Literal for it in hints)
        is_one_key = len({own[name].serialization_alias or name for own in fields}) == 1
        if are_literals and is_one_key and len({_value(tag) for tag, _ in tags}) == len(tags):
            return {f"[{name}={_value(tag)!r}]": it for tag, it in tags}
    return {}


def _value(literal: Any) -> Any:
    return literal.value if isinstance(literal, enum.Enum) else literal


class _Parts:
    def __init__(self) -> None:
        self.all: list[dict[str, Any]] = [{}]
        self.classes: list[type] = []
        self._keys: list[object] = [None]

    def link(self, hint: Any, in_model: bool) -> dict[str, Any]:
        """Inside a model, it is Pydantic that decodes the value."""
        hint, outer = _hints.unwrap(hint)
        written = _pydantic.written_hint(hint)
        in_model |= written is not hint
        hint, notes = _hints.unwrap(written)
        notes = [it for note in (*notes, *outer) for it in _constraints_in(note)]
        # Hints that are equal may still differ, as `A | B` and `B | A` do.
        if (key := (repr(hint), hint, in_model)) not in self._keys:
            at = len(self.all)
            self._keys.append(key)
            self.all.append({})
            self.all[at] = self._describe(hint, in_model)
        return {"to": self._keys.index(key), "code": notes}

    def _describe(self, hint: Any, in_model: bool) -> dict[str, Any]:
        cls, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
        if cls in _hints.UNIONS:
            return self._union(hint, in_model)
        if cls is Literal:
            links = {f"[{_value(it)!r}]": {"is": getattr(it, "name", "")} for it in arguments}
            return {"is": "Literal", "may_grow": True, "links": links}
        if isinstance(cls, enum.EnumType):
            members = typing.cast(Any, cls).__members__.items()
            links = {f".{name}": {"is": repr(it.value)} for name, it in members}
            kind = "a flag" if issubclass(cls, enum.Flag) else "an enum"
            return self._class(cls) | {"is": kind, "may_grow": True, "links": links}
        if _hints.is_record(cls) or _pydantic.is_model(cls):
            return self._record(hint, cls, in_model or _pydantic.owns(cls))
        cls = _hints.COLLECTIONS.get(cls, cls)
        items = [self.link(it, in_model) for it in arguments if it is not ...]
        links = {"[]" if len(items) == 1 else f"[{at}]": it for at, it in enumerate(items)}
        name = getattr(cls, "__name__", repr(cls)) + "[_, ...]" * (... in arguments)
        code = self._class(cls)["code"] if _pydantic.owns(cls) else []
        return {"is": name, "links": links, "code": code}

    def _union(self, hint: Any, in_model: bool) -> dict[str, Any]:
        choices = [*_alternatives(hint)]
        others = [it for it in choices if _hints.unwrap(it)[0] is not NoneType]
        classes = [_hints.unwrap(it)[0] for it in others]
        in_model |= len(others) > 1 and any(map(_pydantic.owns, classes))
        tagged = _literal_tags(classes) if in_model and len(others) > 1 else {}
        links = {key: self.link(others[classes.index(it)], in_model) for key, it in tagged.items()}
        for at, (choice, cls) in enumerate([] if tagged else zip(others, classes, strict=True)):
            tag = getattr(getattr(cls, "__struct_config__", None), "tag", None)
            key = f"[{at}]" if tag is None or in_model else f"[tag={tag!r}]"
            links[key if len(others) > 1 else ""] = self.link(choice, in_model)
        if len(others) < 2:
            return {"is": "a value or None", "links": links}
        has_tags = all("=" in key for key in links)
        return {
            "is": "a union",
            "may_grow": has_tags,
            "is_untagged": in_model and not has_tags,
            "takes_untagged": in_model,
            "links": links | ({"[None]": {}} if others != choices else {}),
        }

    def _class(self, cls: Any) -> dict[str, Any]:
        """Its name, and the code that runs when one of its values is decoded or encoded."""
        self.classes.append(cls)
        hooks = (getattr(cls, name, None) for name in _HOOKS)
        functions: list[Any] = [getattr(it, "__func__", it) for it in hooks]
        code: list[Any] = [
            it for it in functions if any(map(_is_written, (it, inspect.unwrap(it))))
        ]
        for member in getattr(cls, "__attrs_attrs__", ()):
            code += filter(None, (member.validator, member.converter))
        if found := getattr(cls, "__pydantic_decorators__", None):
            for kind in (
                "field_validators",
                "model_validators",
                "validators",
                "root_validators",
                "field_serializers",
                "model_serializers",
            ):
                for it in getattr(found, kind).values():
                    code += (
                        getattr(it.func, "__func__", it.func),
                        it.info.mode,
                        getattr(it.info, "fields", ()),
                    )
        return {"name": cls.__name__.partition("[")[0], "code": code}

    def _record(self, hint: Any, cls: Any, in_model: bool) -> dict[str, Any]:
        part, links = self._class(cls), {}
        config = getattr(cls, "model_config", None) or getattr(cls, "__pydantic_config__", {})
        part["code"] += sorted(it for it in config.items() if it[0] not in _DESCRIPTIONS)
        struct = getattr(cls, "__struct_config__", None)
        is_positional = issubclass(cls, tuple) or bool(struct and struct.array_like)
        is_open = config.get("extra") == "allow"
        fields = getattr(cls, "__pydantic_fields__", {})
        hints = {name: it.rebuild_annotation() for name, it in fields.items()}
        hints = hints if _pydantic.is_model(cls) else _hints.member_hints(hint)
        for at, (name, (key, is_required, default)) in enumerate(member_settings(cls).items()):
            words = [f"number {at}"] if is_positional else [f"stored as {key}"] * (key != name)
            words += ["optional"] * (not is_required)
            link = self.link(hints.get(name, Any), in_model)
            links[f".{name}"] = link | {"is": ", ".join(words), "default": default}
        words = ["a model" if in_model else "a record"] + ["stored by position"] * is_positional
        words += [f"with {struct.tag_field}={struct.tag!r}"] if struct and struct.tag_field else []
        words += ["that keeps other members"] * is_open
        # A new member could take the place of one of those others.
        return part | {"is": " ".join(words), "may_grow": not is_open, "links": links}


def _is_written(hook: Any) -> bool:
    return type(hook) is FunctionType and is_own(hook)


def _constraints_in(note: Any) -> list[Any]:
    if type(note) is msgspec.Meta:
        limits = "gt ge lt le multiple_of pattern min_length max_length tz".split()
        return [(it, getattr(note, it)) for it in limits if getattr(note, it) is not None]
    discriminator = getattr(note, "discriminator", None) if hasattr(note, "metadata") else None
    return [*_constraints.flatten("", [note], True), *filter(None, [discriminator])]
