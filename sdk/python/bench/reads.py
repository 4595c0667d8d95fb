"""Times each read of market data through each interface, small and large, and prints the medians in milliseconds.

    PYTHONPATH=src:tests python bench/reads.py [ROUNDS]

It loads a fresh devnet with 300,000 operations first. A read is a kind, an account, a market, and an order's id or a
limit. Each interface makes it twice ROUNDS times, and the later half count. All but the command must agree on how many
items it has.
"""

import asyncio
import json
import sys
from asyncio.subprocess import DEVNULL, PIPE
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import perf_counter

import aiohttp
from devnet import REPOSITORY, run, running

import quayside as q

SINCE = datetime(2020, 1, 1, tzinfo=UTC)


def forms(client, kind, account, market, number):
    """A read's list of items, and the read itself as JSON, as a command and in this client."""
    name = client.catalog.market(market).name
    return {
        "order": (
            "events",
            ("GetOrder", {"account": account, "market": market, "id": number}),
            f"order show --account {account} {name} {number}",
            lambda: client.order(account, market, number),
        ),
        "ticker": ("tickers", ("ListTickers", {"market": market}), f"tickers {name}", lambda: client.tickers(market)),
        "tickers": ("tickers", ("ListTickers", {}), "tickers", client.tickers),
        "candles": (
            "candles",
            ("ListCandles", {"market": market, "interval": "1m", "limit": number}),
            f"candles {name} --interval 1m --limit {number}",
            lambda: client.candles(market, "1m", limit=number),
        ),
        "trades": (
            "trades",
            ("ListTrades", {"market": market, "limit": number}),
            f"trades {name} --limit {number}",
            lambda: client.trades(market, limit=number),
        ),
        "fills": (
            "trades",
            ("ListTrades", {"account": account, "all_markets": True, "limit": number}),
            f"trades --account {account} --limit {number}",
            lambda: client.trades(account=account, limit=number),
        ),
        "statement": (
            "lines",
            ("GetStatement", {"account": account, "from_time_ms": int(SINCE.timestamp() * 1000), "limit": number}),
            f"statement --account {account} --since {SINCE:%Y-%m}",
            lambda: client.statement(account, since=SINCE, limit=number),
        ),
    }[kind]


async def timed(rounds, read):
    results = []
    for _ in range(rounds):
        began = perf_counter()
        results.append((await read(), perf_counter() - began))
    return results


async def compare(folder, client, http, rounds, read):
    field, (method, request), command, call = forms(client, *read)

    async def in_json():
        async with http.post(f"/quayside.v1.VerifierService/{method}", json=request, raise_for_status=True) as answer:
            return len((await answer.json()).get(field, []))

    async def in_python():
        return len(getattr(await call(), field))

    async def in_command():
        await run(folder / "quayside", *command.split(), cwd=folder)

    async def program(*start):
        lines = await run(*start, folder / ".quayside", *map(str, (2 * rounds, *read)), cwd=REPOSITORY)
        return [(int(items), float(time)) for items, time in map(str.split, lines.splitlines())]

    results = {
        "JSON": await timed(2 * rounds, in_json),
        "Go": await program(folder / "clientreads"),
        "TypeScript": await program("node", "--import", "tsx", "sdk/typescript/bench/reads.ts"),
        "Python": await timed(2 * rounds, in_python),
        "command": await timed(2 * rounds, in_command),
    }
    (items,) = {items for each in results.values() for items, _ in each} - {None}
    times = (f"{name} {1000 * median(time for _, time in each[rounds:]):.1f}" for name, each in results.items())
    print(f"{read[0]}: {items} {field}", *times, sep=" | ")


async def choose(client):
    pages = [await client.trades(market.id, limit=1000) for market in client.catalog.markets]
    trades = [trade for page in pages for trade in page.trades]
    counted = Counter(account for trade in trades for account in (trade.taker, trade.maker)).most_common()
    busy, quiet, last = counted[0][0], counted[-1][0], trades[-1]
    return [
        ("order", last.maker, last.market, last.maker_order),
        *((kind, 0, 0, 1000) for kind in ("ticker", "tickers", "candles")),
        *((kind, busy, 0, limit) for kind in ("trades", "fills") for limit in (20, 1000)),
        *(("statement", account, 0, 50_000) for account in (quiet, busy)),
    ]


async def main(rounds=9):
    with TemporaryDirectory(prefix="quayside-py-") as name:
        folder, people = Path(name), ("--seed", "7", "--accounts", "100000")
        quayside = folder / "quayside"
        await run("go", "build", "-o", folder, "./cmd/quayside", "./bench/clientreads", cwd=REPOSITORY)
        await run(quayside, "load", "--found", ".quayside", *people, cwd=folder)
        async with running(quayside, "devnet", "--json", cwd=folder, stdout=PIPE, stderr=DEVNULL) as devnet:
            verifier = json.loads(await devnet.stdout.readline())["verifiers"][0]
            await run(quayside, "load", "--network", ".quayside", *people, "--rate=20000", "--duration=15s", cwd=folder)
            async with (
                await q.Client.open(folder / ".quayside") as client,
                aiohttp.ClientSession(f"http://{verifier}") as http,
            ):
                for read in await choose(client):
                    await compare(folder, client, http, rounds, read)
            devnet.terminate()
            await devnet.wait()


asyncio.run(main(*map(int, sys.argv[1:])))
