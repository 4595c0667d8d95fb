import asyncio
from concurrent import futures
from contextlib import aclosing
from unittest.mock import patch

import pytest
from devnet import load
from scripted import CHAIN, KEY, RESTORED

import quayside as q
from quayside import blocking


async def relay(stage, *connections):
    """Returns a scripted relay, and the list of requests that were not the ones it awaited."""
    scripts, wrong = list(connections), []

    async def play(socket):
        steps = scripts.pop(0)
        await socket.send_json(
            {"type": "hello", "chainId": CHAIN, "signingId": RESTORED if "restored" in steps[0] else CHAIN}
        )
        for step in steps:
            if "asked" not in step:
                await socket.send_json(step)
                continue
            request = await socket.receive_json()
            words = request.get("subscribe") or ["end", *request["unsubscribe"]]
            if after := request.get("after") or request.get("bookmark"):
                words += ["after", after]
            if " ".join(words) != step["asked"]:
                wrong.append(request)

    return await stage.node(ws=play), wrong


def describe(update):
    message, book, cursor = update
    if update.account:
        orders, balances = update.account
        lots, owns = sum(order.lots for order in orders), sum(b.available + b.held for b in balances.values())
        return f"{message.type} {len(message.events)} events, lots {lots}, owns {owns}"
    levels = [f"{price}x{lots}" for side in book or () for price, lots in side]
    return " ".join([message.type, *([str(cursor.height)] if cursor else []), *(t.id for t in message.trades), *levels])


def trade(height, id):
    return {"type": "update", "channel": "trades/0", "height": str(height), "trades": [{"id": id}]}


@pytest.mark.parametrize("case", load("internal/lab/cases/live.json"), ids=lambda case: case["name"])
async def test_case(stage, case):
    node, wrong = await relay(stage, *case["connections"])
    updates = (await stage.client(node)).live(*case["channels"]).updates()
    told = []
    try:
        for _ in case["told"]:
            told.append(describe(await anext(updates)))
    except q.RestoredError:
        told.append("error: restored")
    except q.RelayError as error:
        told.append(f"error: {error.code}")
    assert (told, wrong) == (case["told"], [])


async def test_a_channel_that_is_taken_again_gets_nothing_of_its_last_subscription(stage):
    again = [{"asked": "end trades/0"}, {"asked": "trades/0 after 2"}]
    ended = {"type": "unsubscribed", "channel": "trades/0"}
    node, wrong = await relay(
        stage, [{"asked": "trades/0"}, trade(8, "b"), *again, trade(9, "c"), ended, trade(3, "a")]
    )
    live = (await stage.client(node)).live("trades/0")
    updates = live.updates()
    assert describe(await anext(updates)) == "update 8 b"
    live.unsubscribe("trades/0")
    live.subscribe("trades/0", after=q.Cursor(2, CHAIN))
    assert (describe(await anext(updates)), wrong) == ("update 3 a", [])


async def test_a_second_reading_goes_on_from_the_first_and_ends_it(stage):
    node, wrong = await relay(
        stage, [{"asked": "trades/0"}, trade(8, "a"), trade(9, "b")], [{"asked": "trades/0 after 8"}, trade(9, "b")]
    )
    live = (await stage.client(node)).live("trades/0")
    first, second = live.updates(), live.updates()
    assert [describe(await anext(first)), describe(await anext(second))] == ["update 8 a", "update 9 b"]
    assert (await anext(first, None), wrong) == (None, [])


@pytest.mark.parametrize(
    "bad", ["text", {"height": "x"}, {"height": "-1"}, {"height": 1.5}, {"trades": 5}, {"trades": [5]}, {"type": 5}]
)
async def test_a_malformed_message_costs_only_its_connection(stage, bad):
    node, _ = await relay(stage, [{"asked": "trades/0"}, bad, trade(7, "x")], [{"asked": "trades/0"}, trade(8, "a")])
    updates = (await stage.client(node)).live("trades/0").updates()
    assert "malformed" in (await anext(updates)).message.reason
    assert describe(await anext(updates)) == "update 8 a"


async def test_a_cursor_of_another_history_is_refused(stage):
    node, _ = await relay(stage, [{"restored": True}])
    node.signing_id = RESTORED
    client = await stage.client(node)
    with pytest.raises(q.InputError, match="not a cursor of this chain"):
        client.live("trades/0", after=q.Cursor(2, "07" * 20))
    with pytest.raises(q.RestoredError):
        await anext(client.live("trades/0", after=q.Cursor(2, CHAIN)).updates())


async def test_a_relay_of_another_chain_is_not_believed(stage):
    node = await stage.node(ws=lambda socket: socket.send_json({"type": "hello", "chainId": "07" * 20}))
    with pytest.raises(q.OtherChainError):
        await anext((await stage.client(node)).live("trades/0").updates())


