"""The client against real nodes."""

import asyncio
import signal
from asyncio.subprocess import DEVNULL
from contextlib import aclosing
from datetime import UTC, datetime

import aiohttp
import pytest
from devnet import balance, eventually, running
from scripted import KEY

import quayside as q

CENT = q.Amount(0, 1)


async def first(feed, wanted):
    return await anext(message async for message in feed if wanted(message))


async def test_a_trade_in_a_new_market_shows_in_every_read_and_feed(devnet, client, bank):
    lanes = "".join(f"N{n},1,,,,,\nN{n}-USD,,,N{n},USD,1,0.01\n" for n in range(260))
    (devnet.folder / "lanes.csv").write_text(f"name,decimals,supply,base,quote,lot,tick\n{lanes}NEW,,,LAX,USD,1,0.01\n")
    await devnet.quayside("market", "import", "lanes.csv", "--key", devnet.faucet)
    await eventually(lambda: client.book("NEW"), q.InputError)
    market = client.catalog.market("new").id
    assert market > 255

    (_, seller), (_, buyer) = await asyncio.gather(bank.open("40 LAX"), bank.open("500 USD"))
    start, books = (await client.position()).transactions, client.watch_book(market)
    assert (await anext(books)).book == q.Book()
    offer = {"market": market, "order_id": 1, "price": client.catalog.parse_price(market, "25.50")}
    await seller.execute(q.place_order(**offer, side="sell", lots=40, last_block=await client.block_in(3600)))
    posted = await buyer.execute(q.place_order(**offer, side="buy", lots=10, slippage_bps=0))
    trades = posted.operations[0].trades

    assert [(trade.lots, trade.price) for trade in trades] == [(10, 2550)]
    assert (await first(books, lambda update: update.next > posted.number)).book == ((), ((2550, 30),))
    assert (await first(client.watch_trades(market, start=start), lambda m: m.trades)).trades[0].id == trades[0].id
    mine = await first(client.watch_transactions(account=buyer.account, start=start), lambda m: m.transactions)
    assert mine.transactions[0].id == (await client.transaction(posted.number)).transaction.id == posted.id
    assert (await first(client.watch_outcomes(start=posted.number), lambda m: m.keys)).keys[0] == buyer.key
    orders = q.OpenOrders(seller.account)
    await first(
        client.watch_orders(seller.account, start=start), lambda m: orders.apply(m.events) or m.next > posted.number
    )
    assert list(orders) == list(q.OpenOrders(seller.account, (await client.orders(seller.account)).orders))
    assert orders.get(market, 1)[-2:] == (30, 10)

    long_ago = datetime(2020, 1, 1, tzinfo=UTC)
    for page in await client.trades("NEW", since=long_ago), await client.trades(account=seller.account):
        assert [trade.id for trade in page.trades] == [trades[0].id]
    assert not (await client.trades(market, before=long_ago)).trades
    assert (await client.order(buyer.account, market, 1)).status == "filled"
    assert [ticker.last_price for ticker in (await client.tickers(market)).tickers] == [2550]
    assert [candle.lots for candle in (await client.candles(market, "1m")).candles] == [10]
    assert [line.debit for line in (await client.statement(buyer.account, start=start)).lines if line.debit] == [255_00]
    assert [block.height for block in (await client.blocks(start=posted.height, limit=1)).blocks] == [posted.height]


async def test_keys_withdrawals_and_the_chain_s_own_reads(client, bank):
    key, owner = await bank.open("500 USD")
    index = (await owner.execute(q.add_key(KEY.public_key, trade_only=True))).operations[0].new_key
    await owner.execute(q.grant(index, market=0, price=100, max_loss=500, max_lots=7))
    assert [(grant.max_loss, grant.may_buy) for grant in (await client.key(index)).grants] == [(500, 7)]
    with pytest.raises(q.NoAccountError):
        await client.signer(KEY)
    trader = await client.signer(KEY, account=owner.account)
    with pytest.raises(q.OutcomeError) as raised:
        await trader.execute(q.place_order(market=0, order_id=1, side="buy", price=1, lots=1), q.transfer(0, CENT))
    assert raised.value.operation == 1
    await owner.execute(q.revoke_key(index))
    assert not (await client.orders(owner.account, market=0)).orders

    await owner.execute(q.transfer_unless_similar(0, CENT, reference="INV-7"))
    with pytest.raises(q.OutcomeError, match="similar_reference"):
        await owner.execute(q.transfer_unless_similar(0, CENT, reference="inv/07"))
    assert [used.index for used in (await client.references(owner.account, ["inv/07", "INV-7"])).used] == [1]

    number = (await owner.execute(q.withdraw(key.public_key, CENT))).operations[0].withdrawal.number
    assert (await client.withdrawal(number)).withdrawal.to == key.public_key
    assert (await client.escrow()).withdrawals > number
    assert (await client.status()).chain_id == client.chain.chain_id
    assert await client.key_fee() == client.chain.add_key_fee
    assert not (await client.trading_fees()).markets
    assert (await eventually(lambda: client.dispute(1), q.NotFoundError)).batch.number == 1
    assert [batch.number for batch in (await client.batches(start=1, limit=1)).batches] == [1]


