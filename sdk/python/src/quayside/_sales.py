"""Fast withdrawals: the payee sells its withdrawal to a provider. See docs/users/fast-withdrawals.md."""

import struct
from contextlib import suppress

from ._catalog import Amount
from ._keys import SigningKey
from ._numbers import whole
from ._ring import left
from ._verifiers import Verifiers
from .errors import DroppedError, InputError, NoQuoteError, OpenSaleError, QuaysideError, RestoredError, UnsoldError
from .v1 import verifier_pb2 as v

# A sale is offered at up to three prices in turn. Each gets this many blocks or this long, whichever is longer.
_TURNS = 3
_TURN_BLOCKS = 5
_TURN_MS = 3000
_CURRENT_WITHIN = 3  # blocks that a verifier may lag


def sign_sale(payee: SigningKey, signing_id: str, payout: v.Payout, price: int, last_block: int) -> bytes:
    address = bytes.fromhex(payee.public_key)
    terms = struct.pack("<Q32sIQQQ", payout.number, address, payout.asset, payout.amount, price, last_block)
    return terms + payee.sign(b"L" + bytes.fromhex(signing_id) + b"\xfc" + terms)


def fee_limit(max_fee: Amount, asset: int) -> int:
    if not isinstance(max_fee, Amount) or max_fee.asset != asset:
        raise InputError("max_fee must be an amount of the withdrawal's asset, as from catalog.parse_amount")
    return whole("max_fee", max_fee.units)


async def quotes(verifiers: Verifiers, amount: Amount, limit: int, timeout: float | None) -> list[v.WithdrawalQuote]:
    request = v.QuoteWithdrawalRequest(asset=whole("asset", amount.asset, 16), amount=whole("amount", amount.units))
    told = await verifiers.read("QuoteWithdrawal", request, v.QuoteWithdrawalResponse, timeout)
    if told.freshness.stale:  # its quotes do not lapse
        raise NoQuoteError(f"no verifier is current: {told.freshness.reason}")
    # The price is what gets signed, so the limit must not rest on a verifier's arithmetic.
    sound = [quote for quote in told.quotes if quote.price and quote.price + quote.fee == amount.units]
    if not sound:
        raise NoQuoteError(told.reason)
    if sound[0].fee > limit:
        lowest, most = (verifiers.catalog.format_amount(amount.asset, fee) for fee in (sound[0].fee, limit))
        raise NoQuoteError(f"the lowest fee is {lowest}, and the limit {most}", sound[0].fee)
    return [quote for quote in sound if quote.fee <= limit]


def sale_of_settled(number: int, state: v.GetWithdrawalResponse) -> v.Sale:
    if state.HasField("sale"):
        return state.sale
    if state.sale_unknown:
        raise DroppedError("the ledger has paid it, and no verifier's history says whether it was sold", "out_of_range")
    raise UnsoldError(number, "the ledger has paid it in full already")


async def sell(verifiers: Verifiers, payee: SigningKey, payout: v.Payout, limit: int, deadline: float) -> v.Sale | None:
    """Offers the best price, a middling one and then the worst within the limit, since a quote binds nobody.

    All have one last block, and it waits for that, so what it calls unsold stays so. It returns None for one that the
    ledger has paid meanwhile.
    """

    async def price_in(turn: int) -> int:
        offered = await quotes(verifiers, Amount(payout.asset, payout.amount), limit, left(deadline))
        return offered[(turn * (len(offered) - 1) + 1) // 2].price

    turn_blocks = max(_TURN_BLOCKS, _TURN_MS // verifiers.chain.block_time_ms)
    try:
        price = await price_in(0)
    except RestoredError:
        raise
    except QuaysideError as error:
        state = await _outwait(verifiers, payout.number, _TURNS * turn_blocks, deadline)
        if state.HasField("sale") or state.paid:
            return sale_of_settled(payout.number, state)
        raise UnsoldError(payout.number, error) from error
    start = verifiers.verified_height
    last_block = start + _TURNS * turn_blocks
    signing_id = verifiers.ring.history.id or verifiers.chain.signing_id
    try:
        for turn in range(_TURNS):
            if turn:
                with suppress(NoQuoteError):  # the last price then stands
                    price = await price_in(turn)
            sale = sign_sale(payee, signing_id, payout, price, last_block)
            told = await _offer(verifiers, sale, start + (turn + 1) * turn_blocks, deadline)
            if told.HasField("sale") or told.paid:
                return told.sale if told.HasField("sale") else None
    except RestoredError:
        raise
    except Exception as error:
        raise OpenSaleError(payout.number, last_block, error) from error
    raise UnsoldError(payout.number, f"nobody had bought it when the offer ended, in block {last_block}")


async def _outwait(verifiers: Verifiers, number: int, blocks: int, deadline: float) -> v.GetWithdrawalResponse:
    """Returns a withdrawal's state once it is settled, or any earlier offer, which lasts so many blocks, has ended."""
    request = v.GetWithdrawalRequest(number=number, signing_id=verifiers.signing_id, partial=True)
    end = None
    try:
        while True:
            state = await verifiers.read("GetWithdrawal", request, v.GetWithdrawalResponse, left(deadline))
            if end is None and not state.freshness.stale:
                end = state.position.height + max(state.freshness.blocks_behind, _CURRENT_WITHIN) + blocks
            if state.HasField("sale") or state.paid or (end is not None and state.position.height >= end):
                return state
            await verifiers.ring.link.sleep(min(verifiers.block_s, left(deadline)))
    except RestoredError:
        raise
    except QuaysideError as error:
        raise OpenSaleError(number, end or verifiers.verified_height + blocks, error) from error


async def _offer(verifiers: Verifiers, sale: bytes, until: int, deadline: float) -> v.OfferSaleResponse:
    while True:
        told = await verifiers.read("OfferSale", v.OfferSaleRequest(sale=sale), v.OfferSaleResponse, left(deadline))
        if told.HasField("sale") or told.paid or told.position.height >= until:
            return told
        if told.partial:  # that answer comes without waiting for a block
            await verifiers.ring.link.sleep(verifiers.block_s / 2)
