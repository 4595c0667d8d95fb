"""Feeds that outlast a cancelled wait. Python would finish a bare generator, and its next reader would see no error."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from functools import wraps
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Feed(AsyncGenerator[T, None]):
    """Takes each step of a generator in a task, which the next wait takes over if this one is cancelled."""

    def __init__(self, source: AsyncGenerator[T, None], delivering: Callable[[], None] = lambda: None) -> None:
        self._source = source
        self._delivering = delivering
        self._step: asyncio.Future[T] | None = None
        self._waiting = False

    async def asend(self, _: None) -> T:
        if self._waiting:
            raise RuntimeError("another task is already waiting for this feed")
        if not self._step:
            self._step = asyncio.ensure_future(anext(self._source))
            self._step.add_done_callback(lambda step: step.cancelled() or step.exception())  # nobody may come for it
        step, self._waiting = self._step, True
        try:
            await asyncio.wait([step])
        finally:
            self._waiting = False
        self._step = None
        message = step.result()
        self._delivering()
        return message

    async def athrow(self, *error: Any) -> T:
        step, self._step = self._step, None
        if step:
            step.cancel()
            await asyncio.wait([step])
        await self._source.aclose()
        raise error[0]

    def __del__(self) -> None:
        if self._step and not self._step.get_loop().is_closed():
            self._step.get_loop().call_soon_threadsafe(self._step.cancel)


def lasting(start: Callable[P, AsyncGenerator[T, None]]) -> Callable[P, AsyncGenerator[T, None]]:
    @wraps(start)
    def follow(*args: P.args, **kwargs: P.kwargs) -> AsyncGenerator[T, None]:
        return Feed(start(*args, **kwargs))

    return follow
