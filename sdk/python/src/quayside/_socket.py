"""One connection to a relay."""

import asyncio
import json
from collections import Counter
from contextlib import suppress
from typing import Self

import aiohttp
from google.protobuf import json_format

from ._node import Link, network_errors
from .errors import NodeError, RelayError
from .v1.relay_pb2 import RelayMessage

_SILENCE_S = 6.0  # over twice the longest that a relay goes without a heartbeat
_CLOSING_S = 0.1
_MAX_MESSAGE_BYTES = 1 << 20  # one has at most 500 events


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


def parse(text: str) -> RelayMessage:
    try:
        return json_format.ParseDict({**json.loads(text)}, RelayMessage(), ignore_unknown_fields=True)
    except (json_format.ParseError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise NodeError(f"its message is malformed: {error}") from error
