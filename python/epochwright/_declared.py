"""The one walk over a declared type. It enforces all that the type says, or refuses the type.

msgspec checks a value's structure, and `Meta`, while it decodes. It passes over everything else in
silence. So this walk knows a closed list of types and annotations, and builds a check for what
msgspec leaves out, which runs on the decoded value. Most types need none.
"""

import contextlib
import enum
import functools
import operator
import typing
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal
from types import FunctionType, NoneType
from typing import Annotated, Any, Literal, NamedTuple, Never, NoReturn, TypeVar

import msgspec
from msgspec import inspect as kinds

from . import _constraints, _hints, _pydantic, _stored
from ._constraints import Check, Invalid, check_part
from ._fitting import fits
from ._json import to_json, without_unset
from ._passed import Receiver


class _Part(NamedTuple):
    #: What msgspec is to decode.
    hint: Any
    #: Those that the decoded value may have. `object` stands for any.
    classes: tuple[type, ...]
    check: Check | None = None


class Declared:
    """The type of an argument, a result, a field, or a sorted map's keys or values.

    `is_stored_already` is for the check in an upgrade, which lets any stored `Decimal` pass.
    """

    def __init__(self, where: str, hint: Any, is_stored_already: bool = False) -> None:
        #: Whether an annotation in it forbids some values.
        self.is_constrained = False
        #: Whether its checks run code of the application's, or a pattern, which may take any time.
        self.runs_own_code = False
        self._is_stored_already = is_stored_already
        self._records: list[_Part] = []
        self._member_checks: list[dict[str, Check]] = []
        self._has_checks = False
        #: msgspec reads the hints of a record's members by itself, so those cannot be replaced.
        self._in_record = False
        try:
            self.hint, _, check = self._walk(where, hint)
        except RecursionError:
            raise TypeError(f"{where}: only a record may contain itself; use a `Value`") from None
        #: What must hold beyond what decoding checks, if anything.
        self.check = check if self._has_checks else None
        try:
            #: It leaves `check` to its caller.
            self.decode = msgspec.json.Decoder(self.hint, dec_hook=_pydantic.decode).decode
        except (TypeError, NotImplementedError) as error:
            raise TypeError(f"{where}: {error}") from None
        self._receiver = Receiver(self.hint, self.decode)
        for record, checks in zip(self._records, self._member_checks, strict=True):
            _check_defaults(where, record.hint, checks)

    def enforce(self, value: Any) -> Any:
        """For a value that is not sent. It is returned itself unless a validator changes it."""
        read = self.decode(json := to_json(value))
        checked = check_part(self.check, self.decode(json)) if self.check else read
        is_unchanged = checked is read or _stored.is_identical(checked, read)
        return value if is_unchanged else self._as_if_sent(value)

    def fits(self, value: Any) -> bool:
        return fits(value, self._receiver.type)

    def fit(self, value: Any) -> Any:
        """Like `enforce`, but a value that has other classes is treated as if it were sent.

        Under a type without constraints, one that fits may have what JSON lacks.
        """
        if not self.fits(value):
            read = self._as_if_sent(value)
            return value if _stored.is_identical(value, read) else read
        if self.is_constrained:
            return self.enforce(value)
        return check_part(self.check or _unchecked, value)

    def _as_if_sent(self, value: Any) -> Any:
        read = self._receiver.read(to_json(value, without_unset))
        self._receiver.check_exactly(value, read)
        return check_part(self.check or _unchecked, read)

    def _walk(self, where: str, hint: Any) -> _Part:
        inner, notes = _hints.unwrap(hint)
        if _is_for_pydantic(inner):
            self.is_constrained = self.runs_own_code = True
            if not self._in_record:
                return _Part(_pydantic.adopt(where, hint), (object,))
            if not _pydantic.is_model(inner):
                raise TypeError(
                    f"{where}: only Pydantic can check `{_shown(inner)}`, so make the record that "
                    "has it a `BaseModel`"
                )
            part = _Part(_pydantic.adopt(where, inner), (inner,))
        else:
            part = self._plain(where, inner)
        return self._annotated(where, part, notes) if notes else part

    def _plain(self, where: str, hint: Any) -> _Part:
        cls, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
        if cls in (Any, object):
            return _Part(Any, (object,))
        if cls in (Never, NoReturn):
            return _Part(NoneType, (NoneType,))
        if isinstance(cls, TypeVar):
            raise TypeError(f"{where}: decoding would ignore the default of `{cls}`; give its type")
        if cls is Literal:
            # msgspec checks it, unless a union has a wider type. That may have a constraint.
            return _Part(hint, tuple(map(type, arguments)), functools.partial(_one_of, arguments))
        if cls is Decimal and not self._is_stored_already:
            self._has_checks = True
            return _Part(hint, (cls,), _finite)
        if cls in (*_hints.SCALARS, msgspec.UnsetType) or isinstance(cls, enum.EnumType):
            return _Part(hint, (cls,))
        if cls in _hints.UNIONS:
            return _union(where, [self._walk(where, it) for it in arguments])
        if _hints.is_record(cls):
            known = next((it for it in self._records if it.hint == hint), None)
            return known or self._record(where, hint, cls)
        is_collection = isinstance(cls, type) and cls in _hints.COLLECTIONS
        if not is_collection or getattr(hint, "__unpacked__", False):
            raise TypeError(
                f"{where}: nothing can check a `{_shown(hint)}`. Use numbers, strings, bytes, "
                "times, enums, lists, tuples, sets, dicts, records such as a `Value`, or `Any`"
            )
        cls = _hints.COLLECTIONS[cls]
        if not (parts := [self._walk(where, it) for it in arguments if it is not ...]):
            return _Part(hint, (cls,))
        hint = _hints.subscript(cls, [*(it.hint for it in parts), *arguments[len(parts) :]])
        if not any(it.check for it in parts):
            return _Part(hint, (cls,))
        checks = [it.check or _unchecked for it in parts]
        return _Part(hint, (cls,), functools.partial(_entries if cls is dict else _items, checks))

    def _annotated(self, where: str, part: _Part, notes: list[Any]) -> _Part:
        notes = [*_constraints.flatten(where, notes)]
        enforcers = [_constraints.enforcer(where, note) for note in notes]
        metas = [note for note in notes if type(note) is msgspec.Meta]
        others = [note for note in notes if type(note) is not msgspec.Meta]
        self.is_constrained |= bool(notes)
        self._has_checks |= bool(others)
        self.runs_own_code |= any(
            hasattr(note, name)
            for note in others
            for name in ("func", "pattern", "__get_pydantic_core_schema__")
        )
        if "pydantic" in enforcers:
            if "msgspec" in enforcers[enforcers.index("pydantic") :]:
                raise TypeError(
                    f"{where}: `Meta` is checked before any validator runs; put it first, or use "
                    "`Field(...)` to check what the validator returns"
                )
            # It has its own order, such as stripping a string before it takes its length.
            zones = [note for note in others if type(note).__name__ == "Timezone"]
            checks = [_pydantic.constraint_check(where, part.classes, others)]
            checks += map(_constraints.table_check, zones)
        else:
            checks = [*map(_constraints.table_check, others)]
        if not self._is_stored_already:
            ends = [it for meta in metas if (it := _constraints.end_check(meta.pattern))]
            self._has_checks |= bool(ends)
            checks = ends + checks
        if checks and not {NoneType, object} & {*part.classes}:
            checks = [_unless_none(it) for it in checks]
        if schema := _constraints.json_schema(others, part.classes[0]):
            metas.append(msgspec.Meta(extra_json_schema=schema))
        hint = _hints.subscript(Annotated, (part.hint, *metas)) if metas else part.hint
        return _Part(hint, part.classes, _in_turn([part.check, *checks]))

    def _record(self, where: str, hint: Any, cls: type) -> _Part:
        _refuse_skipped_code(where, cls)
        _hints.given_types(getattr(cls, "__parameters__", ()), typing.get_args(hint))
        if converters := _converters(where, cls):
            self.runs_own_code = self._has_checks = True
        checks: dict[str, Check] = {}
        place = len(self._records)
        # A `TypedDict` has no instances of its own.
        classes = (dict if issubclass(cls, dict) else cls,)
        # A record that contains itself gets this, before all of its checks are known.
        self._records.append(_Part(hint, classes, members_check(checks)))
        self._member_checks.append(checks)
        was_in_record, self._in_record = self._in_record, True
        for name, member in _hints.member_hints(hint).items():
            part = self._walk(f"{where}: {cls.__name__}.{name}", member)
            if check := _in_turn([converters.get(name), part.check]):
                checks[name] = check
        self._in_record = was_in_record
        if not checks:
            self._records[place] = _Part(hint, classes)
        return self._records[place]


