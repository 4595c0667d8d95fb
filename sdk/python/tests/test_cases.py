"""The tables that the other clients pass too. Package internal/lab/cases explains them."""

import asyncio
from asyncio.subprocess import PIPE
from contextlib import AsyncExitStack, suppress

import pytest
from devnet import balance, load, running

import quayside as q

TABLE = load("internal/lab/cases/cases.json")
BID = {"market": 0, "order_id": 1, "side": "buy", "price": 1, "lots": 1}
WORDS = {
    q.UnknownFateError: "unknown",
    q.UnconfirmedError: "unconfirmed",
    q.OtherChainError: "other_chain",
    q.NotFoundError: "not_found",
    q.DroppedError: "short_history",
}


@pytest.mark.parametrize("case", TABLE["amounts"], ids=lambda case: case["text"])
def test_amount(client, case):
    if "refused" in case:
        with pytest.raises(q.InputError, match=case["refused"]):
            client.catalog.parse_amount(case["text"])
    else:
        assert client.catalog.parse_amount(case["text"]) == (0, case["units"])


@pytest.mark.parametrize("case", TABLE["addresses"], ids=lambda case: case["name"])
async def test_address(bank, case):
    if "bare" in case:
        with pytest.raises(q.InputError, match="no checksum"):
            q.parse_address(case["text"])
        with pytest.raises(q.InputError, match="no checksum"):
            await bank.signer.send(q.withdraw(case["text"], q.Amount(0, 1)))
    elif "refused" in case:
        with pytest.raises(q.InputError, match=case["refused"]):
            q.withdraw(case["text"], q.Amount(0, 1))
    else:
        posted = await bank.signer.execute(q.withdraw(case["text"], q.Amount(0, 1)))
        assert q.format_address(posted.operations[0].withdrawal.to) == TABLE["addresses"][0]["text"]


@pytest.mark.parametrize("case", TABLE["invoices"], ids=lambda case: case["typed"])
def test_invoice(case):
    typed, payee = case["typed"], case["payee"]
    assert q.tidy_reference(typed) == case.get("tidy", typed)
    if "refused" in case:
        with pytest.raises(q.InputError, match=case["refused"]):
            q.transfer_unless_similar(payee, q.Amount(0, 1), reference=typed)
        return
    assert q.invoice_of(typed, payee) == case["invoice"]
    assert q.invoice_of(case["shared"], payee) == case["shown"]
    assert q.short_reference(f"{case['invoice']} @{payee}", payee) == case["shared"]
    aliases = [int(alias).to_bytes(8, "little") for alias in case["aliases"] + case.get("whole", [])]
    payment = q.transfer_unless_similar(payee, q.Amount(0, 1), reference=typed)
    if "whole" in case:
        assert case["shared"].encode() in payment.fields
        with pytest.raises(q.InputError, match="hashed together"):
            q.transfer(payee, q.Amount(0, 1), reference=typed)
    assert payment.fields.endswith(bytes([len(aliases), *b"".join(aliases), 0]))


@pytest.mark.parametrize("case", TABLE["hints"], ids=lambda case: case["reference"])
def test_hint(case):
    for sort, pay in (("plain", q.transfer), ("aliased", q.transfer_unless_similar)):
        payment = pay(case["payee"], q.Amount(0, 1), reference=case["reference"])
        assert q.cap_fee(payment, 5).encode(last=True) == bytes.fromhex(case[sort]) + payment.encode(last=True)


def test_a_part_with_aliases_has_no_hint_if_its_invoice_and_payee_can_be_read():
    assert not q.transfer_unless_similar(42, q.Amount(0, 1), reference="A" * 32 + " @42/2").hint


@pytest.mark.parametrize("key", TABLE["development_keys"])
async def test_a_development_key_can_own_nothing_on_a_real_chain(stage, key):
    signer = await stage.signer(await stage.node())
    for operation in q.withdraw(key, q.Amount(0, 1)), q.open_account(key.upper()), q.add_key(key, trade_only=True):
        with pytest.raises(q.InputError, match="development key"):
            await signer.send(operation)


