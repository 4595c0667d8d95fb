from contextlib import aclosing

import pytest
from devnet import balance, eventually

import quayside as q


async def first_of(feed):
    async with aclosing(feed):
        return await anext(feed)


async def test_a_real_restore_stops_the_old_client_and_a_reference_is_still_paid_once(devnet, client, bank):
    key, payer = await bank.open("5 USD")
    _, payee = await bank.open()
    invoice = q.transfer(payee.account, q.Amount(0, 100), reference="INV-7")
    await payer.execute(invoice)
    saved = await first_of(client.watch_payments(payee.account))

    await devnet.kill(*devnet.nodes)
    await devnet.quayside("act", "--all", devnet.network, "--lossy", "--yes")
    await devnet.start(*devnet.addresses)

    with pytest.raises(q.RestoredError):
        async for _ in client.watch_payments(payee.account):
            pass
    with pytest.raises(q.RestoredError):
        async for _ in client.live("trades/0").updates():
            pass
    with pytest.raises(q.UnknownFateError):
        await payer.execute(q.transfer(payee.account, q.Amount(0, 1)))

    async def pay_again():
        async with await q.Client.open(devnet.network) as anew:
            with pytest.raises(q.OutcomeError, match="duplicate_reference"):
                await (await anew.signer(key)).execute(invoice)
            for signing_id in ("", saved.signing_id):  # LV5
                with pytest.raises(q.RestoredError, match="name the signing id"):
                    await first_of(anew.watch_payments(payee.account, start=saved.next, signing_id=signing_id))
            await first_of(anew.watch_payments(payee.account, start=saved.next, signing_id=anew.signing_id))
            return await balance(anew, payee.account)

    # A new client can still meet a verifier that has yet to see the restore, and is then told of it too.
    assert await eventually(pay_again, q.RestoredError, q.UnknownFateError) == 100
