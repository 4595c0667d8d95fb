"""The client for programs without asyncio. Each call has the name, arguments and errors of its asyncio form.

    with blocking.Client.open(".quayside") as client:
        client.signer(key).execute(transfer(42, client.catalog.parse_amount("12.50 USD")))

The work is done on one background thread, which resends while the program is busy. Any thread may call.
"""

import asyncio
import os
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from concurrent.futures import Future
from functools import wraps
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, cast

from . import _client, _live, _sent, _signer
from ._expiry import LastBlock
from ._feed import Feed
from ._network import Network
from ._operations import Operation
from .errors import ClosedError

__all__ = ["Client", "Live", "Sent", "Signer"]

A = TypeVar("A")
P = ParamSpec("P")
R = TypeVar("R")
W = TypeVar("W")

_loops: dict[int, asyncio.AbstractEventLoop] = {}  # by process, since a fork has no thread of its parent's
_starting = threading.Lock()


def _start(work: Coroutine[Any, Any, R]) -> Future[R]:
    process = os.getpid()
    if process not in _loops:
        with _starting:
            if process not in _loops:
                _loops[process] = asyncio.new_event_loop()
                threading.Thread(target=_loops[process].run_forever, name="quayside", daemon=True).start()
    return asyncio.run_coroutine_threadsafe(work, _loops[process])


def _run(work: Coroutine[Any, Any, R]) -> R:
    future = _start(work)
    try:
        return future.result()
    finally:
        future.cancel()  # after Ctrl-C


class _Wrapper(Generic[A]):
    def __init__(self, inner: A) -> None:
        self._made = inner
        self._process = os.getpid()

    @property
    def _inner(self) -> A:
        if self._process != os.getpid():
            raise ClosedError("a client does not survive a fork; open another in this process")
        return self._made


def _waits(method: Callable[Concatenate[A, P], Coroutine[Any, Any, R]]) -> Callable[Concatenate[_Wrapper[Any], P], R]:
    @wraps(method)
    def call(self: _Wrapper[A], /, *args: P.args, **kwargs: P.kwargs) -> R:
        return _run(method(self._inner, *args, **kwargs))

    return call


def _calls(method: Callable[Concatenate[A, P], R]) -> Callable[Concatenate[_Wrapper[Any], P], R]:
    @wraps(method)
    async def on_loop(inner: A, /, *args: P.args, **kwargs: P.kwargs) -> R:
        return method(inner, *args, **kwargs)

    return _waits(on_loop)


class _Feed(Generator[R, None, None]):
    """Unlike a bare generator, it can be read on after a signal's handler has raised in a wait."""

    def __init__(self, feed: Feed[R]) -> None:
        self._feed = feed  # the loop closes it once it is dropped
        self._step: Future[asyncio.Future[R]] | None = None

    def send(self, _: None) -> R:
        step = self._step = self._step or _start(self._feed.advance())
        ended = step.result()
        self._step = None
        try:
            return self._feed.deliver(ended)
        except StopAsyncIteration:
            raise StopIteration from None

    def throw(self, *error: Any) -> R:
        async def close() -> None:
            await self._feed.aclose()

        self._step = None
        _run(close())
        raise error[0]

    def __del__(self) -> None:
        if self._step:
            self._step.cancel()


def _yields(
    method: Callable[Concatenate[A, P], AsyncGenerator[R, None]],
) -> Callable[Concatenate[_Wrapper[Any], P], Generator[R, None, None]]:
    @wraps(method)
    def follow(self: _Wrapper[A], /, *args: P.args, **kwargs: P.kwargs) -> Generator[R, None, None]:
        return _Feed(cast("Feed[R]", _calls(method)(self, *args, **kwargs)))

    return follow


def _gives(wrapper: Callable[[R], W], method: Callable[P, R]) -> Callable[P, W]:
    @wraps(method)
    def call(*args: P.args, **kwargs: P.kwargs) -> W:
        return wrapper(method(*args, **kwargs))

    return call


class Sent(_Wrapper[_sent.Sent]):
    """The blocking form of `quayside.Sent`."""

    def __init__(self, inner: _sent.Sent) -> None:
        super().__init__(inner)
        self.id = inner.id
        self.key = inner.key
        self.sequence = inner.sequence

    accepted = _waits(_sent.Sent.accepted)
    foreseen = _waits(_sent.Sent.foreseen)
    posted = _waits(_sent.Sent.posted)
    outcome = _waits(_sent.Sent.outcome)


