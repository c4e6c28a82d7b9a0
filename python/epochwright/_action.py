"""Actions: functions that may do IO, and that a transaction starts. See `docs/guide/actions.md`."""

import asyncio
import contextlib
import functools
import inspect
import sys
import threading
import traceback
import typing
from collections.abc import Callable, Coroutine, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import MethodType
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar, overload

import msgspec

from . import _native, _pydantic
from ._arguments import Arguments
from ._declaration import declare
from ._declared import Declared
from ._entity import Entity, Value
from ._function import Function, result_encoder
from ._members import abort, place
from ._outline import needs_tags
from ._shape import arguments_shape

P = ParamSpec("P")
R = TypeVar("R")
#: The kind of an attempt's ending, a code, and either a message or the result.
Ending = tuple[str, str, str]
TIMED_OUT: Ending = ("timeout", "", "")

#: Every action of this process.
declared_actions: list["Action[Any, Any]"] = []


class Attempt(Value):
    """One try of an action."""

    #: A UUID that is the same in every attempt. Give it to the provider as the idempotency key.
    id: str
    #: From 1.
    number: int


class Failure(Value):
    """Why an action has no result."""

    id: str
    #: If true, no attempt has had any effect. Otherwise that is unknown.
    refused: bool
    #: From the last attempt: its refusal's code, or `try_later`, `error`, `timeout` or the like.
    code: str
    message: str


class Refused(Exception):
    """The attempt had no effect, and no other would have one. It is not tried again."""

    def __init__(self, code: str, message: str = "") -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message


class TryLater(Exception):
    """The attempt surely had no effect, and is tried again."""


class Start(Generic[R]):
    """An action with its arguments. Nothing happens until it is passed to `self.start`."""

    __slots__ = ("_action", "_arguments")

    def __init__(self, action: "Action[Any, R]", arguments: bytes) -> None:
        self._action, self._arguments = action, arguments

    def _start(self, entity: Entity, continuations: Iterable[Any]) -> str:
        then, _, undo = functions = [_function_of(entity, it) for it in continuations]
        for function in filter(None, (then, undo)):
            if function.native in self._action.unclear:
                problem = f"`{function.name}` takes a wider union; give its models `Literal` tags"
                raise abort("bad_continuation", problem)
        natives = [it.native if it else None for it in functions]
        return self._action.native.start(self._arguments, natives)


def _continuation(entity: Entity, method: Any) -> _native.Function | None:
    function = _function_of(entity, method)
    return function.native if function else None


def _function_of(entity: Entity, method: Any) -> Function | None:
    if method is None:
        return None
    if getattr(method, "__self__", None) is entity:
        for name, function in declare(typing.cast(Any, type(entity))).items():
            if getattr(type(entity), name, None) is method.__func__:
                return function
    name = getattr(method, "__name__", type(method).__name__)
    raise TypeError(
        f"`{name}` cannot be a continuation; name one of this entity's functions, as in "
        "`then=self.settle`. Mark it `@internal`, and do not start its name with `_`"
    )


