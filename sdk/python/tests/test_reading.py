"""What reads and feeds do when nodes fail, lag or lie."""

import asyncio
import random
import ssl
from contextlib import aclosing, suppress
from datetime import datetime
from functools import partial

import pytest
from aiohttp import web
from devnet import load, run
from scripted import CHAIN, KEY, RESTORED, failure, in_turn, silence

import quayside as q
from quayside import _parts
from quayside.v1 import sequencer_pb2 as s
from quayside.v1 import verifier_pb2 as v


def account(height, *, stale=False):
    return lambda _: v.GetAccountResponse(position={"height": height, "transactions": 2}, freshness={"stale": stale})


async def test_reads_carry_the_highest_position_and_prefer_a_current_node(stage):
    stale = await stage.node(GetAccount=account(9, stale=True))
    current = await stage.node(GetAccount=in_turn(account(8), lambda _: failure("unavailable")))
    client = await stage.client(stale, current)
    assert not (await client.account(3)).freshness.stale
    assert (await client.account(3)).freshness.stale
    assert stale.requests["GetAccount"][-1].at_least == v.Position(height=8, transactions=2)


async def test_a_read_says_which_height_is_only_a_sequencers_word(stage):
    node = await stage.node(GetAccount=account(2))
    client = await stage.client(node)
    await client.account(3)
    sent = await (await client.signer(KEY)).send(q.transfer(9, q.Amount(0, 1)))
    await sent.posted()
    await client.account(3)
    assert node.requests["GetAccount"][-1].at_least == v.Position(height=5, transactions=2, verified_height=2)


async def test_what_a_stale_node_has_not_found_is_looked_for_on_another(stage):
    stale = await stage.node(GetAccount=lambda _: failure("not_found", stale=True))
    client = await stage.client(stale, await stage.node(GetAccount=account(8)))
    assert (await client.account(3)).position.height == 8


async def test_an_account_opened_for_a_key_after_its_revocation_is_not_its_own(stage):
    first = {"index": 2, "account": 2, "opened_account": True, "revoked": True}
    both = v.FindKeysResponse(keys=[first, {"index": 9, "account": 7, "opened_account": True}])
    with pytest.raises(q.NoAccountError, match="revoked"):
        await stage.signer(await stage.node(FindKeys=lambda _: both))


async def test_nor_is_one_that_a_stranger_opened_for_a_trading_key(stage):
    both = v.FindKeysResponse(keys=[{"index": 2, "account": 2}, {"index": 9, "account": 7, "opened_account": True}])
    with pytest.raises(q.NoAccountError, match="name the account"):
        await stage.signer(await stage.node(FindKeys=lambda _: both))


@pytest.mark.parametrize("case", load("internal/lab/cases/cases.json")["owners"], ids=lambda case: case["name"])
@pytest.mark.parametrize("use", ["signs", "cancels"])
async def test_nor_one_where_the_key_has_signed_nothing_while_it_works_in_another(stage, case, use):
    keys = [
        {"index": 2, "account": 7, "opened_account": True, "next_sequence": case["own"]},
        {"index": 9, "account": 3, "next_sequence": case["other"], "revoked": case["revoked"]},
    ]
    node = await stage.node(
        FindKeys=lambda _: v.FindKeysResponse(keys=keys),
        FindSigner=lambda _: s.FindSignerResponse(keys=keys),
        Status=lambda _: s.SequencerStatus(chain_id=bytes.fromhex(CHAIN)),
    )
    network = q.Network(verifiers=[node.url], sequencers=[node.url])
    async with await q.Client.open(network, only_cancels=use == "cancels") as client:
        if case[use]:
            assert (await client.signer(KEY)).account == 7
        else:
            with pytest.raises(q.NoAccountError, match="name the account"):
                await client.signer(KEY)


@pytest.mark.parametrize(("stale", "told"), [(False, q.NoAccountError), (True, q.NodeError)])
async def test_only_a_current_verifier_can_say_that_a_key_has_no_account_of_its_own(stage, stale, told):
    strangers = v.FindKeysResponse(keys=[{"index": 7, "account": 66}], freshness={"stale": stale})
    with pytest.raises(told):
        await stage.signer(await stage.node(FindKeys=lambda _: strangers))


async def test_a_read_gives_up_at_its_deadline(stage):
    node = await stage.node(GetAccount=lambda _: failure("unavailable"))
    client = await stage.client(node)
    with pytest.raises(q.DeadlineError, match="no verifier answered in time"):
        await client.account(3, timeout=0.05)


