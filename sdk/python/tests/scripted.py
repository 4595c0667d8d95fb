"""Nodes on loopback whose answers a test decides."""

import asyncio
import inspect
from base64 import b64encode
from collections import defaultdict
from contextlib import AsyncExitStack
from hashlib import sha256
from unittest.mock import patch

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from google.protobuf.message_factory import GetMessageClass

import quayside as q
from quayside.v1 import sequencer_pb2 as s
from quayside.v1 import verifier_pb2 as v

CHAIN = "ab" * 20
RESTORED = CHAIN[:8] + "000000000001" + "cd" * 10
KEY = q.PrivateKey(bytes(range(32)))
METHODS = {
    **v.DESCRIPTOR.services_by_name["VerifierService"].methods_by_name,
    **s.DESCRIPTOR.services_by_name["SequencerService"].methods_by_name,
}


def failure(code, *, stale=False):
    detail = {"type": "quayside.v1.Freshness", "value": b64encode(b"\x08\x01").decode().rstrip("=")}
    return web.json_response({"code": code, "message": "scripted", "details": [detail] * stale}, status=400)


class FromProxy(web.Response):
    """An answer that names no chain."""


def receipts(request, **receipt):
    return s.SubmitResponse(receipts=[receipt] * len(request.transactions), log_id=1)


def refusing(code, **refusal):
    return lambda request: receipts(request, status="REFUSED", refusal={"code": code, **refusal})


def posting(request):
    return receipts(request, status="POSTED", height=5)


def record_of(data):
    id = sha256(b"T" + bytes.fromhex(CHAIN) + data[:-64]).hexdigest()
    return v.GetTransactionResponse(transaction={"id": id, "operations": [{"outcome": "ok"}]})


def in_turn(*answers):
    """Gives each answer once, and the last from then on."""
    rest = list(answers)
    return lambda request: (rest.pop(0) if len(rest) > 1 else rest[0])(request)


async def silence(_):
    await asyncio.Event().wait()


class ScriptedNode:
    """A verifier, sequencer and relay in one. A feed's answer is a list of its messages."""

    def __init__(self, answers):
        self.url = ""
        self.signing_id = CHAIN
        self.headers = {}
        self.requests = defaultdict(list)
        self._called = asyncio.Condition()
        self.answers = {
            "GetChain": lambda _: self.chain,
            "FindKeys": lambda _: v.FindKeysResponse(keys=[{"index": 7, "account": 3, "opened_account": True}]),
            "FindReferences": lambda _: v.FindReferencesResponse(position={"height": 10}, rules_edition=2),
            "GetAccount": lambda _: v.GetAccountResponse(),
            "NextSequence": lambda _: s.NextSequenceResponse(sequences=[0], signing_id=bytes.fromhex(self.signing_id)),
            "Submit": posting,
            **answers,
        }
        self.chain = v.GetChainResponse(
            chain_id=CHAIN,
            genesis_json='{"limits": {"inbox_blocks": 30}}',
            block_time_ms=100,
            rules_edition=2,
            assets=[{"symbol": "USD", "decimals": 2}],
            markets=[{"name": "LAX-USD"}],
        )

    @property
    def submitted(self):
        return [data for request in self.requests["Submit"] for data in request.transactions]

    async def asked(self, method, times=1):
        async with self._called:
            await self._called.wait_for(lambda: len(self.requests[method]) >= times)

    async def serve(self, http):
        name = http.path.rpartition("/")[2]
        if name == "ws":
            socket = web.WebSocketResponse()
            await socket.prepare(http)
            await self.answers["ws"](socket)
            return socket
        request = GetMessageClass(METHODS[name].input_type).FromString(
            (await http.read())[5 * METHODS[name].server_streaming :]
        )
        self.headers[name] = http.headers
        self.requests[name].append(request)
        answer = self.answers.get(name, silence)(request)
        async with self._called:
            self._called.notify_all()
        answer = await answer if inspect.isawaitable(answer) else answer
        if isinstance(answer, list):
            body = b"".join(message.ByteSize().to_bytes(5) + message.SerializeToString() for message in answer)
            answer = web.Response(body=body, content_type=http.content_type)
        elif not isinstance(answer, web.Response):
            body = answer if isinstance(answer, bytes) else answer.SerializeToString()
            answer = web.Response(body=body, content_type=http.content_type)
        if not isinstance(answer, FromProxy):
            answer.headers.update({"Quayside-Chain": CHAIN, "Quayside-Signing-Id": self.signing_id})
        return answer


class Stage(AsyncExitStack):
    async def node(self, ssl=None, **answers):
        node = ScriptedNode(answers)
        server = RawTestServer(node.serve)
        await server.start_server(ssl=ssl)
        self.push_async_callback(server.close)
        node.url = str(server.make_url(""))
        return node

    async def client(self, *nodes, **others):
        """Returns a client that tries the nodes in this order."""
        urls = [node.url for node in nodes]
        self.enter_context(patch("random.sample", lambda urls, _: list(urls)))
        client = await q.Client.open(q.Network(**{"verifiers": urls, "sequencers": urls, "relays": urls, **others}))
        self.push_async_callback(client.close)
        return client

    async def signer(self, *nodes, **others):
        return await (await self.client(*nodes, **others)).signer(KEY)
