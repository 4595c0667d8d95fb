"""What a signer does and says when nodes fail or lie."""

import asyncio
import gc
from base64 import urlsafe_b64decode
from time import monotonic
from unittest.mock import Mock

import pytest
from nacl.signing import VerifyKey
from scripted import CHAIN, KEY, RESTORED, FromProxy, failure, in_turn, posting, receipts, record_of, refusing, silence

import quayside as q
from quayside.v1 import sequencer_pb2 as s
from quayside.v1 import verifier_pb2 as v

PAY = q.transfer(9, q.Amount(0, 100))
NOTHING = bytes([7, 0, 3, 0xFF, 0])  # key 7, number 0: a cancel of order 0, in no market


def order(market):
    return q.place_order(market=market, order_id=1, side="buy", price=1, lots=1)


def accepting(request):
    return receipts(request, status="ACCEPTED", ticket=1)


@pytest.fixture
def run_out_of_time(monkeypatch):
    """Moves the outbox's clock past the deadline of every send so far."""
    return lambda: monkeypatch.setattr("quayside._outbox.monotonic", lambda: monotonic() + 1000)


async def test_a_signer_shows_its_pass(stage):
    node = await stage.node()
    await (await (await stage.signer(node)).send(PAY)).posted()
    shown = urlsafe_b64decode(node.headers["Submit"]["Quayside-Pass"])
    assert shown[:32].hex() == KEY.public_key
    VerifyKey(shown[:32]).verify(b"quayside pass 1\0" + bytes.fromhex(CHAIN) + b"the sequencers", shown[32:])
    assert "Quayside-Pass" not in node.headers["FindKeys"]


@pytest.mark.parametrize("first", [lambda _: failure("unavailable"), receipts, lambda _: s.SubmitResponse()])
async def test_a_lost_answer_is_settled_with_the_same_bytes_even_past_the_deadline(stage, run_out_of_time, first):
    node = await stage.node(Submit=in_turn(first, refusing("OVERLOADED"), posting))
    sent = await (await stage.signer(node)).send(PAY)
    await node.asked("Submit")
    run_out_of_time()
    await sent.posted()
    assert node.submitted == node.submitted[:1] * 3


@pytest.mark.parametrize("honest", [True, False])
async def test_what_is_refused_to_its_deadline_is_swapped_and_the_chain_tells_which_ran(stage, run_out_of_time, honest):
    node = await stage.node(Submit=lambda r: (posting if r.transactions[0][:-64] == NOTHING else refusing("PAUSED"))(r))
    node.answers["GetTransaction"] = lambda _: record_of(node.submitted[-1 if honest else 0])
    sent = await (await stage.signer(node)).send(PAY)
    await node.asked("Submit", 2)
    with pytest.raises(q.UnknownFateError, match="PAUSED"):
        await sent.accepted(timeout=0)
    run_out_of_time()
    if honest:
        with pytest.raises(q.NotTakenError, match="PAUSED"):
            await sent.accepted()
    else:
        assert (await sent.outcome()).id == sent.id


async def test_a_refusal_withdraws_nothing_while_another_node_has_yet_to_answer(stage, run_out_of_time):
    async def refuse_late(request):
        await spare.asked("Submit")
        run_out_of_time()
        return refusing("OVERLOADED")(request)

    own, spare = await stage.node(Submit=in_turn(refuse_late, posting)), await stage.node(Submit=silence)
    await (await stage.signer(own, spare)).send(PAY)
    await own.asked("Submit", 2)
    assert own.submitted[0] == own.submitted[1]


