"""The arguments of a function or an action: how they are encoded, checked and decoded."""

import contextlib
import copy
import enum
import functools
import inspect
import weakref
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import msgspec
from msgspec import inspect as kinds

from ._collisions import careful_decoder
from ._constraints import Invalid, check_part
from ._declared import Declared, check_default, members_check
from ._entity import Abort
from ._hashing import all_parts, class_of
from ._json import Changed, to_json, without_unset
from ._members import abort, place
from ._passed import Receiver, Untyped, check_classes
from ._proof import proof
from ._set_order import refuse_lost_order, sorted_json, with_sorted_sets
from ._sharing import needs_a_copy
from ._stored import is_identical


class Arguments:
    """`where` names the function for its author, and `label` for its callers."""

    def __init__(
        self, where: str, label: str, method: Callable[..., Any], hints: dict[str, Any]
    ) -> None:
        self._where, self._label = where, label
        types: dict[str, Declared] = {}
        parameters: list[Any] = []
        for parameter in inspect.signature(method).parameters.values():
            if parameter.kind is not parameter.POSITIONAL_OR_KEYWORD:
                raise TypeError(f"{where}: make `{parameter}` a plain parameter, without * or /")
            at = place(where, parameter.name)
            declared = types[parameter.name] = Declared(at, hints.get(parameter.name, Any))
            if parameter.default is parameter.empty:
                parameters.append((parameter.name, declared.hint))
            else:
                check_default(at, declared.hint, declared.check, parameter.default)
                parameters.append((parameter.name, declared.hint, _own_copy(parameter.default)))
        self.hints = [hints.get(name, Any) for name in types]
        #: A struct of them all.
        self.type = msgspec.defstruct(label, parameters, forbid_unknown_fields=True)
        #: Whether they have annotations or models whose checks may take any time.
        self.has_validators = any(it.runs_own_code for it in types.values())

        for cls in (class_of(it) for it in all_parts(self.type) if isinstance(it, kinds.EnumType)):
            if issubclass(cls, enum.Flag) and not isinstance(cls._value2member_map_, _KnownFlags):
                cls._value2member_map_ = _KnownFlags(cls)
        decode = careful_decoder(self.type)
        checks = {name: it.check for name, it in types.items() if it.check}
        self._check = check = members_check(checks)
        self._receiver = Receiver(self.type, decode)
        self.decode: Callable[[bytes], Any] = (lambda it: check(decode(it))) if checks else decode
        # `careful_decoder` may refuse a dict for its keys.
        has_dict = any(isinstance(it, kinds.DictType) for it in all_parts(self.type))
        self.proof = proof(self.type, msgspec.json.encode, bool(checks) or has_dict)

    def pass_on(self, /, *args: Any, **kwargs: Any) -> bytes:
        """Encodes inside a function, and aborts unless the callee gets all of them as they are."""
        given = self._bind(args, kwargs)
        if proved := self.proof.encode(given):
            return proved
        try:
            json, read = self._write(msgspec.structs.asdict(given), to_json)
            if not is_identical(given, read):
                # A default is the callee's own, and may be plain data.
                self._receiver.check(given, read)
                named = dict(zip(self.type.__struct_fields__, args, strict=False), **kwargs)
                for name, value in named.items():
                    check_classes(value, getattr(read, name), f"in `{name}`, ")
            check_part(self._check, read)
        except (Changed, Invalid) as error:
            message = f"wrong arguments for {self._label}: {error}"
            raise abort("unreadable_arguments", message) from None
        return json

    def send(self, /, *args: Any, **kwargs: Any) -> bytes:
        """Encodes a client's call, and raises if the function would get other values.

        It has only what the caller gave, so it stays the same when an upgrade adds a parameter.
        """
        is_proved = self.proof.encode(self._bind(args, kwargs))
        given = dict(zip(self.type.__struct_fields__, args, strict=False), **kwargs)
        if is_proved:
            return msgspec.json.encode(given)
        with contextlib.suppress(Invalid, Abort):
            return self._write_sorted(given, bytes)
        # A gateway takes `5.0` for an `int`, and the other arguments then arrive too.
        with contextlib.suppress(Invalid, Abort):
            self._write_sorted(given, _with_integers)
        # Otherwise it rejects the call, unless that repeats one that an earlier version allowed.
        return sorted_json(given)

    def _write_sorted(self, given: dict[str, Any], respell: Callable[[bytes], bytes]) -> bytes:
        def write(given: dict[str, Any], encode: Callable[..., bytes]) -> tuple[bytes, Any]:
            json, read = self._write(given, lambda *it: respell(encode(*it)))
            self._receiver.check(msgspec.structs.replace(read, **given), read)
            return json, read

        try:
            json, read = write(given, sorted_json)
        except Untyped:
            # A client's set may arrive there as a sorted list.
            json, read = write(with_sorted_sets(given), to_json)
        if self.has_validators:
            refuse_lost_order(read)
        return json

    def _bind(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> msgspec.Struct:
        try:
            return self.type(*args, **kwargs)
        except TypeError as error:
            raise TypeError(f"{self._where}: {error}") from None

    def _write(self, given: dict[str, Any], encode: Callable[..., bytes]) -> tuple[bytes, Any]:
        """Their JSON, and what that is read as.

        A model's members that were never set are left out, so that the callee can tell.
        """
        try:
            json = encode(given, without_unset)
        except TypeError as error:
            raise TypeError(f"{self._where}: {error}") from None
        return json, self._receiver.read(json)


def _with_integers(json: bytes) -> bytes:
    """Writes whole numbers as a gateway does."""

    def read(text: str) -> int | float:
        return int(Decimal(text)) if float(text).is_integer() else float(text)

    return msgspec.json.encode(msgspec.json.Decoder(float_hook=read).decode(json))


class _KnownFlags(dict[int, Any]):
    """A flag keeps each value that it has met for ever, and a client may send any.

    This keeps only combinations of members. A plain `Flag` compares by identity, so its other
    values stay for as long as they are in use.
    """

    def __init__(self, flags: Any) -> None:
        super().__init__(flags._value2member_map_)
        self._members: list[int] = [it._value_ for it in flags.__members__.values()]
        self._in_use = weakref.WeakValueDictionary[int, Any]()

    def setdefault(self, value: int, member: Any = None) -> Any:
        named_bits = 0
        for bits in self._members:
            if value & bits == bits:
                named_bits |= bits
        if named_bits == value:
            return super().setdefault(value, member)
        return member if isinstance(member, int) else self._in_use.setdefault(value, member)

    def __setitem__(self, value: int, member: Any) -> None:
        self.setdefault(value, member)


def _own_copy(default: Any) -> Any:
    """Gives each call a mutable default of its own."""
    if not needs_a_copy(default):
        return default
    if type(default) in (list, dict, set, bytearray) and not default:
        # msgspec copies these itself, and shows them in the OpenAPI document.
        return default
    return msgspec.field(default_factory=functools.partial(copy.deepcopy, copy.deepcopy(default)))
