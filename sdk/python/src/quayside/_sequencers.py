"""A client's gateways and sequencers."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import aclosing
from typing import NamedTuple

from ._node import Node
from ._ring import Ring
from ._signing import PASS_HEADER
from ._socket import SPENT, TradingSocket
from .errors import NodeError, NotFoundError, QuaysideError
from .v1 import sequencer_pb2 as s

HEDGE_S = 0.3

Answer = s.SubmitResponse | QuaysideError


class Answers(NamedTuple):
    best: Answer
    others: list[Answer]


class Sequencers:
    """It has the one stream of posted marks that the client's signers share."""

    def __init__(self, ring: Ring) -> None:
        self.ring = ring
        self.mark: s.PostedMark | None = None
        self._listeners: set[Callable[[], None]] = set()
        self._watching: asyncio.Task[None] | None = None

    async def next_sequence(self, key: int, deadline: float) -> tuple[int, str]:
        """Returns a key's next number, and the signing id under which it counts."""

        async def ask(node: Node, _: int) -> tuple[int, str]:
            try:
                told = await node.call("NextSequence", s.NextSequenceRequest(keys=[key]), s.NextSequenceResponse)
            except NotFoundError as error:
                raise NodeError(str(error)) from error  # another node has seen the key, so this one is only behind
            if not told.sequences:
                raise NodeError("it gave no sequence number")
            return told.sequences[0], self.ring.history.take(told.signing_id.hex(), self.ring.link.chain_id)

        return await self.ring.call(deadline, ask)

    async def submit(
        self, turn: int, request: s.SubmitRequest, headers: Mapping[str, str], late: float, socket: TradingSocket | None
    ) -> Answers:
        """Sends a request to the node of a turn, and to the next too once it is late. Callers stay with the better.

        A socket that takes the request stands in for the first.
        """
        count = len(request.transactions)
        first = socket if socket and socket.takes(request.transactions) else self.ring.node(turn)

        async def send(node: Node | TradingSocket) -> Answer:
            try:
                if isinstance(node, TradingSocket):
                    told = await node.submit(request.transactions, headers[PASS_HEADER])
                else:
                    told = await node.call("Submit", request, s.SubmitResponse, headers)
            except QuaysideError as error:
                return error
            if len(told.receipts) != count:
                return NodeError(f"it gave {len(told.receipts)} receipts for {count} transactions")
            return told

        def answer(call: asyncio.Task[Answer]) -> Answer:
            return call.result() if call.done() else NodeError("it has yet to answer")

        def taken(call: asyncio.Task[Answer]) -> int:
            told = answer(call)
            return 0 if isinstance(told, Exception) else sum(receipt.status in SPENT for receipt in told.receipts)

        own = spare = asyncio.create_task(send(first))
        try:
            await asyncio.wait([own], timeout=late if self.ring.size > 1 or first is socket else None)
            if own.done():
                return Answers(answer(own), [])
            spare = asyncio.create_task(send(self.ring.node(turn + 1)))
            await asyncio.wait([own, spare], return_when=asyncio.FIRST_COMPLETED)
            if not taken(own) and taken(spare) < count:
                await asyncio.wait([own, spare], timeout=HEDGE_S if own.done() or taken(spare) else None)
            if taken(own) >= taken(spare):
                return Answers(answer(own), [answer(spare)])
            self.ring.leave(turn)
            return Answers(answer(spare), [answer(own)])
        finally:
            own.cancel()
            spare.cancel()

    def listen(self, listener: Callable[[], None]) -> None:
        """Calls a listener at each mark."""
        self._listeners.add(listener)
        if not self._watching or self._watching.done():
            self._watching = asyncio.create_task(self._watch())

    def forget(self, listener: Callable[[], None]) -> None:
        self._listeners.discard(listener)

    async def close(self) -> None:
        if self._watching:
            self._watching.cancel()
            await asyncio.wait([self._watching])

    async def _watch(self) -> None:
        while self._listeners:
            turn = self.ring.turn
            marks = self.ring.follow(lambda node: node.stream("WatchPosted", s.WatchPostedRequest(), s.PostedMark))
            try:
                async with aclosing(marks):
                    async for mark in marks:
                        self.mark = mark
                        for listener in list(self._listeners):
                            listener()
                        # A node that the signers have left may be cut off, and sending old marks.
                        if self.ring.turn != turn or not self._listeners:
                            break
            except QuaysideError:
                await asyncio.sleep(HEDGE_S)  # signers also resend when no mark comes, and so meet the error
