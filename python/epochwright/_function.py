"""One function of an entity type: how its arguments and its result are encoded and checked."""

import contextlib
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from types import MethodType, NoneType
from typing import Any

import msgspec

from . import _native
from ._arguments import Arguments
from ._constraints import Invalid, check_part
from ._declared import Declared
from ._entity import Entity
from ._hashing import check_sets
from ._json import Changed, to_json
from ._members import abort, function_hints, is_marked, place
from ._passed import Receiver, Untyped
from ._priority import Priority
from ._proof import proof
from ._public import Mark
from ._shape import arguments_shape
from ._sharing import check_records
from ._stored import ERRORS, check_same

_SINGLE = (int, str, bool, NoneType)


@dataclass(frozen=True)
class Function:
    name: str
    doc: str
    arguments_type: type[msgspec.Struct]
    result_type: Any
    arguments: Arguments
    decode_result: Callable[[bytes], Any]
    native: _native.Function
    read_only: bool
    #: Whether its arguments have annotations or models whose checks may take any time.
    has_validators: bool


def declare_function(
    instance: Entity,
    owner: type,
    name: str,
    written: Callable[..., Any],
    is_internal: bool,
    marks: list[Mark | Priority],
) -> Function:
    """`owner` is the class that it is written in."""
    method = MethodType(written, instance)
    where = f"{type(instance).__name__}.{name}"
    if inspect.iscoroutinefunction(method):
        raise TypeError(f"{where}: remove `async`; a call to an entity returns its result directly")
    if inspect.isgeneratorfunction(method) or inspect.isasyncgenfunction(method):
        raise TypeError(f"{where} cannot yield; return a list")

    hints = function_hints(type(instance), owner, name, written)
    arguments = Arguments(where, f"{instance._name}.{name}", method, hints)
    returned = Declared(place(where, "return"), hints.get("return", Any))
    result, decode_result = returned.hint, returned.decode
    given = arguments.type
    check_sets(where, tuple[given, result])  # type: ignore[valid-type]
    check_records(where, tuple[given, result])  # type: ignore[valid-type]
    read_only = is_marked(name, written, "_read_only")
    priorities = [it.name for it in marks if isinstance(it, Priority)] or ["normal"]
    if len(priorities) > 1:
        raise TypeError(f"{where} has more than one `@priority`")
    native = _native.Function(
        entity=instance._name,
        name=name,
        internal=is_internal,
        read_only=read_only,
        allowed=msgspec.json.encode([it.for_runtime() for it in marks if isinstance(it, Mark)]),
        priority=msgspec.json.encode(priorities[0]),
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
        arguments_shape=arguments_shape(arguments.type, arguments.hints),
    )
    doc = inspect.getdoc(method) or ""
    return Function(
        name,
        doc,
        arguments.type,
        result,
        arguments,
        decode_result,
        native,
        read_only,
        arguments.has_validators,
    )


def result_encoder(
    function: str, declared: Declared, is_of_an_action: bool = False
) -> Callable[[Any], bytes]:
    result, check = declared.hint, declared.check
    is_plain = not check and result in (Any, *_SINGLE)
    receiver = Receiver(result, declared.decode)

    def encode(value: Any) -> bytes:
        try:
            json = to_json(value).rstrip()
            if is_plain and type(value) in (_SINGLE if result is Any else (result,)):
                return json
            if is_plain and result is Any:
                return json if is_of_an_action else json + mark_untyped(value, json)
            pairs = [(value, read := receiver.read(json))]
            if check and (checked := check_part(check, read)) is not read:
                pairs.append((checked, receiver.read(json := to_json(checked))))
            return json + max(mark(*pair) for pair in pairs)
        except (Changed, Invalid) as error:
            message = f"{function} did not return what it declares: {error}"
            raise abort("unreadable_result", message) from None

    def mark(value: Any, read: Any) -> bytes:
        """See `ONLY_FOR_CLIENTS` in the engine."""
        try:
            (receiver.check if is_of_an_action else receiver.check_exactly)(value, read)
        except Changed as change:
            receiver.check(value, read, takes_json=True)
            # An action has had its effect, so plain JSON serves its continuation better than none.
            return b"" if is_of_an_action and isinstance(change, Untyped) else b" "
        return b""

    def mark_untyped(value: Any, json: bytes) -> bytes:
        with contextlib.suppress(*ERRORS):
            check_same(value, declared.decode(json))
            return b""
        return b" "

    return encode
