"""One connection to a relay."""

import asyncio
import json
from base64 import b64encode
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from math import inf
from time import monotonic
from typing import Self

import aiohttp
from google.protobuf import json_format

from ._node import Link, network_errors
from .errors import NodeError, QuaysideError, RelayError
from .v1.relay_pb2 import RelayMessage
from .v1.sequencer_pb2 import Receipt, Refusal, SubmitResponse

SPENT = (Receipt.ACCEPTED, Receipt.POSTED, Receipt.USED)
_SILENCE_S = 6.0  # over twice the longest that a relay goes without a heartbeat
_CLOSING_S = 0.1
_MAX_MESSAGE_BYTES = 1 << 20  # one has at most 500 events
_MAX_TRANSACTIONS = 256  # a request that is larger than a relay takes goes straight to the sequencers
_MAX_BYTES = 44 << 10
_REST_S = 2.0  # all do for this long, after one that the relay did not settle
_MAX_UNREAD = 4096  # messages may wait for a trading feed's loop; then its receipts wait too


class Socket:
    def __init__(self, link: Link, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.leaving: Counter[str] = Counter()
        """How often each channel has yet to be told `unsubscribed`."""
        self._link = link
        self._socket = socket
        self._requests: asyncio.Queue[dict[str, object]] = asyncio.Queue()
        self._writing = asyncio.create_task(self._write())

    @classmethod
    async def dial(cls, link: Link, url: str) -> Self:
        with network_errors():
            async with asyncio.timeout(_SILENCE_S):
                return cls(link, await link.http.ws_connect(f"{url}/ws", max_msg_size=_MAX_MESSAGE_BYTES))

    def send(self, **request: object) -> None:
        self._requests.put_nowait(request)

    async def read(self) -> RelayMessage:
        self._link.check_open()
        with network_errors():
            async with asyncio.timeout(_SILENCE_S):
                frame = await self._socket.receive()
        if frame.type != aiohttp.WSMsgType.TEXT:
            raise NodeError("the connection was closed")
        message = parse(frame.data)
        if message.type == "error" and not message.channel:
            raise RelayError(message.code, message.reason, "")
        return message

    async def close(self) -> None:
        self._writing.cancel()
        with suppress(TimeoutError):
            async with asyncio.timeout(_CLOSING_S):
                await self._socket.close()

    async def _write(self) -> None:
        with suppress(NodeError), network_errors():  # the reader meets the failure too
            while True:
                await self._socket.send_json(await self._requests.get())


class TradingSocket(Socket):
    """It is also a signer's way to the sequencers. Receipts do not wait for the feed's loop, which may await them."""

    def __init__(self, link: Link, socket: aiohttp.ClientWebSocketResponse) -> None:
        super().__init__(link, socket)
        self._unread: asyncio.Queue[RelayMessage | QuaysideError] = asyncio.Queue(_MAX_UNREAD)
        self._last_id = 0
        self._answer: asyncio.Future[RelayMessage | None] | None = None  # for that request
        self._rest_ends = 0.0
        self._receiving = asyncio.create_task(self._receive())

    def takes(self, transactions: Sequence[bytes]) -> bool:
        fits = len(transactions) <= _MAX_TRANSACTIONS and sum(map(len, transactions)) <= _MAX_BYTES
        return fits and monotonic() >= self._rest_ends

    async def submit(self, transactions: Sequence[bytes], shown: str) -> SubmitResponse:
        self._last_id += 1
        self._answer = asyncio.get_running_loop().create_future()
        encoded = [b64encode(transaction).decode() for transaction in transactions]
        self.send(id=str(self._last_id), transactions=encoded, **{"pass": shown})
        answer = None
        try:
            with network_errors():
                async with asyncio.timeout(_SILENCE_S):
                    answer = await self._answer
        finally:
            if not answer or [receipt.status in SPENT for receipt in answer.receipts] != [True] * len(transactions):
                self._rest_ends = max(self._rest_ends, monotonic() + _REST_S)
        if not answer:
            raise NodeError("the relay's connection ended")
        for receipt in answer.receipts:  # only a sequencer's own refusal may stop the signer, or make it wait
            if receipt.status == Receipt.REFUSED:
                hearsay = Refusal(code=Refusal.UNAVAILABLE, message=f"a relay says: {receipt.refusal.message}")
                receipt.refusal.CopyFrom(hearsay)
        return SubmitResponse(receipts=answer.receipts, log_id=answer.log_id)

    async def read(self) -> RelayMessage:
        self._link.check_open()
        message = await self._unread.get()
        if isinstance(message, QuaysideError):
            raise message
        return message

    async def close(self) -> None:
        self._receiving.cancel()
        self._end()
        await super().close()

    async def _receive(self) -> None:
        try:
            while True:
                message = await super().read()
                if message.type != "receipts":
                    await self._unread.put(message)
                elif message.id == self._last_id:
                    self._deliver(message)
        except QuaysideError as error:
            self._end()
            await self._unread.put(error)

    def _end(self) -> None:
        self._rest_ends = inf
        self._deliver(None)

    def _deliver(self, receipts: RelayMessage | None) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(receipts)


def parse(text: str) -> RelayMessage:
    try:
        return json_format.ParseDict({**json.loads(text)}, RelayMessage(), ignore_unknown_fields=True)
    except (json_format.ParseError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise NodeError(f"its message is malformed: {error}") from error
