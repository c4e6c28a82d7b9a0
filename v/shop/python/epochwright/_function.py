"""One function of an entity type: how its arguments and its result are encoded and checked."""

import builtins
import copy
import enum
import functools
import inspect
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from types import MethodType, NoneType
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _native, _pydantic
from ._collisions import careful_decoder
from ._constraints import Invalid, check_part
from ._declared import Declared, check_default, members_check
from ._entity import Entity
from ._hashing import all_parts, check_sets, class_of
from ._json import as_arguments, to_json
from ._members import abort, function_hints, is_marked, place
from ._passed import find_loss
from ._proof import proof
from ._shape import arguments_shape
from ._sharing import check_records, is_mutable


@dataclass(frozen=True)
class Function:
    name: str
    doc: str
    arguments_type: type[msgspec.Struct]
    result_type: Any
    #: From the method's own arguments to JSON.
    encode_arguments: Callable[..., bytes]
    decode_result: Callable[[bytes], Any]
    native: _native.Function
    read_only: bool
    #: Whether its arguments have annotations or models whose checks may take any time.
    has_validators: bool


@dataclass(frozen=True)
class Arguments:
    """Those of a function or an action. `Function` describes the members."""

    type: "builtins.type[msgspec.Struct]"
    encode: Callable[..., bytes]
    #: Encodes inside a function, and aborts unless the callee can read all of them.
    pass_on: Callable[..., bytes]
    proof: _native.Proof
    decode: Callable[[bytes], Any]
    has_validators: bool


def declare_function(
    instance: Entity, owner: type, name: str, written: Callable[..., Any], is_internal: bool
) -> Function:
    """`owner` is the class that it is written in."""
    method = MethodType(written, instance)
    where = f"{type(instance).__name__}.{name}"
    if inspect.iscoroutinefunction(method):
        raise TypeError(f"{where}: remove `async`; a call to an entity returns its result directly")
    if inspect.isgeneratorfunction(method) or inspect.isasyncgenfunction(method):
        raise TypeError(f"{where} cannot yield; return a list")

    hints = function_hints(type(instance), owner, name, written)
    arguments = declare_arguments(where, f"{instance._name}.{name}", method, hints)
    returned = Declared(place(where, "return"), hints.get("return", Any))
    result, decode_result = returned.hint, returned.decode
    given = arguments.type
    check_sets(where, tuple[given, result])  # type: ignore[valid-type]
    check_records(where, tuple[given, result])  # type: ignore[valid-type]
    read_only = is_marked(written, "_read_only")
    native = _native.Function(
        entity=instance._name,
        name=name,
        internal=is_internal,
        read_only=read_only,
        instance=instance,
        method=method,
        arguments_type=arguments.type,
        arguments_proof=arguments.proof,
        pass_arguments=arguments.pass_on,
        decode_arguments=arguments.decode,
        unpack_arguments=msgspec.structs.astuple,
        encode_result=result_encoder(f"{instance._name}.{name}", returned),
        result_proof=proof(result, msgspec.json.encode, bool(returned.check)),
        is_result_constrained=returned.is_constrained,
        decode_result=decode_result,
        arguments_shape=arguments_shape(arguments.type),
    )
    doc = inspect.getdoc(method) or ""
    return Function(
        name,
        doc,
        arguments.type,
        result,
        arguments.encode,
        decode_result,
        native,
        read_only,
        arguments.has_validators,
    )


def declare_arguments(
    where: str, label: str, method: Callable[..., Any], hints: dict[str, Any]
) -> Arguments:
    """`where` names the function for its author, and `label` for its callers."""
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
    arguments = msgspec.defstruct(label, parameters, forbid_unknown_fields=True)

    def encode_arguments(*args: Any, **kwargs: Any) -> bytes:
        try:
            return to_json(arguments(*args, **kwargs), as_arguments)
        except TypeError as error:
            raise TypeError(f"{where}: {error}") from None

    for cls in (class_of(it) for it in all_parts(arguments) if isinstance(it, kinds.EnumType)):
        if issubclass(cls, enum.Flag) and not isinstance(cls._value2member_map_, _KnownFlags):
            cls._value2member_map_ = _KnownFlags(cls)
    decode = careful_decoder(arguments)
    checks = {name: it.check for name, it in types.items() if it.check}
    check = members_check(checks)
    # `careful_decoder` may refuse a dict for its keys.
    has_dict = any(isinstance(it, kinds.DictType) for it in all_parts(arguments))
    arguments_proof = proof(arguments, msgspec.json.encode, bool(checks) or has_dict)

    def pass_arguments(*args: Any, **kwargs: Any) -> bytes:
        try:
            given = arguments(*args, **kwargs)
        except TypeError as error:
            raise TypeError(f"{where}: {error}") from None
        if proved := arguments_proof.encode(given):
            return proved
        json = encode_arguments(*msgspec.structs.astuple(given))
        try:
            loss = find_loss(given, read := decode(json))
            if checks:
                check(read)
        except Exception as error:
            loss = str(error) or repr(error)
        if loss:
            message = f"wrong arguments for {label}: {loss}"
            raise abort("unreadable_arguments", message)
        return json

    return Arguments(
        arguments,
        encode_arguments,
        pass_arguments,
        arguments_proof,
        (lambda json: check(decode(json))) if checks else decode,
        any(it.runs_own_code for it in types.values()),
    )


def result_encoder(function: str, declared: Declared) -> Callable[[Any], bytes]:
    result, decode, check = declared.hint, declared.decode, declared.check
    is_plain = not check and result in (Any, int, str, bool, NoneType)

    def encode(value: Any) -> bytes:
        json = to_json(value).rstrip()
        if is_plain and (result is Any or type(value) is result):
            return json
        try:
            loss = find_loss(value, read := check_part(decode, json))
            if check and (checked := check_part(check, read)) is not read:
                json = to_json(checked)
        except Invalid as error:
            message = f"{function} did not return what it declares: {error}"
            raise abort("unreadable_result", message) from None
        # See `ONLY_FOR_CLIENTS` in the engine.
        return json + b" " if loss else json

    return encode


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
    if not is_mutable(default) and not _pydantic.owns(type(default)):
        return default
    if type(default) in (list, dict, set, bytearray) and not default:
        # msgspec copies these itself, and shows them in the OpenAPI document.
        return default
    return msgspec.field(default_factory=functools.partial(copy.deepcopy, copy.deepcopy(default)))
