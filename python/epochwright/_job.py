"""Jobs: one call on each of many entities. `docs/guide/jobs.md` describes them."""

import typing
from collections.abc import Callable
from typing import Any

from . import _native
from ._action import _continuation
from ._declaration import declare
from ._entity import Entity, Value


class JobResult(Value):
    """What a job's continuation gets."""

    id: str
    #: How many of its calls committed.
    committed: int
    #: How many aborted. The topic `failed_timers` has each, with its error.
    aborted: int
    #: It was cancelled, so some entities may not have been called.
    cancelled: bool


class Job:
    """What `Entity.for_each` returns. It has one type's functions, and each starts the job."""

    __slots__ = ("_entity", "_name", "_per_second", "_source", "_then")

    def __init__(
        self, own: Entity, entities: Any, of: Any, then: Any, name: str | None, rate: int | None
    ) -> None:
        if not hasattr(entities, "_job_source"):
            raise TypeError(
                "`for_each` takes a sorted map or a range, as in `for_each(self.orders, Order)`, "
                f"and not a `{type(entities).__name__}`"
            )
        self._source: _native.JobSource
        self._source, entity = entities._job_source(of)
        if not (isinstance(entity, type) and issubclass(entity, Entity)):
            raise TypeError("say whose keys the map has, as in `for_each(self.orders, Order)`")
        # This raises unless the type is part of the application.
        entity("any")
        self._entity, self._then, self._name = entity, _continuation(own, then), name
        self._per_second = rate

    def __getattr__(self, name: str) -> Callable[..., None]:
        function = declare(typing.cast(Any, self._entity)).get(name)
        if function is None:
            raise AttributeError(f"{self._entity.__name__} has no function `{name}`")
        native, start = function.native, self._source.start
        return lambda *args, **kwargs: start(
            native, args, kwargs, self._then, self._name, self._per_second
        )


Entity._job = Job
