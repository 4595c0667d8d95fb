"""What a key signs: transactions, as docs/programmers/signing.md has them, and its pass."""

import re
from base64 import urlsafe_b64encode
from collections.abc import Sequence
from hashlib import sha256
from typing import Literal, NamedTuple

from ._keys import SigningKey
from ._numbers import varint
from ._operations import MAX_OPERATIONS, Operation
from .errors import InputError

PASS_HEADER = "Quayside-Pass"
SALT_BYTES = 8
# A frame's 16,384 bytes, less its header, one signature and the longest key, sequence number, last block and salt.
_MAX_OPERATION_BYTES = 16_384 - 8 - 64 - 40


class SignedTransaction(NamedTuple):
    id: str
    data: bytes
    """The body and its signature, as a sequencer takes them."""


def encode(operations: Sequence[Operation]) -> bytes:
    if not 1 <= len(operations) <= MAX_OPERATIONS:
        raise InputError(f"a transaction has 1 to {MAX_OPERATIONS} operations, not {len(operations)}")
    encoded = b""
    for count, operation in enumerate(operations, 1):
        if not isinstance(operation, Operation):
            raise InputError(f"a {type(operation).__name__} is not an operation; give several as send(*operations)")
        encoded += operation.encode(last=count == len(operations))
    if len(encoded) > _MAX_OPERATION_BYTES:
        raise InputError(f"the operations take {len(encoded)} bytes, and a transaction holds {_MAX_OPERATION_BYTES}")
    return encoded


class Pen:
    """Signs for one entry of the key table, in one history of one chain."""

    def __init__(self, key: SigningKey, signing_id: str, index: int, domain: str = "T") -> None:
        if domain not in ("T", "F") or not re.fullmatch("[0-9a-fA-F]{40}", signing_id):
            raise InputError("domain must be T or F, and signing_id 40 hex digits")
        self.key = key
        self.index = index
        self.signing_id = bytes.fromhex(signing_id)
        self._prefix = domain.encode() + self.signing_id
        self._index = varint("index", index)

    def sign(self, sequence: int, operations: bytes, last_block: int = 0, salt: bytes = b"") -> SignedTransaction:
        body = self._index + varint("sequence", sequence)
        if last_block:
            body += b"\x89" + varint("last_block", last_block)
        if salt:
            body += b"\x8a" + salt
        body += operations
        message = self._prefix + body
        return SignedTransaction(sha256(message).hexdigest(), body + self.key.sign(message))

    def pass_header(self) -> dict[str, str]:
        """Shows sequencers whose a request is, so that a neighbour's floods do not count against it."""
        signature = self.key.sign(b"quayside pass 1\0" + self.signing_id + b"the sequencers")
        return {PASS_HEADER: urlsafe_b64encode(bytes.fromhex(self.key.public_key) + signature).decode()}


def sign_transaction(
    key: SigningKey,
    *operations: Operation,
    signing_id: str,
    index: int,
    sequence: int,
    last_block: int = 0,
    domain: Literal["T", "F"] = "T",
) -> SignedTransaction:
    """Signs one transaction with no network, and no salt. `index` is the key's number, and domain F is for forcing."""
    return Pen(key, signing_id, index, domain).sign(sequence, encode(operations), last_block)
