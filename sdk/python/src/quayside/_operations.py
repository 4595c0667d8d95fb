"""The operations of docs/users/exchange.md. Each is checked and encoded as it is made."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Literal

from ._addresses import parse_owner
from ._catalog import Amount
from ._numbers import varint, whole
from ._references import aliases_of, hint_of, invoice_of, reference_of, short_reference, tidy_reference
from .errors import InputError

ALL_MARKETS = 65_535
MAX_OPERATIONS = 256
CAPS_EDITION = 3
CONTROLS_EDITION = 4

Side = Literal["buy", "sell"]
TimeInForce = Literal["gtc", "ioc", "fok", "post_only"]

_SIDES = {"buy": 0, "sell": 0x10}
_RESTING = {"gtc": 0, "post_only": 2}
_TIMES_IN_FORCE = {**_RESTING, "ioc": 1, "fok": 3}
_WITH_OPTIONS = 0x60
_MAX_SLIPPAGE_BPS = 10_000
_LONGEST_REFERENCE = 36


@dataclass(frozen=True, slots=True)
class Operation:
    """One operation of a transaction, from a function such as `transfer`. It may be sent any number of times."""

    kind: str
    tag: int
    fields: bytes
    listing: int | None = None
    """The asset or market, which comes before the other fields."""
    order_id: int | None = None
    owner: str = ""
    """The public key that it gives money or rights to."""
    edition: int = 1
    typed: str = ""
    """A withdrawal's address as it was given. Only the signer's own may lack a checksum."""
    cap: bytes = b""
    """What comes before a transfer that names a highest fee."""
    hint: bytes = b""
    """Another name for a transfer's invoice, where a hash hides its text. It is sent only in `cap`."""
    form: bytes = b""
    """An earmark's flags, which come between the tag and the asset."""

    @property
    def has_reference(self) -> bool:
        return self.kind in ("transfer", "earmark") and self.tag != 0x01

    def capped(self, reference_fee: int) -> "Operation":
        """Has a payment that names no highest fee name that of a reference. An earmark takes the room of two."""
        places = 2 if self.kind == "earmark" else 1
        return cap_fee(self, places * reference_fee) if self.has_reference and not self.cap else self

    def encode(self, *, last: bool) -> bytes:
        tag = self.tag if last else self.tag | 0x80
        if self.listing is None:
            return bytes((tag,)) + self.fields
        prefix = (0x80, self.listing >> 8) if 0xFF <= self.listing < ALL_MARKETS else ()
        return bytes((*self.cap, *prefix, tag, *self.form, self.listing & 0xFF)) + self.fields


def transfer(account: int, amount: Amount, *, reference: str | None = None) -> Operation:
    """Pays an account. Under a reference, which is public, the chain pays once, whoever sends it again.

    A payee's first balance of a listed asset may cost the payer the chain's `crowd_fee`.
    """
    asset, units = encode_amount(amount)
    fields = varint("account", account) + units
    if reference is None:
        return Operation("transfer", 0x01, fields, asset)
    _tidy(reference)
    if short_reference(reference, account) != reference:  # shortening it would pay twice for a retry across an upgrade
        raise InputError("the reference would be hashed together with its payee's number; use short_reference")
    hint = hint_of(reference, account, with_aliases=False)
    form, name = encode_reference(reference)
    return Operation("transfer", form << 4 | 0x01, fields + name, asset, hint=hint)


def transfer_unless_similar(account: int, amount: Amount, *, reference: str, after: int = 0) -> Operation:
    """A transfer that the chain also refuses if an equal one was made under another spelling of its reference.

    Leave `after` out, unless you know that the payment is none of the chain's first so many with a reference.
    """
    _tidy(reference)
    short = short_reference(reference, account)
    plain = transfer(account, amount, reference=short)
    names = aliases_of(invoice_of(reference, account))
    if short != reference:  # release 0.3.0 hashed it whole, with this alias
        names = [*names[:2], aliases_of(reference)[0]]
    aliases = [alias.to_bytes(8, "little") for alias in names]
    fields = b"".join([plain.fields, bytes((len(aliases),)), *aliases, varint("after", after)])
    hint = hint_of(reference, account, with_aliases=True)
    return replace(plain, tag=plain.tag | 0x40, fields=fields, edition=2, hint=hint)