def _shown(hint: Any) -> str:
    return hint.__name__ if isinstance(hint, type) else str(hint)


def _is_for_pydantic(hint: Any) -> bool:
    """msgspec cannot choose between one of Pydantic's types and anything but `None`."""
    if typing.get_origin(hint) not in _hints.UNIONS:
        return _pydantic.owns(hint)
    choices = [it for it in typing.get_args(hint) if it not in (NoneType, msgspec.UnsetType)]
    return len(choices) > 1 and any(_is_for_pydantic(_hints.unwrap(it)[0]) for it in choices)


def _refuse_skipped_code(where: str, cls: type) -> None:
    """The decoder makes a record without calling these, so a check in one would not run."""
    _constraints.refuse_stray_validators(where, cls)
    for name in () if issubclass(cls, msgspec.Struct) else ("__new__", "__init__", "__setattr__"):
        method = getattr(cls, name)
        # Those that a decorator has generated come from no file.
        if isinstance(method, FunctionType) and not method.__code__.co_filename.startswith("<"):
            if method.__globals__.get("__package__") not in ("attr", __package__):
                raise TypeError(
                    f"{where}: `{cls.__name__}.{name}` does not run when a value is decoded. Use a "
                    "dataclass or a `Value`, and put its checks into `__post_init__`"
                )
    members = getattr(cls, "__attrs_attrs__", getattr(cls, "__dataclass_fields__", {}).values())
    for member in members:
        if not all(isinstance(it, str) for it in member.metadata.values()):
            raise TypeError(
                f"{where}: nothing would enforce the `metadata` of {cls.__name__}.{member.name}. "
                "Put constraints into the hint, as in `Annotated[int, Meta(gt=0)]`"
            )