class Live(_Wrapper[_live.Live]):
    """The blocking form of `quayside.Live`."""

    subscribe = _calls(_live.Live.subscribe)
    resume_account = _calls(_live.Live.resume_account)
    unsubscribe = _calls(_live.Live.unsubscribe)
    updates = _yields(_live.Live.updates)


class Signer(_Wrapper[_signer.Signer]):
    """The blocking form of `quayside.Signer`."""

    def __init__(self, inner: _signer.Signer) -> None:
        super().__init__(inner)
        self.account = inner.account
        self.key = inner.key
        self._turns = threading.RLock()  # threads that raced for a number would waste signatures

    def send(self, *operations: Operation, last_block: LastBlock = None, timeout: float | None = None) -> Sent:
        """Queues a transaction, as `quayside.Signer.send` does."""
        signer = self._inner
        with self._turns:
            sent = signer._send_at_once(*operations, last_block=last_block, timeout=timeout)
        return Sent(sent or _run(signer.send(*operations, last_block=last_block, timeout=timeout)))

    live = _gives(Live, _calls(_signer.Signer.live))
    execute = _waits(_signer.Signer.execute)
    cancel_everything = _waits(_signer.Signer.cancel_everything)
    propose = _waits(_signer.Signer.propose)
    approve = _waits(_signer.Signer.approve)
    submit = _waits(_signer.Signer.submit)
    withdraw_fast = _waits(_signer.Signer.withdraw_fast)
    close = _calls(_signer.Signer.close)


class Client(_Wrapper[_client.Client]):
    """The blocking form of `quayside.Client`."""

    def __init__(self, inner: _client.Client) -> None:
        super().__init__(inner)
        self.chain = inner.chain
        self.catalog = inner.catalog

    @classmethod
    def open(
        cls,
        network: Network | str | os.PathLike[str],
        *,
        timeout: float = _client.DEFAULT_TIMEOUT_S,
        only_cancels: bool = False,
    ) -> Self:
        """Connects, as `quayside.Client.open` does."""
        return cls(_run(_client.Client.open(network, timeout=timeout, only_cancels=only_cancels)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, raised: type[BaseException] | None, *_: object) -> None:
        _run(self._inner.__aexit__(raised))

    @property
    def signing_id(self) -> str:
        return self._inner.signing_id

    @property
    def height(self) -> int:
        return self._inner.height

    @property
    def verified_height(self) -> int:
        return self._inner.verified_height

    signer = _gives(Signer, _waits(_client.Client.signer))
    live = _gives(Live, _calls(_client.Client.live))
    cursor_at = _calls(_client.Client.cursor_at)
    saw = _calls(_client.Client.saw)
    close = _waits(_client.Client.close)
    position = _waits(_client.Client.position)
    block_in = _waits(_client.Client.block_in)
    status = _waits(_client.Client.status)
    key_fee = _waits(_client.Client.key_fee)
    account = _waits(_client.Client.account)
    key = _waits(_client.Client.key)
    find_keys = _waits(_client.Client.find_keys)
    orders = _waits(_client.Client.orders)
    order = _waits(_client.Client.order)
    book = _waits(_client.Client.book)
    trades = _waits(_client.Client.trades)
    tickers = _waits(_client.Client.tickers)
    candles = _waits(_client.Client.candles)
    transaction = _waits(_client.Client.transaction)
    statement = _waits(_client.Client.statement)
    references = _waits(_client.Client.references)
    earmark = _waits(_client.Client.earmark)
    earmarks = _waits(_client.Client.earmarks)
    withdrawal = _waits(_client.Client.withdrawal)
    wait_until_paid = _waits(_client.Client.wait_until_paid)
    quote_withdrawal = _waits(_client.Client.quote_withdrawal)
    sell_withdrawal = _waits(_client.Client.sell_withdrawal)
    trading_fees = _waits(_client.Client.trading_fees)
    escrow = _waits(_client.Client.escrow)
    blocks = _waits(_client.Client.blocks)
    batches = _waits(_client.Client.batches)
    dispute = _waits(_client.Client.dispute)
    watch_transactions = _yields(_client.Client.watch_transactions)
    watch_outcomes = _yields(_client.Client.watch_outcomes)
    watch_trades = _yields(_client.Client.watch_trades)
    watch_payments = _yields(_client.Client.watch_payments)
    watch_orders = _yields(_client.Client.watch_orders)
    watch_book = _yields(_client.Client.watch_book)
    watch_provisional = _yields(_client.Client.watch_provisional)