def cap_fee(payment: Operation, max_fee: int) -> Operation:
    """Makes a payment answer `state_full` if its reference would cost more than `max_fee` units of asset 0."""
    if not payment.has_reference:
        raise InputError("only an earmark or a transfer with a reference has a fee to cap")
    prefix = b"\xa9" + payment.hint if payment.hint else b"\x99"
    return replace(payment, cap=prefix + varint("max_fee", max_fee), edition=max(payment.edition, CAPS_EDITION))


def encode_reference(reference: str) -> tuple[int, bytes]:
    """Returns its form, which is 1 if it is readable and 2 if it is hashed, and its bytes."""
    shown = reference_of(reference)
    if len(shown) > _LONGEST_REFERENCE:
        return 2, bytes.fromhex(shown.removeprefix("sha256:"))
    return 1, bytes((len(shown),)) + shown.encode()


def _tidy(reference: str) -> None:
    reference_of(reference)  # which refuses what is no text
    if reference != tidy_reference(reference):
        raise InputError("the reference has odd spaces or marks that cannot be seen; use tidy_reference")


def place_order(
    *,
    market: int,
    order_id: int,
    side: Side,
    price: int,
    lots: int,
    time_in_force: TimeInForce | None = None,
    last_block: int | None = None,
    slippage_bps: int | None = None,
) -> Operation:
    """Places an order, under an id that none of your open orders in the market has. It is `gtc` by default.

    One that may rest can end with `last_block`: see `Client.block_in`. With `slippage_bps` it is a market order, `ioc`
    by default, which trades within so many basis points of the best price that it finds, and never past `price`.
    """
    if time_in_force is None:
        time_in_force = "gtc" if slippage_bps is None else "ioc"
    terms = _choice("time_in_force", _TIMES_IN_FORCE, time_in_force)
    if (slippage_bps if time_in_force in _RESTING else last_block) is not None:
        raise InputError("last_block is only for a gtc or post_only order, and slippage_bps for an ioc or fok one")
    if last_block is not None:
        options = bytes((terms | 4,)) + varint("last_block", block(last_block), 32)
    elif slippage_bps is not None:
        if whole("slippage_bps", slippage_bps) > _MAX_SLIPPAGE_BPS:
            raise InputError(f"slippage_bps must be from 0 to {_MAX_SLIPPAGE_BPS}, not {slippage_bps}")
        options = bytes((terms | 8,)) + varint("slippage_bps", slippage_bps)
    else:
        options = bytes((terms,)) if time_in_force == "fok" else b""
    tag = 0x02 | _choice("side", _SIDES, side) | (_WITH_OPTIONS if options else terms << 5)
    fields = varint("order_id", order_id, 32) + varint("price", price) + varint("lots", lots) + options
    return Operation("place_order", tag, fields, _market(market), order_id, edition=2 if options else 1)


def replace_order(
    *,
    market: int,
    order_id: int,
    side: Side,
    price: int,
    lots: int,
    time_in_force: Literal["gtc", "post_only"] = "gtc",
    last_block: int | None = None,
) -> Operation:
    """Changes a resting order, and places nothing if that is gone. `lots` includes those that have traded.

    It keeps its place in the queue if only its size falls, and by default its last block.
    """
    _choice("time_in_force", _RESTING, time_in_force)
    new = place_order(
        market=market,
        order_id=order_id,
        side=side,
        price=price,
        lots=lots,
        time_in_force=time_in_force,
        last_block=last_block,
    )
    return Operation("replace", new.tag & 0x70 | 0x0B, new.fields, new.listing, order_id, edition=2)


def cancel(market: int, order_id: int) -> Operation:
    """Cancels one order."""
    return Operation("cancel", 0x03, varint("order_id", order_id, 32), _market(market), order_id)