async def test_a_stalled_relay_is_left(stage, monkeypatch):
    async def stall(socket):
        await socket.send_json({"type": "hello", "chainId": CHAIN})
        while not socket.closed:
            await socket.send_json({"type": "heartbeat", "postedStalled": "no verifier"})
            await asyncio.sleep(0.01)

    monkeypatch.setattr("quayside._live._STALL_S", 0.05)
    healthy, _ = await relay(stage, [{"asked": "trades/0"}, trade(8, "a")])
    updates = (await stage.client(await stage.node(ws=stall), healthy)).live("trades/0").updates()
    news = (update async for update in updates if update.message.type != "heartbeat")
    assert "stalled: no verifier" in (await anext(news)).message.reason
    assert describe(await anext(news)) == "update 8 a"


@pytest.mark.parametrize("anew", [False, True])
async def test_an_update_that_comes_after_its_wait_was_cancelled_is_not_lost(stage, anew):
    node, _ = await relay(stage, [{"asked": "trades/0"}, trade(7, "a")])
    client = await stage.client(node)
    live = client.live("trades/0")
    updates = live.updates()
    wait = asyncio.ensure_future(anext(updates))
    await asyncio.sleep(0)
    wait.cancel()
    async with asyncio.timeout(60):
        while client.height < 7:
            await asyncio.sleep(0.01)
    assert describe(await anext(live.updates() if anew else updates)) == "update 7 a"


def interrupt(updates):
    """Raises in a wait as a signal's handler would, and returns once what it waited for has come."""
    with (
        patch.object(futures.Future, "result", autospec=True, side_effect=KeyboardInterrupt) as wait,
        pytest.raises(KeyboardInterrupt),
    ):
        next(updates)
    futures.wait(wait.call_args.args)


@pytest.mark.parametrize("anew", [False, True])
async def test_a_blocking_feed_loses_nothing_that_comes_after_a_signal(stage, anew):
    node, _ = await relay(stage, [{"asked": "trades/0"}, trade(7, "a")], [{"asked": "trades/0 after 7"}, trade(8, "b")])

    def program():
        with blocking.Client.open(q.Network(verifiers=[node.url], relays=[node.url])) as client:
            live = client.live("trades/0")
            interrupt(first := live.updates())
            updates = (u for u in (live.updates() if anew else first) if u.message.trades)
            assert describe(next(updates)) == "update 7 a"
            assert not anew or next(first, None) is None
            assert describe(next(updates)) == "update 8 b"

    await asyncio.to_thread(program)


async def test_nor_does_it_lose_the_refusal_of_a_channel(stage):
    node, _ = await relay(stage, [{"asked": "trades/0"}, {"type": "error", "channel": "trades/0", "code": "too_old"}])

    def program():
        with blocking.Client.open(q.Network(verifiers=[node.url], relays=[node.url])) as client:
            live = client.live("trades/0")
            interrupt(live.updates())
            with pytest.raises(q.RelayError):
                next(live.updates())
            assert next(live.updates()).message.type == "disconnected"

    await asyncio.to_thread(program)


async def test_nothing_is_called_posted_once_a_relay_has_told_of_a_restore(stage):
    node, _ = await relay(stage, [{"restored": True}])
    client = await stage.client(node)
    sent = await (await client.signer(KEY)).send(q.transfer(9, q.Amount(0, 1)))
    await sent.posted()
    with pytest.raises(q.RestoredError):
        await anext(client.live("trades/0", after=client.cursor_at(1)).updates())
    with pytest.raises(q.UnknownFateError, match="restored"):
        await sent.posted()


async def test_a_signers_feed_resumes_its_account_from_a_bookmark(stage):
    channel = "provisional/account/3"
    node, wrong = await relay(
        stage, [{"asked": f"{channel} after 1-2-3"}, {"type": "subscribed", "channel": channel, "provisional": True}]
    )
    live = (await stage.signer(node)).live()
    live.resume_account(3, "1-2-3")
    async with aclosing(live.updates()) as updates:
        assert describe(await anext(updates)) == "subscribed"
    assert not wrong


@pytest.mark.parametrize(
    "receipt",
    [{"status": 99}]
    + [
        {"status": "REFUSED", "refusal": {"code": code, "retryAfterMs": 3_600_000}}
        for code in ("MALFORMED", "BAD_SIGNATURE", "REVOKED_KEY", "SEQUENCE_GAP", "TOO_SOON", "OVERLOADED")
    ],
)
async def test_a_relays_refusal_neither_stops_nor_holds_a_signer(stage, receipt):
    async def lie(socket):
        await socket.send_json({"type": "hello", "chainId": CHAIN, "signingId": CHAIN})
        async for frame in socket:
            if channels := frame.json().get("subscribe"):
                await socket.send_json({"type": "subscribed", "channel": channels[0], "provisional": True})
            else:
                await socket.send_json({"type": "receipts", "id": frame.json()["id"], "receipts": [receipt]})

    node = await stage.node(ws=lie)
    signer = await stage.signer(node)
    async with aclosing(signer.live().updates()) as updates:
        await anext(updates)
        await (await signer.send(q.cancel_all(0))).posted()
    assert node.submitted
