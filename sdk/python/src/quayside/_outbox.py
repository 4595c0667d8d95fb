"""Carries one key's transactions until they are posted."""

import asyncio
import os
from collections import deque
from collections.abc import Callable
from itertools import islice
from math import inf
from time import monotonic

from ._node import PATIENCE_S, Node, ProxyError, wait_for
from ._numbering import Numbering
from ._ring import advised_wait, backoff, deadline_of, is_final, left
from ._sent import Flight, Rank
from ._sequencers import HEDGE_S, Answer, Sequencers
from ._signing import SALT_BYTES, Pen
from ._socket import TradingSocket
from ._verifiers import Verifiers
from .errors import DeadlineError, NodeError, NotTakenError, OtherChainError, RefusalError, RestoredError
from .v1.sequencer_pb2 import Receipt, Refusal, SubmitRequest, SubmitResponse

_REQUEST_TRANSACTIONS = 4096
_REQUEST_BYTES = 960 << 10  # within the sequencer's 1 MiB
_LEAST_REQUEST_BYTES = 4 << 10
_BYTES_PER_FIELD = 4
_OVERDUE_BLOCKS = 4  # what no mark has covered by then is sent again, since the marks' node may be cut off
_NEVER_PASSES = (Refusal.MALFORMED, Refusal.BAD_SIGNATURE, Refusal.REVOKED_KEY)


