"""Many subscriptions on one connection to a relay. See docs/programmers/websocket.md for the channels."""

from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from itertools import cycle
from math import inf
from time import monotonic
from typing import NamedTuple

from ._book import Book, OpenOrders
from ._feed import Feed
from ._history import History
from ._numbers import whole
from ._ring import advised_wait, backoff, shuffled
from ._socket import Socket, TradingSocket
from ._verifiers import Verifiers
from .errors import ClosedError, InputError, NodeError, OtherChainError, RelayError
from .v1.relay_pb2 import RelayMessage
from .v1.verifier_pb2 import Balance

_STALL_S = 2.0  # it doubles with each stalled relay in a row, since the chain itself may have halted
_STEADY_S = 60.0  # a connection that has lasted this long wipes out the failures before it
_LASTING = ("bad_request", "no_such_channel", "too_many", "too_old")  # every relay would answer these alike
_ACCOUNT_CHANNEL = "provisional/account/"


def account_channel(account: int) -> str:
    """Names the channel of an account's provisional order events, open orders and balances."""
    return f"{_ACCOUNT_CHANNEL}{whole('account', account)}"


class Cursor(NamedTuple):
    """A place from which a channel can go on, in this process or another: the last block that was told whole."""

    height: int
    signing_id: str


class LiveAccount(NamedTuple):
    """An account as the sequencers have it. It is the operator's word.

    Its updates tell each order event once, whichever nodes fail, unless a snapshot has the reason `reset`. Fills that
    were told may then have changed, and others may be missing. The orders and balances are right even so.
    """

    orders: OpenOrders
    balances: dict[int, Balance]
    """By asset, with none that is zero."""


class _Update(NamedTuple):
    message: RelayMessage
    """An `update` has the whole of its block. After `disconnected`, no channel is current until it is `subscribed`."""
    book: Book | None
    """The channel's book after this message, if it has one."""
    cursor: Cursor | None
    """Where to resume this posted channel. With no channel, it is that of the one which is furthest behind."""


class LiveUpdate(_Update):
    """It unpacks as `message, book, cursor`."""

    account: LiveAccount | None = None
    """The channel's provisional account after this message, if it has one. The next update changes it."""


class _Channel:
    """What a feed has been told on one channel, through one connection."""

    def __init__(self, after: Cursor | None, bookmark: str) -> None:
        self.after = after
        self.bookmark = bookmark
        self._account: LiveAccount | None = None
        self.subscribed = False
        self._book: Book | None = None
        self._sequence = 0
        self._held: RelayMessage | None = None

    def reach(self, cursor: Cursor) -> None:
        if not self.after or cursor.height > self.after.height:
            self.after = cursor

    def take(self, message: RelayMessage, signing_id: str) -> LiveUpdate | None:
        """Returns nothing for a part of a block that is not its last."""
        if message.type == "update" and not message.provisional and self.after and message.height <= self.after.height:
            raise NodeError(f"it told of block {message.height} on {message.channel} again")
        if self._held:
            self._held.more = False
            self._held.MergeFrom(message)
            message = self._held
        self._held = message if message.more else None
        if self._held:
            return None
        book = self._book_after(message) if message.sequence else None
        if not message.provisional:
            self.subscribed = self.subscribed or message.type == "subscribed"
            self.reach(Cursor(message.height, signing_id))
        if not message.bookmark:
            return LiveUpdate(message, book, self.after)
        update = LiveUpdate(message, None, None)
        update.account, self.bookmark = self._account_after(message), message.bookmark
        return update

    def _account_after(self, message: RelayMessage) -> LiveAccount:
        if message.type == "snapshot" and message.channel.startswith(_ACCOUNT_CHANNEL):
            number = int(message.channel.removeprefix(_ACCOUNT_CHANNEL))
            self._account = LiveAccount(OpenOrders(number, message.orders), {})
        elif self._account:
            self._account.orders.apply(message.events)
        else:
            raise NodeError(f"it sent an update of {message.channel} before any snapshot")
        for balance in message.balances:
            if balance.available or balance.held:
                self._account.balances[balance.asset] = balance
            else:
                self._account.balances.pop(balance.asset, None)
        return self._account

    def _book_after(self, message: RelayMessage) -> Book:
        if message.type == "snapshot":
            self._book = Book()
        elif not self._book or message.sequence != self._sequence + 1:
            raise NodeError(f"it sent message {message.sequence} of {message.channel} after {self._sequence}")
        self._book = self._book.changed(message.bids, message.asks)
        self._sequence = message.sequence
        if self._book.checksum() != message.checksum:
            raise NodeError(f"message {message.sequence} of {message.channel} fails its checksum")
        return self._book


