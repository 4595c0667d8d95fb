"""Money that is set aside for a payee, as in docs/users/exchange.md#earmarks."""

from dataclasses import replace

from ._catalog import Amount
from ._numbers import varint, whole
from ._operations import Operation, encode_amount, encode_reference, transfer_unless_similar
from .errors import InputError
from .v1.verifier_pb2 import Earmark

_EDITION = 4


def earmark(
    payee: int, amount: Amount, *, reference: str, last_block: int, arbiter: int | None = None, after: int = 0
) -> Operation:
    """Sets money aside for a payee until a block: see `Client.block_in`. An arbiter may release it or return it.

    Its reference is used up as by `transfer_unless_similar`, so the invoice cannot also be paid.
    """
    return set_aside(transfer_unless_similar(payee, amount, reference=reference, after=after), last_block, arbiter)


def set_aside(payment: Operation, last_block: int, arbiter: int | None) -> Operation:
    named = 0 if arbiter is None else whole("arbiter", arbiter) + 1
    fields = payment.fields + varint("last_block", last_block, 32) + varint("arbiter", named)
    return replace(payment, kind="earmark", tag=0x1A, form=bytes((payment.tag >> 4,)), fields=fields, edition=_EDITION)


def release_earmark(seen: Earmark, part: Amount | None = None) -> Operation:
    """Pays the payee all that remains of an earmark as it was read, or a part. The payer or the arbiter may.

    Once another amount remains it answers `earmark_changed`. So however often it is sent, it acts once.
    """
    name = _name(seen)
    part = Amount(seen.asset, seen.remaining) if part is None else part
    asset, units = encode_amount(part)
    if asset != seen.asset:
        raise InputError(f"the earmark is in asset {seen.asset}, and the amount in asset {asset}")
    if part.units > seen.remaining:
        raise InputError(f"only {seen.remaining} units of the earmark remain, not {part.units}")
    return Operation("release_earmark", 0x2A, name + varint("remaining", seen.remaining) + units, edition=_EDITION)


def return_earmark(seen: Earmark) -> Operation:
    """Gives what remains back to the payer. The payee or the arbiter may, and anybody once it has run out."""
    return Operation("return_earmark", 0x3A, _name(seen) + varint("remaining", seen.remaining), edition=_EDITION)


def split_earmark(seen: Earmark, part: Amount) -> list[Operation]:
    """An arbiter's transaction that releases a part, and returns the rest."""
    release = release_earmark(seen, part)
    rest = Earmark(payer=seen.payer, reference=seen.reference, remaining=seen.remaining - part.units)
    return [release, return_earmark(rest)] if rest.remaining else [release]


def _name(seen: Earmark) -> bytes:
    if not isinstance(seen, Earmark):
        raise InputError(f"give an Earmark, such as client.earmark(...).earmark, not a {type(seen).__name__}")
    form, reference = encode_reference(seen.reference)
    return bytes((form,)) + varint("payer", seen.payer) + reference