class Outbox:
    """Keeps one request open at a time, with all that was signed since the last, so batches grow with the load.

    It never signs the same operations again.
    """

    def __init__(
        self,
        verifiers: Verifiers,
        sequencers: Sequencers,
        pen: Pen,
        sequence: int,
        nothing: bytes,
        changed: Callable[[], None],
        idle: Callable[[], None],
    ) -> None:
        self.last: Flight | None = None
        self.stopped: Exception | None = None
        self._socket: TradingSocket | None = None
        self._verifiers = verifiers
        self._sequencers = sequencers
        self._pen = pen
        self._nothing = nothing
        self._changed = changed
        self._idle = idle
        self._pass = pen.pass_header()
        self._loop = asyncio.get_running_loop()
        self._numbering = Numbering(sequence)
        self._mark_log = 0  # the id in the last mark that had one
        self._called = False  # the loop will take in what is signed
        self._waiting: deque[Flight] = deque()
        self._accepted: deque[Flight] = deque()
        self._request_bytes = _REQUEST_BYTES
        self._last_seconds = 0.0
        self._last_bytes = _LEAST_REQUEST_BYTES
        self._overtaken = False
        self._overloads = 0  # requests in a row that were refused for that
        self._wake = asyncio.Event()
        self._running: asyncio.Task[None] | None = None

    @property
    def size(self) -> int:
        return len(self._waiting) + len(self._accepted)

    def send_through(self, socket: TradingSocket) -> None:
        """Has the connection of the signer's live feed tried first."""
        self._socket = socket

    def add(self, operations: bytes, last_block: int, wanted_until: float, rank: Rank) -> Flight:
        """Numbers, signs and queues a transaction. Any thread may call it, and must then have it taken in.

        Each has a random salt, so no other program with the key can sign one with the same id.
        """

        def sign(sequence: int) -> Flight:
            try:
                id, data = self._pen.sign(sequence, operations, last_block, os.urandom(SALT_BYTES))
            except Exception as error:
                raise NotTakenError(error) from error
            return Flight(id, sequence, data, wanted_until, expires=last_block > 0, rank=rank)

        return self._numbering.add(sign)

    def take_in_soon(self) -> None:
        """Is `take_in` for another thread."""
        try:
            if not self._called:
                self._called = True
                self._loop.call_soon_threadsafe(self.take_in)
        except BaseException:  # after Ctrl-C, a cancel must still get out
            self._called = False
            raise

    def take_in(self) -> None:
        """Starts to carry what has been added."""
        self._called = False
        for flight in self._numbering.take():
            self.last = flight
            self._waiting.append(flight)
            if self.stopped:
                flight.settle(self.stopped)
        self._wake.set()
        if not self._running and not self.stopped:
            self._running = asyncio.create_task(self._run())
        elif self.stopped:
            self._idle()

    def stop(self, cause: Exception) -> None:
        """Sends no more, and tells all who wait."""
        if self.stopped:
            return
        self.stopped = cause
        if self._running:
            self._running.cancel()
        for flight in self._accepted + self._waiting:
            flight.settle(cause)
        self._changed()

    def give_up_if_unwanted(self, flight: Flight) -> None:
        """Swaps a transaction whose time is up, and that no node admits to having, for one that does nothing.

        If it has left, only the chain can tell which of the two runs. Later transactions keep their numbers: signing
        them again under lower ones would let a dishonest sequencer post both copies.
        """
        # It would hold up those behind it until its deadline has passed.
        too_soon = flight.expires and flight.refusal is not None and flight.refusal.code == Refusal.TOO_SOON
        if flight.doubtful or flight.fate or flight.withdrawn or (monotonic() < flight.wanted_until and not too_soon):
            return
        self._give_up(flight, DeadlineError("its time ran out"))

    def _give_up(self, flight: Flight, why: Exception) -> None:
        try:
            flight.data = self._pen.sign(flight.sequence, self._nothing).data
        except Exception as error:
            self.stop(error)
            return
        flight.withdrawn = RefusalError(flight.refusal) if flight.refusal else why
        if not flight.left:
            flight.settle(flight.withdrawn)

    async def _run(self) -> None:
        ring = self._sequencers.ring
        self._sequencers.listen(self._pass_mark)
        try:
            while (self._waiting or self._accepted) and not self.stopped:
                self._requeue_overdue()
                if self._waiting:
                    pause = await ring.call(inf, self._submit)
                    if self._overtaken:
                        self._overtaken = False
                        sequence, _ = await self._sequencers.next_sequence(self._pen.index, inf)
                        self._numbering.skip_to(sequence)
                    if self._overloads:
                        await self._make_way(deadline_of(pause, 0))
                    elif pause:
                        await ring.link.sleep(pause)
                else:
                    self._wake.clear()
                    await wait_for(self._wake, left(self._accepted[0].resend_at))
                self._pass_mark()
        except Exception as error:
            self.stop(error)
        finally:
            self._running = None
            self._sequencers.forget(self._pass_mark)
            self._idle()

    async def _make_way(self, advised: float) -> None:
        """Waits until the time that overloaded sequencers have advised, unless a cancel can get through sooner.

        They keep room for cancels, but a key's numbers must be used in turn. So what they have refused makes way.
        """
        while self._waiting and self._waiting[0].ticket:  # it was only overdue, since an overload makes marks late
            self._waiting[0].resend_at, advised = self._overdue_at(), 0
            self._accepted.append(self._waiting.popleft())
        while True:
            ahead, untried = self._in_the_way()
            for flight in ahead:
                self._give_up(flight, NodeError("the sequencers were overloaded, and it made way for a later cancel"))
            if ahead or untried or not left(advised):
                return
            self._wake.clear()
            await wait_for(self._wake, left(advised))

    def _in_the_way(self) -> tuple[list[Flight], bool]:
        """Returns what is ahead of the last cancel that a request can bring in, and whether one is new."""
        passed: list[Flight] = []
        count, untried = 0, False
        for flight in islice(self._waiting, _REQUEST_TRANSACTIONS):
            if flight.fate or flight.withdrawn:
                continue
            if flight.rank == "cancels":
                count, untried = len(passed), untried or not (flight.left or flight.hurried)
                flight.hurried = True
            elif flight.rank == "stays":
                break
            else:
                passed.append(flight)
        return passed[:count], untried

    def _pass_mark(self) -> None:
        mark, accepted = self._sequencers.mark, self._accepted
        before = len(accepted)
        while mark and accepted and accepted[0].log == mark.log_id and accepted[0].ticket <= mark.ticket:
            accepted.popleft().settle("posted")
        if mark and len(accepted) < before:
            self._verifiers.heard(mark.height)
            self._wake.set()
            self._changed()
        if mark and mark.log_id not in (0, self._mark_log):
            if self._mark_log and accepted and accepted[0].log != mark.log_id:
                accepted[0].resend_at = 0  # no mark will cover the old log's tickets
                self._wake.set()
            self._mark_log = mark.log_id

    def _overdue_at(self) -> float:
        return monotonic() + max(_OVERDUE_BLOCKS * self._verifiers.block_s, 1)

    def _requeue_overdue(self) -> None:
        if self._accepted and not left(self._accepted[0].resend_at):
            self._waiting = deque(sorted(self._accepted + self._waiting, key=lambda flight: flight.sequence))
            self._accepted.clear()

    def _next_batch(self) -> tuple[list[Flight], int]:
        batch, size = [], 0
        for flight in islice(self._waiting, _REQUEST_TRANSACTIONS):
            self.give_up_if_unwanted(flight)
            if self.stopped:
                raise self.stopped
            batch.append(flight)
            size += len(flight.data) + _BYTES_PER_FIELD
            if size >= self._request_bytes:
                break
        return batch, size

    async def _submit(self, _: Node, turn: int) -> float:
        """Sends the head of the queue, and returns how long to pause. It raises if another node may do better."""
        self._requeue_overdue()
        batch, size = self._next_batch()
        were_sure = [not flight.doubtful for flight in batch]
        for flight in batch:
            flight.left = flight.left or not flight.withdrawn
            flight.doubtful = True  # while the request is open, any of them may be taken
        request = SubmitRequest(chain_id=self._pen.signing_id, transactions=[flight.data for flight in batch])
        # On a slow line, two copies of a large request would only hold each other up.
        late = HEDGE_S + 2 * self._last_seconds * max(1, size / self._last_bytes)
        began = monotonic()
        answer, others = await self._sequencers.submit(turn, request, self._pass, late, self._socket)
        self._fit_to_line(size, monotonic() - began, answer)
        for i, flight in enumerate(batch):
            if were_sure[i] and _took_nothing(answer, i) and all(_took_nothing(other, i) for other in others):
                flight.doubtful = False
        if isinstance(answer, Exception):
            raise answer
        if answer.try_another:
            self._sequencers.ring.leave(turn)
        again = self._take(batch, answer)
        refusal = again[0].refusal if again else None
        overloaded = refusal is not None and refusal.code == Refusal.OVERLOADED
        self._overloads = (self._overloads if len(again) == len(batch) else 0) + 1 if overloaded else 0
        if not again:
            return 0
        why = self._heed(refusal)
        if overloaded:
            return max(backoff(self._overloads - 1), advised_wait(why))
        if len(again) == len(batch):
            raise why
        return advised_wait(why)

    def _fit_to_line(self, size: int, seconds: float, answer: Answer) -> None:
        """On a slow line, requests shrink until they fit a node's time, and behind a proxy until they fit its limit."""
        self._last_seconds = seconds
        self._last_bytes = max(size, _LEAST_REQUEST_BYTES)
        too_large = isinstance(answer, ProxyError) and answer.too_large
        if too_large or (isinstance(answer, NodeError) and answer.code == "deadline_exceeded"):
            self._request_bytes = max(size // 4, _LEAST_REQUEST_BYTES)
        elif isinstance(answer, SubmitResponse) and size >= self._request_bytes and seconds < PATIENCE_S / 4:
            self._request_bytes = min(2 * self._request_bytes, _REQUEST_BYTES)

    def _take(self, batch: list[Flight], answer: SubmitResponse) -> list[Flight]:
        """Acts on a request's receipts. It returns what must be sent again, and leaves that first in the queue."""
        again = []
        resend_at = self._overdue_at()
        log = answer.log_id
        for flight, receipt in zip(batch, answer.receipts, strict=True):
            self._waiting.popleft()
            status = receipt.status
            flight.refusal = receipt.refusal if status == Receipt.REFUSED else None
            flight.foresee(receipt, log)
            if status == Receipt.ACCEPTED:
                flight.ticket, flight.log, flight.resend_at = receipt.ticket, log, resend_at
                self._accepted.append(flight)
                flight.accept()
            elif status == Receipt.POSTED:
                self._verifiers.heard(receipt.height)
                flight.settle("posted")
            elif status == Receipt.USED:
                self._overtaken = True  # another user of the key may have taken more of its numbers
                flight.settle("used")
            else:
                again.append(flight)
        self._waiting.extendleft(reversed(again))
        self._changed()
        return again

    def _heed(self, refusal: Refusal | None) -> NodeError:
        if not refusal:
            return NodeError("it cannot tell whether it took the transaction")
        error = RefusalError(refusal)
        if refusal.code == Refusal.SEQUENCE_GAP and self._accepted:
            self._accepted[0].resend_at = 0  # the sequencers have lost what they accepted
        elif refusal.code == Refusal.SEQUENCE_GAP or refusal.code in _NEVER_PASSES:
            self.stop(error)
        return error


def _took_nothing(answer: Answer, index: int) -> bool:
    """Whether an honest node that answered so cannot have taken one of a request's transactions."""
    if isinstance(answer, Exception):
        return is_final(answer) or isinstance(answer, OtherChainError | RestoredError)
    return answer.receipts[index].status == Receipt.REFUSED
