"""The position that reads must include, and how much of it rests on more than one node's word."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from ._node import Node
from .errors import QuaysideError
from .v1 import verifier_pb2 as v

_CONFIRM_BLOCKS = 5  # how far reads go on between two confirmations


class Floor:
    def __init__(self, witnesses: Sequence[Node]) -> None:
        """The witnesses are the verifiers. They must be held to no history, so that their word can stop nothing."""
        self.verified_height = 0
        """It owes nothing to sequencers or relays."""
        self.heard_height = 0
        self.game_height = 0
        self._seen = v.Position()
        self._sure = v.Position()  # the caller, or two verifiers, have named it
        self._witnesses = list(witnesses)
        self._asked_at = 0
        self._asking: asyncio.Task[None] | None = None

    def saw(self, height: int, transactions: int) -> None:
        """Takes the caller's word."""
        _raise(self._sure, height, transactions)
        _raise(self._seen, height, transactions)

    def named(self, height: int, transactions: int) -> None:
        """Takes one verifier's word."""
        self._confirm(min(height, self._seen.height))
        _raise(self._seen, height, transactions)
        self.verified_height = max(self.verified_height, height)

    def position(self, height: int = 0) -> v.Position:
        floor = v.Position(height=max(self._seen.height, height), transactions=self._seen.transactions)
        if self.heard_height > floor.height:
            floor.height, floor.verified_height = self.heard_height, floor.height
        return floor

    def as_hearsay(self, floor: v.Position) -> v.Position:
        """Leaves what is not sure to the ledger. The next block has all that a feed has told."""
        partial = floor.transactions > self._sure.transactions
        if floor.height <= self._sure.height and not partial:
            return floor
        height = min(floor.height + partial, 2**64 - 1)
        return v.Position(height=height, transactions=self._sure.transactions, verified_height=self._sure.height)

    def forget(self, floor: v.Position, told: v.Position) -> None:
        """Drops what an answer to hearsay has disproved."""
        if told.height < self._seen.height <= floor.height:
            self._seen.height = self.verified_height = self._sure.height
        if told.height < self.game_height <= floor.height:
            self.game_height = 0
        if told.transactions < self._seen.transactions <= floor.transactions:
            self._seen.transactions = self._sure.transactions

    def _confirm(self, height: int) -> None:
        """Makes a height sure once two verifiers have reached it. A ledger that is short of that has lost blocks."""
        self._asked_at = self._asked_at or height
        if len(self._witnesses) < 2:  # nobody else could answer
            _raise(self._sure, height, 0)
        elif abs(height - self._asked_at) >= _CONFIRM_BLOCKS and (self._asking is None or self._asking.done()):
            self._asked_at, self._asking = height, asyncio.create_task(self._ask_two(height))

    async def _ask_two(self, height: int) -> None:
        self._witnesses.append(self._witnesses.pop(0))
        with suppress(QuaysideError):  # a failure confirms nothing
            for node in self._witnesses[:2]:
                status = await node.call("GetVerifierStatus", v.GetVerifierStatusRequest(), v.GetVerifierStatusResponse)
                height = min(height, status.position.height)
            _raise(self._sure, height, 0)

    async def close(self) -> None:
        if self._asking:
            self._asking.cancel()
            await asyncio.wait([self._asking])


def _raise(position: v.Position, height: int, transactions: int) -> None:
    position.height = max(position.height, height)
    position.transactions = max(position.transactions, transactions)