class Telling(AsyncExitStack):
    """One story, with a new payer, payee and client."""

    def __init__(self, devnet, bank):
        super().__init__()
        self.devnet, self.bank, self.honest = devnet, bank, bank.client
        self.network = q.Network.read(devnet.network)
        self.client = self.last_id = None

    async def tell(self, story):
        (self.key, self.payer), (_, self.payee) = await asyncio.gather(self.bank.open("100 USD"), self.bank.open())
        if story.get("resting"):
            await self.payer.execute(q.place_order(**BID))
        for role in story.keys() & {"sequencers", "verifiers"}:
            setattr(self.network, role, await self.stand_ins(story[role], getattr(self.network, role)[0]))
        for number, step in enumerate(story["steps"], 1):
            try:
                got = await self.take(step) or "ok"
            except q.OutcomeError as error:
                got = error.outcome
            except q.QuaysideError as error:
                too_soon = isinstance(error, q.NotTakenError) and "TOO_SOON" in str(error)
                got = "too_soon" if too_soon else WORDS.get(type(error), repr(error))
            assert got == step["want"], f"step {number}"
        await self.bank.signer.execute(q.cancel_all())  # so that reads have seen it all
        assert await balance(self.honest, self.payee.account) == story.get("paid", 0)
        if story.get("resting"):
            assert not (await self.honest.orders(self.payer.account)).orders

    async def stand_ins(self, kinds, node):
        command = [self.devnet.folder / "standins", self.honest.chain.chain_id, *(f"{kind}={node}" for kind in kinds)]
        process = await self.enter_async_context(running(*command, stdin=PIPE, stdout=PIPE))
        return (await process.stdout.readline()).decode().split()

    async def take(self, step):
        if step["do"] == "cancel_all":
            async with await q.Client.open(self.network, only_cancels=True) as client:
                return await (await client.signer(self.key)).cancel_everything()
        self.client = self.client or await self.enter_async_context(await q.Client.open(self.network))
        self.client.saw(self.honest.height)
        match step["do"]:
            case "transfer":
                amount = self.client.catalog.parse_amount(step["amount"])
                payment = q.transfer(self.payee.account, amount, reference=step.get("reference"))
                self.last_id = (await self.execute(payment)).id
            case "switch":
                await self.execute(q.cancel_after(step.get("block", "never")))
            case "book":
                await asyncio.wait_for(anext(m async for m in self.client.watch_book(0) if m.book.asks), 60)
            case "trades":
                await asyncio.wait_for(anext(m async for m in self.client.watch_trades(start=0) if m.trades), 60)
            case "hurry":
                await asyncio.wait_for(self.hurry(), 60)
            case "find":
                await self.client.transaction(step.get("id", self.last_id))
            case "statement":
                for party in self.payer, self.payee:
                    page = await self.client.statement(party.account)
                    if page.partial:
                        return "short_history"
                    assert [line.reference for line in page.lines if line.reference] == step["references"]
            case "replace":
                assert (await self.execute(q.replace_order(**BID | {"price": 2}))).last_block
            case kind:
                terms = {
                    "order": {},
                    "fok": {"time_in_force": "fok"},
                    "market": {"slippage_bps": 50},
                    "expiring": {"last_block": step.get("block")},
                }
                assert (await self.execute(q.place_order(**BID, **terms[kind]))).last_block

    async def hurry(self):
        while True:
            with suppress(q.DeadlineError):
                return await self.client.account(self.payer.account, timeout=0.4)

    async def execute(self, operation):
        return await (await self.client.signer(self.key)).execute(operation)


async def test_stories(devnet, bank, subtests):
    room = asyncio.Semaphore(8)

    async def tell(story):
        async with room, Telling(devnet, bank) as telling:
            await telling.tell(story)

    tellings = {story["name"]: asyncio.create_task(tell(story)) for story in TABLE["stories"]}
    for name, telling in tellings.items():
        with subtests.test(name):
            await telling