async def test_a_read_that_could_be_misread_is_refused(stage):
    client = await stage.client(await stage.node())
    for cause, read in {
        "no time zone": client.statement(3, since=datetime(2027, 3, 1)),
        "not one str": client.references(3, "INV-7"),
        "account must be an int": client.account(None),
        "market must be an int": client.book(None),
        "the markets are LAX-USD": client.book("LAX"),
        "timeout must be": client.account(3, timeout=float("nan")),
        "too short": client.block_in(0.3),
    }.items():
        with pytest.raises(q.InputError, match=cause):
            await read


async def test_a_feed_resumes_on_the_node_that_has_its_history(stage):
    short = await stage.node(WatchTrades=lambda _: failure("out_of_range"))
    one = lambda request: [v.WatchTradesResponse(next=getattr(request, "from") + 3)]  # noqa: E731
    whole = await stage.node(
        WatchTrades=in_turn(lambda _: failure("unavailable"), one, one, short.answers["WatchTrades"])
    )
    feed = (await stage.client(short, whole)).watch_trades(start=5)
    assert [(await anext(feed)).next, (await anext(feed)).next] == [8, 11]
    with pytest.raises(q.DroppedError):
        await anext(feed)


SWELLS = b"\x22\x00" * (_parts.MAX_PARTS + 1)


@pytest.mark.parametrize(
    "body",
    [(33 << 20).to_bytes(5), len(SWELLS).to_bytes(5) + SWELLS, b"\0\0\0\0\1\xff", b"\0\0\0\0\4\x08\1"],
    ids=["too long", "would swell", "malformed", "cut short"],
)
async def test_a_bad_message_of_a_feed_is_passed_over(stage, body):
    honest = await stage.node(WatchTrades=lambda _: [v.WatchTradesResponse(next=8)])
    client = await stage.client(await stage.node(WatchTrades=lambda _: body), honest)
    assert (await anext(client.watch_trades(start=0))).next == 8


def test_no_mutation_gets_too_many_parts_past_the_decoder(monkeypatch):
    def parts(message):
        inner = [
            (value if field.is_repeated else [value]) for field, value in message.ListFields() if field.message_type
        ]
        return sum(1 + parts(part) for values in inner for part in values)

    monkeypatch.setattr(_parts, "MAX_PARTS", 12)
    dice = random.Random(1)
    decoded = 0
    for _ in range(3000):
        operation = {"kind": "transfer", "aliases": [1], "amount": 300, "trades": [{}] * dice.randrange(7)}
        data = bytearray(
            v.WatchTransactionsResponse(transactions=[{"operations": [operation]}] * 2).SerializeToString()
        )
        for _ in range(dice.randrange(3)):
            data[dice.randrange(len(data))] = dice.randrange(256)
        with suppress(q.NodeError):
            assert parts(_parts.decode(v.WatchTransactionsResponse, bytes(data))) <= 12
            decoded += 1
    assert 500 < decoded < 2500


async def test_a_redirect_is_not_followed(stage):
    elsewhere = await stage.node()
    target = f"{elsewhere.url}/quayside.v1.VerifierService/GetAccount"
    node = await stage.node(
        GetAccount=in_turn(lambda _: web.Response(status=307, headers={"Location": target}), account(8))
    )
    await (await stage.client(node)).account(3)
    assert not elsewhere.requests


async def test_a_silent_node_is_left(stage, monkeypatch):
    honest = await stage.node(GetAccount=account(8), WatchTrades=lambda _: [v.WatchTradesResponse(next=8)])
    silent = await stage.node(GetAccount=silence)
    reader, follower = await stage.client(silent, honest), await stage.client(silent, honest)
    monkeypatch.setattr("quayside._node.PATIENCE_S", 0.1)
    assert (await reader.account(3)).position.height == (await anext(follower.watch_trades(start=0))).next == 8


async def test_closing_ends_calls_with_an_error_and_feeds_without(stage, monkeypatch):
    monkeypatch.setattr("quayside._node.PATIENCE_S", 1000)
    node = await stage.node(GetAccount=silence)
    client = await stage.client(node)
    read, feed = asyncio.create_task(client.account(3)), asyncio.ensure_future(anext(client.watch_trades(), None))
    await node.asked("GetAccount")
    await node.asked("WatchTrades")
    await client.close()
    assert await feed is None
    for call in read, client.signer(KEY):
        with pytest.raises(q.ClosedError):
            await call


