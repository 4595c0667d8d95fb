"""Operations that need two keys, as in docs/users/spending-controls.md."""

import json
import secrets
import time
from base64 import b64encode
from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import sha256, sha512

from ._keys import SigningKey
from ._operations import CONTROLS_EDITION, Operation, approve, use_approval
from ._reader import Reader
from ._ring import left
from ._signing import encode
from .errors import InputError, NotTakenError, OldRulesError, QuaysideError
from .v1.verifier_pb2 import Key

_FORMAT = "quayside plan 1"
_LIFE_MS = 7 * 24 * 3_600_000
_LAST_BLOCK = 2**32 - 1
# So many of the dearest payments fit a transaction's gas. Any kind but these ends its step, and so starves no other.
_STEP_OPERATIONS = 63
_FIXED_GAS = ("transfer", "withdraw", "open_account", "add_key", "add_paying_key")


@dataclass(frozen=True, slots=True, kw_only=True)
class PlanTerms:
    """Where, by whom and by when a `Plan` may run."""

    chain_id: str
    signing_id: str
    account: int
    sender: int
    """The proposer's number in the key table."""
    public_key: str
    approver: int | None = None
    """The only key whose approval the sender will use. By default, any."""
    last_block: int
    first_step: int
    reference_fee: int
    """The highest fee of each reference that names none."""


class Plan:
    """Operations that one key may send once another has approved them, in steps of which none can run twice.

    Get one from `Signer.propose`. The same terms and operations give the same plan, so an approver makes it from what
    it has read.
    """

    def __init__(self, terms: PlanTerms, operations: Iterable[Operation]) -> None:
        self.terms = terms
        steps: list[list[Operation]] = [[]]
        for op in operations:
            encode([op])  # which refuses anything else
            if op.kind == "guard" and terms.approver is None:
                raise InputError("a guard makes its approver an owner, so its plan must name that key")
            steps[-1].append(op.capped(terms.reference_fee))
            if len(steps[-1]) == _STEP_OPERATIONS or op.kind not in _FIXED_GAS:
                steps.append([])
        self.steps = tuple(tuple(step) for step in steps if step)
        if not self.steps or any(step[-1].kind == "use_approval" for step in self.steps):
            raise InputError("a plan needs an operation, and uses no other approval")
        self._hashes = ["00" * 32] * (len(self.steps) + 1)
        for n in reversed(range(len(self.steps))):
            covered = encode(self.step(n, 0))[2:]  # all but the tag and the approver
            self._hashes[n] = sha512(covered).digest()[:32].hex()

    @property
    def code(self) -> str:
        """The one that `quayside approve` shows."""
        return sha256(self._message()).digest()[:16].hex()

    def step(self, n: int, approver: int) -> list[Operation]:
        """A step's transaction, under the approval of a key."""
        return [use_approval(approver, step=self.terms.first_step + n, next=self._hashes[n + 1]), *self.steps[n]]

    def approval(self, done: int = 0) -> Operation:
        """The operation that approves all but the first so many steps, in place of its signer's last approval."""
        return approve(self.terms.sender, last_block=self.terms.last_block, hash=self._hashes[done])

    def file(self, key: SigningKey) -> str:
        """The text of a file for `quayside approve` and `quayside submit`, signed by the proposer."""
        terms = self.terms
        return json.dumps(
            {
                "format": _FORMAT,
                "chain": terms.chain_id,
                "signing_id": terms.signing_id,
                "account": terms.account,
                "sender": terms.sender,
                "public_key": terms.public_key,
                "approver": terms.approver,
                "last_block": terms.last_block,
                "first_step": str(terms.first_step),
                "steps": [b64encode(b"\0\0" + encode(step)).decode() for step in self.steps],
                "signature": b64encode(key.sign(self._message())).decode(),
            }
        )

    def _message(self) -> bytes:
        terms = self.terms
        ids = bytes.fromhex(terms.chain_id + terms.signing_id + terms.public_key + self._hashes[0])
        numbers = (terms.account, terms.sender, terms.last_block, terms.approver)
        return _FORMAT.encode() + ids + b"".join(n.to_bytes(8, "little") for n in numbers if n is not None)


def _has_full_rights(key: Key) -> bool:
    return not (key.revoked or key.trade_only or key.paying)


async def terms_for(reader: Reader, index: int, approver: int | None, deadline: float) -> PlanTerms:
    rules = await reader.references(0, [], timeout=left(deadline))
    if rules.rules_edition < CONTROLS_EDITION:
        raise OldRulesError(f"a plan needs edition {CONTROLS_EDITION}, and the chain has {rules.rules_edition}")
    sender = await reader.key(index, timeout=left(deadline))
    if not _has_full_rights(sender.key):
        raise InputError("only a key with full rights can propose")
    now = time.time_ns()  # plans get numbers that do not overlap, and that rise as they are proposed
    return PlanTerms(
        chain_id=reader.chain.chain_id,
        signing_id=reader.signing_id,
        account=sender.key.account,
        sender=index,
        public_key=sender.key.public_key,
        approver=approver,
        last_block=min(sender.position.height + _LIFE_MS // reader.chain.block_time_ms, _LAST_BLOCK),
        first_step=now if now > sender.last_step else sender.last_step + 1 + secrets.randbits(40),
        reference_fee=rules.fee,
    )


def _stale(why: str) -> NotTakenError:
    return NotTakenError(QuaysideError(f"the plan can no longer run, and any of it may have: {why}"))


async def steps_done(reader: Reader, plan: Plan, deadline: float) -> int:
    """How many of a plan's steps have run. It raises if the rest never can."""
    terms = plan.terms
    if terms.chain_id != reader.chain.chain_id:
        raise InputError(f"the plan is for chain {terms.chain_id}, and this is chain {reader.chain.chain_id}")
    sender = await reader.key(terms.sender, timeout=left(deadline))
    done = max(sender.last_step - terms.first_step + 1, 0)
    if terms.signing_id != reader.signing_id:
        raise _stale("the ledger has been restored since it was proposed")
    if (sender.key.public_key, sender.key.account) != (terms.public_key, terms.account):
        raise InputError(f"the plan's sender is not key {terms.sender} of account {terms.account}")
    if done > len(plan.steps):
        raise _stale("its key has since sent a later plan")
    if done < len(plan.steps) and (sender.key.revoked or sender.position.height >= terms.last_block):
        raise _stale("its key has been revoked" if sender.key.revoked else f"its last block was {terms.last_block}")
    return done


def may_approve(plan: Plan, key: Key) -> bool:
    terms = plan.terms
    other = key.account == terms.account and key.public_key != terms.public_key
    return _has_full_rights(key) and other and terms.approver in (None, key.index)


async def find_approver(reader: Reader, plan: Plan, done: int, deadline: float) -> int:
    """A key that has approved all but the first so many steps."""
    before = None
    while True:
        account = await reader.account(plan.terms.account, keys_before=before, timeout=left(deadline))
        for key in (key for key in account.keys if may_approve(plan, key)):
            approval = (await reader.key(key.index, timeout=left(deadline))).approval
            if (approval.sender, approval.step_hash) == (plan.terms.sender, plan._hashes[done]):
                return key.index
        if not account.more_keys:
            raise NotTakenError(QuaysideError("it needs the approval of a second key"))
        before = account.keys[0].index
