"""What keeps reads in order, whichever verifier answers."""

from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from contextlib import aclosing, contextmanager, suppress
from itertools import count
from math import inf
from typing import Any

from ._catalog import Catalog
from ._floor import Floor
from ._node import Node
from ._numbers import whole
from ._parts import M
from ._ring import Health, Ring, TooOldError, deadline_of, is_final
from .errors import ClosedError, DroppedError, NodeError, OtherChainError, RestoredError
from .v1 import verifier_pb2 as v


class Verifiers:
    """The verifiers, and the newest position and catalog that the client knows of.

    Requests and answers share fields but no type, so they are `Any` in here.
    """

    def __init__(self, ring: Ring, chain: v.GetChainResponse, timeout: float) -> None:
        self.ring = ring
        self.chain = chain
        self.timeout = timeout
        self.block_s = chain.block_time_ms / 1000
        self.catalog = Catalog(chain)
        self._floor = Floor(ring.witnesses())

    @property
    def verified_height(self) -> int:
        return self._floor.verified_height

    @property
    def signing_id(self) -> str:
        return self.ring.history.id or self.chain.signing_id

    def deadline(self, timeout: float | None) -> float:
        return deadline_of(timeout, self.timeout)

    async def close(self) -> None:
        await self._floor.close()

    def saw(self, height: int, transactions: int = 0) -> None:
        self.ring.history.keep()
        self._floor.saw(height, transactions)

    def heard(self, height: int) -> None:
        """Takes a sequencer's or a relay's word. Reads do not wait for a block that proves not to exist."""
        self.ring.history.keep()
        self._floor.heard_height = max(self._floor.heard_height, height)

    def floor(self) -> v.Position:
        return self._floor.position()

    async def read(
        self,
        method: str,
        request: Any,
        kind: type[M],
        timeout: float | None,
        is_old: Callable[[M], bool] = lambda _: False,
    ) -> M:
        async def call(node: Node) -> M:
            answer = await node.call(method, request, kind)
            if is_old(answer):
                raise TooOldError
            return answer

        deadline = self.deadline(timeout)
        answer = await self._ask_from(self.floor(), request, deadline, call)
        told: Any = answer
        await self._keep_up(told.position.height, told.position.transactions, told.freshness, deadline)
        return answer

    async def _ask_from(
        self, floor: v.Position, request: Any, deadline: float, call: Callable[[Node], Awaitable[M]]
    ) -> M:
        """One verifier may have named a false position, so in every second round of tries the ledger decides."""

        def attempt(node: Node) -> Awaitable[M]:
            request.at_least.CopyFrom(hearsay if next(tries) // self.ring.size % 2 else floor)
            return call(node)

        hearsay, tries = self._floor.as_hearsay(floor), count()
        answer = await self.ask(deadline, attempt)
        told: Any = answer
        if next(tries) > self.ring.size:
            self._floor.forget(floor, told.position)
        return answer

    async def look_up(self, method: str, request: Any, kind: type[M], timeout: float | None) -> M:
        """Reads by a number, only in the history that the request names. A verifier before 0.4.0 does not check."""

        def check(now: str) -> None:
            named = request.signing_id.lower() or self.chain.chain_id
            if named != now:
                raise RestoredError(
                    now,
                    named,
                    "the ledger was restored, and an older number may be another's: look for yours in a statement. "
                    f"A number from since then needs the signing_id {now}",
                )

        try:
            found = await self.read(method, request, kind, timeout)
        except NodeError as error:
            if error.code in ("not_found", "failed_precondition"):
                check(error.signing_id or self.signing_id)  # a refusal moves no history
            raise
        check(self.signing_id)
        return found

    async def read_game(self, method: str, request: Any, kind: type[M], timeout: float | None) -> M:
        """These reads run ahead of replay. They have a floor of their own, so that the others need not wait for it."""
        floor, deadline = self._floor.position(self._floor.game_height), self.deadline(timeout)
        answer = await self._ask_from(floor, request, deadline, lambda node: node.call(method, request, kind))
        told: Any = answer
        self.ring.history.keep()
        self._floor.game_height = max(self._floor.game_height, told.position.height)
        return answer

    async def news(self, timeout: float | None) -> v.FindReferencesResponse:
        """The cheapest read, which gives a position and the edition of the rules."""
        return await self.read("FindReferences", v.FindReferencesRequest(), v.FindReferencesResponse, timeout)

    async def ask(self, deadline: float, call: Callable[[Node], Awaitable[M]]) -> M:
        """Looks for a current and whole answer. It settles for less, marked so, only after every node has had a try."""
        tries = 0
        lesser: list[M] = []
        dropped: Exception | None = None

        async def attempt(node: Node, _: int) -> M:
            nonlocal tries, dropped
            tries += 1
            last = tries >= self.ring.size
            try:
                answer = await call(node)
                if not any(_faults(answer)[1:]):
                    return answer
                lesser.append(answer)
            except (NodeError, OtherChainError) as error:
                dropped = error if isinstance(error, DroppedError) else dropped
                stale = isinstance(error, NodeError) and error.stale  # what it has not found may well exist
                if not stale and (is_final(error) or not (last and lesser)):
                    raise
                if last and not lesser:
                    raise dropped or error from None
            if not last:
                raise NodeError("it is out of date, or has only part of the answer")
            return min(lesser, key=_faults)

        return await self.ring.call(deadline, attempt)

    async def feed(
        self, method: str, request: Any, kind: type[M], start: int | None, signing_id: str, height: int = 0
    ) -> AsyncGenerator[M, None]:
        """Follows a feed of what is posted from node to node, until the client closes."""

        def resume(node: Node) -> AsyncGenerator[Any, None]:
            setattr(request, "from", reached)
            if hasattr(request, "height"):
                request.height = height
            return node.stream(method, request, kind)

        def health_of(message: Any) -> Health:
            if not message.freshness.stale or message.freshness.reader_behind:
                return "current"
            return "moving" if message.next > reached or message.height > height else "stuck"

        with suppress(ClosedError), self.naming_restores(request):
            # The start is fixed first, so that a node that fails before its first message leaves no gap.
            first = (await self.news(inf)).position.transactions if start is None else whole("start", start)
            reached = first
            request.signing_id = self.signing_id if start is None else signing_id or self.chain.chain_id
            async with aclosing(self.ring.follow(resume, health_of)) as messages:
                async for message in messages:
                    request.signing_id = message.signing_id = message.signing_id or request.signing_id
                    # The caller's own start may lie in the future, and must not hold up reads.
                    told = message.height, message.next if message.next > first else 0
                    reached = message.next = max(reached, message.next)
                    height = message.height = max(height, message.height)
                    await self._keep_up(*told, message.freshness, inf)
                    yield message

    @contextmanager
    def naming_restores(self, request: Any) -> Iterator[None]:
        """Raises `RestoredError` if a verifier refuses the request's place as one of another history."""
        try:
            yield
        except NodeError as error:
            if error.code == "failed_precondition" and request.signing_id != self.signing_id:
                raise RestoredError(self.signing_id, request.signing_id, str(error)) from None
            raise

    async def _keep_up(self, height: int, transactions: int, freshness: v.Freshness, deadline: float) -> None:
        async def fetch_catalog(node: Node, _: int) -> None:
            self.catalog.update(await node.call("GetChain", v.GetChainRequest(), v.GetChainResponse))
            if self.catalog.revision < freshness.catalog_revision:
                raise NodeError("its catalog is out of date")

        self.ring.history.keep()
        self._floor.named(height, transactions)
        if self.catalog.revision < freshness.catalog_revision:
            await self.ring.call(deadline, fetch_catalog)


def _faults(answer: Any) -> tuple[int, bool, bool]:
    """Where an answer starts, whether it is stale, and whether it is partial. Less is better."""
    return getattr(answer, "from", 0), answer.freshness.stale, getattr(answer, "partial", False)
