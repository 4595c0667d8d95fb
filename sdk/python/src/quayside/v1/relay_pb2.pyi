from quayside.v1 import sequencer_pb2 as _sequencer_pb2
from quayside.v1 import verifier_pb2 as _verifier_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetRelayStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetRelayStatusResponse(_message.Message):
    __slots__ = ("chain_id", "ready", "problems", "height", "connections", "max_connections")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    MAX_CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    chain_id: str
    ready: bool
    problems: _containers.RepeatedScalarFieldContainer[str]
    height: int
    connections: int
    max_connections: int
    def __init__(self, chain_id: _Optional[str] = ..., ready: _Optional[bool] = ..., problems: _Optional[_Iterable[str]] = ..., height: _Optional[int] = ..., connections: _Optional[int] = ..., max_connections: _Optional[int] = ...) -> None: ...

class WatchLevelsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class WatchLevelsResponse(_message.Message):
    __slots__ = ("start_over", "more", "ticket", "sides", "prices", "lots")
    START_OVER_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    SIDES_FIELD_NUMBER: _ClassVar[int]
    PRICES_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    start_over: bool
    more: bool
    ticket: int
    sides: _containers.RepeatedScalarFieldContainer[int]
    prices: _containers.RepeatedScalarFieldContainer[int]
    lots: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, start_over: _Optional[bool] = ..., more: _Optional[bool] = ..., ticket: _Optional[int] = ..., sides: _Optional[_Iterable[int]] = ..., prices: _Optional[_Iterable[int]] = ..., lots: _Optional[_Iterable[int]] = ...) -> None: ...

class WatchAccountsRequest(_message.Message):
    __slots__ = ("watch", "drop")
    WATCH_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    watch: _containers.RepeatedCompositeFieldContainer[AccountWatch]
    drop: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, watch: _Optional[_Iterable[_Union[AccountWatch, _Mapping]]] = ..., drop: _Optional[_Iterable[int]] = ...) -> None: ...

class AccountWatch(_message.Message):
    __slots__ = ("id", "account", "after")
    ID_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    id: int
    account: int
    after: Bookmark
    def __init__(self, id: _Optional[int] = ..., account: _Optional[int] = ..., after: _Optional[_Union[Bookmark, _Mapping]] = ...) -> None: ...

class Bookmark(_message.Message):
    __slots__ = ("log_id", "step", "as_of")
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    log_id: int
    step: int
    as_of: int
    def __init__(self, log_id: _Optional[int] = ..., step: _Optional[int] = ..., as_of: _Optional[int] = ...) -> None: ...

class WatchAccountsResponse(_message.Message):
    __slots__ = ("bookmark", "ticket", "changes", "snapshots", "ended")
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    bookmark: Bookmark
    ticket: int
    changes: _containers.RepeatedCompositeFieldContainer[AccountNews]
    snapshots: _containers.RepeatedCompositeFieldContainer[AccountNews]
    ended: str
    def __init__(self, bookmark: _Optional[_Union[Bookmark, _Mapping]] = ..., ticket: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[AccountNews, _Mapping]]] = ..., snapshots: _Optional[_Iterable[_Union[AccountNews, _Mapping]]] = ..., ended: _Optional[str] = ...) -> None: ...

class AccountNews(_message.Message):
    __slots__ = ("account", "events", "balances", "id", "reason", "orders")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    BALANCES_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    ORDERS_FIELD_NUMBER: _ClassVar[int]
    account: int
    events: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.OrderEvent]
    balances: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Balance]
    id: int
    reason: str
    orders: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Order]
    def __init__(self, account: _Optional[int] = ..., events: _Optional[_Iterable[_Union[_verifier_pb2.OrderEvent, _Mapping]]] = ..., balances: _Optional[_Iterable[_Union[_verifier_pb2.Balance, _Mapping]]] = ..., id: _Optional[int] = ..., reason: _Optional[str] = ..., orders: _Optional[_Iterable[_Union[_verifier_pb2.Order, _Mapping]]] = ...) -> None: ...