class Action(Generic[P, R]):
    """Calling one only describes the call. `function` is the one that was written."""

    __name__: str
    __qualname__: str

    def __init__(self, function: Callable[..., Any], policy: tuple[int, int, timedelta, timedelta]):
        functools.update_wrapper(self, function)
        self.function, self._policy = function, policy
        #: The functions that could read its result as another class.
        self.unclear: set[_native.Function] = set()
        declared_actions.append(self)

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> Start[R]:
        return Start(self, self._arguments.pass_on(*args, **kwargs))

    def __reduce__(self) -> str:
        return self.__qualname__

    # These are worked out when the application is made, so hints may name what is defined later.
    @functools.cached_property
    def _hints(self) -> dict[str, Any]:
        return typing.get_type_hints(self.function, include_extras=True)

    @functools.cached_property
    def _arguments(self) -> Arguments:
        name, first = self.__name__, next(iter(inspect.signature(self.function).parameters), None)
        if first is None or self._hints.get(first, Attempt) is not Attempt:
            raise TypeError(f"{name}: an action's first parameter is an `Attempt`")
        return Arguments(name, name, MethodType(self.function, self), self._hints)

    @functools.cached_property
    def result(self) -> Declared:
        return Declared(place(self.__name__, "return"), self._hints.get("return", Any))

    @functools.cached_property
    def native(self) -> _native.Action:
        shape = arguments_shape(self._arguments.type, self._arguments.hints)
        decode = self._arguments.decode
        return _native.Action(self.__name__, self._policy, shape, decode, self._begin)

    @functools.cached_property
    def _encode_result(self) -> Callable[[Any], bytes]:
        return result_encoder(self.__name__, self.result, is_of_an_action=True)

    @functools.cached_property
    def _threads(self) -> ThreadPoolExecutor:
        return ThreadPoolExecutor(self._policy[1], self.__name__)

    def takers(self, functions: Sequence[Function]) -> dict[int, str | None]:
        """Those that can be its continuations. Their types may be wider than its result's."""
        found = takers(functions, self.result.hint)
        for function in (functions[index] for index in found):
            for it in msgspec.structs.fields(function.arguments_type):
                if needs_tags(self.result.hint, it.type):
                    self.unclear.add(function.native)
        return found

    def returned(self, result: Any) -> Ending:
        json = self._encode_result(result)
        if json.endswith(b" "):
            return "unknown", "unreadable_result", "it would be read as another value"
        return "done", "", json.decode()

    async def attempt(self, attempt: Attempt, json: str) -> Ending:
        try:
            arguments = msgspec.structs.astuple(self._arguments.decode(json.encode()))
            if inspect.iscoroutinefunction(self.function):
                return self.returned(await self.function(attempt, *arguments))
            running = self._threads.submit(self.function, attempt, *arguments)
            # The loop's own futures cannot hold every exception, such as `StopIteration`.
            ended, loop = asyncio.Event(), asyncio.get_running_loop()
            running.add_done_callback(lambda _: loop.call_soon_threadsafe(ended.set))
            # A thread cannot be cancelled, and the attempt has not ended until it has.
            while not ended.is_set():
                with contextlib.suppress(asyncio.CancelledError):
                    await ended.wait()
            result = running.result()
            return self.returned(await result if inspect.isawaitable(result) else result)
        except BaseException as error:
            return raised(error, self.__name__)

    def _begin(
        self, id: str, number: int, json: str, report: Callable[[Ending], None]
    ) -> Callable[[], Any]:
        loop, tasks = _loop(), list[asyncio.Task[Ending]]()

        def begin() -> None:
            tasks.append(loop.create_task(self.attempt(Attempt(id, number), json)))
            tasks[0].add_done_callback(
                lambda it: report(TIMED_OUT if it.cancelled() else it.result())
            )

        loop.call_soon_threadsafe(begin)
        return lambda: loop.call_soon_threadsafe(lambda: tasks[0].cancel())


def raised(error: BaseException, function: str = "") -> Ending:
    def text(part: object) -> str:
        try:
            return str(part).encode(errors="replace").decode()
        except Exception:
            return "(it cannot be printed)"

    match error:
        case Refused():
            return "refused", text(error.code), text(error.message)
        case TryLater():
            return "try_later", "", text(error)
        case asyncio.CancelledError():
            return TIMED_OUT
    frames = traceback.extract_tb(error.__traceback__)
    where = [f" (line {it.lineno} of {it.name})" for it in frames if it.name == function]
    return "unknown", "error", f"{type(error).__name__}: {text(error)}{''.join(where[:1])}"


_loops: list[asyncio.AbstractEventLoop] = []
_loop_lock = threading.Lock()


