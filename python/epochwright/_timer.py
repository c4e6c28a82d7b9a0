"""What `Entity.after` and `Entity.at` return."""

from collections.abc import Callable
from typing import Any


class Timer:
    """Has the functions of one entity, and each schedules its call instead of making it."""

    # Mangled, so that they hide none of the entity's functions.
    __slots__ = ("__name", "__target", "__time")

    def __init__(self, time: int, name: str | None, target: Any) -> None:
        if not hasattr(type(target), "_functions"):
            raise TypeError(f"`on` takes a reference, such as Wallet(key), and not {target!r}")
        self.__time = min(max(time, 0), 2**64 - 1)
        self.__name = name
        self.__target = target

    def __getattr__(self, function_name: str) -> Callable[..., None]:
        target = self.__target
        function = type(target)._functions.get(function_name)
        if function is None:
            raise AttributeError(f"{type(target).__name__} has no function `{function_name}`")

        def schedule(*args: Any, **kwargs: Any) -> None:
            arguments = function.pass_arguments(*args, **kwargs)
            function.native.schedule(self.__name, self.__time, target.key, arguments)

        return schedule