async def test_of_two_users_of_a_key_who_pay_the_same_only_one_is_told_that_it_paid(client, bank):
    (key, one), (_, payee) = await asyncio.gather(bank.open("1 USD"), bank.open())
    signers, payment = [one, await client.signer(key)], q.transfer(payee.account, CENT)
    told = await asyncio.gather(*(signer.execute(payment) for signer in signers), return_exceptions=True)
    assert sorted(type(result).__name__ for result in told) == ["NotTakenError", "Transaction"]
    assert await balance(client, payee.account) == 1
    loser = signers[isinstance(told[1], Exception)]
    await eventually(lambda: loser.execute(payment), q.NotTakenError)
    assert await balance(client, payee.account) == 2


async def test_a_fast_withdrawal_keeps_to_its_limit_and_says_what_became_of_it(devnet, client, bank):
    key, signer = await bank.open("1,000 USD")
    amount, max_fee = q.Amount(0, 400_00), q.Amount(0, 1_00)
    number = (await signer.execute(q.withdraw(key.public_key, amount))).operations[0].withdrawal.number
    with pytest.raises(q.UnsoldError, match=f"withdrawal {number} "):
        await client.sell_withdrawal(key, number, max_fee=max_fee)
    with pytest.raises(q.InputError, match="only that key can sell it"):
        await client.sell_withdrawal(KEY, number, max_fee=max_fee)

    own = ["--key", devnet.network / "provider.key", "--verifier", devnet.addresses["verifier0"]]
    provide = [devnet.folder / "quayside", "provide", *own, "--limit", "10,000 USD", "--listen", "127.0.0.1:0"]
    async with running(*provide, cwd=devnet.folder, stdout=DEVNULL):
        assert (await eventually(lambda: client.quote_withdrawal(amount), q.NoQuoteError))[0].fee == 1_00
        before = await balance(client, signer.account)
        with pytest.raises(q.NotTakenError, match=r"the lowest fee is 1\.00 USD"):
            await signer.withdraw_fast(amount, max_fee=q.Amount(0, 99))
        number, sale = await signer.withdraw_fast(amount, max_fee=max_fee)
    assert sale.price == 399_00
    assert await balance(client, signer.account) == before - 400_00 - client.chain.withdrawal_fee
    assert await client.sell_withdrawal(key, number, max_fee=max_fee) == sale


async def test_with_nodes_killed_and_paused_all_is_paid_once_and_no_feed_has_a_gap_or_repeat(devnet, client, bank):
    (_, payer), (_, payee) = await asyncio.gather(bank.open("100,000 USD"), bank.open())
    start, sent = await client.position(), []
    payment = q.transfer(payee.account, CENT)

    async def pay():
        while True:
            sent.extend([await payer.send(payment) for _ in range(5)])
            if struck.done():
                return await payer.execute(q.transfer(payee.account, CENT, reference="last"))
            await asyncio.sleep(0.01)

    async def follow(pages):
        ids = []
        async for lines in pages:
            ids += [line.transaction_id for line in lines]
            if lines and lines[-1].reference == "last":
                return ids

    async def strike():
        for n in range(2):
            names = [await devnet.leader(), f"verifier{n}", f"relay{n}"]
            if n:
                devnet.nodes[names[0]].send_signal(signal.SIGSTOP)
                await bank.signer.execute(q.cancel_all())
            await devnet.kill(*names)
            await bank.signer.execute(q.cancel_all())
            await devnet.start(*names)

    live = client.live(f"payments/{payee.account}", after=client.cursor_at(start.height))
    async with asyncio.TaskGroup() as group:
        struck, paid = group.create_task(strike()), group.create_task(pay())
        relayed = group.create_task(follow(update.message.payments async for update in live.updates()))
        fed = group.create_task(
            follow(m.lines async for m in client.watch_payments(payee.account, start=start.transactions))
        )
    for one in sent:
        await one.posted()
    assert relayed.result() == fed.result() == [one.id for one in [*sent, paid.result()]]
    assert await balance(client, payee.account) == len(sent) + 1


async def test_a_signer_trades_on_its_feeds_socket_and_goes_past_a_relay_that_is_frozen(devnet, client, bank):
    async def relay_in_use():
        for name in (name for name in devnet.nodes if name.startswith("relay")):
            async with aiohttp.request("GET", f"http://{devnet.addresses[name]}/metrics") as response:
                if "quayside_relay_traders 1" in await response.text():
                    return devnet.nodes[name]
        return None

    _, signer = await bank.open("1,000 USD")
    placed = 0
    async with aclosing(signer.live().updates()) as updates:
        async for update in updates:
            if not update.account or not update.account.balances or len(update.account.orders) != placed:
                continue
            assert update.account.balances[0].held == placed
            if relay := await relay_in_use():
                relay.send_signal(signal.SIGSTOP)
                try:
                    await signer.execute(q.cancel_all(1))
                finally:
                    relay.send_signal(signal.SIGCONT)
                break
            placed += 1
            await (await signer.send(q.place_order(market=1, order_id=placed, side="buy", price=1, lots=1))).accepted()
    assert placed > 0
    assert not (await client.orders(signer.account)).orders