async def test_what_an_overload_has_refused_makes_way_for_a_cancel(stage, monkeypatch):
    def only_room_for_cancels(request):
        fits = request.transactions[0][:-64] == NOTHING
        return (posting if fits else refusing("OVERLOADED", retry_after_ms=10_000))(request)

    monkeypatch.setattr("quayside._outbox.HEDGE_S", 1000)
    node = await stage.node(Submit=only_room_for_cancels)
    node.answers["GetTransaction"] = lambda _: record_of(node.submitted[1])
    signer = await stage.signer(node)
    refused = await signer.send(PAY)
    await node.asked("Submit")
    unsent = await signer.send(PAY)
    await (await signer.send(q.cancel(0, 5))).posted(timeout=9)
    assert [data[:-64] for data in node.submitted[1:3]] == [NOTHING, bytes([7, 1, 3, 0xFF, 0])]
    assert len(node.submitted) == 4
    for sent in refused, unsent:
        with pytest.raises(q.NotTakenError):
            await sent.posted()


async def test_what_is_accepted_and_overdue_holds_up_no_cancel(stage, monkeypatch):
    monkeypatch.setattr("quayside._outbox.HEDGE_S", 1000)
    node = await stage.node(Submit=in_turn(accepting, refusing("OVERLOADED", retry_after_ms=10_000), posting))
    signer = await stage.signer(node)
    await signer.send(PAY)
    await node.asked("Submit", 2)
    await (await signer.send(q.cancel(0, 5))).posted(timeout=9)
    assert node.submitted[1] == node.submitted[0]
    assert node.submitted[2][1] == 1


async def test_a_cancel_that_no_request_reaches_cuts_short_only_one_wait(stage, monkeypatch):
    waited = asyncio.Event()

    async def note_wait(event, seconds):
        waited.set()
        await event.wait()

    monkeypatch.setattr("quayside._outbox.HEDGE_S", 1000)
    monkeypatch.setattr("quayside._outbox._REQUEST_BYTES", 1)
    monkeypatch.setattr("quayside._outbox.wait_for", note_wait)
    node = await stage.node(Submit=refusing("OVERLOADED", retry_after_ms=10_000))
    signer = await stage.signer(node)
    for order_id in 5, 6:
        await signer.send(q.cancel(0, order_id))
    await asyncio.wait_for(waited.wait(), 9)
    assert len(node.submitted) <= 2


@pytest.mark.parametrize("beside", [[], [PAY]])
async def test_a_revocation_makes_way_for_no_cancel(stage, beside):
    node = await stage.node(Submit=in_turn(refusing("OVERLOADED"), refusing("OVERLOADED"), posting))
    signer = await stage.signer(node)
    revocation = await signer.send(*beside, q.revoke_key(8))
    await (await signer.send(q.cancel(0, 5))).posted()
    await revocation.posted()
    assert len(set(node.submitted)) == 2


async def test_what_never_left_in_time_is_never_sent(stage, run_out_of_time):
    node = await stage.node()
    sent = await (await stage.signer(node)).send(PAY)
    run_out_of_time()
    await node.asked("Submit")
    with pytest.raises(q.NotTakenError):
        await sent.posted()
    assert node.submitted[0][:-64] == NOTHING


@pytest.mark.parametrize(
    ("revoked", "used", "told"),
    [(True, 0, q.NotTakenError), (True, 1, q.UnknownFateError), (False, 0, q.UnknownFateError)],
)
async def test_only_a_verifier_can_show_that_a_key_was_revoked_first(stage, revoked, used, told):
    key = v.GetKeyResponse(key={"revoked": revoked, "next_sequence": used})
    signer = await stage.signer(await stage.node(Submit=refusing("REVOKED_KEY"), GetKey=lambda _: key))
    with pytest.raises(told):
        await signer.execute(PAY)
    with pytest.raises(q.NotTakenError, match="REVOKED_KEY"):
        await signer.send(PAY)


async def test_a_mark_of_another_log_covers_nothing(stage):
    node = await stage.node(
        Submit=in_turn(accepting, posting), WatchPosted=lambda _: [s.PostedMark(ticket=9, log_id=2)]
    )
    await (await (await stage.signer(node)).send(PAY)).posted()
    assert node.submitted == node.submitted[:1] * 2


