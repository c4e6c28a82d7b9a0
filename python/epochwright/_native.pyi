from collections.abc import Callable
from datetime import timedelta
from os import PathLike
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")

class Pending(BaseException): ...
class Aborting(BaseException): ...

def is_running() -> bool: ...
def key() -> str: ...
def now() -> int: ...
def random() -> int: ...
def abort(code: str, message: str) -> None: ...
def call_with_full_limit(function: Callable[[T], R], argument: T) -> R: ...
def watch_recursion() -> type[RecursionError]: ...
def collides(members: list[Any], is_set: bool, max_steps: int) -> bool: ...
def json_entries(json: bytes) -> list[tuple[str, bytes]]: ...
def warn(text: str) -> None: ...
def set_class_attribute(owner: type, name: str, value: object) -> None: ...
def main(
    application: Application, command_line: list[str], interpreter: str, arguments: list[str]
) -> bool: ...

class AuditHook:
    def __init__(self, events: frozenset[str], handler: Callable[[str, Any], None]) -> None: ...
    def hear(self, event: str, arguments: tuple[Any, ...]) -> None: ...

class Field:
    ids: list[int]
    default: bytes
    def __init__(
        self,
        *,
        schema: bytes,
        default: bytes,
        encode: Callable[[Any], bytes],
        decode: Callable[[bytes], Any],
        watch: Callable[[Any], tuple[Any, list[None]]] | None,
        has_set: bool,
        converters: list[Callable[[bytes, bool], bytes]],
        check_parts: Callable[[bytes, Any], None],
    ) -> None: ...

class Function:
    def __init__(
        self,
        *,
        entity: str,
        name: str,
        internal: bool,
        instance: object,
        method: Callable[..., Any],
        decode_arguments: Callable[[bytes], Any],
        unpack_arguments: Callable[[Any], tuple[Any, ...]],
        encode_result: Callable[[Any], bytes],
        decode_result: Callable[[bytes], Any],
    ) -> None: ...
    def call(self, key: str, arguments: bytes, result_used: bool) -> Any: ...

class Application:
    def __init__(
        self,
        version: str,
        functions: list[Function],
        fields: dict[str, list[Field]],
        schema: bytes,
        description: bytes,
        explain: Callable[[BaseException], tuple[str, str, bool]],
        report: Callable[[str, BaseException], None],
    ) -> None: ...

class MemoryCluster:
    def __init__(self, application: Application, workers: int) -> None: ...
    def submit(
        self, entity: str, key: str, function: str, arguments: bytes
    ) -> int | tuple[str, str]: ...
    def finish(self, ticket: int) -> tuple[tuple[int, int], bytes | tuple[str, str]]: ...
    def advance(self, by: int) -> int: ...
    def digest(self) -> int: ...

class Connection:
    def __init__(
        self,
        gateways: list[str],
        token: str | None,
        ca: str | PathLike[str] | None,
        timeout: timedelta,
        id_lifetime: timedelta | None,
    ) -> None: ...
    def call(
        self,
        ticket: int,
        target: tuple[str, str, str],
        arguments: bytes,
        id: str | None,
        is_read: bool,
    ) -> None: ...
    def request(self, ticket: int, id: str) -> None: ...
    def status(self, ticket: int) -> None: ...
    def answers(self) -> list[tuple[int, bool, str]]: ...
    def close(self) -> None: ...
