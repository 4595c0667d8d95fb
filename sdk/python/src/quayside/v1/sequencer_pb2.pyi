from quayside.v1 import verifier_pb2 as _verifier_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class SubmitRequest(_message.Message):
    __slots__ = ("chain_id", "transactions", "wait_for_posted")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    WAIT_FOR_POSTED_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    transactions: _containers.RepeatedScalarFieldContainer[bytes]
    wait_for_posted: bool
    def __init__(self, chain_id: _Optional[bytes] = ..., transactions: _Optional[_Iterable[bytes]] = ..., wait_for_posted: _Optional[bool] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("receipts", "log_id", "try_another")
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    TRY_ANOTHER_FIELD_NUMBER: _ClassVar[int]
    receipts: _containers.RepeatedCompositeFieldContainer[Receipt]
    log_id: int
    try_another: bool
    def __init__(self, receipts: _Optional[_Iterable[_Union[Receipt, _Mapping]]] = ..., log_id: _Optional[int] = ..., try_another: _Optional[bool] = ...) -> None: ...

class Receipt(_message.Message):
    __slots__ = ("status", "ticket", "height", "refusal", "repeated", "outcomes", "fills", "as_of")
    class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNKNOWN: _ClassVar[Receipt.Status]
        ACCEPTED: _ClassVar[Receipt.Status]
        POSTED: _ClassVar[Receipt.Status]
        REFUSED: _ClassVar[Receipt.Status]
        USED: _ClassVar[Receipt.Status]
    UNKNOWN: Receipt.Status
    ACCEPTED: Receipt.Status
    POSTED: Receipt.Status
    REFUSED: Receipt.Status
    USED: Receipt.Status
    STATUS_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    REPEATED_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    FILLS_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    status: Receipt.Status
    ticket: int
    height: int
    refusal: Refusal
    repeated: bool
    outcomes: _containers.RepeatedScalarFieldContainer[str]
    fills: _containers.RepeatedCompositeFieldContainer[ProvisionalFill]
    as_of: int
    def __init__(self, status: _Optional[_Union[Receipt.Status, str]] = ..., ticket: _Optional[int] = ..., height: _Optional[int] = ..., refusal: _Optional[_Union[Refusal, _Mapping]] = ..., repeated: _Optional[bool] = ..., outcomes: _Optional[_Iterable[str]] = ..., fills: _Optional[_Iterable[_Union[ProvisionalFill, _Mapping]]] = ..., as_of: _Optional[int] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("code", "message", "expected_sequence", "retry_after_ms")
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CODE_UNSPECIFIED: _ClassVar[Refusal.Code]
        MALFORMED: _ClassVar[Refusal.Code]
        BAD_SIGNATURE: _ClassVar[Refusal.Code]
        UNKNOWN_KEY: _ClassVar[Refusal.Code]
        REVOKED_KEY: _ClassVar[Refusal.Code]
        SEQUENCE_GAP: _ClassVar[Refusal.Code]
        OVERLOADED: _ClassVar[Refusal.Code]
        UNAVAILABLE: _ClassVar[Refusal.Code]
        PAUSED: _ClassVar[Refusal.Code]
        OLD_RULES: _ClassVar[Refusal.Code]
        TOO_SOON: _ClassVar[Refusal.Code]
    CODE_UNSPECIFIED: Refusal.Code
    MALFORMED: Refusal.Code
    BAD_SIGNATURE: Refusal.Code
    UNKNOWN_KEY: Refusal.Code
    REVOKED_KEY: Refusal.Code
    SEQUENCE_GAP: Refusal.Code
    OVERLOADED: Refusal.Code
    UNAVAILABLE: Refusal.Code
    PAUSED: Refusal.Code
    OLD_RULES: Refusal.Code
    TOO_SOON: Refusal.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    code: Refusal.Code
    message: str
    expected_sequence: int
    retry_after_ms: int
    def __init__(self, code: _Optional[_Union[Refusal.Code, str]] = ..., message: _Optional[str] = ..., expected_sequence: _Optional[int] = ..., retry_after_ms: _Optional[int] = ...) -> None: ...

class WatchPostedRequest(_message.Message):
    __slots__ = ("after_ticket",)
    AFTER_TICKET_FIELD_NUMBER: _ClassVar[int]
    after_ticket: int
    def __init__(self, after_ticket: _Optional[int] = ...) -> None: ...

class PostedMark(_message.Message):
    __slots__ = ("ticket", "height", "log_id")
    TICKET_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    ticket: int
    height: int
    log_id: int
    def __init__(self, ticket: _Optional[int] = ..., height: _Optional[int] = ..., log_id: _Optional[int] = ...) -> None: ...

class NextSequenceRequest(_message.Message):
    __slots__ = ("keys",)
    KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, keys: _Optional[_Iterable[int]] = ...) -> None: ...

class NextSequenceResponse(_message.Message):
    __slots__ = ("sequences", "ledger_height", "rules_edition", "signing_id")
    SEQUENCES_FIELD_NUMBER: _ClassVar[int]
    LEDGER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RULES_EDITION_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    sequences: _containers.RepeatedScalarFieldContainer[int]
    ledger_height: int
    rules_edition: int
    signing_id: bytes
    def __init__(self, sequences: _Optional[_Iterable[int]] = ..., ledger_height: _Optional[int] = ..., rules_edition: _Optional[int] = ..., signing_id: _Optional[bytes] = ...) -> None: ...

class FindSignerRequest(_message.Message):
    __slots__ = ("public_key", "from_index")
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    FROM_INDEX_FIELD_NUMBER: _ClassVar[int]
    public_key: str
    from_index: int
    def __init__(self, public_key: _Optional[str] = ..., from_index: _Optional[int] = ...) -> None: ...

class FindSignerResponse(_message.Message):
    __slots__ = ("keys", "more", "height")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Key]
    more: bool
    height: int
    def __init__(self, keys: _Optional[_Iterable[_Union[_verifier_pb2.Key, _Mapping]]] = ..., more: _Optional[bool] = ..., height: _Optional[int] = ...) -> None: ...