async def test_what_is_not_posted_is_sent_again_as_soon_as_the_log_has_a_new_id(stage):
    accepted = asyncio.Event()

    async def marks(_):
        await accepted.wait()
        return [s.PostedMark(log_id=1), s.PostedMark(log_id=2)]

    node = await stage.node(Submit=in_turn(accepting, posting), WatchPosted=marks)
    node.chain.block_time_ms = 3_600_000  # so that nothing is overdue
    sent = await (await stage.signer(node)).send(PAY)
    await sent.accepted()
    accepted.set()
    await asyncio.wait_for(sent.posted(), 60)
    assert node.submitted == node.submitted[:1] * 2


async def test_what_the_sequencers_have_lost_is_sent_again_at_the_first_gap(stage):
    node = await stage.node(Submit=in_turn(accepting, refusing("SEQUENCE_GAP"), posting))
    node.chain.block_time_ms = 3_600_000  # so that nothing is overdue
    signer = await stage.signer(node)
    await (await signer.send(PAY)).accepted()
    await (await signer.send(PAY)).posted()
    assert node.submitted == node.submitted[:2] * 2


async def test_closing_says_unknown_of_all_that_has_left(stage):
    node = await stage.node(Submit=in_turn(accepting, silence))
    client = await stage.client(node)
    signer = await client.signer(KEY)
    accepted = await signer.send(PAY)
    await accepted.accepted()
    unanswered = await signer.send(PAY)
    await node.asked("Submit", 2)
    queued = await signer.send(PAY)
    await client.close()
    for sent, told in (accepted, q.UnknownFateError), (unanswered, q.UnknownFateError), (queued, q.NotTakenError):
        with pytest.raises(told, match="closed"):
            await sent.posted()


async def test_leaving_a_client_s_block_drops_nothing_that_is_queued(stage):
    node = await stage.node()
    async with await stage.client(node) as client:
        await (await client.signer(KEY)).send(PAY)
    assert len(node.submitted) == 1
    with pytest.raises(q.UnknownFateError, match="BAD_SIGNATURE"):
        async with await stage.client(await stage.node(Submit=refusing("BAD_SIGNATURE"))) as client:
            await (await client.signer(KEY)).send(PAY)


async def test_leaving_a_client_s_block_tells_of_a_signer_that_the_program_has_dropped(stage):
    client = await stage.client(await stage.node(Submit=refusing("BAD_SIGNATURE")))
    signer = await client.signer(KEY)
    await signer.send(PAY)
    await asyncio.wait([signer._outbox._running])
    del signer
    await client.account(3)
    gc.collect()
    with pytest.raises(q.UnknownFateError, match="BAD_SIGNATURE"):
        await client.__aexit__(None)


async def test_requests_shrink_until_they_fit_a_slow_line(stage, monkeypatch):
    node = await stage.node(Submit=lambda request: (silence if request.ByteSize() > 8000 else posting)(request))
    signer = await stage.signer(node)
    monkeypatch.setattr("quayside._node.PATIENCE_S", 0.2)
    for sent in [await signer.send(*[PAY] * 100) for _ in range(40)]:
        await sent.posted()
    assert node.requests["Submit"][0].ByteSize() > 8000


async def test_a_key_that_fails_to_sign_uses_no_number(stage):
    key = Mock(public_key=KEY.public_key, sign=Mock(side_effect=[bytes(64), OSError("unplugged"), bytes(64)]))
    signer = await (await stage.client(await stage.node())).signer(key)
    with pytest.raises(q.NotTakenError, match="unplugged"):
        await signer.send(PAY)
    assert (await signer.send(PAY)).sequence == 0


