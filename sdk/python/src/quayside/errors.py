"""What a call can raise. After sending, what matters is whether the operations may have run."""

from .v1 import sequencer_pb2, verifier_pb2


class QuaysideError(Exception):
    """The base of every error here."""

    def __reduce__(self) -> tuple[object, ...]:
        """Pickles it for another process. The default would call `__init__` with the message."""
        cause = self.__cause__ if isinstance(self.__cause__, QuaysideError) else None
        return _unpickled, (type(self),), {**vars(self), "args": self.args, "__cause__": cause}


def _unpickled(kind: type[QuaysideError]) -> QuaysideError:
    return kind.__new__(kind)


class InputError(QuaysideError, ValueError):
    """An amount, an operation, a key or a setting is wrong. Nothing was sent."""


class OtherChainError(InputError):
    """The nodes that a call needs serve another chain. One such node is only passed over."""


class OldRulesError(InputError):
    """The transaction needs a later edition of the rules than the chain has."""


class RestoredError(QuaysideError):
    """The ledger was restored from a backup. What this client has read may be undone, so connect another."""

    def __init__(self, signing_id: str, before: str, message: str = "") -> None:
        super().__init__(
            message
            or f"the ledger was restored, and has lost its last blocks: its signing id is now {signing_id}, so what "
            f"was signed under {before} and is not posted never will be. Connect anew, and check what is still there "
            "before you send anything again"
        )
        self.signing_id = signing_id


class DeadlineError(QuaysideError):
    """A call's time ran out."""


class ClosedError(QuaysideError):
    """The client or the signer was closed."""


class NoAccountError(QuaysideError):
    """A key has no place in the account that was asked for."""


class NodeError(QuaysideError):
    """A node's failure. Its `code` is one of those in docs/programmers/api.md."""

    def __init__(self, message: str, code: str = "unavailable", *, stale: bool = False, retry_after: float = 0) -> None:
        super().__init__(message)
        self.code = code
        self.stale = stale
        self.retry_after = retry_after
        self.signing_id = ""


class NotFoundError(NodeError):
    """There is no such thing, or not yet. If `stale` is set, only nodes that are behind have said so."""


class DroppedError(NodeError):
    """No verifier's history reaches back far enough to know."""


class RefusalError(NodeError):
    """A sequencer's reason for not taking a transaction. It proves nothing, so it is only ever a cause."""

    def __init__(self, refusal: sequencer_pb2.Refusal) -> None:
        name = {number: name for name, number in sequencer_pb2.Refusal.Code.items()}.get(refusal.code, refusal.code)
        super().__init__(f"refused ({name}): {refusal.message}", "refused", retry_after=refusal.retry_after_ms / 1000)
        self.refusal = refusal


class RelayError(QuaysideError):
    """A relay's refusal. If it names a channel, the feed has forgotten that one, and can be read again."""

    def __init__(self, code: str, reason: str, channel: str) -> None:
        super().__init__(f"the relay says {code}: {reason}")
        self.code = code
        self.channel = channel


class NotTakenError(QuaysideError):
    """The transaction never left, or the chain shows that it can never run. Its operations may be sent again."""

    def __init__(self, cause: BaseException) -> None:
        super().__init__(f"the transaction was not taken: {cause}")
        self.__cause__ = cause


class UnknownFateError(QuaysideError):
    """The transaction left, and may have run or may still. Do not send its operations again yet."""

    def __init__(self, id: str, key: int, sequence: int, cause: BaseException) -> None:
        super().__init__(
            f"the fate of transaction {id} is unknown, and it can be posted until key {key} has used "
            f"sequence number {sequence} through the sequencers: {cause}"
        )
        self.id = id
        self.key = key
        self.sequence = sequence
        self.__cause__ = cause


class UnconfirmedError(UnknownFateError):
    """A cancel is posted, but no verifier can say what came of it, so orders may remain."""

    def __str__(self) -> str:
        return f"transaction {self.id} is posted, but no verifier answers to confirm what came of it"


_MEANINGS = {
    "expired": ": it reached the ledger after its last block, and none of it took effect",
    "duplicate_reference": ": this payment was already made under that reference, and was not made again",
    "reference_conflict": ": the reference was already used for another payee or amount, and nothing was paid",
    "similar_reference": ": an equal payment or earmark has a reference that looks alike, and nothing was paid",
    "earmarked": ": an earmark has used that reference, which does not mean that it was paid; read the earmark",
    "earmark_changed": ": another amount remains than was read, so this may have been done already; read the earmark",
}


class OutcomeError(QuaysideError):
    """A transaction was posted, and `operation` is the first whose outcome was not `ok`. The others stand."""

    def __init__(self, transaction: verifier_pb2.Transaction, operation: int) -> None:
        self.transaction = transaction
        self.operation = operation
        self.outcome = transaction.operations[operation].outcome
        super().__init__(
            f"operation {operation} of transaction {transaction.id} was posted with the outcome {self.outcome}"
            + _MEANINGS.get(self.outcome, "")
        )


class NoQuoteError(QuaysideError):
    """No provider would buy a withdrawal. `lowest_fee` is set if there are quotes, all over the limit."""

    def __init__(self, why: str, lowest_fee: int | None = None) -> None:
        super().__init__(f"no provider will buy it: {why}")
        self.lowest_fee = lowest_fee


class UnsoldError(QuaysideError):
    """A withdrawal stands and was not sold. The ledger pays all of it as usual, so do not make it again."""

    def __init__(self, withdrawal: int, why: object) -> None:
        super().__init__(f"withdrawal {withdrawal} was not sold, and is paid in full as usual: {why}")
        self.withdrawal = withdrawal


class OpenSaleError(QuaysideError):
    """A withdrawal stands and was offered, and may have been bought. Selling it again is safe."""

    def __init__(self, withdrawal: int, last_block: int, why: object) -> None:
        super().__init__(f"withdrawal {withdrawal} stands, and can be bought until block {last_block}: {why}")
        self.withdrawal = withdrawal
        self.last_block = last_block