class WatchProvisionalRequest(_message.Message):
    __slots__ = ("accounts", "markets")
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    MARKETS_FIELD_NUMBER: _ClassVar[int]
    accounts: _containers.RepeatedScalarFieldContainer[int]
    markets: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, accounts: _Optional[_Iterable[int]] = ..., markets: _Optional[_Iterable[int]] = ...) -> None: ...

class ProvisionalUpdate(_message.Message):
    __slots__ = ("reset", "transactions", "forced_order_events")
    RESET_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    FORCED_ORDER_EVENTS_FIELD_NUMBER: _ClassVar[int]
    reset: ProvisionalReset
    transactions: _containers.RepeatedCompositeFieldContainer[ProvisionalTransaction]
    forced_order_events: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.OrderEvent]
    def __init__(self, reset: _Optional[_Union[ProvisionalReset, _Mapping]] = ..., transactions: _Optional[_Iterable[_Union[ProvisionalTransaction, _Mapping]]] = ..., forced_order_events: _Optional[_Iterable[_Union[_verifier_pb2.OrderEvent, _Mapping]]] = ...) -> None: ...

class ProvisionalReset(_message.Message):
    __slots__ = ("reason", "next_ticket", "log_id", "height")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REASON_UNSPECIFIED: _ClassVar[ProvisionalReset.Reason]
        START: _ClassVar[ProvisionalReset.Reason]
        REBUILT: _ClassVar[ProvisionalReset.Reason]
        TOO_SLOW: _ClassVar[ProvisionalReset.Reason]
    REASON_UNSPECIFIED: ProvisionalReset.Reason
    START: ProvisionalReset.Reason
    REBUILT: ProvisionalReset.Reason
    TOO_SLOW: ProvisionalReset.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    NEXT_TICKET_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    reason: ProvisionalReset.Reason
    next_ticket: int
    log_id: int
    height: int
    def __init__(self, reason: _Optional[_Union[ProvisionalReset.Reason, str]] = ..., next_ticket: _Optional[int] = ..., log_id: _Optional[int] = ..., height: _Optional[int] = ...) -> None: ...

