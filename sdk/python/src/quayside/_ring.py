"""How a client chooses among the nodes of a role, and how long it waits between them."""

import asyncio
import random
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from time import monotonic
from typing import Literal, TypeVar

from ._history import History
from ._node import Link, Node
from .errors import DeadlineError, DroppedError, InputError, NodeError, OtherChainError, RefusalError
from .v1.sequencer_pb2 import Refusal

_MAX_OPEN_CALLS = 128  # each has a connection, so further ones wait
_LONGEST_ADVICE_S = 10  # one node must not silence a client for good
_UNANSWERED_S = 0.25  # callers that give up on a node leave it, once they have waited this long in all
_STALE_FEED_S = 3  # how long a feed stays with a stale node that still has news for it

Health = Literal["current", "moving", "stuck"]
"""What a feed's message shows of its node: it is current, or stale with news, or stale with none."""
T = TypeVar("T")


class TooOldError(NodeError):
    """An earlier release passes over the fields that it does not know, and answers another question."""

    def __init__(self) -> None:
        super().__init__("a verifier is too old for this read, and needs an upgrade", "unimplemented")


def deadline_of(timeout: float | None, default: float) -> float:
    seconds = default if timeout is None else timeout
    if not isinstance(seconds, int | float) or not seconds >= 0:
        raise InputError(f"timeout must be a number of seconds, not {seconds!r}")
    return monotonic() + seconds


def left(deadline: float) -> float:
    return max(deadline - monotonic(), 0)


def shuffled(urls: Sequence[str]) -> list[str]:
    return random.sample(urls, len(urls))


def backoff(failures: int) -> float:
    return min(0.02 * 2.0 ** min(failures, 5), 0.5) * random.uniform(0.5, 1)


def advised_wait(error: Exception) -> float:
    """The wait that a node asked for and a little more, so that clients do not return together."""
    advice = min(max(error.retry_after, 0), _LONGEST_ADVICE_S) if isinstance(error, NodeError) else 0
    return advice + min(advice, 1) * random.random()


def is_final(error: object) -> bool:
    """Whether every other node would give this error too."""
    return isinstance(error, NodeError) and error.code in ("invalid_argument", "not_found", "failed_precondition")


def _is_crowded(error: Exception) -> bool:
    """Whether every sequencer would refuse alike, so that moving to another only costs it a connection."""
    return isinstance(error, RefusalError) and error.refusal.code == Refusal.PAUSED


@dataclass
class _Failures:
    """Those of one call or feed, since it last made progress."""

    count: int = 0
    last: str = ""
    cannot_know: dict[Node, Exception] = field(default_factory=dict)


class Ring:
    """The nodes of one role. Callers stay with one until it fails them, and `turn` then rises."""

    def __init__(self, role: str, urls: Sequence[str], link: Link, history: History) -> None:
        self.turn = 0
        self.size = len(urls)
        self.link = link
        self.history = history
        self._role = role
        self._unanswered = 0.0
        self._nodes = [Node(link, history, url, f"{role.title()}Service") for url in urls]
        self._room = asyncio.Semaphore(_MAX_OPEN_CALLS)

    def node(self, turn: int) -> Node:
        if not self._nodes:
            raise InputError(f"the network lists no {self._role}")
        return self._nodes[turn % self.size]

    def witnesses(self) -> list[Node]:
        """The same nodes, whose answers tell this ring's history nothing."""
        return [Node(self.link, History(), node.url, f"{self._role.title()}Service") for node in self._nodes]

    def leave(self, turn: int) -> None:
        self.turn = max(self.turn, turn + 1)

    async def call(self, deadline: float, ask: Callable[[Node, int], Awaitable[T]]) -> T:
        """Asks nodes in turn until one gives an answer, or an error that another would give too."""
        failures = _Failures()
        # Other calls move the shared turn. Following it could bring this one back to a node before it has tried all.
        turn = None
        try:
            async with asyncio.timeout(left(deadline)):
                while True:
                    async with self._room:
                        turn = self.turn if turn is None else turn
                        try:
                            return await self._attempt(turn, ask)
                        except (NodeError, OtherChainError) as error:
                            failure = error
                    await self._move_on(turn, failure, failures)
                    turn = self.turn if _is_crowded(failure) else turn + 1
        except TimeoutError:
            raise DeadlineError(f"no {self._role} answered in time{failures.last}") from None

    async def _attempt(self, turn: int, ask: Callable[[Node, int], Awaitable[T]]) -> T:
        began = monotonic()
        try:
            answer = await ask(self.node(turn), turn)
        except asyncio.CancelledError:
            self._unanswered += 0 if turn < self.turn else monotonic() - began
            if self._unanswered >= _UNANSWERED_S:
                self._unanswered = 0
                self.leave(turn)
            raise
        self._unanswered = 0
        return answer

    async def follow(
        self, start: Callable[[Node], AsyncGenerator[T, None]], health_of: Callable[[T], Health] = lambda _: "current"
    ) -> AsyncGenerator[T, None]:
        """Yields a stream's messages, and starts it on the next node when it ends, falls silent or is stale."""
        failures = _Failures()
        while True:
            turn, current = self.turn, monotonic()
            try:
                async with aclosing(start(self.node(turn))) as messages:
                    message = await self._attempt(turn, lambda *_: anext(messages, None))
                    while message is not None:
                        health = health_of(message)
                        yield message
                        failures = failures if health == "stuck" else _Failures()
                        current = monotonic() if health == "current" else current
                        if self.size > 1 and (health == "stuck" or monotonic() - current > _STALE_FEED_S):
                            raise NodeError("its feed is stale")
                        message = await anext(messages, None)
            except (NodeError, OtherChainError) as error:
                await self._move_on(turn, error, failures)

    async def _move_on(self, turn: int, error: Exception, failures: _Failures) -> None:
        if is_final(error):
            raise error
        node = self.node(turn)
        failures.cannot_know.pop(node, None)
        if isinstance(error, DroppedError | OtherChainError | TooOldError):
            failures.cannot_know[node] = error
        if len(failures.cannot_know) == self.size:
            raise next((told for told in failures.cannot_know.values() if isinstance(told, DroppedError)), error)
        if not _is_crowded(error):
            self.leave(turn)
        failures.last = f"; the last was {node.url}: {error}"
        await self.link.sleep(max(backoff(failures.count), advised_wait(error)))
        failures.count += 1
