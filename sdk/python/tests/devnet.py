"""A real devnet for tests, with each node a process that a test can kill, pause and start again."""

import asyncio
import json
import os
import re
import shutil
import socket
from asyncio.subprocess import DEVNULL, PIPE, STDOUT
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path

import aiohttp

import quayside as q

REPOSITORY = Path(__file__).resolve().parents[3]
ROLES = {"ledger": "ledger", "sequencers": "sequencer", "verifiers": "verifier", "relays": "relay"}


def load(path):
    return json.loads((REPOSITORY / path).read_text("utf-8"))


@asynccontextmanager
async def running(*command, **options):
    process = await asyncio.create_subprocess_exec(*command, **{"stdin": DEVNULL, **options})
    try:
        yield process
    finally:
        await end(process)


async def end(process):
    with suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


async def run(*command, status=0, **options):
    async with running(*command, stdout=PIPE, stderr=STDOUT, **options) as process:
        output = (await process.communicate())[0].decode()
        assert process.returncode == status, output
        return output


async def eventually(check, *passing):
    """Polls until a coroutine gives something true, and does not raise a passing error."""
    async with asyncio.timeout(120):
        while True:
            with suppress(*passing):
                result = await check()
                if result:
                    return result
            await asyncio.sleep(0.02)


async def balance(client, account, asset=0):
    return sum(one.available for one in (await client.account(account)).balances if one.asset == asset)


class Devnet:
    def __init__(self, folder):
        self.folder = folder
        self.network = folder / ".quayside"
        self.faucet = self.network / "faucet.key"
        self.addresses = {}
        self.nodes = {}

    @asynccontextmanager
    async def started(self, block_time):
        await run("go", "build", "-o", self.folder, "./cmd/quayside", "./internal/lab/cases/standins", cwd=REPOSITORY)
        claims = None
        while not claims:
            await self._found(block_time)
            claims = self._claim_ports()
        with claims:
            try:
                await self.start(*self.addresses)
                yield self
            finally:
                await self.kill(*self.nodes)

    async def quayside(self, *args):
        return await run(self.folder / "quayside", *args, cwd=self.folder)

    async def start(self, *names):
        for name in names:
            with (self.network / f"{name}.test.log").open("a") as log:
                # A supervised node stops when its input closes, so none outlives the tests.
                command = [self.folder / "quayside", name[:-1], "--home", self.network / name, "--supervised"]
                self.nodes[name] = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=log, stderr=log)
        for name in names:
            await eventually(lambda name=name: self._is_ready(name), aiohttp.ClientError)

    async def kill(self, *names):
        await asyncio.gather(*(end(self.nodes.pop(name)) for name in names))

    async def caught_up(self, height):
        """Waits until every verifier has a block, so that a new client cannot miss it."""
        for url in q.Network.read(self.network).verifiers:
            async with await q.Client.open(q.Network(verifiers=[url])) as reader:
                reader.saw(height)
                await reader.position()

    async def leader(self):
        async def ask():
            url = f"http://{self.addresses['sequencer0']}/quayside.v1.SequencerService/Status"
            async with aiohttp.request("POST", url, json={}) as response:
                return (await response.json()).get("leader")

        return "sequencer" + (await eventually(ask))[-1]

    async def _is_ready(self, name):
        assert self.nodes[name].returncode is None, (self.network / f"{name}.test.log").read_text()[-2000:]
        async with aiohttp.request("GET", f"http://{self.addresses[name]}/readyz") as response:
            return await response.text() == "ok\n"

    async def _found(self, block_time):
        """`quayside devnet` stops when a node dies, so it only founds the chain."""
        shutil.rmtree(self.network, ignore_errors=True)
        flags = ["--json", "--block-time", block_time, "--ledger", "1", "--challengers", "0", "--relays", "2"]
        async with running(self.folder / "quayside", "devnet", *flags, cwd=self.folder, stdout=PIPE) as founder:
            told = json.loads(await founder.stdout.readline())
            assert "verifiers" in told, told
            founder.terminate()
            await founder.communicate()
        self.addresses = {f"{name}{i}": at for role, name in ROLES.items() for i, at in enumerate(told[role])}

    def _claim_ports(self):
        """As in serve.FreeAddress, a UDP socket tells other devnets that a TCP port is taken while its node is down.

        The founder's claims ended with it, so this returns None if another devnet has taken a port since.
        """
        configs = "".join(file.read_text() for file in self.network.glob("*/node.toml"))
        with ExitStack() as claims, suppress(OSError):
            for port in set(re.findall(r"127\.0\.0\.1:(\d+)", configs)):
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", int(port)))
            return claims.pop_all()


class Bank:
    """The faucet's account, which opens and funds others."""

    def __init__(self, client, signer):
        self.client = client
        self.signer = signer

    @classmethod
    async def found(cls, devnet, client):
        await devnet.quayside("deposit", "--key", devnet.faucet, "--from", devnet.faucet, "1,000,000 USD")
        await devnet.quayside("deposit", "--key", devnet.faucet, "--from", devnet.faucet, "100,000 LAX")
        signer = await eventually(lambda: client.signer(q.read_key_file(devnet.faucet)), q.NoAccountError, q.NodeError)
        await eventually(lambda: balance(client, signer.account, client.catalog.asset("LAX").id))
        return cls(client, signer)

    async def open(self, *amounts, key=None):
        """Returns a new account's key and signer."""
        key = key or q.PrivateKey(os.urandom(32))
        account = (await self.signer.execute(q.open_account(key.public_key))).operations[0].new_account
        if amounts:
            await self.signer.execute(*(q.transfer(account, self.client.catalog.parse_amount(a)) for a in amounts))
        return key, await self.client.signer(key)