async def test_calls_that_wait_keep_their_order_and_one_that_gives_up_takes_no_number(stage, monkeypatch):
    async def held(request):
        await released.wait()
        return posting(request)

    released = asyncio.Event()
    monkeypatch.setattr("quayside._signer.MAX_IN_FLIGHT", 1)
    signer = await stage.signer(await stage.node(Submit=held))
    await signer.send(PAY)
    first, late, cancelled, last = (asyncio.create_task(signer.send(PAY, timeout=t)) for t in (None, 0.01, None, None))
    with pytest.raises(q.NotTakenError, match="waited for room"):
        await late
    cancelled.cancel()
    released.set()
    assert [(await first).sequence, (await last).sequence] == [1, 2]


async def test_a_cancel_passes_an_order_that_waits_for_a_verifier_and_ends_one_that_it_covers(stage):
    node = await stage.node()
    news, node.answers["FindReferences"] = node.answers["FindReferences"], lambda _: failure("unavailable")
    signer = await stage.signer(node)
    covered, other, cancel = (asyncio.create_task(signer.send(op)) for op in (order(0), order(1), q.cancel_all(0)))
    assert (await cancel).sequence == 0
    with pytest.raises(q.NotTakenError, match="cancelled while it waited"):
        await covered
    node.answers["FindReferences"] = news
    await (await other).posted()
    assert node.submitted[-1][:4] == bytes([7, 1, 0x89, 10 + 30])


@pytest.mark.parametrize(
    ("rights", "revocation"),
    [
        (q.add_key(KEY.public_key, trade_only=False), [q.revoke_public_key(KEY.public_key)]),
        (q.keep_key(KEY.public_key, add=True), [q.revoke_key(3)]),
        (q.grant(3, market=0, price=1, max_loss=1, max_lots=1), [q.revoke_grants(3)]),
        (q.add_key(KEY.public_key, trade_only=False), [q.keep_key(KEY.public_key), q.revoke_other_keys()]),
    ],
)
async def test_rights_that_a_revocation_overtakes_are_never_given(stage, rights, revocation):
    node = await stage.node()
    node.chain.rules_edition = 3
    signer = await stage.signer(node)
    node.answers["FindReferences"] = silence
    waiting, covered = (asyncio.create_task(signer.send(op)) for op in (order(0), rights))
    assert (await asyncio.create_task(signer.send(*revocation))).sequence == 0
    assert covered.done()
    with pytest.raises(q.NotTakenError, match="while it waited for a verifier"):
        await covered
    assert waiting.cancel()


async def test_a_cancel_stays_behind_an_order_for_which_a_verifier_answers(stage, monkeypatch):
    monkeypatch.setattr("quayside._signer._READ_PATIENCE_S", 100)
    signer = await stage.signer(await stage.node())
    sent = await asyncio.gather(signer.send(order(0)), signer.send(q.cancel_all()))
    assert [one.sequence for one in sent] == [0, 1]


async def test_a_payment_is_signed_for_the_fee_that_was_last_read(stage):  # RU105
    node = await stage.node(FindReferences=lambda _: v.FindReferencesResponse(rules_edition=3, fee=fee))
    node.chain.rules_edition, fee = 3, 1
    signer, payment = await stage.signer(node), q.transfer(9, q.Amount(0, 1), reference="a")
    sent, fee = await signer.send(payment), 4
    refused = {"id": sent.id, "operations": [{"reference": "a", "outcome": "state_full"}]}
    node.answers["GetTransaction"] = lambda _: v.GetTransactionResponse(transaction=refused)
    await sent.outcome()
    await (await signer.send(payment, q.cap_fee(payment, 9))).posted()
    assert q.cap_fee(payment, 1).encode(last=True) in node.submitted[0]
    assert q.cap_fee(payment, 4).encode(last=False) + q.cap_fee(payment, 9).encode(last=True) in node.submitted[-1]


async def test_a_new_key_and_a_grant_expire(stage):  # RU106
    node = await stage.node()
    signer = await stage.signer(node)
    for operation in q.add_key(KEY.public_key, trade_only=True), q.grant(8, market=0, price=1, max_loss=1, max_lots=1):
        await (await signer.send(operation)).posted()
        assert node.submitted[-1][2:4] == bytes([0x89, 10 + 2 * 30])


