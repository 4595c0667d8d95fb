"""Which transactions wait for a verifier, and when they expire."""

import json
from collections.abc import Sequence
from itertools import takewhile
from math import inf
from time import monotonic
from typing import Literal

from ._operations import ALL_MARKETS, Operation
from ._verifiers import Verifiers
from .errors import OldRulesError

LastBlock = int | Literal["never"] | None

_ORDERS = ("place_order", "replace")
_CANCELS = ("cancel", "cancel_all")
_REVOCATIONS = ("revoke_key", "revoke_public_key", "revoke_grants", "sweep")
_STALEST = 1 / 8  # the share of an order's life that may have passed since the ledger's height was learnt


def only_reduces(operations: Sequence[Operation]) -> bool:
    return all(op.kind in (*_CANCELS, *_REVOCATIONS) for op in operations)


def _gives_rights(op: Operation) -> bool:
    kinds = ("add_key", "grant", "add_paying_key", "approve", "guard")
    return op.kind in kinds or (op.kind == "keep_key" and bool(op.owner))


def is_urgent(operations: Sequence[Operation]) -> bool:
    """Whether a transaction only ends orders and rights, and so may pass the line."""
    kinds = (*_CANCELS, *_REVOCATIONS, "keep_key", "revoke_other_keys")
    return all(op.kind in kinds and not _gives_rights(op) for op in operations)


def leading_cancels(operations: Sequence[Operation]) -> Sequence[Operation]:
    return list(takewhile(lambda op: op.kind in _CANCELS, operations))


def covers(later: Sequence[Operation], earlier: Sequence[Operation]) -> bool:
    """Whether some operations may end an order or a right that earlier ones make."""
    if any(op.kind.startswith("revoke_") for op in later) and any(map(_gives_rights, earlier)):
        return True  # only the chain knows which number is whose
    return any(
        cancel.listing in (order.listing, ALL_MARKETS) and cancel.order_id in (order.order_id, None)
        for order in earlier
        if order.kind in _ORDERS
        for cancel in later
        if cancel.kind in _CANCELS
    )


def _lives(op: Operation) -> int:
    """How many times `inbox_blocks` it lives by default, or 0 if it never expires."""
    if op.kind in _ORDERS:
        return 1
    return 2 if _gives_rights(op) else 0


class Expiry:
    """An order lives for `inbox_blocks`, so it is dead by the time that a later forced cancel reports.

    A new key or a grant lives twice as long, which a forced revocation outwaits.
    That guards against the sequencers, so the height and the rules come from a verifier.
    """

    def __init__(self, verifiers: Verifiers) -> None:
        self._verifiers = verifiers
        self._blocks: int = json.loads(verifiers.chain.genesis_json or "{}").get("limits", {}).get("inbox_blocks", 0)
        self._edition = max(verifiers.chain.rules_edition, 1)
        self._fresh_until = -inf

    def needs_news(self, operations: Sequence[Operation], asked: LastBlock) -> bool:
        stale = asked is None and monotonic() > self._fresh_until
        return any(op.edition > self._edition or (stale and _lives(op)) for op in operations)

    async def refresh(self) -> None:
        self._edition = max((await self._verifiers.news(inf)).rules_edition, 1)
        self._fresh_until = monotonic() + _STALEST * self._blocks * self._verifiers.block_s

    def last_block(self, operations: Sequence[Operation], asked: LastBlock) -> int:
        """Returns 0 for none."""
        for op in operations:
            if op.edition > self._edition:
                raise OldRulesError(f"this {op.kind} needs edition {op.edition}, and the chain has {self._edition}")
        if asked is None and (lives := min(filter(None, map(_lives, operations)), default=0)):
            asked = self._verifiers.verified_height + lives * self._blocks
        return 0 if asked is None or asked == "never" else asked
