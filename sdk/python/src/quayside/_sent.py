"""A transaction between `send` and its outcome."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

from ._node import wait_for
from ._reader import Reader
from ._ring import left
from .errors import DeadlineError, NotFoundError, NotTakenError, QuaysideError, RefusalError, UnknownFateError
from .v1.sequencer_pb2 import ProvisionalFill, ProvisionalReset, Receipt, Refusal
from .v1.verifier_pb2 import KeySequence, Transaction

Fate = Literal["posted", "used"] | Exception
"""`used`: its number is spent, and only a verifier can tell by what. An error says why it is carried no further."""
Rank = Literal["yields", "cancels", "stays"]
"""What a transaction does when an overload has refused it and a cancel is behind. One that stays lowers a risk too."""


@dataclass(frozen=True, slots=True)
class Foresight:
    """What a transaction did when the sequencers accepted it. It is the operator's word.

    Posting changes it only after an outage, which resets the provisional feed.
    """

    outcomes: list[str]
    fills: list[ProvisionalFill]
    as_of: int
    log_id: int

    def withdrawn_by(self, reset: ProvisionalReset) -> bool:
        """Whether a reset, from any sequencer's feed, means that it may have had other outcomes."""
        return reset.height > self.as_of or reset.log_id != self.log_id


@dataclass(slots=True, eq=False)
class Flight:
    """What the outbox knows of one sequence number."""

    id: str
    sequence: int
    data: bytes
    wanted_until: float
    expires: bool = False
    """It names a last block. No node's word can withdraw another, such as a cancel."""
    rank: Rank = "yields"
    left: bool = False
    """A node may have the caller's bytes, whatever that node said."""
    hurried: bool = False
    """It has cut short a wait, which it may do once: a request that has shrunk may never reach it."""
    doubtful: bool = False
    """Some attempt was not plainly refused."""
    accepted: bool = False
    ticket: int = 0
    log: int = 0
    resend_at: float = 0
    refusal: Refusal | None = None
    withdrawn: Exception | None = None
    """Why `data` is now a transaction that does nothing. What sequencers say may then be about either."""
    fate: Fate | None = None
    awaited: bool = False
    changed: asyncio.Event | None = None
    receipt: tuple[Receipt, int] | None = None
    """The one that accepted it, with its log."""

    def foresee(self, receipt: Receipt, log: int) -> None:
        if receipt.as_of and not (self.accepted or self.fate or self.withdrawn):
            self.receipt = receipt, log

    def accept(self) -> None:
        self.accepted = not self.withdrawn
        if self.changed:
            self.changed.set()

    def settle(self, fate: Fate) -> None:
        if self.fate is None:
            self.fate = "used" if fate == "posted" and self.withdrawn else fate
        if self.changed:
            self.changed.set()


class Sent:
    """A signed transaction on its way. A wait fails with `NotTakenError` or `UnknownFateError`, and may be repeated."""

    __slots__ = ("_flight", "_last_call", "_reader", "id", "key", "sequence")

    def __init__(self, key: int, flight: Flight, reader: Reader, last_call: Callable[[Flight], None]) -> None:
        self.id = flight.id
        self.key = key
        self.sequence = flight.sequence
        self._flight = flight
        self._reader = reader
        self._last_call = last_call

    async def accepted(self, *, timeout: float | None = None) -> None:
        """Waits until it is on disk at a majority of sequencers."""
        deadline = self._reader._verifiers.deadline(timeout)
        await self._wait(deadline, until_accepted=True)
        if self._flight.fate == "used" and not self._flight.accepted:
            await self._look_up(deadline)

    async def foreseen(self, *, timeout: float | None = None) -> Foresight | None:
        """Waits as `accepted` does, and returns the outcomes and fills that came with the receipt, if any did."""
        await self.accepted(timeout=timeout)
        if not self._flight.receipt:
            return None
        receipt, log = self._flight.receipt
        return Foresight(list(receipt.outcomes), list(receipt.fills), receipt.as_of, log)

    async def posted(self, *, timeout: float | None = None) -> None:
        """Waits until it is in a ledger block. The client's reads then include it."""
        deadline = self._reader._verifiers.deadline(timeout)
        await self._wait(deadline)
        if self._flight.fate == "used":
            await self._look_up(deadline)

    async def outcome(self, *, timeout: float | None = None) -> Transaction:
        """Waits until it is posted, and returns a verifier's record of it, with each operation's outcome."""
        deadline = self._reader._verifiers.deadline(timeout)
        await self._wait(deadline)
        return await self._look_up(deadline)

    async def _wait(self, deadline: float, *, until_accepted: bool = False) -> None:
        flight = self._flight
        flight.awaited = True
        while not isinstance(flight.fate, str) and not (until_accepted and flight.accepted):
            if flight.fate:
                cause = flight.fate
                safe = not flight.left or await self._revoked_first(cause, deadline)
                raise NotTakenError(cause) if safe else self._unknown(cause)
            if not left(deadline):
                self._last_call(flight)
                if not flight.fate:
                    refused = f"; it was {RefusalError(flight.refusal)}" if flight.refusal else ""
                    raise self._unknown(DeadlineError(f"the time ran out{refused}"))
                continue
            flight.changed = flight.changed or asyncio.Event()
            flight.changed.clear()
            await wait_for(flight.changed, left(deadline))
        if restored := self._reader._verifiers.ring.history.restored:  # what it was told may no longer hold
            raise self._unknown(restored)

    async def _revoked_first(self, cause: Exception, deadline: float) -> bool:
        """Whether a verifier bears out a sequencer's word that the key was revoked, with this number unused."""
        if not isinstance(cause, RefusalError) or cause.refusal.code != Refusal.REVOKED_KEY:
            return False
        try:
            key = (await self._reader.key(self.key, timeout=left(deadline))).key
        except QuaysideError:
            return False
        return key.revoked and key.next_sequence <= self.sequence

    async def _look_up(self, deadline: float) -> Transaction:
        try:
            found = await self._user_of_number(deadline)
        except QuaysideError as error:
            raise self._unknown(error) from error
        if not found.id:
            raise self._unknown(QuaysideError("a verifier gave no id for its sequence number"))
        if found.id != self.id:
            why = f"its sequence number {self.sequence} went to {found.id}; is another program using the key?"
            raise NotTakenError(self._flight.withdrawn or QuaysideError(why))
        if any(op.reference and op.outcome == "state_full" for op in found.operations):
            with suppress(QuaysideError):  # the next payment is signed for the new fee
                await self._reader.references(0, [], timeout=left(deadline))
        return found

    async def _user_of_number(self, deadline: float) -> Transaction:
        verifiers = self._reader._verifiers
        place = KeySequence(key=self.key, sequence=self.sequence)
        while True:
            try:
                return (await self._reader.transaction(place, timeout=left(deadline))).transaction
            except NotFoundError:
                await verifiers.ring.link.sleep(min(max(verifiers.block_s / 8, 0.02), left(deadline)))

    def _unknown(self, cause: Exception) -> UnknownFateError:
        return UnknownFateError(self.id, self.key, self.sequence, cause)
