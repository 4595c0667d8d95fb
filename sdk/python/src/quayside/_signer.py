"""Numbers and signs one key's transactions."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from math import inf
from typing import NamedTuple

from ._addresses import parse_checksummed
from ._catalog import Amount
from ._expiry import Expiry, LastBlock, covers, is_urgent, leading_cancels, only_reduces
from ._live import Live, account_channel
from ._operations import ALL_MARKETS, Operation, block, cancel, cancel_after, cancel_all, withdraw
from ._outbox import Outbox
from ._plans import Plan, find_approver, may_approve, steps_done, terms_for
from ._reader import Reader
from ._ring import left
from ._sales import fee_limit, quotes
from ._sent import Flight, Rank, Sent
from ._sequencers import Sequencers
from ._signing import Pen, encode
from .errors import (
    ClosedError,
    DeadlineError,
    InputError,
    NotTakenError,
    OpenSaleError,
    OutcomeError,
    QuaysideError,
    RestoredError,
    UnconfirmedError,
    UnknownFateError,
    UnsoldError,
)
from .v1.verifier_pb2 import Sale, Transaction

MAX_IN_FLIGHT = 1 << 17  # between send and posted
_MAX_IN_LINE = 1 << 17  # calls to send that wait
_MAX_BURST = 64  # signatures before the event loop gets a turn, in a loop that only sends
_READ_PATIENCE_S = 1.0  # the longest that a cancel waits for a verifier
_TRIP = cancel_after(1)  # ends all of an account's orders at once
_MAX_OPEN_ORDERS = 65_535
_ORDERS_PER_CANCEL_ALL = 1023


class _Draft(NamedTuple):
    operations: Sequence[Operation]
    encoded: bytes
    last_block: LastBlock
    deadline: float


_Turn = asyncio.Future[Sent]


def _rank_of(operations: Sequence[Operation]) -> Rank:
    if len(leading_cancels(operations)) == len(operations):
        return "cancels"
    ends = any(op.kind.startswith("revoke_") or (op.kind == "cancel_after" and op == _TRIP) for op in operations)
    return "stays" if ends or is_urgent(operations) else "yields"


class Signer:
    """Sends one key's transactions, in the order of the calls to `send`. Get one from `Client.signer`."""

    def __init__(
        self,
        reader: Reader,
        sequencers: Sequencers,
        pen: Pen,
        account: int,
        sequence: int,
        *,
        forbidden: frozenset[str],
        only_cancels: bool,
        caps_fees: bool,
        failed: set["Signer"],
        live: Callable[..., Live],
    ) -> None:
        self.account = account
        self.key = pen.index
        """The key's number in the key table."""
        self._reader = reader
        self._verifiers = reader._verifiers
        self._pen = pen
        self._forbidden = forbidden
        self._only_cancels = only_cancels
        self._caps_fees = caps_fees
        self._expiry = Expiry(self._verifiers)
        nothing = encode([cancel(ALL_MARKETS, 0)])
        self._outbox = Outbox(
            self._verifiers, sequencers, pen, sequence, nothing, self._move_line, self._keep_if_failed
        )
        self._failed = failed
        self._live = live
        self._loop = asyncio.get_running_loop()
        self._line: OrderedDict[_Turn, _Draft] = OrderedDict()
        self._burst = 0
        self._asking: asyncio.Task[None] | None = None  # the line waits for news of the chain
        self._overdue = False  # that news is late, so cancels no longer wait

    def live(self, *channels: str) -> Live:
        """Returns a relay's feed of the signer's provisional account and any other channels.

        While it is being read, the signer's transactions go over its connection too, and the loop may wait for their
        receipts. Whenever that is down or slow, the signer sends what has no receipt straight to the sequencers.
        """
        live = self._live(account_channel(self.account), *channels)
        live._connected = self._outbox.send_through
        return live

    async def send(self, *operations: Operation, last_block: LastBlock = None, timeout: float | None = None) -> Sent:
        """Numbers 1 to 256 operations as one transaction, and queues it. After an error, it was not sent.

        It waits while the queue is full, and now and then for a verifier, to learn an order's expiry. A cancel waits
        behind such an order for a second at most. Then it goes ahead, and the waiting orders that it covers fail.
        A revocation goes ahead too, and any new key or grant that it passes fails.

        If the time ends while every attempt has been refused, the signer offers an empty transaction under the same
        number. Otherwise it resends the same bytes until it knows their fate, or is closed. It offers the same for
        what an overload holds up ahead of a transaction of cancels, so that those get through.
        """
        draft = self._draft(operations, last_block, timeout)
        if not self._asking and self._expiry.needs_news(operations, last_block):
            self._asking = asyncio.create_task(self._ask_for_news())
        if not self._line and self._has_room():
            return self._admit(draft)
        if len(self._line) >= _MAX_IN_LINE:
            raise NotTakenError(QuaysideError(f"{_MAX_IN_LINE} calls to send are waiting already; await each one"))
        turn: _Turn = self._loop.create_future()
        self._line[turn] = draft
        late = DeadlineError("its time ran out while it waited for room, or for a verifier")
        timer = self._loop.call_later(left(draft.deadline), self._leave, turn, late)
        if self._overdue:
            self._overtake(turn)
        try:
            return await turn
        finally:
            timer.cancel()
            self._line.pop(turn, None)
            if self._asking and not self._line:
                self._asking.cancel()
                self._asking, self._overdue = None, False

    async def execute(
        self, *operations: Operation, last_block: LastBlock = None, timeout: float | None = None
    ) -> Transaction:
        """Sends a transaction and waits for its outcome. It raises `OutcomeError` unless all of it was `ok`.

        If the call is cancelled, the transaction's fate is unknown.
        """
        deadline = self._verifiers.deadline(timeout)
        sent = await self.send(*operations, last_block=last_block, timeout=timeout)
        sent._flight.wanted_until = deadline
        try:
            posted = await sent.outcome(timeout=left(deadline))
        finally:
            sent._flight.wanted_until = 0
        for index, operation in enumerate(posted.operations):
            if operation.outcome != "ok":
                raise OutcomeError(posted, index)
        return posted

    async def cancel_everything(self, market: int = ALL_MARKETS, *, timeout: float | None = None) -> None:
        """Cancels the account's orders in a market, or in all, however many there are, and waits for the outcome.

        If no verifier gives their number at once, it sends enough for any account. If none gives the outcome either,
        within 5 s of the posting, it raises `UnconfirmedError`.
        """
        deadline = self._verifiers.deadline(timeout)
        first = await self.send(cancel_all(market), timeout=left(deadline))
        try:
            await self._cancel_rest(first, market, deadline)
        except NotTakenError as error:
            await first.posted(timeout=left(deadline))
            cause = QuaysideError(f"it is posted, but orders may remain, since a further cancel failed: {error}")
            raise first._unknown(cause) from error

    async def _cancel_rest(self, last: Sent, market: int, deadline: float) -> None:
        while True:
            account = posted = None
            with suppress(QuaysideError):
                account = await self._reader.account(self.account, timeout=min(_READ_PATIENCE_S, left(deadline)))
            count = account.open_orders + account.ended_orders if account else _MAX_OPEN_ORDERS
            for _ in range(count // _ORDERS_PER_CANCEL_ALL):
                last = await self.send(cancel_all(market), timeout=left(deadline))
            await last.posted(timeout=left(deadline))
            try:
                posted = await last.outcome(timeout=min(5 * _READ_PATIENCE_S, left(deadline)))
            except QuaysideError as error:
                if not account and isinstance(error, UnknownFateError):
                    await last.posted(timeout=left(deadline))  # which a restore may have undone meanwhile
                    raise UnconfirmedError(last.id, last.key, last.sequence, error) from error
            if posted and posted.operations[0].outcome == "ok":
                return
            if posted and posted.operations[0].outcome not in ("more", "out_of_work"):
                raise OutcomeError(posted, 0)
            last = await self.send(cancel_all(market), timeout=left(deadline))

    async def propose(self, *operations: Operation, approver: int | None = None, timeout: float | None = None) -> Plan:
        """Makes a plan of any number of operations for a second key to approve, and sends nothing.

        It is good for a week, or until a later plan of this key has begun to run. It needs edition 4 of the rules.
        """
        plan = Plan(await terms_for(self._reader, self.key, approver, self._verifiers.deadline(timeout)), operations)
        for step in plan.steps:
            self._draft(step, None, None)  # which checks whom they pay
        return plan

    async def approve(self, plan: Plan, *, timeout: float | None = None) -> Transaction:
        """Approves those steps of another key's plan that have not run, in place of this key's last approval."""
        deadline = self._verifiers.deadline(timeout)
        if not may_approve(plan, (await self._reader.key(self.key, timeout=left(deadline))).key):
            raise InputError(
                "this key cannot approve the plan: that takes a second one with full rights, and any that it names"
            )
        return await self.execute(plan.approval(await steps_done(self._reader, plan, deadline)), timeout=left(deadline))

    async def submit(self, plan: Plan, *, timeout: float | None = None) -> list[Transaction]:
        """Sends those steps of this key's approved plan that have not run. After any error it is safe to call again.

        It returns their records, whose outcomes need not all be `ok`.
        """
        deadline = self._verifiers.deadline(timeout)
        if plan.terms.sender != self.key:
            raise InputError("only the key that has proposed a plan can send it")
        rest = range(await steps_done(self._reader, plan, deadline), len(plan.steps))
        approver = await find_approver(self._reader, plan, rest[0], deadline) if rest else 0
        sent: list[Sent] = []
        try:
            while len(sent) < len(rest):
                sent.append(await self.send(*plan.step(rest[len(sent)], approver), timeout=left(deadline)))
            return [await one.outcome(timeout=left(deadline)) for one in sent]
        except NotTakenError as error:
            if sent and len(rest) > 1:
                raise sent[0]._unknown(QuaysideError(f"some steps may have run: {error}")) from error
            raise

    async def withdraw_fast(self, amount: Amount, *, max_fee: Amount, timeout: float | None = None) -> tuple[int, Sale]:
        """Withdraws to the key's own ledger address, sells the withdrawal, and returns its number and its sale.

        It withdraws nothing unless there is a quote within `max_fee`.
        """
        deadline = self._verifiers.deadline(timeout)
        operation = withdraw(self._pen.key.public_key, amount)
        limit = fee_limit(max_fee, amount.asset)
        try:
            await quotes(self._verifiers, amount, limit, timeout)
        except QuaysideError as error:
            raise NotTakenError(error) from error
        number = (await self.execute(operation, timeout=left(deadline))).operations[0].withdrawal.number
        try:
            sale = await self._reader.sell_withdrawal(
                self._pen.key, number, max_fee=max_fee, signing_id=self._reader.signing_id, timeout=left(deadline)
            )
        except (UnsoldError, OpenSaleError, RestoredError):
            raise
        except QuaysideError as error:  # the caller must learn that the withdrawal stands
            raise UnsoldError(number, error) from error
        return number, sale

    def close(self) -> None:
        """Stops sending. What was accepted is still posted."""
        self._outbox.stop(ClosedError("the signer is closed"))

    async def _finish(self) -> None:
        """Waits until the last transaction is accepted, unless the caller has seen to that or closed the signer."""
        last = self._outbox.last
        if last and not last.awaited and not isinstance(last.fate, ClosedError):
            await self._track(last).accepted()

    def _keep_if_failed(self) -> None:
        last = self._outbox.last
        if last and not (last.awaited or last.accepted or last.fate == "posted" or isinstance(last.fate, ClosedError)):
            self._failed.add(self)
        else:
            self._failed.discard(self)

    def _draft(self, operations: Sequence[Operation], last_block: LastBlock, timeout: float | None) -> _Draft:
        if self._caps_fees:
            operations = [self._capped(op) for op in operations]
        draft = _Draft(operations, encode(operations), last_block, self._verifiers.deadline(timeout))
        if last_block is not None and last_block != "never":
            block(last_block)
        for op in operations:
            if op.owner in self._forbidden:
                raise InputError(f"{op.owner} is a development key, which anyone can derive, so it is only for devnets")
            if op.typed not in ("", self._pen.key.public_key):
                parse_checksummed(op.typed)
        if self._only_cancels and not only_reduces(operations):
            raise InputError("a client that was opened with only_cancels sends only cancels and revocations")
        if self._outbox.stopped or timeout == 0:
            raise NotTakenError(self._outbox.stopped or DeadlineError("its time ran out"))
        return draft

    def _capped(self, op: Operation) -> Operation:
        fee = self._reader._reference_fee or 0
        return op.capped(fee) if isinstance(op, Operation) else op  # `encode` refuses anything else

    def _has_room(self) -> bool:
        return not self._asking and self._burst < _MAX_BURST and self._outbox.size < MAX_IN_FLIGHT

    def _send_at_once(
        self, *operations: Operation, last_block: LastBlock = None, timeout: float | None = None
    ) -> Sent | None:
        """Is `send` for another thread, which spares it a trip to the loop. It returns None where that would wait."""
        draft = self._draft(operations, last_block, timeout)
        if self._line or not self._has_room() or self._expiry.needs_news(operations, last_block):
            return None
        sent = self._sign(draft)
        self._outbox.take_in_soon()
        return sent

    def _sign(self, draft: _Draft) -> Sent:
        last_block = self._expiry.last_block(draft.operations, draft.last_block)
        return self._track(self._outbox.add(draft.encoded, last_block, draft.deadline, _rank_of(draft.operations)))

    def _track(self, flight: Flight) -> Sent:
        return Sent(self.key, flight, self._reader, self._outbox.give_up_if_unwanted)

    def _admit(self, draft: _Draft) -> Sent:
        self._burst += 1
        if self._burst == _MAX_BURST:
            self._loop.call_soon(self._end_burst)
        sent = self._sign(draft)
        self._outbox.take_in()
        return sent

    def _end_burst(self) -> None:
        self._burst = 0
        self._move_line()

    def _move_line(self) -> None:
        while self._line and (self._outbox.stopped or self._has_room()):
            self._leave(next(iter(self._line)), self._outbox.stopped)

    def _leave(self, turn: _Turn, cause: Exception | None = None) -> None:
        """Ends a wait in line: with a cause, unsent."""
        draft = self._line.pop(turn, None)
        if not draft or turn.cancelled():
            return
        try:
            if cause:
                raise NotTakenError(cause)
            turn.set_result(self._admit(draft))
        except QuaysideError as error:
            turn.set_exception(error)

    async def _ask_for_news(self) -> None:
        timer = self._loop.call_later(_READ_PATIENCE_S, self._let_cancels_pass)
        try:
            await self._expiry.refresh()
        except Exception as error:
            for turn, draft in list(self._line.items()):
                if not is_urgent(draft.operations):
                    self._leave(turn, error)
        finally:
            timer.cancel()
        self._asking, self._overdue = None, False
        self._move_line()

    def _let_cancels_pass(self) -> None:
        self._overdue = self._asking is not None
        for turn in list(self._line):
            self._overtake(turn)

    def _overtake(self, turn: _Turn) -> None:
        """Sends a waiter's cancels past the line. The earlier orders that they cover would come after them, so fail."""
        draft = self._line[turn]
        whole = is_urgent(draft.operations) and not self._expiry.needs_news(draft.operations, draft.last_block)
        cancels = draft.operations if whole else leading_cancels(draft.operations)
        if not cancels or turn.cancelled():
            return
        for earlier in list(takewhile(lambda other: other is not turn, self._line)):
            if covers(cancels, self._line[earlier].operations):
                self._leave(earlier, QuaysideError("it was cancelled while it waited for a verifier"))
        if whole:
            self._leave(turn)
        else:
            with suppress(NotTakenError):  # they still go with the rest
                self._admit(_Draft(cancels, encode(cancels), "never", inf))
