"""The classes and decorators that an application is written with."""

import builtins
import gc
import inspect
import random
import re
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any, ClassVar, Self, TypeVar, dataclass_transform, overload

import msgspec

from . import _native
from ._hashing import hash_value
from ._index import Index, Query
from ._json import to_json
from ._public import Caller, class_body
from ._reference import Reference
from ._schema import FieldOptions, names

if TYPE_CHECKING:
    from ._action import Failure, Start
    from ._job import JobResult
    from ._sorted_map import Range, SortedMap

T = TypeVar("T")
R = TypeVar("R")
E = TypeVar("E", bound="Entity")
F = TypeVar("F", bound=Callable[..., Any])

#: The attribute of a class that lists the methods which `@internal` was put on.
INTERNAL_NAMES = "__internal_names__"
START_OF_TIME = datetime(1970, 1, 1, tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
_blank = object.__new__


class Abort(BaseException):
    """Undoes the whole transaction. The client gets `code`, for programs, and `message`.

    It is not an `Exception`, so `except Exception` lets it pass. Once it is raised, the
    transaction aborts even if it is caught.
    """

    def __new__(cls, *args: Any, **kwargs: Any) -> Self:
        _native.note_abort(made := super().__new__(cls, *args))
        return made

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        _note_instances(cls)

    def __init__(self, code: str, message: str = "") -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message


def _note_instances(kind: Any) -> bool:
    """The `__new__` of another base, such as `Exception`, does not call that of `Abort`. Returns
    whether instances have gone unnoted so far."""
    if not (issubclass(type(kind), type) and issubclass(kind, Abort)):
        return False
    make = kind.__new__

    def make_and_note(cls: type, /, *args: Any, **kwargs: Any) -> Any:
        _native.note_abort(made := make(cls, *args, **kwargs))
        return made

    if make is Abort.__new__ or getattr(make, "__code__", None) is make_and_note.__code__:
        return False
    type.__setattr__(kind, "__new__", staticmethod(make_and_note))
    return True


def _note_hidden_aborts() -> list[str]:
    """Returns the names of the classes that it has found."""
    kinds = Abort.__subclasses__()
    for kind in kinds:
        kinds += type.__subclasses__(kind)
    return [it.__name__ for it in kinds if it.__new__ is not Abort.__new__ and _note_instances(it)]


def find_hidden_aborts() -> None:
    """Another base's `__init_subclass__` may not call that of `Abort`."""
    if _note_hidden_aborts():
        # A module may have made one of them already, as a constant.
        for it in gc.get_objects():
            if issubclass(type(it), Abort):
                _native.note_abort(it)
    _native.watch_abort_classes(Abort.__subclasses__, _note_hidden_aborts)
    if type(build := builtins.__build_class__) is not _native.ClassBuilder:
        builtins.__build_class__ = _native.ClassBuilder(build, _note_instances)


@dataclass_transform(frozen_default=True, field_specifiers=(msgspec.field,))
class Value(msgspec.Struct, frozen=True):
    """An immutable record, for a field, an argument or a result."""

    __hash__ = hash_value


def internal(function: F) -> F:
    """Lets only other entities call this function, and no client. That holds for overrides too."""
    if isinstance(function, type):
        raise TypeError(
            f"put `@internal` on each function of {function.__name__}, not on the class"
        )
    function.__dict__["_internal"] = True
    # A decorator above this one may hide the function, so the class's body gets its name as well.
    if (body := class_body()) is not None:
        body.setdefault(INTERNAL_NAMES, []).append(getattr(function, "__name__", ""))
    return function


def read_only(function: F) -> F:
    """Says that neither this function nor any that it calls changes a field.

    Clients and the test kit then send it as a read, which is quicker and stores nothing. As part
    of an ordinary call, such a change aborts with `not_read_only`.
    """
    function.__dict__["_read_only"] = True
    return function


def gather(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    """Means `[function(item) for item in items]`, but the calls that it makes travel together.

    A thousand of them then take about as long as one.
    """
    results = []
    pending = False
    for item in items:
        try:
            results.append(function(item))
        except _native.Pending:
            pending = True
    if pending:
        raise _native.Pending
    return results


class _ReplayedRandom(random.Random):
    """Draws from the running transaction, and keeps nothing between draws."""

    def seed(self, *args: Any, **kwargs: Any) -> None:
        if _native.is_running():
            raise TypeError("self.random cannot be seeded; make a random.Random(seed) instead")

    def random(self) -> float:
        return (_native.random() >> 11) / (1 << 53)

    def getrandbits(self, k: int, /) -> int:
        bits = 0
        for _ in range(0, k, 64):
            bits = bits << 64 | _native.random()
        return bits & ((1 << k) - 1)

    def gauss(self, mu: float = 0.0, sigma: float = 1.0) -> float:
        # The inherited one saves half of each result for the next caller.
        return self.normalvariate(mu, sigma)


class _EntityType(type):
    def __new__(
        cls,
        class_name: str,
        bases: tuple[type, ...],
        members: dict[str, Any],
        /,
        name: str | None = None,
        stored_as: str | None = None,
        dropped: Iterable[str] = (),
        place_by_prefix: str | None = None,
    ) -> "_EntityType":
        snake_case = re.sub(r"(?<=[a-z0-9])(?=[A-Z])", "_", class_name).lower()
        # One object is `self` for every key and every run, so it must not be able to hold state.
        own = {"__slots__": (), "_name": name or snake_case, "_reference": _Undeclared}
        options = {key: it for key, it in members.items() if isinstance(it, FieldOptions)}
        own |= {key: it.default for key, it in options.items()}
        own |= {"_stored_as": stored_as, "_own_options": options, "_own_dropped": names(dropped)}
        own |= _implied_indexes(class_name, bases, members)
        if place_by_prefix is not None:
            if not isinstance(place_by_prefix, str) or len(place_by_prefix.encode()) != 1:
                raise TypeError(
                    f"{class_name}: `place_by_prefix` takes the one ASCII character that ends the "
                    'prefix, as in "-"'
                )
            own["_place_by_prefix"] = place_by_prefix
        made = super().__new__(cls, class_name, bases, members | own)
        if bases:
            written = members.keys() | members.get("__annotations__", {}).keys()
            for taken in sorted(written & inspect.get_annotations(Entity).keys()):
                raise TypeError(f"{class_name}.{taken}: every entity has this already; rename it")
        return made

    def __setattr__(cls, name: str, value: object) -> None:
        if _native.is_running():
            problem = (
                f"{cls.__name__}.{name} would outlive the call, even an aborted one; use a field"
            )
            _native.abort("not_deterministic", problem)
            raise Abort("not_deterministic", problem)
        super().__setattr__(name, value)


def _implied_indexes(
    class_name: str, bases: tuple[type, ...], members: dict[str, Any]
) -> dict[str, Index]:
    """A type's own copy of each index that it inherits, and an index for each unique field."""
    inherited = {name: inspect.getattr_static(it, name) for it in bases[::-1] for name in dir(it)}
    implied = {
        name: Index(*it._fields, unique=it._unique)
        for name, it in (inherited | members).items()
        if isinstance(it, Index)
    }
    for name in (n for n, it in members.items() if isinstance(it, FieldOptions) and it.unique):
        if f"by_{name}" in members:
            raise TypeError(f"{class_name}.{name} is unique, so `by_{name}` is its index already")
        implied[f"by_{name}"] = Index(name, unique=True)
    return implied


class _Undeclared:
    def __setattr__(self, name: str, value: object) -> None:
        raise RuntimeError(
            "this entity type is not part of a running application: give it to the Kit, or import "
            "it at the top of the app. Outside a function, use `client.entity(Type, key)`"
        )


class Entity(metaclass=_EntityType):
    """The base of every entity type.

    Annotated class attributes are its fields, and methods its functions, unless their names start
    with `_`. `Wallet(key)` is a reference to another entity, whose functions run as part of the
    same transaction.
    """

    _name: ClassVar[str]
    _stored_as: ClassVar[str | None]
    _place_by_prefix: ClassVar[str | None] = None
    _own_options: ClassVar[dict[str, FieldOptions]]
    _own_dropped: ClassVar[tuple[str, ...]]
    _field_schemas: ClassVar[list[dict[str, Any]]]
    _field_types: ClassVar[dict[str, str]]
    _index_types: ClassVar[list[dict[str, Any]]]
    _shapes: ClassVar[dict[int, Callable[[], str]]]
    _reference: ClassVar[type]
    if TYPE_CHECKING:
        # Its module sets this, since that one imports this one.
        _job: ClassVar[Any]
    # One object is `self` for every key, so a table would mix up the keys.
    __hash__ = None  # type: ignore[assignment]

    if TYPE_CHECKING:

        def __init__(self, key: str, /) -> None: ...

        def __init_subclass__(
            cls,
            name: str | None = None,
            stored_as: str | None = None,
            dropped: Iterable[str] = (),
            place_by_prefix: str | None = None,
        ) -> None: ...

    else:

        def __new__(cls, key, /):
            # An `__init__` in Python would double the cost of a reference.
            reference = _blank(cls._reference)
            reference.key = key
            return reference

    @property
    def key(self) -> str:
        """This entity's own key."""
        return _native.key()

    @property
    def random(self) -> random.Random:
        """Like the module `random`, but the same in a replay. Do not use it for secrets."""
        return _RANDOM

    @property
    def caller(self) -> Caller:
        """Who began this transaction. Every function that it calls sees the same."""
        return Caller(*_native.caller())

    def now(self) -> datetime:
        """The time in UTC. It is constant during a transaction, and is the same in a replay."""
        return START_OF_TIME + timedelta(microseconds=_native.now())

    def emit(self, topic: str, value: object) -> None:
        """Emits an event to a topic, as JSON. It is published if and only if the call commits.

        A bad name for a topic aborts the call with `bad_topic`, and a value over 512 KiB with
        `event_too_large`. `docs/guide/events.md` describes how events are read.
        """
        _native.emit(topic, to_json(value))

    def delete(self) -> None:
        """Deletes this entity. From here on its fields have their defaults, so read them first.

        Assigning a field makes it exist again. A type that has a function of its own with this
        name writes `Entity.delete(self)`.
        """
        _native.delete()

    @overload
    def after(self, delay: timedelta, name: str | None = None) -> Self: ...
    @overload
    def after(self, delay: timedelta, name: str | None = None, *, on: E) -> E: ...
    def after(self, delay: timedelta, name: str | None = None, *, on: Any = None) -> Any:
        """Schedules a call, as in `self.after(timedelta(minutes=10), name="lapse").lapse()`.

        It runs once, as a transaction of its own. It replaces this entity's timer of the same
        `name`, if there is one. With `on=Wallet(key)` it calls that entity instead of this one.
        """
        return _timer(self, _native.now() + delay // _MICROSECOND, name, on)

    @overload
    def at(self, time: datetime, name: str | None = None) -> Self: ...
    @overload
    def at(self, time: datetime, name: str | None = None, *, on: E) -> E: ...
    def at(self, time: datetime, name: str | None = None, *, on: Any = None) -> Any:
        """Like `after`, for a `time` that has a time zone. One that has passed runs soon."""
        if time.utcoffset() is None:
            raise Abort("bad_time", "a timer's time needs a time zone")
        return _timer(self, (time - START_OF_TIME) // _MICROSECOND, name, on)

    def cancel(self, name: str) -> None:
        """Cancels this entity's timer of that name, if it has one that has not run."""
        _native.cancel_timer(name)

    def start(
        self,
        action: "Start[R]",
        /,
        *,
        then: Callable[[R], object] | Callable[[], object] | None = None,
        failed: "Callable[[Failure], object] | Callable[[], object] | None" = None,
        undo: Callable[[R], object] | Callable[[], object] | None = None,
    ) -> str:
        """Starts an action, as in `self.start(charge(card), then=self.settle)`, and returns its ID.

        It runs if this call commits. Then one of this entity's functions runs, once: `then` with
        the result, or `failed` with a `Failure`. If `then` aborts, `undo` gets the result.
        A type that has its own `start` writes `Entity.start(self, ...)`.
        """
        if not hasattr(action, "_start"):
            raise TypeError("`start` takes a call of an `@action`, such as `charge(card, cents)`")
        return action._start(self, (then, failed, undo))

    @overload
    def for_each(
        self,
        entities: "SortedMap[Any, Any] | Range[Any, Any]",
        of: type[E],
        /,
        *,
        then: "Callable[[JobResult], object] | Callable[[], object] | None" = None,
        name: str | None = None,
        per_second: int | None = None,
    ) -> E: ...
    @overload
    def for_each(
        self,
        entities: Query,
        of: "type[Entity] | None" = None,
        /,
        *,
        then: "Callable[[JobResult], object] | Callable[[], object] | None" = None,
        name: str | None = None,
        per_second: int | None = None,
    ) -> Any: ...
    def for_each(
        self,
        entities: Any,
        of: Any = None,
        /,
        *,
        then: Any = None,
        name: str | None = None,
        per_second: int | None = None,
    ) -> Any:
        """Starts a job, as in `self.for_each(self.orders, Order, then=self.called_off).refund()`.

        If this call commits, the function runs once on each entity, as a transaction of its own.
        After the last, `then` gets a `JobResult`. `docs/guide/jobs.md` has the details.
        """
        return Entity._job(self, entities, of, then, name, per_second)

    def cancel_job(self, name: str) -> None:
        """Cancels this entity's unfinished jobs of that name, if it has any."""
        _native.cancel_job(name)


def _timer(owner: Entity, time: int, name: str | None, on: Any) -> Any:
    if on is None:
        reference: Any = type(owner)._reference
        return reference._timer(time, name, _native.key())
    if not isinstance(on, Reference):
        raise TypeError(f"`on` takes a reference, such as Wallet(key), and not {on!r}")
    return on._timer(time, name, on.key)


_RANDOM = _ReplayedRandom()