def cancel_all(market: int = ALL_MARKETS) -> Operation:
    """Cancels the account's orders in a market, or in all. If its outcome is `more`, send it again."""
    return Operation("cancel_all", 0x04, b"", _market(market))


def cancel_after(last_block: int | Literal["never"]) -> Operation:
    """Sets the dead man's switch: no order of the account trades after that block, unless it is set again first."""
    fields = varint("last_block", 0 if last_block == "never" else last_block, 32)
    return Operation("cancel_after", 0x0E, fields, edition=2)


def remove_ended(account: int, market: int, order_id: int) -> Operation:
    """Takes an order that can no longer trade out of its book. Anybody may, and the sequencer does."""
    fields = varint("account", account) + varint("order_id", order_id, 32)
    return Operation("remove_ended", 0x0F, fields, _market(market), edition=2)


def collect_fees(market: int) -> Operation:
    """Pays what a market has gathered to its fee account. Anybody may, and the sequencer does."""
    return Operation("collect_fees", 0x1F, b"", _market(market), edition=2)


def withdraw(address: str, amount: Amount) -> Operation:
    """Moves money to a ledger address. It arrives once a root that covers it is final."""
    asset, units = encode_amount(amount)
    owner = parse_owner(address, "address")
    return Operation("withdraw", 0x05, owner + units, asset, owner=owner.hex(), typed=address)


def open_account(public_key: str, *, once: bool = False) -> Operation:
    """Opens an account for a key, at the signer's cost. With `once`, a second answers `already_open`."""
    owner = parse_owner(public_key, "public_key")
    tag = 0x06 | _flag("once", once, 0x10)
    return Operation("open_account", tag, owner, owner=owner.hex(), edition=2 if once else 1)


def add_key(public_key: str, *, trade_only: bool, no_limit: bool = False, max_fee: int = 0) -> Operation:
    """Lets another key sign for the account. One that can only trade needs a `grant`, unless it has `no_limit`.

    It pays only the usual fee, unless `max_fee` covers a higher one: see `Client.key_fee`.
    """
    owner = parse_owner(public_key, "public_key")
    tag = 0x07 | _flag("trade_only", trade_only, 0x10) | _flag("no_limit", no_limit, 0x40)
    if no_limit and not trade_only:
        raise InputError("no_limit is only for a trading key")
    fee = varint("max_fee", max_fee) if whole("max_fee", max_fee) else b""
    return Operation(
        "add_key", tag | (0x20 if fee else 0), owner + fee, owner=owner.hex(), edition=2 if no_limit else 1
    )


def grant(key: int, *, market: int, price: int, max_loss: int, max_lots: int, max_fees: int = 0) -> Operation:
    """Lets a trading key lose up to `max_loss` against `price` in a market, with a position of up to `max_lots`.

    The count starts anew, and the key's orders there end. `max_fees` is for crowd fees, if the quote is not asset 0.
    """
    terms = {"key": key, "price": price, "max_lots": max_lots, "max_loss": max_loss, "max_fees": max_fees}
    return Operation("grant", 0x0C, b"".join(varint(*term) for term in terms.items()), _market(market), edition=2)


def revoke_key(key: int) -> Operation:
    """Ends the rights and the orders of a key, by its number. If the outcome is `more`, send `sweep`."""
    return Operation("revoke_key", 0x08, varint("key", key))


def revoke_public_key(public_key: str) -> Operation:
    """A `revoke_key` for every number that a public key has in the account when it runs. It is `ok` if there is none.

    With over 2,000 keys it may answer `cut_short`, having looked only at the newest.
    """
    return Operation("revoke_public_key", 0x4F, parse_owner(public_key, "public_key"), edition=3)


