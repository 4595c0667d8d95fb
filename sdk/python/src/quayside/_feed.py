"""Feeds that outlast a cancelled wait. Python would finish a bare generator, and its next reader would see no error."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Feed(AsyncGenerator[T, None]):
    """Takes each step of a generator in a task, which the next wait takes over if this one is cancelled."""

    def __init__(
        self,
        source: AsyncGenerator[T, None],
        beginning: Callable[[], None],
        delivering: Callable[[], None] = lambda: None,
    ) -> None:
        self._source = source
        self._beginning: Callable[[], None] | None = beginning
        self._delivering = delivering
        self._step: asyncio.Future[T] | None = None
        self._waiting = False

    async def asend(self, _: None) -> T:
        return self.deliver(await self.advance())

    async def advance(self) -> asyncio.Future[T]:
        """Returns the next step once it has ended. Until it is delivered, no reader is known to have it."""
        if self._waiting:
            raise RuntimeError("another task is already waiting for this feed")
        if self._beginning:  # a close ends a running feed, but one that comes too late is a mistake
            self._beginning()
            self._beginning = None
        if not self._step:
            self._step = asyncio.ensure_future(anext(self._source))
            self._step.add_done_callback(lambda step: step.cancelled() or step.exception())  # nobody may come for it
        step, self._waiting = self._step, True
        try:
            await asyncio.wait([step])
        finally:
            self._waiting = False
        self._step = None
        return step

    def deliver(self, step: asyncio.Future[T]) -> T:
        """Is called on the reader's own thread."""
        if not isinstance(step.exception(), StopAsyncIteration):
            self._delivering()
        return step.result()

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


class _Client(Protocol):
    def _check_open(self) -> None: ...


C = TypeVar("C", bound=_Client)


def lasting(
    start: Callable[Concatenate[C, P], AsyncGenerator[T, None]],
) -> Callable[Concatenate[C, P], AsyncGenerator[T, None]]:
    @wraps(start)
    def follow(client: C, /, *args: P.args, **kwargs: P.kwargs) -> AsyncGenerator[T, None]:
        return Feed(start(client, *args, **kwargs), client._check_open)

    return follow