def _loop() -> asyncio.AbstractEventLoop:
    """All of a runner's async actions share one, and so can share a client's connections."""
    with _loop_lock:
        if not _loops:
            _loops.append(asyncio.new_event_loop())
            threading.Thread(target=_keep_running, name="actions", daemon=True).start()
        return _loops[0]


def _keep_running() -> None:
    """A loop stops when any task exits, which must end no other action's attempt."""
    while True:
        with contextlib.suppress(SystemExit, KeyboardInterrupt):
            _loops[0].run_forever()


def after_a_turn(report: Callable[[Ending], None]) -> None:
    """A runner claims more only once the loop has got to all that it was given before."""
    _loop().call_soon_threadsafe(report, TIMED_OUT)


class _Decorator(Protocol):
    @overload
    def __call__(
        self, function: Callable[Concatenate[Attempt, P], Coroutine[Any, Any, R]], /
    ) -> Action[P, R]: ...
    @overload
    def __call__(self, function: Callable[Concatenate[Attempt, P], R], /) -> Action[P, R]: ...


@overload
def action(
    function: Callable[Concatenate[Attempt, P], Coroutine[Any, Any, R]], /
) -> Action[P, R]: ...
@overload
def action(function: Callable[Concatenate[Attempt, P], R], /) -> Action[P, R]: ...
@overload
def action(
    *,
    attempts: int = ...,
    concurrency: int = ...,
    timeout: timedelta = ...,
    backoff: timedelta = ...,
) -> _Decorator: ...
def action(
    function: Any = None,
    /,
    *,
    attempts: int = 10,
    concurrency: int = 100,
    timeout: timedelta = timedelta(seconds=30),
    backoff: timedelta = timedelta(seconds=1),
) -> Any:
    """Makes a function an action, which may do IO. It takes an `Attempt`, and then its arguments.

    An `async def` runs on the runner's event loop, and a plain `def` on a thread of its own.
    `concurrency` holds for the whole cluster, `timeout` is for one attempt, and `backoff` doubles.
    """
    if not all(isinstance(it, timedelta) for it in (timeout, backoff)):
        raise TypeError("an action's `timeout` and `backoff` are each a `timedelta`")
    policy = (
        max(attempts, 0),
        max(concurrency, 0),
        *(max(it, timedelta()) for it in (timeout, backoff)),
    )
    decorate = functools.partial(Action[Any, Any], policy=typing.cast(Any, policy))
    return decorate if function is None else decorate(function)


def actions_beside(entities: Iterable[type[Entity]]) -> list[Action[Any, Any]]:
    """Those of the types' packages, and those that their modules import."""
    modules = {it.__module__ for it in entities}
    packages = {it.partition(".")[0] for it in modules}
    imported = {
        id(it) for name in modules for it in getattr(sys.modules.get(name), "__dict__", {}).values()
    }

    def is_own(action: Action[Any, Any]) -> bool:
        return action.__module__.partition(".")[0] in packages and "<" not in action.__qualname__

    return [it for it in declared_actions if id(it) in imported or is_own(it)]


def takers(functions: Iterable[Function], given: Any) -> dict[int, str | None]:
    """By ID, the functions that can take a value of this type, each with its parameter for that."""
    found: dict[int, str | None] = {}
    for index, function in enumerate(functions):
        match msgspec.structs.fields(function.arguments_type):
            case ():
                found[index] = None
            case (only,) if Any in (only.type, given) or _members(given) <= _members(only.type):
                found[index] = only.name
    return found


def _members(hint: Any) -> set[str]:
    """The alternatives of a union, without their constraints."""
    hint = _pydantic.written_hint(hint)
    if typing.get_origin(hint) is typing.Annotated:
        return _members(typing.get_args(hint)[0])
    if typing.get_origin(hint) in (typing.Union, type(int | str)):
        return {it for part in typing.get_args(hint) for it in _members(part)}
    return {repr(type(None) if hint is None else hint)}