class ProvisionalTransaction(_message.Message):
    __slots__ = ("ticket", "key", "sequence", "account", "outcomes", "fills", "order_events")
    TICKET_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    FILLS_FIELD_NUMBER: _ClassVar[int]
    ORDER_EVENTS_FIELD_NUMBER: _ClassVar[int]
    ticket: int
    key: int
    sequence: int
    account: int
    outcomes: _containers.RepeatedScalarFieldContainer[str]
    fills: _containers.RepeatedCompositeFieldContainer[ProvisionalFill]
    order_events: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.OrderEvent]
    def __init__(self, ticket: _Optional[int] = ..., key: _Optional[int] = ..., sequence: _Optional[int] = ..., account: _Optional[int] = ..., outcomes: _Optional[_Iterable[str]] = ..., fills: _Optional[_Iterable[_Union[ProvisionalFill, _Mapping]]] = ..., order_events: _Optional[_Iterable[_Union[_verifier_pb2.OrderEvent, _Mapping]]] = ...) -> None: ...

class ProvisionalFill(_message.Message):
    __slots__ = ("operation", "market", "price", "lots", "taker_buys", "taker_order", "maker_account", "maker_order", "taker_fee", "maker_fee")
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    TAKER_BUYS_FIELD_NUMBER: _ClassVar[int]
    TAKER_ORDER_FIELD_NUMBER: _ClassVar[int]
    MAKER_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    MAKER_ORDER_FIELD_NUMBER: _ClassVar[int]
    TAKER_FEE_FIELD_NUMBER: _ClassVar[int]
    MAKER_FEE_FIELD_NUMBER: _ClassVar[int]
    operation: int
    market: int
    price: int
    lots: int
    taker_buys: bool
    taker_order: int
    maker_account: int
    maker_order: int
    taker_fee: int
    maker_fee: int
    def __init__(self, operation: _Optional[int] = ..., market: _Optional[int] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., taker_buys: _Optional[bool] = ..., taker_order: _Optional[int] = ..., maker_account: _Optional[int] = ..., maker_order: _Optional[int] = ..., taker_fee: _Optional[int] = ..., maker_fee: _Optional[int] = ...) -> None: ...

class SequencerStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SequencerStatus(_message.Message):
    __slots__ = ("chain_id", "name", "role", "leader", "term", "ready", "problems", "problem_names", "accepted_ticket", "posted", "ledger_height", "unposted_bytes", "unposted_chunks", "pressure", "keys", "rules_edition", "signing_id")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_NAMES_FIELD_NUMBER: _ClassVar[int]
    ACCEPTED_TICKET_FIELD_NUMBER: _ClassVar[int]
    POSTED_FIELD_NUMBER: _ClassVar[int]
    LEDGER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    UNPOSTED_BYTES_FIELD_NUMBER: _ClassVar[int]
    UNPOSTED_CHUNKS_FIELD_NUMBER: _ClassVar[int]
    PRESSURE_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    RULES_EDITION_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    chain_id: bytes
    name: str
    role: str
    leader: str
    term: int
    ready: bool
    problems: _containers.RepeatedScalarFieldContainer[str]
    problem_names: _containers.RepeatedScalarFieldContainer[str]
    accepted_ticket: int
    posted: PostedMark
    ledger_height: int
    unposted_bytes: int
    unposted_chunks: int
    pressure: float
    keys: int
    rules_edition: int
    signing_id: bytes
    def __init__(self, chain_id: _Optional[bytes] = ..., name: _Optional[str] = ..., role: _Optional[str] = ..., leader: _Optional[str] = ..., term: _Optional[int] = ..., ready: _Optional[bool] = ..., problems: _Optional[_Iterable[str]] = ..., problem_names: _Optional[_Iterable[str]] = ..., accepted_ticket: _Optional[int] = ..., posted: _Optional[_Union[PostedMark, _Mapping]] = ..., ledger_height: _Optional[int] = ..., unposted_bytes: _Optional[int] = ..., unposted_chunks: _Optional[int] = ..., pressure: _Optional[float] = ..., keys: _Optional[int] = ..., rules_edition: _Optional[int] = ..., signing_id: _Optional[bytes] = ...) -> None: ...