class RelayRequest(_message.Message):
    __slots__ = ("subscribe", "unsubscribe", "after", "signing_id", "bookmark", "transactions", "id")
    SUBSCRIBE_FIELD_NUMBER: _ClassVar[int]
    UNSUBSCRIBE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    PASS_FIELD_NUMBER: _ClassVar[int]
    subscribe: _containers.RepeatedScalarFieldContainer[str]
    unsubscribe: _containers.RepeatedScalarFieldContainer[str]
    after: int
    signing_id: str
    bookmark: str
    transactions: _containers.RepeatedScalarFieldContainer[bytes]
    id: int
    def __init__(self, subscribe: _Optional[_Iterable[str]] = ..., unsubscribe: _Optional[_Iterable[str]] = ..., after: _Optional[int] = ..., signing_id: _Optional[str] = ..., bookmark: _Optional[str] = ..., transactions: _Optional[_Iterable[bytes]] = ..., id: _Optional[int] = ..., **kwargs) -> None: ...

class RelayMessage(_message.Message):
    __slots__ = ("type", "channel", "height", "more", "relay_time_us", "chain_id", "signing_id", "posted_stalled", "provisional_stalled", "code", "reason", "provisional", "ticket", "sequence", "bids", "asks", "checksum", "trades", "events", "payments", "ticker", "candle", "partial", "bookmark", "orders", "balances", "id", "receipts", "log_id")
    TYPE_FIELD_NUMBER: _ClassVar[int]
    CHANNEL_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    RELAY_TIME_US_FIELD_NUMBER: _ClassVar[int]
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    POSTED_STALLED_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_STALLED_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    BIDS_FIELD_NUMBER: _ClassVar[int]
    ASKS_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    TICKER_FIELD_NUMBER: _ClassVar[int]
    CANDLE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    BOOKMARK_FIELD_NUMBER: _ClassVar[int]
    ORDERS_FIELD_NUMBER: _ClassVar[int]
    BALANCES_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    type: str
    channel: str
    height: int
    more: bool
    relay_time_us: int
    chain_id: str
    signing_id: str
    posted_stalled: str
    provisional_stalled: str
    code: str
    reason: str
    provisional: bool
    ticket: int
    sequence: int
    bids: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Level]
    asks: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Level]
    checksum: int
    trades: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Trade]
    events: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.OrderEvent]
    payments: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.StatementLine]
    ticker: _verifier_pb2.Ticker
    candle: _verifier_pb2.Candle
    partial: bool
    bookmark: str
    orders: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Order]
    balances: _containers.RepeatedCompositeFieldContainer[_verifier_pb2.Balance]
    id: int
    receipts: _containers.RepeatedCompositeFieldContainer[_sequencer_pb2.Receipt]
    log_id: int
    def __init__(self, type: _Optional[str] = ..., channel: _Optional[str] = ..., height: _Optional[int] = ..., more: _Optional[bool] = ..., relay_time_us: _Optional[int] = ..., chain_id: _Optional[str] = ..., signing_id: _Optional[str] = ..., posted_stalled: _Optional[str] = ..., provisional_stalled: _Optional[str] = ..., code: _Optional[str] = ..., reason: _Optional[str] = ..., provisional: _Optional[bool] = ..., ticket: _Optional[int] = ..., sequence: _Optional[int] = ..., bids: _Optional[_Iterable[_Union[_verifier_pb2.Level, _Mapping]]] = ..., asks: _Optional[_Iterable[_Union[_verifier_pb2.Level, _Mapping]]] = ..., checksum: _Optional[int] = ..., trades: _Optional[_Iterable[_Union[_verifier_pb2.Trade, _Mapping]]] = ..., events: _Optional[_Iterable[_Union[_verifier_pb2.OrderEvent, _Mapping]]] = ..., payments: _Optional[_Iterable[_Union[_verifier_pb2.StatementLine, _Mapping]]] = ..., ticker: _Optional[_Union[_verifier_pb2.Ticker, _Mapping]] = ..., candle: _Optional[_Union[_verifier_pb2.Candle, _Mapping]] = ..., partial: _Optional[bool] = ..., bookmark: _Optional[str] = ..., orders: _Optional[_Iterable[_Union[_verifier_pb2.Order, _Mapping]]] = ..., balances: _Optional[_Iterable[_Union[_verifier_pb2.Balance, _Mapping]]] = ..., id: _Optional[int] = ..., receipts: _Optional[_Iterable[_Union[_sequencer_pb2.Receipt, _Mapping]]] = ..., log_id: _Optional[int] = ...) -> None: ...