def keep_key(public_key: str, *, key: int = 0, add: bool = False, max_fee: int = 0) -> Operation:
    """Names a key that a `revoke_other_keys` later in the transaction is to spare.

    It must be the signer, number `key`, or one of the account's 16 newest. With `add` it is to have full rights, and is
    added if it is not found. An account that cannot pay the usual fee gets one such key for nothing.
    """
    owner = parse_owner(public_key, "public_key")
    adding = b"\x01" + varint("max_fee", max_fee) if _flag("add", add, 1) else b"\x00"
    return Operation("keep_key", 0x5F, owner + varint("key", key) + adding, owner=owner.hex() if add else "", edition=3)


def revoke_other_keys() -> Operation:
    """Revokes all of the account's keys that its transaction has not kept. If it names none, the signer stays.

    So it does if one could not be kept, or none has full rights: the outcome is then `own_key`.
    """
    return Operation("revoke_other_keys", 0x6F, b"", edition=3)


def revoke_grants(key: int) -> Operation:
    """Ends all of a trading key's grants and orders, so that only later grants count."""
    return Operation("revoke_grants", 0x7F, varint("key", key), edition=3)


def sweep(key: int) -> Operation:
    """Goes on removing the ended orders that a revocation or a grant of this key had no work for."""
    return Operation("sweep", 0x0D, varint("key", key), edition=2)


def add_paying_key(public_key: str, amount: Amount, *, fees: int = 0, max_fee: int = 0) -> Operation:
    """Lets another key transfer up to an amount in a day, and do nothing else. `max_fee` is as for `add_key`.

    Unless the amount is in asset 0, `fees` is what it may pay besides for references and crowded room.
    """
    asset, units = encode_amount(amount)
    owner = parse_owner(public_key, "public_key")
    fields = owner + units + varint("fees", fees) + varint("max_fee", max_fee)
    return Operation("add_paying_key", 0x10, fields, asset, owner=owner.hex(), edition=CONTROLS_EDITION)


def approve(sender: int, *, last_block: int, hash: str) -> Operation:
    fields = varint("sender", sender) + varint("last_block", last_block, 32) + bytes.fromhex(hash)
    return Operation("approve", 0x20, fields, edition=CONTROLS_EDITION)


def use_approval(approver: int, *, step: int, next: str) -> Operation:
    fields = varint("approver", approver) + varint("step", step) + bytes.fromhex(next)
    return Operation("use_approval", 0x30, fields, edition=CONTROLS_EDITION)


def revoke_approval(sender: int) -> Operation:
    """Takes back what its signer has approved for a sender."""
    return approve(sender, last_block=2**32 - 1, hash="00" * 32)


def guard(public_key: str, *, key: int = 0, max_fee: int = 0) -> Operation:
    """For a plan that names its approver. It makes the sender, the approver and this key the account's owners.

    It then takes two to spend. All other keys and all orders end. The key is found or added as by `keep_key`.
    """
    owner = parse_owner(public_key, "public_key")
    fields = owner + varint("key", key) + varint("max_fee", max_fee)
    return Operation("guard", 0x40, fields, owner=owner.hex(), edition=CONTROLS_EDITION)


def unguard() -> Operation:
    """For a plan. It lets each owner act alone again."""
    return Operation("unguard", 0x50, b"", edition=CONTROLS_EDITION)


def block(last_block: int) -> int:
    if whole("last_block", last_block) == 0:
        raise InputError("last_block must be a block, from 1")
    return last_block


def encode_amount(amount: Amount) -> tuple[int, bytes]:
    if not isinstance(amount, Amount):
        raise InputError(f"amount must be an Amount, as from catalog.parse_amount, not {amount!r}")
    return whole("asset", amount.asset, 16), varint("amount", amount.units)


def _market(market: int) -> int:
    return whole("market", market, 16)


def _choice(name: str, bits: Mapping[str, int], value: str) -> int:
    if value not in bits:
        raise InputError(f"{name} must be {' or '.join(bits)}, not {value!r}")
    return bits[value]


def _flag(name: str, value: bool, bit: int) -> int:
    if not isinstance(value, bool):
        raise InputError(f"{name} must be True or False, not {value!r}")
    return bit if value else 0