def _converters(where: str, cls: type) -> dict[str, Check]:
    """Those of an `attrs` class. msgspec runs only its validators."""
    found = {it.name: it.converter for it in getattr(cls, "__attrs_attrs__", ()) if it.converter}
    for name in (name for name, it in found.items() if hasattr(it, "takes_self")):
        raise TypeError(f"{where}: make the converter of {cls.__name__}.{name} a plain function")
    return found


def _check_defaults(where: str, record: Any, checks: dict[str, Check]) -> None:
    kind: Any = kinds.type_info(record)
    hints = _hints.member_hints(record)
    for member in kind.fields:
        is_empty = member.default_factory in (list, dict, set)
        default = member.default_factory() if is_empty else member.default
        place = f"{where}: {record.__name__}.{member.name}"
        check_default(place, hints[member.name], checks.get(member.name), default)


def check_default(where: str, hint: Any, check: Check | None, default: Any) -> None:
    """msgspec puts a default in unchecked. `None` may stand for "not given", whatever the type."""
    _constraints.refuse_as_default(where, default)
    if not any(default is it for it in (None, msgspec.UNSET, msgspec.NODEFAULT)):
        try:
            plain = msgspec.to_builtins(default, enc_hook=_pydantic.encode)
        except TypeError:
            # It is a sentinel, which can be neither sent nor stored.
            return
        try:
            check_part(check or _unchecked, msgspec.convert(plain, hint, dec_hook=_pydantic.decode))
        except (msgspec.ValidationError, Invalid) as error:
            raise TypeError(f"{where}: its default does not fit its type: {error}") from None


