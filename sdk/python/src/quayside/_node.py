"""Calls to one node, in the Connect protocol. Each answer's chain, history and size are checked before it is read."""

import asyncio
import json
from base64 import b64decode
from collections.abc import AsyncGenerator, Iterator, Mapping
from contextlib import contextmanager, suppress
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from ssl import SSLContext
from time import time
from weakref import WeakSet

import aiohttp
from google.protobuf.message import Message

from ._history import History
from ._parts import M, decode
from .errors import ClosedError, DroppedError, NodeError, NotFoundError, OtherChainError
from .v1.verifier_pb2 import Freshness

PATIENCE_S = 5.0  # how long a node may be silent before the next is asked
MAX_BYTES = 32 << 20
_MAX_ERROR_BYTES = 64 << 10
_PROGRESS_BYTES = 16 << 10  # so much of an answer shows a slow line, and not a frozen node
_PREFIX_BYTES = 5  # on a stream, a byte of flags and four of length come before each message
_END_OF_STREAM = 2


async def wait_for(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


def retry_after(headers: Mapping[str, str]) -> float:
    """Reads seconds, or a date by the clock of whoever wrote it. It returns 0 if there is neither."""
    told = headers.get("Retry-After", "")
    with suppress(ValueError):
        return int(told)
    with suppress(ValueError, OverflowError):
        now = parsedate_to_datetime(headers["Date"]).timestamp() if "Date" in headers else time()
        return parsedate_to_datetime(told).timestamp() - now
    return 0


class ProxyError(NodeError):
    """An answer that names no chain, as a proxy's or a firewall's. Whatever its status, it is no node's verdict."""

    def __init__(self, status: int, headers: Mapping[str, str]) -> None:
        message = f"its answer (HTTP {status}) names no chain, so it is no node, or too old a one"
        super().__init__(message, retry_after=retry_after(headers))
        self.too_large = status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE


class Link:
    """A client's connections, and the chain whose answers it takes. While it connects, it may not know the id yet."""

    def __init__(self, chain_id: str, ssl: SSLContext | None) -> None:
        self.chain_id = chain_id
        self.answers: WeakSet[aiohttp.ClientResponse] = WeakSet()
        self._closed = asyncio.Event()
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=ssl or True),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            headers={"Accept-Encoding": "identity"},
        )

    @property
    def http(self) -> aiohttp.ClientSession:
        self.check_open()
        return self._http

    def check_open(self) -> None:
        if self._closed.is_set():
            raise ClosedError("the client is closed")

    async def sleep(self, seconds: float) -> None:
        await wait_for(self._closed, seconds)
        self.check_open()

    async def close(self) -> None:
        self._closed.set()
        for answer in list(self.answers):  # closing the session would not wake their readers
            answer.close()
        await self._http.close()


@contextmanager
def network_errors() -> Iterator[None]:
    try:
        yield
    except TimeoutError as error:
        raise NodeError("it fell silent", "deadline_exceeded") from error
    except aiohttp.WSServerHandshakeError as error:
        raise NodeError(str(error), retry_after=retry_after(error.headers or {})) from error
    except (aiohttp.ClientError, aiohttp.http.HttpProcessingError, OSError, EOFError) as error:
        raise NodeError(str(error) or type(error).__name__) from error


class Node:
    def __init__(self, link: Link, history: History, url: str, service: str) -> None:
        self.url = url
        self._link = link
        self._history = history
        self._base = f"{url}/quayside.v1.{service}/"

    async def call(self, method: str, request: Message, kind: type[M], headers: Mapping[str, str] = {}) -> M:
        headers = {"Content-Type": "application/proto", **headers}
        body = request.SerializeToString()
        with network_errors():
            async with asyncio.timeout(PATIENCE_S) as patience, await self._post(method, body, headers) as response:
                await self._check(response, "application/proto", patience)
                data = await _read(response, MAX_BYTES + 1, patience)
        _check_size(len(data))
        return decode(kind, data)

    async def stream(self, method: str, request: Message, kind: type[M]) -> AsyncGenerator[M, None]:
        body = request.ByteSize().to_bytes(_PREFIX_BYTES) + request.SerializeToString()
        with network_errors():
            async with asyncio.timeout(PATIENCE_S):
                response = await self._post(method, body, {"Content-Type": "application/connect+proto"})
            async with response:
                async with asyncio.timeout(PATIENCE_S) as patience:
                    await self._check(response, "application/connect+proto", patience)
                while True:
                    self._link.check_open()
                    yield decode(kind, await _next_message(response))

    async def _post(self, method: str, data: bytes, headers: Mapping[str, str]) -> aiohttp.ClientResponse:
        answer = await self._link.http.post(self._base + method, data=data, headers=headers, allow_redirects=False)
        self._link.answers.add(answer)
        return answer

    async def _check(self, response: aiohttp.ClientResponse, content_type: str, patience: asyncio.Timeout) -> None:
        headers, ok = response.headers, response.status == 200
        chain_id = headers.get("Quayside-Chain")
        if not chain_id:
            raise ProxyError(response.status, headers)
        if self._link.chain_id not in ("", chain_id):
            raise OtherChainError(f"the nodes serve chain {chain_id[:40]}, not {self._link.chain_id}")
        if "Quayside-Signing-Id" in headers:
            # An error gives the caller nothing of that history.
            self._history.meet(headers["Quayside-Signing-Id"], chain_id, move=ok)
        if not ok:
            error = _error_in(await _read(response, _MAX_ERROR_BYTES, patience), f"HTTP {response.status}")
            error.signing_id = headers.get("Quayside-Signing-Id", "")
            error.retry_after = retry_after(headers)
            raise error
        if headers.get("Content-Type") != content_type:
            raise NodeError(f"its answer is not {content_type}")


async def _next_message(response: aiohttp.ClientResponse) -> bytes:
    async with asyncio.timeout(PATIENCE_S) as patience:
        prefix = await response.content.readexactly(_PREFIX_BYTES)
        size = int.from_bytes(prefix[1:])
        _check_size(size)
        data = await _read(response, size, patience)
    if prefix[0] == _END_OF_STREAM:
        raise _error_in(data[:_MAX_ERROR_BYTES], "the feed ended")
    if prefix[0] or len(data) < size:
        raise NodeError("a message of the feed is compressed or cut short")
    return data


async def _read(response: aiohttp.ClientResponse, most: int, patience: asyncio.Timeout) -> bytes:
    chunks = []
    size = renewed = 0
    while size < most:
        chunk = await response.content.read(most - size)
        if not chunk:
            break
        chunks.append(chunk)
        size += len(chunk)
        if size - renewed >= _PROGRESS_BYTES:
            renewed = size
            patience.reschedule(asyncio.get_running_loop().time() + PATIENCE_S)
    return b"".join(chunks)


def _check_size(size: int) -> None:
    if size > MAX_BYTES:
        raise NodeError(f"its answer has over {MAX_BYTES} bytes")


def _error_in(body: bytes, otherwise: str) -> NodeError:
    """Reads the body of a failed call, or the last message of a feed."""
    try:
        told = json.loads(body)
        told = told.get("error", told)
        stale = any(
            decode(Freshness, b64decode(detail["value"] + "==")).stale
            for detail in told.get("details", [])
            if detail["type"] == Freshness.DESCRIPTOR.full_name
        )
        code = told["code"]
        kind = {"not_found": NotFoundError, "out_of_range": DroppedError}.get(code, NodeError)
        return kind(f"{code}: {told.get('message', '')}", code, stale=stale)
    except (ValueError, LookupError, TypeError, AttributeError, RecursionError):
        return NodeError(otherwise)