async def test_a_feed_cannot_begin_on_a_closed_client(stage):
    client = await stage.client(await stage.node())
    feeds = client.watch_payments(3), client.watch_trades(), client.watch_book(0), client.live("trades/0").updates()
    await client.close()
    for feed in feeds:
        with pytest.raises(q.ClosedError):
            await anext(feed, None)


@pytest.mark.parametrize("waiting", [False, True])
async def test_closing_ends_a_running_feed_without_a_timeout(stage, monkeypatch, waiting):
    monkeypatch.setattr("quayside._node.PATIENCE_S", 1000)
    ended = asyncio.Event()

    async def stream():
        yield bytes(5)  # an empty message
        await ended.wait()

    node = await stage.node(
        WatchPayments=lambda _: web.Response(body=stream(), content_type="application/connect+proto")
    )
    stage.callback(ended.set)
    client = await stage.client(node)
    feed = client.watch_payments(3, start=0)
    await anext(feed)
    rest = anext(feed, None)
    if waiting:
        rest = asyncio.ensure_future(rest)
        await client.position()
    await client.close()
    assert await asyncio.wait_for(rest, 60) is None


async def test_a_network_s_own_authority_is_trusted_and_files_from_windows_work(stage, tmp_path):
    certify = "openssl req -x509 -newkey ed25519 -nodes -keyout tls.key -out ca.pem -subj /CN=node -addext"
    await run(*certify.split(), "subjectAltName=IP:127.0.0.1", cwd=tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "tls.key")
    secure, plain = await stage.node(ssl=context), await stage.node()
    await stage.client(secure, plain)
    assert not secure.requests

    (tmp_path / "genesis.json").write_text(secure.chain.genesis_json, "utf-8-sig")
    (tmp_path / "network.toml").write_text(f"verifiers = ['{secure.url}']\r\n", "utf-8-sig")
    async with await q.Client.open(tmp_path) as client:
        assert client.catalog.asset(0).symbol == "USD"
    (tmp_path / "network.toml").write_text("verifers = []")
    with pytest.raises(q.InputError, match=r"network\.toml: the setting 'verifers' is unknown"):
        await q.Client.open(tmp_path)


async def test_too_many_references_are_refused_at_once(stage):
    client = await stage.client(await stage.node())
    with pytest.raises(q.InputError, match="at most 1024 references at a time, not 20000"):
        await client.references(3, ["INV-1"] * 20_000)


async def test_short_lived_feeds_leave_a_frozen_verifier(stage, monkeypatch):
    monkeypatch.setattr("quayside._ring._UNANSWERED_S", 0)
    frozen, other = await stage.node(), await stage.node(WatchPayments=lambda _: [v.WatchPaymentsResponse(next=8)])
    client = await stage.client(frozen, other)
    feed = client.watch_payments(3, start=0)
    wait = asyncio.ensure_future(anext(feed))
    await frozen.asked("WatchPayments")
    wait.cancel()
    await feed.aclose()
    assert (await anext(client.watch_payments(3, start=0))).next == 8
    assert len(frozen.requests["WatchPayments"]) == 1


async def test_a_statement_that_is_resumed_across_a_restore_says_so(stage):
    node = await stage.node(GetStatement=lambda _: failure("failed_precondition"))
    saved, node.signing_id = node.signing_id, RESTORED
    with pytest.raises(q.RestoredError):
        await (await stage.client(node)).statement(3, start=7, signing_id=saved)


async def test_a_feed_goes_on_after_a_wait_for_it_was_cancelled(stage):
    thawed = asyncio.Event()

    async def late(_):
        await thawed.wait()
        return [v.WatchPaymentsResponse(next=8)]

    node = await stage.node(WatchPayments=late)
    feed = (await stage.client(node)).watch_payments(3, start=0)
    wait = asyncio.ensure_future(anext(feed))
    await node.asked("WatchPayments")
    wait.cancel()
    await asyncio.wait([wait])
    thawed.set()
    assert (await anext(feed)).next == 8
    await feed.aclose()
    assert await anext(feed, None) is None


