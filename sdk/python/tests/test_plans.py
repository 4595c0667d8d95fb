import pytest
from devnet import Bank, Devnet, load

import quayside as q
from quayside.v1 import verifier_pb2 as v

KEY = q.PrivateKey(b"\1" * 32).public_key
KINDS = {
    "p": lambda n: q.transfer(n, q.Amount(0, 100), reference=f"INV-{n}"),
    "k": lambda _: q.add_paying_key(KEY, q.Amount(1, 500), fees=2),
    "g": lambda _: q.guard(KEY),
    "u": lambda _: q.unguard(),
    "e": lambda n: q.earmark(n, q.Amount(0, 100), reference=f"INV-{n}", last_block=800),
    "r": lambda n: q.release_earmark(v.Earmark(payer=3, reference=f"INV-{n}", remaining=100), q.Amount(0, 40)),
    "b": lambda n: q.return_earmark(v.Earmark(payer=3, reference=f"INV-{n}", remaining=100)),
}


@pytest.mark.parametrize("case", load("internal/lab/cases/cases.json")["plans"], ids=lambda case: case["name"])
def test_a_plan_is_that_of_the_other_clients(case):
    ids = {"chain_id": "01".ljust(40, "0"), "signing_id": "02".ljust(40, "0"), "account": 3, "sender": 4}
    terms = q.PlanTerms(
        **ids, public_key=KEY, approver=case.get("approver"), last_block=900, first_step=2**60, reference_fee=5
    )
    operations = [KINDS[kind](n) for n, kind in enumerate(case["operations"] * case["times"])]
    if "refused" in case:
        with pytest.raises(q.InputError, match=case["refused"]):
            q.Plan(terms, operations)
    else:
        plan = q.Plan(terms, operations)
        assert (len(plan.steps), plan.code) == (case["steps"], case["code"])


async def test_before_edition_4_no_plan_is_made(stage):
    node = await stage.node(FindReferences=lambda _: v.FindReferencesResponse(rules_edition=3))
    node.chain.rules_edition = 3
    signer = await stage.signer(node)
    with pytest.raises(q.OldRulesError, match="needs edition 4"):
        await signer.propose(q.unguard())


async def test_a_program_guards_its_account_has_its_plans_approved_and_gives_a_clerk_a_limit(tmp_path):
    async with Devnet(tmp_path).started("200ms") as devnet, await q.Client.open(devnet.network) as client:
        b, c, d = (q.create_key_file(tmp_path / f"{name}.key") for name in ("bob", "cy", "clerk"))
        a, ann = await (await Bank.found(devnet, client)).open("100 USD")
        await ann.execute(q.add_key(b.public_key, trade_only=False))
        bob = await client.signer(b, account=ann.account)

        first = await ann.propose(
            q.guard(c.public_key), q.add_paying_key(d.public_key, q.Amount(0, 50)), approver=bob.key
        )
        with pytest.raises(q.NotTakenError, match="needs the approval of a second key"):
            await ann.submit(first)
        with pytest.raises(q.InputError, match="cannot approve"):
            await ann.approve(first)
        await bob.approve(first)
        with pytest.raises(q.InputError, match="only the key that has proposed"):
            await bob.submit(first)
        assert len(await ann.submit(first)) == 2
        assert await ann.submit(first) == []
        with pytest.raises(q.OutcomeError, match="not_approved"):
            await ann.execute(q.transfer(0, q.Amount(0, 1)))

        clerk = await client.signer(d, account=ann.account)
        await clerk.execute(q.transfer(0, q.Amount(0, 30)))
        with pytest.raises(q.OutcomeError, match="over_limit"):
            await clerk.execute(q.transfer(0, q.Amount(0, 21)))
        assert (await client.key(clerk.key)).allowance.spent == 30

        rows = [q.transfer(0, q.Amount(0, 1), reference=f"INV-{n}") for n in range(200)]
        march = await ann.propose(*rows)
        (tmp_path / "march.plan").write_text(march.file(a))
        await devnet.quayside("approve", "--key", "cy.key", "march.plan", "--code", march.code)
        cy = await client.signer(c, account=ann.account)
        await ann.execute(*march.step(0, cy.key))
        rest = await ann.submit(q.Plan(march.terms, rows))
        assert [op.outcome for step in rest for op in step.operations[1:]] == ["ok"] * 137
        with pytest.raises(q.NotTakenError, match="has since sent a later plan"):
            await ann.submit(first)


async def test_a_guarded_shipper_earmarks_an_invoice_which_is_released_once_and_split_by_its_arbiter(tmp_path):
    async with Devnet(tmp_path).started("200ms") as devnet, await q.Client.open(devnet.network) as client:
        bank = await Bank.found(devnet, client)
        (_, shipper), (_, carrier), (_, arbiter) = await bank.open("100 USD"), await bank.open(), await bank.open()
        b, c = (q.create_key_file(tmp_path / f"{name}.key") for name in ("second", "third"))
        await shipper.execute(q.add_key(b.public_key, trade_only=False))
        second = await client.signer(b, account=shipper.account)

        async def together(*operations):
            plan = await shipper.propose(*operations, approver=second.key)
            await second.approve(plan)
            return [op.outcome for step in await shipper.submit(plan) for op in step.operations[1:]]

        load = carrier.account, q.Amount(0, 900)
        terms = {"last_block": await client.block_in(3600), "arbiter": arbiter.account}
        assert await together(
            q.guard(c.public_key),
            q.earmark(*load, reference="März-7", **terms),
            q.earmark(*load, reference="marz 007", **terms),
            q.transfer(*load, reference="März-7"),
        ) == ["ok", "ok", "similar_reference", "earmarked"]

        seen = (await client.earmark(shipper.account, "März-7")).earmark
        assert list((await client.earmarks(carrier.account, role="payee", open=True)).earmarks) == [seen]
        assert not (await client.earmarks(carrier.account, role="payer")).earmarks
        part = q.release_earmark(seen, q.Amount(0, 100))
        assert await together(part, part) == ["ok", "earmark_changed"]
        with pytest.raises(q.OutcomeError, match="may have been done already"):
            await carrier.execute(q.return_earmark(seen))
        seen = (await client.earmark(shipper.account, "März-7")).earmark
        await arbiter.execute(*q.split_earmark(seen, q.Amount(0, 500)))
        (used,) = (await client.references(shipper.account, ["März-7"])).used
        assert (used.amount, used.earmark.returned, used.earmark.status) == (600, 300, "returned")
