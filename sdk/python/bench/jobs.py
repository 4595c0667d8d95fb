"""This client's part in compare.py, which explains the jobs.

jobs.py asyncio|blocking NETWORK KEY PAYEE FEW MANY
"""

import asyncio
import sys
from contextlib import contextmanager
from time import perf_counter

import quayside as q
from quayside import blocking

form, network, key_file = sys.argv[1:4]
payee, few, many = map(int, sys.argv[4:])


@contextmanager
def timed(name, count):
    began = perf_counter()
    yield
    print(name, (perf_counter() - began) * 1e6 / count)


async def jobs(kind, done, step):
    """`done` makes a call's result awaitable, and `step` reads a feed."""
    client = await done(kind.open(network))
    signer = await done(client.signer(q.read_key_file(key_file)))
    cursor = client.cursor_at(client.height)

    def pay():
        return done(signer.send(q.transfer(payee, q.Amount(0, 1))))

    with timed("send_one", few):
        for _ in range(few):
            await done((await pay()).accepted())
    with timed("send_many", many):
        for _ in range(many):
            last = await pay()
        await done(last.accepted())
    await done(last.outcome())
    with timed("read_account", 10 * few):
        for _ in range(10 * few):
            await done(client.account(payee))
    with timed("read_statement", few + many):
        page = await done(client.statement(payee, limit=50_000))
        while page.more:
            page = await done(client.statement(payee, start=page.next, limit=50_000))
    with timed("relay_feed", few + many):
        updates, told = client.live(f"payments/{payee}", after=cursor).updates(), 0
        while told != few + many:
            told += len((await done(step(updates))).message.payments)
    await done(client.close())


async def at_once(result):
    return result


asyncio.run(jobs(blocking.Client, at_once, next) if form == "blocking" else jobs(q.Client, lambda call: call, anext))