async def test_what_the_rules_lack_is_not_sent(stage):
    node = await stage.node(FindReferences=lambda _: v.FindReferencesResponse(rules_edition=1))
    node.chain.rules_edition = 1
    signer = await stage.signer(node)
    with pytest.raises(q.OldRulesError, match="cancel_after needs edition 2"):
        await signer.send(order(0), q.cancel_after(9))
    assert (await signer.send(order(0))).sequence == 0


@pytest.mark.parametrize(
    "answer", [silence, lambda _: s.SubmitResponse(receipts=[{"status": "POSTED"}], try_another=True)]
)
async def test_a_late_or_busy_gateway_is_tried_first_and_then_left(stage, monkeypatch, answer):
    monkeypatch.setattr("quayside._node.PATIENCE_S", 1000)
    gateway, sequencer = await stage.node(Submit=answer), await stage.node()
    signer = await stage.signer(sequencer, gateways=[gateway.url])
    await (await signer.send(PAY)).posted()
    await gateway.asked("Submit")
    monkeypatch.setattr("quayside._outbox.HEDGE_S", 1000)
    await (await signer.send(PAY)).posted()
    assert [data[1] for data in gateway.submitted] == [0]


async def test_an_overloaded_sequencer_is_given_its_time_and_is_not_left(stage, monkeypatch):
    monkeypatch.setattr("quayside._outbox.HEDGE_S", 1000)
    monkeypatch.setattr("quayside._node.PATIENCE_S", 1000)
    crowded = await stage.node(Submit=in_turn(refusing("OVERLOADED", retry_after_ms=200), posting))
    other = await stage.node()
    sent = await (await stage.signer(crowded, other)).send(PAY)
    began = monotonic()
    await sent.posted()
    assert monotonic() - began >= 0.2
    assert not other.submitted


@pytest.mark.parametrize("advice", ["1", "Sat, 01 Jan 2000 00:00:01 GMT"])
async def test_a_proxy_s_retry_after_is_kept(stage, advice):
    headers = {"Retry-After": advice, "Date": "Sat, 01 Jan 2000 00:00:00 GMT"}
    node = await stage.node(Submit=in_turn(lambda _: FromProxy(status=429, headers=headers), posting))
    signer = await stage.signer(node)
    began = monotonic()
    await (await signer.send(PAY)).posted()
    assert monotonic() - began >= 1


async def test_requests_shrink_to_fit_a_proxy_s_limit(stage):
    gathered = False

    def limited(request):
        return posting(request) if gathered and request.ByteSize() <= 10_000 else FromProxy(status=413)

    signer = await stage.signer(await stage.node(Submit=limited))
    sent = [await signer.send(PAY) for _ in range(400)]
    gathered = True
    await sent[-1].posted()


async def test_a_restore_stops_a_signer_and_a_sequencer_s_word_stops_no_read(stage):
    verifier, sequencer = await stage.node(), await stage.node()
    client = await stage.client(verifier, sequencers=[sequencer.url])
    signer = await client.signer(KEY)
    sequencer.signing_id = RESTORED
    with pytest.raises(q.UnknownFateError) as raised:
        await signer.execute(PAY)
    assert isinstance(raised.value.__cause__, q.RestoredError)
    with pytest.raises(q.RestoredError):
        await client.signer(KEY)
    await client.account(3)
    assert [request.chain_id.hex() for request in sequencer.requests["Submit"]] == [CHAIN]


async def test_a_new_client_signs_under_the_newest_id_whatever_a_sequencer_tells(stage):
    stale, foreign, current = await stage.node(), await stage.node(), await stage.node()
    foreign.signing_id, current.signing_id = "07" * 20, RESTORED
    await (await (await stage.signer(stale, foreign, current, verifiers=[current.url])).send(PAY)).posted()
    assert current.requests["Submit"][0].chain_id.hex() == RESTORED


