"""The client of a Quayside exchange. `quayside.blocking` has the same without asyncio.

A `Client` reads from verifiers and relays, and a `Signer` sends one key's transactions to the sequencers.
Between them they take care of sequence numbers, batching, deadlines, back-off, failover and resending:

    async with await Client.open(".quayside") as client:
        signer = await client.signer(read_key_file("carrier.key"))
        await signer.execute(transfer(42, client.catalog.parse_amount("12.50 USD"), reference="INV-7"))
"""

from ._addresses import format_account, format_address, parse_account, parse_address, parse_checksummed
from ._book import Book, BookUpdate, Level, OpenOrder, OpenOrders
from ._catalog import Amount, Catalog
from ._client import Client
from ._keys import PrivateKey, SigningKey, create_key_file, read_key_file
from ._live import Cursor, Live, LiveUpdate
from ._network import Network
from ._operations import (
    ALL_MARKETS,
    MAX_OPERATIONS,
    Operation,
    Side,
    TimeInForce,
    add_key,
    cancel,
    cancel_after,
    cancel_all,
    cap_fee,
    collect_fees,
    grant,
    keep_key,
    open_account,
    place_order,
    remove_ended,
    replace_order,
    revoke_grants,
    revoke_key,
    revoke_other_keys,
    revoke_public_key,
    sweep,
    transfer,
    transfer_unless_similar,
    withdraw,
)
from ._references import aliases_of, invoice_of, reference_of
from ._sent import Sent
from ._signer import Signer
from ._signing import SignedTransaction, sign_transaction
from .errors import (
    ClosedError,
    DeadlineError,
    DroppedError,
    InputError,
    NoAccountError,
    NodeError,
    NoQuoteError,
    NotFoundError,
    NotTakenError,
    OldRulesError,
    OpenSaleError,
    OtherChainError,
    OutcomeError,
    QuaysideError,
    RefusalError,
    RelayError,
    RestoredError,
    UnknownFateError,
    UnsoldError,
)

__all__ = [
    "ALL_MARKETS",
    "MAX_OPERATIONS",
    "Amount",
    "Book",
    "BookUpdate",
    "Catalog",
    "Client",
    "ClosedError",
    "Cursor",
    "DeadlineError",
    "DroppedError",
    "InputError",
    "Level",
    "Live",
    "LiveUpdate",
    "Network",
    "NoAccountError",
    "NoQuoteError",
    "NodeError",
    "NotFoundError",
    "NotTakenError",
    "OldRulesError",
    "OpenOrder",
    "OpenOrders",
    "OpenSaleError",
    "Operation",
    "OtherChainError",
    "OutcomeError",
    "PrivateKey",
    "QuaysideError",
    "RefusalError",
    "RelayError",
    "RestoredError",
    "Sent",
    "Side",
    "SignedTransaction",
    "Signer",
    "SigningKey",
    "TimeInForce",
    "UnknownFateError",
    "UnsoldError",
    "add_key",
    "aliases_of",
    "cancel",
    "cancel_after",
    "cancel_all",
    "cap_fee",
    "collect_fees",
    "create_key_file",
    "format_account",
    "format_address",
    "grant",
    "invoice_of",
    "keep_key",
    "open_account",
    "parse_account",
    "parse_address",
    "parse_checksummed",
    "place_order",
    "read_key_file",
    "reference_of",
    "remove_ended",
    "replace_order",
    "revoke_grants",
    "revoke_key",
    "revoke_other_keys",
    "revoke_public_key",
    "sign_transaction",
    "sweep",
    "transfer",
    "transfer_unless_similar",
    "withdraw",
]
