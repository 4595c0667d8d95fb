import asyncio
import inspect
import os
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock, patch

import pytest
from scripted import KEY, in_turn, record_of

import quayside as q
from quayside import blocking
from quayside.v1 import verifier_pb2 as v


@pytest.mark.parametrize("name", blocking.__all__)
def test_the_blocking_form_has_every_call_with_the_same_arguments(name):
    def calls(kind):
        members = inspect.getmembers(kind, lambda member: not inspect.ismemberdescriptor(member))
        public = {name: member for name, member in members if not name.startswith("_")}
        return {name: callable(member) and inspect.signature(member).parameters for name, member in public.items()}

    assert calls(getattr(blocking, name)) == calls(getattr(q, name))


async def test_threads_share_a_signer_and_feeds_are_plain_loops(devnet, client, bank):
    (key, _), (_, payee) = await asyncio.gather(bank.open("100 USD"), bank.open())
    invoices = [q.transfer(payee.account, q.Amount(0, n), reference=f"INV-{n}") for n in range(1, 101)]

    def credits(pages):
        seen = []
        while len(seen) < len(invoices):
            seen += [line.credit for line in next(pages)]
        return sorted(seen)

    def program():
        with blocking.Client.open(devnet.network) as mine, ThreadPoolExecutor(8) as pool:
            mine.saw(client.height)
            start, signer = mine.position(), mine.signer(key)
            assert sorted(sent.outcome().sequence for sent in pool.map(signer.send, invoices)) == list(range(100))
            with pytest.raises(q.OutcomeError, match="duplicate_reference"):
                signer.execute(invoices[0])
            fed = mine.watch_payments(payee.account, start=start.transactions)
            live = mine.live(f"payments/{payee.account}", after=mine.cursor_at(start.height)).updates()
            assert credits(m.lines for m in fed) == credits(u.message.payments for u in live) == list(range(1, 101))
            readers = [pool.submit(list, fed), pool.submit(list, live)]
            mine.close()
            assert [reader.exception() for reader in readers] == [None, None]

    await asyncio.to_thread(program)


async def test_a_client_waits_for_a_payout_and_refuses_to_work_in_a_fork(stage):
    paid = v.GetWithdrawalResponse(paid=True)
    node = await stage.node(GetWithdrawal=in_turn(lambda _: v.GetWithdrawalResponse(), lambda _: paid))

    def program():
        with blocking.Client.open(q.Network(verifiers=[node.url])) as client:
            assert client.wait_until_paid(0) == paid
            with patch("os.getpid", return_value=os.getpid() + 1), pytest.raises(q.ClosedError, match="fork"):
                client.account(3)

    await asyncio.to_thread(program)


async def test_a_cancel_gets_out_from_the_middle_of_a_send_as_from_a_signal_handler(stage):
    node = await stage.node(GetTransaction=lambda _: record_of(node.submitted[0]))
    handlers = []

    def sign(message):
        if handlers:
            handlers.pop()()
        return KEY.sign(message)

    def program():
        with blocking.Client.open(q.Network(verifiers=[node.url], sequencers=[node.url])) as client:
            signer = client.signer(Mock(public_key=KEY.public_key, sign=sign))
            handlers.append(signer.cancel_everything)
            return signer.send(q.transfer(9, q.Amount(0, 1)))

    sent = await asyncio.to_thread(program)
    assert [data[1] for data in node.submitted] == [0, 1]
    assert record_of(node.submitted[1]).transaction.id == sent.id