async def test_a_client_that_has_read_listings_signs_nothing_after_a_restore(stage):
    node = await stage.node()
    node.chain.catalog_revision = 1
    client = await stage.client(node)
    node.signing_id = RESTORED
    with pytest.raises(q.RestoredError):
        await client.signer(KEY)


async def test_a_cancel_that_is_posted_is_not_called_not_taken(stage):
    node = await stage.node()
    signer = await stage.signer(node)
    node.answers["GetTransaction"] = lambda _: signer.close() or failure("out_of_range")
    with pytest.raises(q.UnknownFateError, match="orders may remain"):
        await signer.cancel_everything()


async def test_a_cancel_that_did_nothing_is_no_success_though_no_verifier_counted_the_orders(stage):
    def refused(_):
        record = record_of(node.submitted[-1])
        record.transaction.operations[0].outcome = "not_allowed"
        return record

    node = await stage.node(GetAccount=lambda _: failure("unavailable"), GetTransaction=refused)
    with pytest.raises(q.OutcomeError, match="not_allowed"):
        await (await stage.signer(node)).cancel_everything()


async def test_after_a_restore_nothing_is_called_posted(stage):
    node = await stage.node()
    client = await stage.client(node)
    sent = await (await client.signer(KEY)).send(PAY)
    await sent.posted()
    node.signing_id = RESTORED
    with pytest.raises(q.RestoredError):
        await client.account(3)
    with pytest.raises(q.UnknownFateError, match="restored"):
        await sent.posted()


async def test_a_sequencer_that_tells_of_a_restore_takes_back_its_word(stage):
    node = await stage.node()
    signer = await stage.signer(node)
    sent = await signer.send(PAY)
    await sent.posted()
    node.signing_id = RESTORED
    with pytest.raises(q.UnknownFateError, match="restored"):
        await signer.execute(PAY)
    with pytest.raises(q.UnknownFateError, match="restored"):
        await sent.posted()


async def test_no_quote_does_not_mean_that_an_earlier_offer_is_unsold(stage):
    stale = {"freshness": {"stale": True}, "position": {"height": 1}}
    node = await stage.node(
        QuoteWithdrawal=lambda _: v.QuoteWithdrawalResponse(quotes=[{"price": 99, "fee": 1}], **stale),
        GetWithdrawal=in_turn(
            *[lambda _: v.GetWithdrawalResponse(withdrawal={"amount": 100}, **stale)] * 2,
            lambda _: v.GetWithdrawalResponse(sale={"price": 98}),
        ),
    )
    assert (await (await stage.client(node)).sell_withdrawal(KEY, 0, max_fee=q.Amount(0, 5))).price == 98
    assert not node.requests["OfferSale"]


async def test_a_receipt_s_outcomes_stand_until_a_later_reset(stage):
    def foreseeing(request):
        return receipts(request, status="ACCEPTED", ticket=1, outcomes=["ok"], fills=[{"lots": 2}], as_of=5)

    signer = await stage.signer(await stage.node(Submit=in_turn(foreseeing, posting)))
    foreseen = await (await signer.send(PAY)).foreseen()
    assert (foreseen.outcomes, foreseen.fills[0].lots) == (["ok"], 2)
    resets = [s.ProvisionalReset(height=height, log_id=log) for height, log in [(5, 1), (6, 1), (5, 2)]]
    assert [foreseen.withdrawn_by(reset) for reset in resets] == [False, True, True]
    assert await (await signer.send(PAY)).foreseen() is None


async def test_a_second_attempt_s_receipt_gives_the_outcomes(stage):
    def unsure(request):
        return receipts(request, status="UNKNOWN")

    def foreseeing(request):
        return receipts(request, status="ACCEPTED", ticket=1, repeated=True, outcomes=["ok"], as_of=5)

    signer = await stage.signer(await stage.node(Submit=in_turn(unsure, foreseeing, posting)))
    assert (await (await signer.send(PAY)).foreseen()).outcomes == ["ok"]