class Live:
    """A relay's feed. Its channels may be changed while it is being read. Get one from `Client.live`."""

    def __init__(self, urls: Sequence[str], verifiers: Verifiers, history: History) -> None:
        if not urls:
            raise InputError("the network lists no relay; use the verifiers' feeds, or have the operator add one")
        self._urls = shuffled(urls)
        self._verifiers = verifiers
        self._link = verifiers.ring.link
        self._history = history
        self._channels: dict[str, _Channel] = {}
        self._socket: Socket | None = None
        self._readings = 0
        self._undelivered: LiveUpdate | RelayError | None = None  # it came after its wait was cancelled
        self._stalls = 0
        self._connected: Callable[[TradingSocket], None] | None = None  # for a signer to send through

    def subscribe(self, *channels: str, after: Cursor | None = None) -> None:
        """Adds channels, from a cursor or from the present. One that the feed has already is left as it is."""
        if not all(isinstance(name, str) for name in channels):
            raise InputError("a channel must be a str, such as 'trades/0'")
        if after is not None:
            try:
                height, signing_id = after
                History().meet(signing_id, self._link.chain_id, move=False)
            except (NodeError, TypeError, ValueError) as error:
                raise InputError(f"after is not a cursor of this chain: {error}") from error
            after = Cursor(whole("height", height), signing_id)
        for name in channels:
            if name not in self._channels:
                self._start(name, after)

    def resume_account(self, account: int, bookmark: str) -> None:
        """Starts an account's provisional channel anew, even if the feed has it, as a signer's does.

        Its snapshot has the events since an earlier message's `bookmark`.
        """
        self.unsubscribe(account_channel(account))
        self._start(account_channel(account), None, bookmark)

    def unsubscribe(self, *channels: str) -> None:
        for name in channels:
            if self._channels.pop(name, None) and self._socket:
                self._socket.leaving[name] += 1
                self._socket.send(unsubscribe=[name])

    def updates(self) -> AsyncGenerator[LiveUpdate, None]:
        """Reads the feed, and ends any earlier reading of it.

        It moves to another relay when one fails, stalls or sends a book that does not check. Events then go on with no
        gap and no repeat, and each book starts with a snapshot.
        """
        reading = 0

        async def read() -> AsyncGenerator[LiveUpdate, None]:
            nonlocal reading
            reading = self._readings = self._readings + 1
            if isinstance(kept := self._undelivered, RelayError):
                raise kept
            if kept:
                yield kept
            with suppress(ClosedError):
                async with aclosing(self._follow(reading)) as updates:
                    async for update in updates:
                        self._undelivered = update
                        yield update

        def delivering() -> None:
            if reading != self._readings:
                raise StopAsyncIteration
            self._undelivered = None

        return Feed(read(), self._verifiers.ring.link.check_open, delivering)

    async def _follow(self, reading: int) -> AsyncGenerator[LiveUpdate, None]:
        failures = strangers = 0
        for url in cycle(self._urls):
            began = monotonic()
            try:
                async with aclosing(self._attend(url, reading)) as updates:
                    async for update in updates:
                        yield update
            except (NodeError, OtherChainError, RelayError) as error:
                self._check_wanted(reading)
                strangers = strangers + 1 if isinstance(error, OtherChainError) else 0
                if strangers == len(self._urls) or (isinstance(error, RelayError) and error.code in _LASTING):
                    raise
                lost = RelayMessage(type="disconnected", reason=f"relay {url}: {error}")
                yield LiveUpdate(lost, None, self._earliest())
                failures = 1 if monotonic() - began > _STEADY_S else failures + 1
                await self._link.sleep(max(backoff(failures), advised_wait(error)))

    async def _attend(self, url: str, reading: int) -> AsyncGenerator[LiveUpdate, None]:
        socket = await (TradingSocket if self._connected else Socket).dial(self._link, url)
        try:
            hello = await socket.read()
            self._check_wanted(reading)
            signing_id = self._greet(hello)
            self._socket = socket
            # A relay answers in order, so the channels that are furthest behind go last.
            for name, channel in sorted(self._channels.items(), key=lambda item: item[1].after or (inf,), reverse=True):
                self._start(name, channel.after, channel.bookmark)
            if self._connected and isinstance(socket, TradingSocket):
                self._connected(socket)
            stalled_since = inf
            while True:
                message = await socket.read()
                self._check_wanted(reading)
                update = self._hear(socket, message, signing_id)
                if update:
                    yield update
                if message.type == "heartbeat":
                    stalled_since = self._bear_stall(message, stalled_since)
        finally:
            if self._socket is socket:
                self._socket = None
            await socket.close()

    def _check_wanted(self, reading: int) -> None:
        self._link.check_open()
        if reading != self._readings:
            raise ClosedError("another loop has begun to read the feed")

    def _start(self, name: str, after: Cursor | None, bookmark: str = "") -> None:
        self._channels[name] = _Channel(after, bookmark)
        if self._socket and after:
            self._socket.send(subscribe=[name], after=str(after.height), signingId=after.signing_id)
        elif self._socket and bookmark:
            self._socket.send(subscribe=[name], bookmark=bookmark)
        elif self._socket:
            self._socket.send(subscribe=[name])

    def _greet(self, hello: RelayMessage) -> str:
        chain_id = self._link.chain_id
        if hello.chain_id != chain_id:
            raise OtherChainError(f"the relay serves chain {hello.chain_id[:40]}, not {chain_id}")
        self._history.meet(hello.signing_id or chain_id, chain_id, move=False)
        for channel in self._channels.values():
            if channel.after:  # a saved cursor can be older than the client
                saved = History()
                saved.take(channel.after.signing_id, chain_id)
                saved.take(hello.signing_id, chain_id)
        return self._history.take(hello.signing_id, chain_id)

    def _hear(self, socket: Socket, message: RelayMessage, signing_id: str) -> LiveUpdate | None:
        kind, name = message.type, message.channel
        if kind == "heartbeat":
            for channel in self._channels.values():
                if channel.subscribed:
                    channel.reach(Cursor(message.height, signing_id))
            return LiveUpdate(message, None, self._earliest())
        if socket.leaving[name]:
            socket.leaving[name] -= kind == "unsubscribed"
            return None
        if name not in self._channels:
            return None
        if kind == "error":
            refusal = RelayError(message.code, message.reason, name)
            if message.code in _LASTING:
                del self._channels[name]
                self._undelivered = refusal
            raise refusal
        if kind not in ("subscribed", "snapshot", "update", "ended", "stalled"):
            return None
        self._verifiers.heard(message.height)
        return self._channels[name].take(message, signing_id)

    def _earliest(self) -> Cursor | None:
        return min((channel.after for channel in self._channels.values() if channel.after), default=None)

    def _bear_stall(self, heartbeat: RelayMessage, since: float) -> float:
        """Returns when the sources that this feed needs stalled. It raises once another relay should have a try."""
        reasons = (
            heartbeat.provisional_stalled if name.startswith("provisional/") else heartbeat.posted_stalled
            for name in self._channels
        )
        reason = next(filter(None, reasons), "")
        if not reason:
            self._stalls = 0
            return inf
        if len(self._urls) > 1 and monotonic() - since > _STALL_S * 2**self._stalls:
            self._stalls = min(self._stalls + 1, 5)
            raise NodeError(f"it has stalled: {reason}")
        return min(since, monotonic())