def _unchecked(value: Any) -> Any:
    return value


def _one_of(values: tuple[Any, ...], value: Any) -> Any:
    if value is not None and value not in values:
        raise Invalid(f"Expected one of {[*values]}")
    return value


def _finite(value: Any) -> Any:
    if isinstance(value, Decimal) and not value.is_finite():
        raise Invalid("Expected a finite `decimal`")
    return value


def _unless_none(check: Check) -> Check:
    """For a type without `None`, where that can only be a default that stands for "not given"."""
    return lambda value: None if value is None else check(value)


def _in_turn(candidates: Iterable[Check | None]) -> Check | None:
    if len(checks := [it for it in candidates if it]) <= 1:
        return checks[0] if checks else None

    def check_all(value: Any) -> Any:
        for check in checks:
            value = check(value)
        return value

    return check_all


def _union(where: str, parts: list[_Part]) -> _Part:
    """A value must pass for one of the alternatives that it may have been decoded as."""
    classes = tuple(cls for part in parts for cls in part.classes)
    for part in (it for it in parts if classes.count(it.classes[0]) > 1):
        if any(map(_constraints.is_limiting, _hints.unwrap(part.hint)[1])):
            raise TypeError(
                f"{where}: `Meta` would apply to every `{part.classes[0].__name__}` of this union; "
                "use `annotated_types` or Pydantic's `Field(...)` instead"
            )

    def check(value: Any) -> Any:
        fitting = [it for it in parts if type(value) in it.classes or object in it.classes]
        *others, last = [it.check or _unchecked for it in fitting] or [_unchecked]
        for other in others:
            with contextlib.suppress(Invalid):
                return check_part(other, value)
        return last(value)

    is_needed = any(part.check for part in parts)
    return _Part(_hints.union(it.hint for it in parts), classes, check if is_needed else None)


def _items(checks: Sequence[Check], value: Any) -> Any:
    """There is one check for all items, or one for each."""
    if not value:
        return value
    items = [check_part(checks[at % len(checks)], item, at) for at, item in enumerate(value)]
    return value if all(map(operator.is_, items, value)) else type(value)(items)


def _entries(checks: Sequence[Check], value: Any) -> Any:
    if not value:
        return value
    keys = [check_part(checks[0], key, "[key]") for key in value]
    items = [check_part(checks[1], item, "[...]") for item in value.values()]
    if all(map(operator.is_, [*keys, *items], [*value, *value.values()])):
        return value
    if len(changed := dict(zip(keys, items, strict=True))) < len(value):
        raise Invalid("Two keys are the same once they are validated")
    return changed


def members_check(checks: dict[str, Check]) -> Check:
    """The check of a record, from those of its members."""

    def check(record: Any) -> Any:
        changes = {}
        get: Callable[..., Any] = dict.get if type(record) is dict else getattr
        for name, check_member in checks.items():
            if (member := get(record, name, msgspec.UNSET)) is not msgspec.UNSET:
                if (checked := check_part(check_member, member, "." + name)) is not member:
                    changes[name] = checked
        return _changed(record, changes) if changes else record

    return check


def _changed(record: Any, changes: dict[str, Any]) -> Any:
    if isinstance(record, dict):
        return record | changes
    if isinstance(record, tuple):
        return typing.cast(Any, record)._replace(**changes)
    changed = _stored.replaced(record, changes)
    for member in getattr(record, "__attrs_attrs__", ()):
        if member.validator:
            member.validator(changed, member, getattr(changed, member.name))
    return changed