@pytest.mark.parametrize(
    "watch", [lambda c: c.watch_trades("SHA-USD"), lambda c: c.watch_provisional(markets=["SHA-USD"])]
)
async def test_a_feed_finds_a_market_that_was_listed_since_the_last_read(stage, watch):
    node = await stage.node(
        FindReferences=lambda _: v.FindReferencesResponse(freshness={"catalog_revision": 1}),
        WatchTrades=lambda _: [v.WatchTradesResponse()],
        WatchProvisional=lambda _: [v.WatchTradesResponse()],
    )
    client = await stage.client(node)
    node.chain.catalog_revision = 1
    node.chain.markets.add(id=1, name="SHA-USD")
    await anext(watch(client))
    assert [r.market for r in node.requests["WatchTrades"]] + [
        r.markets[0] for r in node.requests["WatchProvisional"]
    ] == [1]


async def test_a_dated_read_passes_over_a_verifier_that_is_too_old(stage):
    old = await stage.node(GetStatement=lambda _: v.GetStatementResponse())
    new = await stage.node(GetStatement=lambda _: v.GetStatementResponse(time_ms=5))
    since = datetime(2027, 3, 1).astimezone()
    assert (await (await stage.client(old, new)).statement(3, since=since)).time_ms == 5
    with pytest.raises(q.NodeError, match="too old"):
        await (await stage.client(old)).statement(3, since=since)


async def test_a_look_up_names_its_history_even_if_the_verifier_is_too_old_to_check_it(stage):
    node = await stage.node(
        GetWithdrawal=lambda _: v.GetWithdrawalResponse(paid=True, sale={"price": 9}),
        GetTransaction=lambda _: v.GetTransactionResponse(),
    )
    node.signing_id = RESTORED
    client = await stage.client(node)
    sell = partial(client.sell_withdrawal, KEY, max_fee=q.Amount(0, 5))
    for look_up in (client.transaction, client.withdrawal, client.wait_until_paid, sell):
        with pytest.raises(q.RestoredError, match=RESTORED):
            await look_up(0)
        await look_up(0, signing_id=RESTORED)


async def read_after_false_heights(stage, lies):
    def honest(request):
        at = request.at_least
        floor = at.verified_height if at.HasField("verified_height") else at.height
        if len(node.requests["GetAccount"]) > 6:
            return failure("failed_precondition")
        return failure("unavailable") if floor > 9 else account(9)(request)

    node = await stage.node(GetAccount=in_turn(*[account(10**9)] * lies, honest))
    client = await stage.client(node)
    for _ in range(lies + 1):
        await client.account(3)
    return client.height, client.verified_height


async def test_one_false_height_from_a_verifier_stops_no_read(stage):
    assert await read_after_false_heights(stage, 1) == (9, 9)


async def tellers(stage, heights):
    """Returns a client of verifiers at these heights, which the test may change. At 0 one is down."""

    def answers(place):
        def read(request):
            at = request.at_least
            floor = at.verified_height if at.HasField("verified_height") else at.height
            behind = heights[place] < max(floor, 1) or at.transactions > heights[place]
            return failure("unavailable") if behind else v.GetAccountResponse(position={"height": heights[place]})

        return {
            "GetAccount": read,
            "GetVerifierStatus": lambda _: v.GetVerifierStatusResponse(position={"height": heights[place]}),
            "WatchTrades": lambda _: [v.WatchTradesResponse(height=heights[place], next=10**12)],
        }

    nodes = [await stage.node(**answers(place)) for place in range(len(heights))]
    return await stage.client(*nodes), nodes


async def test_a_verifier_that_keeps_naming_false_heights_stops_no_read_at_another(stage):  # CL111
    heights = [10**9, 9]
    client, _ = await tellers(stage, heights)
    for _ in range(4):
        heights[0] += 5
        await client.account(3)
    heights[0] = 0
    await client.account(3, timeout=20)
    assert (client.height, client.verified_height) == (9, 9)


@pytest.mark.parametrize("height", [9, 10**9])
async def test_a_feeds_false_position_stops_no_read_at_another(stage, height):  # CL111
    heights = [height, 9]
    client, _ = await tellers(stage, heights)
    async with aclosing(client.watch_trades(start=0)) as feed:
        await anext(feed)
    heights[0] = 0
    await client.account(3, timeout=20)
    assert client.height == 9


async def test_a_read_waits_for_a_height_that_two_verifiers_had_reached(stage):
    heights = [100, 110]
    client, nodes = await tellers(stage, heights)
    for heights[0] in (100, 100, 110, 110):
        await client.account(3)
    await client._verifiers._floor._asking
    heights[:] = 0, 9
    read = asyncio.create_task(client.account(3))
    await asyncio.wait([read, asyncio.create_task(nodes[1].asked("GetAccount", 3))], return_when="FIRST_COMPLETED")
    heights[1] = 111
    assert (await read).position.height == 111
