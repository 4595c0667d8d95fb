from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PostedState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    POSTED_STATE_UNSPECIFIED: _ClassVar[PostedState]
    POSTED_STATE_POSTED: _ClassVar[PostedState]
    POSTED_STATE_CLAIMED: _ClassVar[PostedState]
    POSTED_STATE_FINAL: _ClassVar[PostedState]

class Verdict(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    VERDICT_NOT_YET_CHECKED: _ClassVar[Verdict]
    VERDICT_VALID: _ClassVar[Verdict]
    VERDICT_INVALID: _ClassVar[Verdict]

class OrderSide(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ORDER_SIDE_UNSPECIFIED: _ClassVar[OrderSide]
    ORDER_SIDE_BUY: _ClassVar[OrderSide]
    ORDER_SIDE_SELL: _ClassVar[OrderSide]

class MarketStatus(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    MARKET_STATUS_OPEN: _ClassVar[MarketStatus]
    MARKET_STATUS_HALTED: _ClassVar[MarketStatus]
    MARKET_STATUS_CLOSED: _ClassVar[MarketStatus]

class Route(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ROUTE_UNSPECIFIED: _ClassVar[Route]
    ROUTE_SEQUENCED: _ClassVar[Route]
    ROUTE_DEPOSIT: _ClassVar[Route]
    ROUTE_FORCED: _ClassVar[Route]
    ROUTE_UPGRADE: _ClassVar[Route]
    ROUTE_LISTING: _ClassVar[Route]
    ROUTE_OPERATOR: _ClassVar[Route]

class Effect(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    EFFECT_APPLIED: _ClassVar[Effect]
    EFFECT_WRONG_SEQUENCE: _ClassVar[Effect]
    EFFECT_SKIPPED: _ClassVar[Effect]

class Standing(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STANDING_UNSPECIFIED: _ClassVar[Standing]
    STANDING_LIVE: _ClassVar[Standing]
    STANDING_BEATEN: _ClassVar[Standing]
    STANDING_REMOVED: _ClassVar[Standing]
    STANDING_FINAL: _ClassVar[Standing]

class Defeat(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    DEFEAT_NONE: _ClassVar[Defeat]
    DEFEAT_PROOF: _ClassVar[Defeat]
    DEFEAT_CLOCK: _ClassVar[Defeat]
    DEFEAT_RANK: _ClassVar[Defeat]
    DEFEAT_DROPPED: _ClassVar[Defeat]
    DEFEAT_PARENT: _ClassVar[Defeat]
POSTED_STATE_UNSPECIFIED: PostedState
POSTED_STATE_POSTED: PostedState
POSTED_STATE_CLAIMED: PostedState
POSTED_STATE_FINAL: PostedState
VERDICT_NOT_YET_CHECKED: Verdict
VERDICT_VALID: Verdict
VERDICT_INVALID: Verdict
ORDER_SIDE_UNSPECIFIED: OrderSide
ORDER_SIDE_BUY: OrderSide
ORDER_SIDE_SELL: OrderSide
MARKET_STATUS_OPEN: MarketStatus
MARKET_STATUS_HALTED: MarketStatus
MARKET_STATUS_CLOSED: MarketStatus
ROUTE_UNSPECIFIED: Route
ROUTE_SEQUENCED: Route
ROUTE_DEPOSIT: Route
ROUTE_FORCED: Route
ROUTE_UPGRADE: Route
ROUTE_LISTING: Route
ROUTE_OPERATOR: Route
EFFECT_APPLIED: Effect
EFFECT_WRONG_SEQUENCE: Effect
EFFECT_SKIPPED: Effect
STANDING_UNSPECIFIED: Standing
STANDING_LIVE: Standing
STANDING_BEATEN: Standing
STANDING_REMOVED: Standing
STANDING_FINAL: Standing
DEFEAT_NONE: Defeat
DEFEAT_PROOF: Defeat
DEFEAT_CLOCK: Defeat
DEFEAT_RANK: Defeat
DEFEAT_DROPPED: Defeat
DEFEAT_PARENT: Defeat

class Position(_message.Message):
    __slots__ = ("height", "transactions", "verified_height")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    VERIFIED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    height: int
    transactions: int
    verified_height: int
    def __init__(self, height: _Optional[int] = ..., transactions: _Optional[int] = ..., verified_height: _Optional[int] = ...) -> None: ...

class HistoryRange(_message.Message):
    __slots__ = ("to", "refilling")
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    REFILLING_FIELD_NUMBER: _ClassVar[int]
    to: Position
    refilling: bool
    def __init__(self, to: _Optional[_Union[Position, _Mapping]] = ..., refilling: _Optional[bool] = ..., **kwargs) -> None: ...

class Freshness(_message.Message):
    __slots__ = ("stale", "blocks_behind", "reason", "catalog_revision", "reader_behind")
    STALE_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_BEHIND_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    CATALOG_REVISION_FIELD_NUMBER: _ClassVar[int]
    READER_BEHIND_FIELD_NUMBER: _ClassVar[int]
    stale: bool
    blocks_behind: int
    reason: str
    catalog_revision: int
    reader_behind: bool
    def __init__(self, stale: _Optional[bool] = ..., blocks_behind: _Optional[int] = ..., reason: _Optional[str] = ..., catalog_revision: _Optional[int] = ..., reader_behind: _Optional[bool] = ...) -> None: ...

class GetVerifierStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetVerifierStatusResponse(_message.Message):
    __slots__ = ("position", "freshness", "chain_id", "not_ready", "ledger_height", "followed_height", "sealed_batch", "checked_batch", "final_batch", "final_root", "safety_blocks", "invalid_roots", "unchecked_roots", "duels", "challenger", "history_from", "history_to", "alerts", "alert_names", "on_trust", "open_feeds", "diverged", "agreed_batch", "history_note", "overtime", "slowed", "backing_from", "backed")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    NOT_READY_FIELD_NUMBER: _ClassVar[int]
    LEDGER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FOLLOWED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SEALED_BATCH_FIELD_NUMBER: _ClassVar[int]
    CHECKED_BATCH_FIELD_NUMBER: _ClassVar[int]
    FINAL_BATCH_FIELD_NUMBER: _ClassVar[int]
    FINAL_ROOT_FIELD_NUMBER: _ClassVar[int]
    SAFETY_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    INVALID_ROOTS_FIELD_NUMBER: _ClassVar[int]
    UNCHECKED_ROOTS_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    CHALLENGER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FROM_FIELD_NUMBER: _ClassVar[int]
    HISTORY_TO_FIELD_NUMBER: _ClassVar[int]
    ALERTS_FIELD_NUMBER: _ClassVar[int]
    ALERT_NAMES_FIELD_NUMBER: _ClassVar[int]
    ON_TRUST_FIELD_NUMBER: _ClassVar[int]
    OPEN_FEEDS_FIELD_NUMBER: _ClassVar[int]
    DIVERGED_FIELD_NUMBER: _ClassVar[int]
    AGREED_BATCH_FIELD_NUMBER: _ClassVar[int]
    HISTORY_NOTE_FIELD_NUMBER: _ClassVar[int]
    OVERTIME_FIELD_NUMBER: _ClassVar[int]
    SLOWED_FIELD_NUMBER: _ClassVar[int]
    BACKING_FROM_FIELD_NUMBER: _ClassVar[int]
    BACKED_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    chain_id: str
    not_ready: str
    ledger_height: int
    followed_height: int
    sealed_batch: int
    checked_batch: int
    final_batch: int
    final_root: str
    safety_blocks: int
    invalid_roots: int
    unchecked_roots: int
    duels: int
    challenger: Challenger
    history_from: Position
    history_to: Position
    alerts: _containers.RepeatedScalarFieldContainer[str]
    alert_names: _containers.RepeatedScalarFieldContainer[str]
    on_trust: bool
    open_feeds: int
    diverged: bool
    agreed_batch: int
    history_note: str
    overtime: Overtime
    slowed: str
    backing_from: int
    backed: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., chain_id: _Optional[str] = ..., not_ready: _Optional[str] = ..., ledger_height: _Optional[int] = ..., followed_height: _Optional[int] = ..., sealed_batch: _Optional[int] = ..., checked_batch: _Optional[int] = ..., final_batch: _Optional[int] = ..., final_root: _Optional[str] = ..., safety_blocks: _Optional[int] = ..., invalid_roots: _Optional[int] = ..., unchecked_roots: _Optional[int] = ..., duels: _Optional[int] = ..., challenger: _Optional[_Union[Challenger, _Mapping]] = ..., history_from: _Optional[_Union[Position, _Mapping]] = ..., history_to: _Optional[_Union[Position, _Mapping]] = ..., alerts: _Optional[_Iterable[str]] = ..., alert_names: _Optional[_Iterable[str]] = ..., on_trust: _Optional[bool] = ..., open_feeds: _Optional[int] = ..., diverged: _Optional[bool] = ..., agreed_batch: _Optional[int] = ..., history_note: _Optional[str] = ..., overtime: _Optional[_Union[Overtime, _Mapping]] = ..., slowed: _Optional[str] = ..., backing_from: _Optional[int] = ..., backed: _Optional[bool] = ...) -> None: ...

class Challenger(_message.Message):
    __slots__ = ("address", "staked", "duels", "moves_due", "clock_blocks_left", "can_stake", "debt", "stake_limit", "allowance_blocks", "full_allowance_blocks", "allowance_batch")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    STAKED_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    MOVES_DUE_FIELD_NUMBER: _ClassVar[int]
    CLOCK_BLOCKS_LEFT_FIELD_NUMBER: _ClassVar[int]
    CAN_STAKE_FIELD_NUMBER: _ClassVar[int]
    DEBT_FIELD_NUMBER: _ClassVar[int]
    STAKE_LIMIT_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    FULL_ALLOWANCE_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_BATCH_FIELD_NUMBER: _ClassVar[int]
    address: str
    staked: int
    duels: int
    moves_due: int
    clock_blocks_left: int
    can_stake: bool
    debt: int
    stake_limit: int
    allowance_blocks: int
    full_allowance_blocks: int
    allowance_batch: int
    def __init__(self, address: _Optional[str] = ..., staked: _Optional[int] = ..., duels: _Optional[int] = ..., moves_due: _Optional[int] = ..., clock_blocks_left: _Optional[int] = ..., can_stake: _Optional[bool] = ..., debt: _Optional[int] = ..., stake_limit: _Optional[int] = ..., allowance_blocks: _Optional[int] = ..., full_allowance_blocks: _Optional[int] = ..., allowance_batch: _Optional[int] = ...) -> None: ...

class Overtime(_message.Message):
    __slots__ = ("batch", "since_height", "live_roots", "live_stakes", "duels", "decided_by_height", "reason")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    SINCE_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    LIVE_ROOTS_FIELD_NUMBER: _ClassVar[int]
    LIVE_STAKES_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    DECIDED_BY_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    batch: int
    since_height: int
    live_roots: int
    live_stakes: int
    duels: int
    decided_by_height: int
    reason: str
    def __init__(self, batch: _Optional[int] = ..., since_height: _Optional[int] = ..., live_roots: _Optional[int] = ..., live_stakes: _Optional[int] = ..., duels: _Optional[int] = ..., decided_by_height: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...

class GetChainRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GetChainResponse(_message.Message):
    __slots__ = ("chain_id", "signing_id", "assets", "markets", "catalog_revision", "outcome_names", "block_time_ms", "block_slots", "batch_blocks", "window_blocks", "clock_blocks", "minimum_bond", "image_hash", "genesis_json", "fee_asset", "open_account_fee", "add_key_fee", "withdrawal_fee", "rules_edition", "game_edition", "usual_add_key_fee", "crowd_fee", "ledger_fee", "inbox_item_fee", "deposit_to_key_fee", "period_blocks", "allowance_blocks")
    CHAIN_ID_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    ASSETS_FIELD_NUMBER: _ClassVar[int]
    MARKETS_FIELD_NUMBER: _ClassVar[int]
    CATALOG_REVISION_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_NAMES_FIELD_NUMBER: _ClassVar[int]
    BLOCK_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    BLOCK_SLOTS_FIELD_NUMBER: _ClassVar[int]
    BATCH_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    WINDOW_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_BOND_FIELD_NUMBER: _ClassVar[int]
    IMAGE_HASH_FIELD_NUMBER: _ClassVar[int]
    GENESIS_JSON_FIELD_NUMBER: _ClassVar[int]
    FEE_ASSET_FIELD_NUMBER: _ClassVar[int]
    OPEN_ACCOUNT_FEE_FIELD_NUMBER: _ClassVar[int]
    ADD_KEY_FEE_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWAL_FEE_FIELD_NUMBER: _ClassVar[int]
    RULES_EDITION_FIELD_NUMBER: _ClassVar[int]
    GAME_EDITION_FIELD_NUMBER: _ClassVar[int]
    USUAL_ADD_KEY_FEE_FIELD_NUMBER: _ClassVar[int]
    CROWD_FEE_FIELD_NUMBER: _ClassVar[int]
    LEDGER_FEE_FIELD_NUMBER: _ClassVar[int]
    INBOX_ITEM_FEE_FIELD_NUMBER: _ClassVar[int]
    DEPOSIT_TO_KEY_FEE_FIELD_NUMBER: _ClassVar[int]
    PERIOD_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    chain_id: str
    signing_id: str
    assets: _containers.RepeatedCompositeFieldContainer[Asset]
    markets: _containers.RepeatedCompositeFieldContainer[Market]
    catalog_revision: int
    outcome_names: _containers.RepeatedScalarFieldContainer[str]
    block_time_ms: int
    block_slots: int
    batch_blocks: int
    window_blocks: int
    clock_blocks: int
    minimum_bond: int
    image_hash: str
    genesis_json: str
    fee_asset: int
    open_account_fee: int
    add_key_fee: int
    withdrawal_fee: int
    rules_edition: int
    game_edition: int
    usual_add_key_fee: int
    crowd_fee: int
    ledger_fee: int
    inbox_item_fee: int
    deposit_to_key_fee: int
    period_blocks: int
    allowance_blocks: int
    def __init__(self, chain_id: _Optional[str] = ..., signing_id: _Optional[str] = ..., assets: _Optional[_Iterable[_Union[Asset, _Mapping]]] = ..., markets: _Optional[_Iterable[_Union[Market, _Mapping]]] = ..., catalog_revision: _Optional[int] = ..., outcome_names: _Optional[_Iterable[str]] = ..., block_time_ms: _Optional[int] = ..., block_slots: _Optional[int] = ..., batch_blocks: _Optional[int] = ..., window_blocks: _Optional[int] = ..., clock_blocks: _Optional[int] = ..., minimum_bond: _Optional[int] = ..., image_hash: _Optional[str] = ..., genesis_json: _Optional[str] = ..., fee_asset: _Optional[int] = ..., open_account_fee: _Optional[int] = ..., add_key_fee: _Optional[int] = ..., withdrawal_fee: _Optional[int] = ..., rules_edition: _Optional[int] = ..., game_edition: _Optional[int] = ..., usual_add_key_fee: _Optional[int] = ..., crowd_fee: _Optional[int] = ..., ledger_fee: _Optional[int] = ..., inbox_item_fee: _Optional[int] = ..., deposit_to_key_fee: _Optional[int] = ..., period_blocks: _Optional[int] = ..., allowance_blocks: _Optional[int] = ...) -> None: ...

class Asset(_message.Message):
    __slots__ = ("id", "symbol", "decimals", "supply", "issuer")
    ID_FIELD_NUMBER: _ClassVar[int]
    SYMBOL_FIELD_NUMBER: _ClassVar[int]
    DECIMALS_FIELD_NUMBER: _ClassVar[int]
    SUPPLY_FIELD_NUMBER: _ClassVar[int]
    ISSUER_FIELD_NUMBER: _ClassVar[int]
    id: int
    symbol: str
    decimals: int
    supply: int
    issuer: str
    def __init__(self, id: _Optional[int] = ..., symbol: _Optional[str] = ..., decimals: _Optional[int] = ..., supply: _Optional[int] = ..., issuer: _Optional[str] = ...) -> None: ...

class Market(_message.Message):
    __slots__ = ("id", "name", "base", "quote", "lot", "tick", "status")
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    QUOTE_FIELD_NUMBER: _ClassVar[int]
    LOT_FIELD_NUMBER: _ClassVar[int]
    TICK_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    id: int
    name: str
    base: int
    quote: int
    lot: int
    tick: int
    status: MarketStatus
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., base: _Optional[int] = ..., quote: _Optional[int] = ..., lot: _Optional[int] = ..., tick: _Optional[int] = ..., status: _Optional[_Union[MarketStatus, str]] = ...) -> None: ...

class GetAccountRequest(_message.Message):
    __slots__ = ("account", "at_least", "keys_before")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    KEYS_BEFORE_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    keys_before: int
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., keys_before: _Optional[int] = ...) -> None: ...

class GetAccountResponse(_message.Message):
    __slots__ = ("position", "freshness", "account", "balances", "listed_balances", "keys", "more_keys", "open_orders", "ended_orders", "cancel_after")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    BALANCES_FIELD_NUMBER: _ClassVar[int]
    LISTED_BALANCES_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    MORE_KEYS_FIELD_NUMBER: _ClassVar[int]
    OPEN_ORDERS_FIELD_NUMBER: _ClassVar[int]
    ENDED_ORDERS_FIELD_NUMBER: _ClassVar[int]
    CANCEL_AFTER_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    account: int
    balances: _containers.RepeatedCompositeFieldContainer[Balance]
    listed_balances: _containers.RepeatedCompositeFieldContainer[Balance]
    keys: _containers.RepeatedCompositeFieldContainer[Key]
    more_keys: bool
    open_orders: int
    ended_orders: int
    cancel_after: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., account: _Optional[int] = ..., balances: _Optional[_Iterable[_Union[Balance, _Mapping]]] = ..., listed_balances: _Optional[_Iterable[_Union[Balance, _Mapping]]] = ..., keys: _Optional[_Iterable[_Union[Key, _Mapping]]] = ..., more_keys: _Optional[bool] = ..., open_orders: _Optional[int] = ..., ended_orders: _Optional[int] = ..., cancel_after: _Optional[int] = ...) -> None: ...

class GetAccountsRequest(_message.Message):
    __slots__ = ("accounts", "at_least")
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    accounts: _containers.RepeatedScalarFieldContainer[int]
    at_least: Position
    def __init__(self, accounts: _Optional[_Iterable[int]] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class GetAccountsResponse(_message.Message):
    __slots__ = ("position", "freshness", "accounts", "unread")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    UNREAD_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    accounts: _containers.RepeatedCompositeFieldContainer[GetAccountResponse]
    unread: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., accounts: _Optional[_Iterable[_Union[GetAccountResponse, _Mapping]]] = ..., unread: _Optional[int] = ...) -> None: ...

class Balance(_message.Message):
    __slots__ = ("asset", "available", "held")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AVAILABLE_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    asset: int
    available: int
    held: int
    def __init__(self, asset: _Optional[int] = ..., available: _Optional[int] = ..., held: _Optional[int] = ...) -> None: ...

class Key(_message.Message):
    __slots__ = ("index", "public_key", "account", "trade_only", "revoked", "next_sequence", "next_forced_sequence", "opened_account", "limited", "paying", "owner")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    TRADE_ONLY_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NEXT_FORCED_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    OPENED_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    LIMITED_FIELD_NUMBER: _ClassVar[int]
    PAYING_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    index: int
    public_key: str
    account: int
    trade_only: bool
    revoked: bool
    next_sequence: int
    next_forced_sequence: int
    opened_account: bool
    limited: bool
    paying: bool
    owner: bool
    def __init__(self, index: _Optional[int] = ..., public_key: _Optional[str] = ..., account: _Optional[int] = ..., trade_only: _Optional[bool] = ..., revoked: _Optional[bool] = ..., next_sequence: _Optional[int] = ..., next_forced_sequence: _Optional[int] = ..., opened_account: _Optional[bool] = ..., limited: _Optional[bool] = ..., paying: _Optional[bool] = ..., owner: _Optional[bool] = ...) -> None: ...

class Allowance(_message.Message):
    __slots__ = ("asset", "amount", "spent", "fees", "fees_spent", "next_day")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    SPENT_FIELD_NUMBER: _ClassVar[int]
    FEES_FIELD_NUMBER: _ClassVar[int]
    FEES_SPENT_FIELD_NUMBER: _ClassVar[int]
    NEXT_DAY_FIELD_NUMBER: _ClassVar[int]
    asset: int
    amount: int
    spent: int
    fees: int
    fees_spent: int
    next_day: int
    def __init__(self, asset: _Optional[int] = ..., amount: _Optional[int] = ..., spent: _Optional[int] = ..., fees: _Optional[int] = ..., fees_spent: _Optional[int] = ..., next_day: _Optional[int] = ...) -> None: ...

class Approval(_message.Message):
    __slots__ = ("sender", "step_hash", "last_block")
    SENDER_FIELD_NUMBER: _ClassVar[int]
    STEP_HASH_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_FIELD_NUMBER: _ClassVar[int]
    sender: int
    step_hash: str
    last_block: int
    def __init__(self, sender: _Optional[int] = ..., step_hash: _Optional[str] = ..., last_block: _Optional[int] = ...) -> None: ...

class Grant(_message.Message):
    __slots__ = ("market", "price", "max_loss", "lost", "reserved", "may_buy", "may_sell", "fees_left")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    MAX_LOSS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    RESERVED_FIELD_NUMBER: _ClassVar[int]
    MAY_BUY_FIELD_NUMBER: _ClassVar[int]
    MAY_SELL_FIELD_NUMBER: _ClassVar[int]
    FEES_LEFT_FIELD_NUMBER: _ClassVar[int]
    market: int
    price: int
    max_loss: int
    lost: int
    reserved: int
    may_buy: int
    may_sell: int
    fees_left: int
    def __init__(self, market: _Optional[int] = ..., price: _Optional[int] = ..., max_loss: _Optional[int] = ..., lost: _Optional[int] = ..., reserved: _Optional[int] = ..., may_buy: _Optional[int] = ..., may_sell: _Optional[int] = ..., fees_left: _Optional[int] = ...) -> None: ...

class GetKeyRequest(_message.Message):
    __slots__ = ("index", "at_least")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    index: int
    at_least: Position
    def __init__(self, index: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class GetKeyResponse(_message.Message):
    __slots__ = ("position", "freshness", "key", "grants", "allowance", "approval", "last_step")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    GRANTS_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    APPROVAL_FIELD_NUMBER: _ClassVar[int]
    LAST_STEP_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    key: Key
    grants: _containers.RepeatedCompositeFieldContainer[Grant]
    allowance: Allowance
    approval: Approval
    last_step: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., key: _Optional[_Union[Key, _Mapping]] = ..., grants: _Optional[_Iterable[_Union[Grant, _Mapping]]] = ..., allowance: _Optional[_Union[Allowance, _Mapping]] = ..., approval: _Optional[_Union[Approval, _Mapping]] = ..., last_step: _Optional[int] = ...) -> None: ...

class FindKeysRequest(_message.Message):
    __slots__ = ("public_key", "at_least", "from_index", "public_keys")
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    FROM_INDEX_FIELD_NUMBER: _ClassVar[int]
    PUBLIC_KEYS_FIELD_NUMBER: _ClassVar[int]
    public_key: str
    at_least: Position
    from_index: int
    public_keys: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, public_key: _Optional[str] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., from_index: _Optional[int] = ..., public_keys: _Optional[_Iterable[str]] = ...) -> None: ...

class FindKeysResponse(_message.Message):
    __slots__ = ("position", "freshness", "keys", "more")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    keys: _containers.RepeatedCompositeFieldContainer[Key]
    more: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., keys: _Optional[_Iterable[_Union[Key, _Mapping]]] = ..., more: _Optional[bool] = ...) -> None: ...

class FindReferencesRequest(_message.Message):
    __slots__ = ("account", "at_least", "references")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    REFERENCES_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    references: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., references: _Optional[_Iterable[str]] = ...) -> None: ...

class FindReferencesResponse(_message.Message):
    __slots__ = ("position", "freshness", "used", "rules_edition", "upgraded_height", "fee", "remembered", "room", "next_number", "aliases")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    USED_FIELD_NUMBER: _ClassVar[int]
    RULES_EDITION_FIELD_NUMBER: _ClassVar[int]
    UPGRADED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    REMEMBERED_FIELD_NUMBER: _ClassVar[int]
    ROOM_FIELD_NUMBER: _ClassVar[int]
    NEXT_NUMBER_FIELD_NUMBER: _ClassVar[int]
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    used: _containers.RepeatedCompositeFieldContainer[UsedReference]
    rules_edition: int
    upgraded_height: int
    fee: int
    remembered: int
    room: int
    next_number: int
    aliases: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., used: _Optional[_Iterable[_Union[UsedReference, _Mapping]]] = ..., rules_edition: _Optional[int] = ..., upgraded_height: _Optional[int] = ..., fee: _Optional[int] = ..., remembered: _Optional[int] = ..., room: _Optional[int] = ..., next_number: _Optional[int] = ..., aliases: _Optional[int] = ...) -> None: ...

class UsedReference(_message.Message):
    __slots__ = ("index", "reference", "to", "asset", "amount", "earmark")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    EARMARK_FIELD_NUMBER: _ClassVar[int]
    index: int
    reference: str
    to: int
    asset: int
    amount: int
    earmark: Earmark
    def __init__(self, index: _Optional[int] = ..., reference: _Optional[str] = ..., to: _Optional[int] = ..., asset: _Optional[int] = ..., amount: _Optional[int] = ..., earmark: _Optional[_Union[Earmark, _Mapping]] = ...) -> None: ...

class ListReferencesRequest(_message.Message):
    __slots__ = ("account", "at_least", "payees")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    PAYEES_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    payees: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., payees: _Optional[_Iterable[int]] = ..., **kwargs) -> None: ...

class ListReferencesResponse(_message.Message):
    __slots__ = ("position", "freshness", "references", "next")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    REFERENCES_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    references: _containers.RepeatedCompositeFieldContainer[RememberedReference]
    next: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., references: _Optional[_Iterable[_Union[RememberedReference, _Mapping]]] = ..., next: _Optional[int] = ...) -> None: ...

class RememberedReference(_message.Message):
    __slots__ = ("name", "number", "to", "asset", "amount", "aliases", "earmark")
    NAME_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    EARMARK_FIELD_NUMBER: _ClassVar[int]
    name: str
    number: int
    to: int
    asset: int
    amount: int
    aliases: _containers.RepeatedScalarFieldContainer[int]
    earmark: Earmark
    def __init__(self, name: _Optional[str] = ..., number: _Optional[int] = ..., to: _Optional[int] = ..., asset: _Optional[int] = ..., amount: _Optional[int] = ..., aliases: _Optional[_Iterable[int]] = ..., earmark: _Optional[_Union[Earmark, _Mapping]] = ...) -> None: ...

class Earmark(_message.Message):
    __slots__ = ("payer", "reference", "payee", "arbiter", "asset", "amount", "remaining", "released", "returned", "last_block", "status")
    PAYER_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    PAYEE_FIELD_NUMBER: _ClassVar[int]
    ARBITER_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    REMAINING_FIELD_NUMBER: _ClassVar[int]
    RELEASED_FIELD_NUMBER: _ClassVar[int]
    RETURNED_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    payer: int
    reference: str
    payee: int
    arbiter: int
    asset: int
    amount: int
    remaining: int
    released: int
    returned: int
    last_block: int
    status: str
    def __init__(self, payer: _Optional[int] = ..., reference: _Optional[str] = ..., payee: _Optional[int] = ..., arbiter: _Optional[int] = ..., asset: _Optional[int] = ..., amount: _Optional[int] = ..., remaining: _Optional[int] = ..., released: _Optional[int] = ..., returned: _Optional[int] = ..., last_block: _Optional[int] = ..., status: _Optional[str] = ...) -> None: ...

class GetEarmarkRequest(_message.Message):
    __slots__ = ("payer", "at_least", "reference")
    PAYER_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    payer: int
    at_least: Position
    reference: str
    def __init__(self, payer: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., reference: _Optional[str] = ...) -> None: ...

class GetEarmarkResponse(_message.Message):
    __slots__ = ("position", "freshness", "earmark")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    EARMARK_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    earmark: Earmark
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., earmark: _Optional[_Union[Earmark, _Mapping]] = ...) -> None: ...

class ListEarmarksRequest(_message.Message):
    __slots__ = ("account", "at_least", "role", "open", "limit")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    role: str
    open: bool
    limit: int
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., role: _Optional[str] = ..., open: _Optional[bool] = ..., limit: _Optional[int] = ..., **kwargs) -> None: ...

class ListEarmarksResponse(_message.Message):
    __slots__ = ("position", "freshness", "earmarks", "next")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    EARMARKS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    earmarks: _containers.RepeatedCompositeFieldContainer[Earmark]
    next: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., earmarks: _Optional[_Iterable[_Union[Earmark, _Mapping]]] = ..., next: _Optional[int] = ...) -> None: ...

class ListOrdersRequest(_message.Message):
    __slots__ = ("account", "at_least", "market", "limit")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    market: int
    limit: int
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., market: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class ListOrdersResponse(_message.Message):
    __slots__ = ("position", "freshness", "orders", "more")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    ORDERS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    orders: _containers.RepeatedCompositeFieldContainer[Order]
    more: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., orders: _Optional[_Iterable[_Union[Order, _Mapping]]] = ..., more: _Optional[bool] = ...) -> None: ...

class Order(_message.Message):
    __slots__ = ("id", "market", "side", "price", "lots", "filled", "last_block", "fee_rate")
    ID_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    SIDE_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    FILLED_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_FIELD_NUMBER: _ClassVar[int]
    FEE_RATE_FIELD_NUMBER: _ClassVar[int]
    id: int
    market: int
    side: OrderSide
    price: int
    lots: int
    filled: int
    last_block: int
    fee_rate: int
    def __init__(self, id: _Optional[int] = ..., market: _Optional[int] = ..., side: _Optional[_Union[OrderSide, str]] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., filled: _Optional[int] = ..., last_block: _Optional[int] = ..., fee_rate: _Optional[int] = ...) -> None: ...

class OrderEvent(_message.Message):
    __slots__ = ("transaction", "height", "operation", "account", "market", "order_id", "side", "price", "lots", "kind", "reason", "incoming", "filled", "fee", "trade_id", "time_ms")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    ORDER_ID_FIELD_NUMBER: _ClassVar[int]
    SIDE_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    INCOMING_FIELD_NUMBER: _ClassVar[int]
    FILLED_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    TRADE_ID_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    transaction: int
    height: int
    operation: int
    account: int
    market: int
    order_id: int
    side: OrderSide
    price: int
    lots: int
    kind: str
    reason: str
    incoming: bool
    filled: int
    fee: int
    trade_id: str
    time_ms: int
    def __init__(self, transaction: _Optional[int] = ..., height: _Optional[int] = ..., operation: _Optional[int] = ..., account: _Optional[int] = ..., market: _Optional[int] = ..., order_id: _Optional[int] = ..., side: _Optional[_Union[OrderSide, str]] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., kind: _Optional[str] = ..., reason: _Optional[str] = ..., incoming: _Optional[bool] = ..., filled: _Optional[int] = ..., fee: _Optional[int] = ..., trade_id: _Optional[str] = ..., time_ms: _Optional[int] = ...) -> None: ...

class ListTradingFeesRequest(_message.Message):
    __slots__ = ("at_least",)
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    at_least: Position
    def __init__(self, at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class ListTradingFeesResponse(_message.Message):
    __slots__ = ("position", "freshness", "markets")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    MARKETS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    markets: _containers.RepeatedCompositeFieldContainer[TradingFees]
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., markets: _Optional[_Iterable[_Union[TradingFees, _Mapping]]] = ...) -> None: ...

class TradingFees(_message.Message):
    __slots__ = ("market", "maker_rate", "taker_rate", "account", "gathered")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    MAKER_RATE_FIELD_NUMBER: _ClassVar[int]
    TAKER_RATE_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    GATHERED_FIELD_NUMBER: _ClassVar[int]
    market: int
    maker_rate: int
    taker_rate: int
    account: int
    gathered: int
    def __init__(self, market: _Optional[int] = ..., maker_rate: _Optional[int] = ..., taker_rate: _Optional[int] = ..., account: _Optional[int] = ..., gathered: _Optional[int] = ...) -> None: ...

class GetBookRequest(_message.Message):
    __slots__ = ("market", "at_least", "depth")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    DEPTH_FIELD_NUMBER: _ClassVar[int]
    market: int
    at_least: Position
    depth: int
    def __init__(self, market: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., depth: _Optional[int] = ...) -> None: ...

class GetBookResponse(_message.Message):
    __slots__ = ("position", "freshness", "bids", "asks", "more", "status")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    BIDS_FIELD_NUMBER: _ClassVar[int]
    ASKS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    bids: _containers.RepeatedCompositeFieldContainer[Level]
    asks: _containers.RepeatedCompositeFieldContainer[Level]
    more: bool
    status: MarketStatus
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., bids: _Optional[_Iterable[_Union[Level, _Mapping]]] = ..., asks: _Optional[_Iterable[_Union[Level, _Mapping]]] = ..., more: _Optional[bool] = ..., status: _Optional[_Union[MarketStatus, str]] = ...) -> None: ...

class Level(_message.Message):
    __slots__ = ("price", "lots")
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    price: int
    lots: int
    def __init__(self, price: _Optional[int] = ..., lots: _Optional[int] = ...) -> None: ...

class GetWithdrawalRequest(_message.Message):
    __slots__ = ("number", "at_least", "partial", "signing_id")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    number: int
    at_least: Position
    partial: bool
    signing_id: str
    def __init__(self, number: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., partial: _Optional[bool] = ..., signing_id: _Optional[str] = ...) -> None: ...

class GetWithdrawalResponse(_message.Message):
    __slots__ = ("position", "freshness", "withdrawal", "state", "paid", "batch", "blocks_to_final", "partial", "overtime", "backing_from", "sale", "sale_unknown", "transaction")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWAL_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    PAID_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_TO_FINAL_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    OVERTIME_FIELD_NUMBER: _ClassVar[int]
    BACKING_FROM_FIELD_NUMBER: _ClassVar[int]
    SALE_FIELD_NUMBER: _ClassVar[int]
    SALE_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    withdrawal: Payout
    state: PostedState
    paid: bool
    batch: int
    blocks_to_final: int
    partial: bool
    overtime: Overtime
    backing_from: int
    sale: Sale
    sale_unknown: bool
    transaction: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., withdrawal: _Optional[_Union[Payout, _Mapping]] = ..., state: _Optional[_Union[PostedState, str]] = ..., paid: _Optional[bool] = ..., batch: _Optional[int] = ..., blocks_to_final: _Optional[int] = ..., partial: _Optional[bool] = ..., overtime: _Optional[_Union[Overtime, _Mapping]] = ..., backing_from: _Optional[int] = ..., sale: _Optional[_Union[Sale, _Mapping]] = ..., sale_unknown: _Optional[bool] = ..., transaction: _Optional[int] = ...) -> None: ...

class Payout(_message.Message):
    __slots__ = ("number", "to", "asset", "amount")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    number: int
    to: str
    asset: int
    amount: int
    def __init__(self, number: _Optional[int] = ..., to: _Optional[str] = ..., asset: _Optional[int] = ..., amount: _Optional[int] = ...) -> None: ...

class Sale(_message.Message):
    __slots__ = ("buyer", "price", "height")
    BUYER_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    buyer: str
    price: int
    height: int
    def __init__(self, buyer: _Optional[str] = ..., price: _Optional[int] = ..., height: _Optional[int] = ...) -> None: ...

class QuoteWithdrawalRequest(_message.Message):
    __slots__ = ("asset", "amount", "at_least")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    asset: int
    amount: int
    at_least: Position
    def __init__(self, asset: _Optional[int] = ..., amount: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class QuoteWithdrawalResponse(_message.Message):
    __slots__ = ("position", "freshness", "quotes", "partial", "reason")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    QUOTES_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    quotes: _containers.RepeatedCompositeFieldContainer[WithdrawalQuote]
    partial: bool
    reason: str
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., quotes: _Optional[_Iterable[_Union[WithdrawalQuote, _Mapping]]] = ..., partial: _Optional[bool] = ..., reason: _Optional[str] = ...) -> None: ...

class WithdrawalQuote(_message.Message):
    __slots__ = ("provider", "price", "fee")
    PROVIDER_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    provider: str
    price: int
    fee: int
    def __init__(self, provider: _Optional[str] = ..., price: _Optional[int] = ..., fee: _Optional[int] = ...) -> None: ...

class OfferSaleRequest(_message.Message):
    __slots__ = ("sale", "at_least")
    SALE_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    sale: bytes
    at_least: Position
    def __init__(self, sale: _Optional[bytes] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class OfferSaleResponse(_message.Message):
    __slots__ = ("position", "freshness", "sale", "paid", "partial")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    SALE_FIELD_NUMBER: _ClassVar[int]
    PAID_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    sale: Sale
    paid: bool
    partial: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., sale: _Optional[_Union[Sale, _Mapping]] = ..., paid: _Optional[bool] = ..., partial: _Optional[bool] = ...) -> None: ...

class ProviderTerms(_message.Message):
    __slots__ = ("height", "fee_millionths", "assets")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FEE_MILLIONTHS_FIELD_NUMBER: _ClassVar[int]
    ASSETS_FIELD_NUMBER: _ClassVar[int]
    height: int
    fee_millionths: int
    assets: _containers.RepeatedCompositeFieldContainer[ProviderAsset]
    def __init__(self, height: _Optional[int] = ..., fee_millionths: _Optional[int] = ..., assets: _Optional[_Iterable[_Union[ProviderAsset, _Mapping]]] = ...) -> None: ...

class ProviderAsset(_message.Message):
    __slots__ = ("asset", "flat_fee", "most")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    FLAT_FEE_FIELD_NUMBER: _ClassVar[int]
    MOST_FIELD_NUMBER: _ClassVar[int]
    asset: int
    flat_fee: int
    most: int
    def __init__(self, asset: _Optional[int] = ..., flat_fee: _Optional[int] = ..., most: _Optional[int] = ...) -> None: ...

class PostTermsRequest(_message.Message):
    __slots__ = ("provider", "terms", "signature")
    PROVIDER_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    provider: bytes
    terms: bytes
    signature: bytes
    def __init__(self, provider: _Optional[bytes] = ..., terms: _Optional[bytes] = ..., signature: _Optional[bytes] = ...) -> None: ...

class PostTermsResponse(_message.Message):
    __slots__ = ("sales",)
    SALES_FIELD_NUMBER: _ClassVar[int]
    sales: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, sales: _Optional[_Iterable[bytes]] = ...) -> None: ...

class CheckPurchaseRequest(_message.Message):
    __slots__ = ("buyer", "assets", "numbers")
    BUYER_FIELD_NUMBER: _ClassVar[int]
    ASSETS_FIELD_NUMBER: _ClassVar[int]
    NUMBERS_FIELD_NUMBER: _ClassVar[int]
    buyer: bytes
    assets: _containers.RepeatedScalarFieldContainer[int]
    numbers: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, buyer: _Optional[bytes] = ..., assets: _Optional[_Iterable[int]] = ..., numbers: _Optional[_Iterable[int]] = ...) -> None: ...

class CheckPurchaseResponse(_message.Message):
    __slots__ = ("height", "basis", "signing_id", "ledger_fee", "withdrawals", "next_sequence", "funds", "pledge")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BASIS_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    LEDGER_FEE_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWALS_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    FUNDS_FIELD_NUMBER: _ClassVar[int]
    PLEDGE_FIELD_NUMBER: _ClassVar[int]
    height: int
    basis: bytes
    signing_id: bytes
    ledger_fee: int
    withdrawals: _containers.RepeatedCompositeFieldContainer[Payout]
    next_sequence: int
    funds: _containers.RepeatedCompositeFieldContainer[ProviderFunds]
    pledge: int
    def __init__(self, height: _Optional[int] = ..., basis: _Optional[bytes] = ..., signing_id: _Optional[bytes] = ..., ledger_fee: _Optional[int] = ..., withdrawals: _Optional[_Iterable[_Union[Payout, _Mapping]]] = ..., next_sequence: _Optional[int] = ..., funds: _Optional[_Iterable[_Union[ProviderFunds, _Mapping]]] = ..., pledge: _Optional[int] = ...) -> None: ...

class ProviderFunds(_message.Message):
    __slots__ = ("balance", "advanced")
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    ADVANCED_FIELD_NUMBER: _ClassVar[int]
    balance: int
    advanced: int
    def __init__(self, balance: _Optional[int] = ..., advanced: _Optional[int] = ...) -> None: ...

class ProveBalanceRequest(_message.Message):
    __slots__ = ("account", "asset", "at_least")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    account: int
    asset: int
    at_least: Position
    def __init__(self, account: _Optional[int] = ..., asset: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class ProveBalanceResponse(_message.Message):
    __slots__ = ("position", "freshness", "batch", "root", "balance", "cells", "listed_cells")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    ROOT_FIELD_NUMBER: _ClassVar[int]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    CELLS_FIELD_NUMBER: _ClassVar[int]
    LISTED_CELLS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    batch: int
    root: str
    balance: Balance
    cells: _containers.RepeatedCompositeFieldContainer[CellProof]
    listed_cells: _containers.RepeatedCompositeFieldContainer[CellProof]
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., batch: _Optional[int] = ..., root: _Optional[str] = ..., balance: _Optional[_Union[Balance, _Mapping]] = ..., cells: _Optional[_Iterable[_Union[CellProof, _Mapping]]] = ..., listed_cells: _Optional[_Iterable[_Union[CellProof, _Mapping]]] = ...) -> None: ...

class CellProof(_message.Message):
    __slots__ = ("index", "cell", "siblings")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    CELL_FIELD_NUMBER: _ClassVar[int]
    SIBLINGS_FIELD_NUMBER: _ClassVar[int]
    index: int
    cell: str
    siblings: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, index: _Optional[int] = ..., cell: _Optional[str] = ..., siblings: _Optional[_Iterable[str]] = ...) -> None: ...

class GetTransactionRequest(_message.Message):
    __slots__ = ("id", "key_sequence", "number", "deposit", "at_least", "after_height", "signing_id")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    DEPOSIT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    AFTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    key_sequence: KeySequence
    number: int
    deposit: int
    at_least: Position
    after_height: int
    signing_id: str
    def __init__(self, id: _Optional[str] = ..., key_sequence: _Optional[_Union[KeySequence, _Mapping]] = ..., number: _Optional[int] = ..., deposit: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., after_height: _Optional[int] = ..., signing_id: _Optional[str] = ...) -> None: ...

class KeySequence(_message.Message):
    __slots__ = ("key", "sequence", "forced")
    KEY_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    FORCED_FIELD_NUMBER: _ClassVar[int]
    key: int
    sequence: int
    forced: bool
    def __init__(self, key: _Optional[int] = ..., sequence: _Optional[int] = ..., forced: _Optional[bool] = ...) -> None: ...

class GetTransactionResponse(_message.Message):
    __slots__ = ("position", "freshness", "transaction", "state", "blocks_to_final")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_TO_FINAL_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    transaction: Transaction
    state: PostedState
    blocks_to_final: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., transaction: _Optional[_Union[Transaction, _Mapping]] = ..., state: _Optional[_Union[PostedState, str]] = ..., blocks_to_final: _Optional[int] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ("number", "height", "batch", "id", "route", "effect", "account", "key", "sequence", "operations", "last_block", "signature_tag", "inbox_number")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_TAG_FIELD_NUMBER: _ClassVar[int]
    INBOX_NUMBER_FIELD_NUMBER: _ClassVar[int]
    number: int
    height: int
    batch: int
    id: str
    route: Route
    effect: Effect
    account: int
    key: int
    sequence: int
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    last_block: int
    signature_tag: str
    inbox_number: int
    def __init__(self, number: _Optional[int] = ..., height: _Optional[int] = ..., batch: _Optional[int] = ..., id: _Optional[str] = ..., route: _Optional[_Union[Route, str]] = ..., effect: _Optional[_Union[Effect, str]] = ..., account: _Optional[int] = ..., key: _Optional[int] = ..., sequence: _Optional[int] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., last_block: _Optional[int] = ..., signature_tag: _Optional[str] = ..., inbox_number: _Optional[int] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ("kind", "outcome", "asset", "amount", "to", "arbiter", "payer", "remaining", "earmark", "maker_rate", "taker_rate", "market", "side", "price", "lots", "order_id", "time_in_force", "last_block", "slippage", "public_key", "trade_only", "no_limit", "max_fees", "key", "step_hash", "step", "reference", "aliases", "after", "trades", "order_events", "withdrawal", "new_account", "new_key")
    KIND_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    ARBITER_FIELD_NUMBER: _ClassVar[int]
    PAYER_FIELD_NUMBER: _ClassVar[int]
    REMAINING_FIELD_NUMBER: _ClassVar[int]
    EARMARK_FIELD_NUMBER: _ClassVar[int]
    MAKER_RATE_FIELD_NUMBER: _ClassVar[int]
    TAKER_RATE_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    SIDE_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    ORDER_ID_FIELD_NUMBER: _ClassVar[int]
    TIME_IN_FORCE_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_FIELD_NUMBER: _ClassVar[int]
    SLIPPAGE_FIELD_NUMBER: _ClassVar[int]
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    TRADE_ONLY_FIELD_NUMBER: _ClassVar[int]
    NO_LIMIT_FIELD_NUMBER: _ClassVar[int]
    MAX_FEES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    STEP_HASH_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    ALIASES_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    ORDER_EVENTS_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWAL_FIELD_NUMBER: _ClassVar[int]
    NEW_ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    NEW_KEY_FIELD_NUMBER: _ClassVar[int]
    kind: str
    outcome: str
    asset: int
    amount: int
    to: int
    arbiter: int
    payer: int
    remaining: int
    earmark: Earmark
    maker_rate: int
    taker_rate: int
    market: int
    side: OrderSide
    price: int
    lots: int
    order_id: int
    time_in_force: str
    last_block: int
    slippage: int
    public_key: str
    trade_only: bool
    no_limit: bool
    max_fees: int
    key: int
    step_hash: str
    step: int
    reference: str
    aliases: _containers.RepeatedScalarFieldContainer[int]
    after: int
    trades: _containers.RepeatedCompositeFieldContainer[Trade]
    order_events: _containers.RepeatedCompositeFieldContainer[OrderEvent]
    withdrawal: Payout
    new_account: int
    new_key: int
    def __init__(self, kind: _Optional[str] = ..., outcome: _Optional[str] = ..., asset: _Optional[int] = ..., amount: _Optional[int] = ..., to: _Optional[int] = ..., arbiter: _Optional[int] = ..., payer: _Optional[int] = ..., remaining: _Optional[int] = ..., earmark: _Optional[_Union[Earmark, _Mapping]] = ..., maker_rate: _Optional[int] = ..., taker_rate: _Optional[int] = ..., market: _Optional[int] = ..., side: _Optional[_Union[OrderSide, str]] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., order_id: _Optional[int] = ..., time_in_force: _Optional[str] = ..., last_block: _Optional[int] = ..., slippage: _Optional[int] = ..., public_key: _Optional[str] = ..., trade_only: _Optional[bool] = ..., no_limit: _Optional[bool] = ..., max_fees: _Optional[int] = ..., key: _Optional[int] = ..., step_hash: _Optional[str] = ..., step: _Optional[int] = ..., reference: _Optional[str] = ..., aliases: _Optional[_Iterable[int]] = ..., after: _Optional[int] = ..., trades: _Optional[_Iterable[_Union[Trade, _Mapping]]] = ..., order_events: _Optional[_Iterable[_Union[OrderEvent, _Mapping]]] = ..., withdrawal: _Optional[_Union[Payout, _Mapping]] = ..., new_account: _Optional[int] = ..., new_key: _Optional[int] = ...) -> None: ...

class Trade(_message.Message):
    __slots__ = ("transaction", "height", "market", "price", "lots", "taker_side", "taker", "taker_order", "maker", "maker_order", "taker_fee", "maker_fee", "id", "time_ms")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    TAKER_SIDE_FIELD_NUMBER: _ClassVar[int]
    TAKER_FIELD_NUMBER: _ClassVar[int]
    TAKER_ORDER_FIELD_NUMBER: _ClassVar[int]
    MAKER_FIELD_NUMBER: _ClassVar[int]
    MAKER_ORDER_FIELD_NUMBER: _ClassVar[int]
    TAKER_FEE_FIELD_NUMBER: _ClassVar[int]
    MAKER_FEE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    transaction: int
    height: int
    market: int
    price: int
    lots: int
    taker_side: OrderSide
    taker: int
    taker_order: int
    maker: int
    maker_order: int
    taker_fee: int
    maker_fee: int
    id: str
    time_ms: int
    def __init__(self, transaction: _Optional[int] = ..., height: _Optional[int] = ..., market: _Optional[int] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., taker_side: _Optional[_Union[OrderSide, str]] = ..., taker: _Optional[int] = ..., taker_order: _Optional[int] = ..., maker: _Optional[int] = ..., maker_order: _Optional[int] = ..., taker_fee: _Optional[int] = ..., maker_fee: _Optional[int] = ..., id: _Optional[str] = ..., time_ms: _Optional[int] = ...) -> None: ...

class GetStatementRequest(_message.Message):
    __slots__ = ("account", "at_least", "limit", "latest", "partial", "from_time_ms", "to_time_ms", "signing_id")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LATEST_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    limit: int
    latest: bool
    partial: bool
    from_time_ms: int
    to_time_ms: int
    signing_id: str
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., limit: _Optional[int] = ..., latest: _Optional[bool] = ..., partial: _Optional[bool] = ..., from_time_ms: _Optional[int] = ..., to_time_ms: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class GetStatementResponse(_message.Message):
    __slots__ = ("position", "freshness", "next", "more", "opening", "closing", "lines", "partial", "time_ms", "signing_id")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    OPENING_FIELD_NUMBER: _ClassVar[int]
    CLOSING_FIELD_NUMBER: _ClassVar[int]
    LINES_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    next: int
    more: bool
    opening: _containers.RepeatedCompositeFieldContainer[AssetAmount]
    closing: _containers.RepeatedCompositeFieldContainer[AssetAmount]
    lines: _containers.RepeatedCompositeFieldContainer[StatementLine]
    partial: bool
    time_ms: int
    signing_id: str
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., next: _Optional[int] = ..., more: _Optional[bool] = ..., opening: _Optional[_Iterable[_Union[AssetAmount, _Mapping]]] = ..., closing: _Optional[_Iterable[_Union[AssetAmount, _Mapping]]] = ..., lines: _Optional[_Iterable[_Union[StatementLine, _Mapping]]] = ..., partial: _Optional[bool] = ..., time_ms: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class AssetAmount(_message.Message):
    __slots__ = ("asset", "amount")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    asset: int
    amount: int
    def __init__(self, asset: _Optional[int] = ..., amount: _Optional[int] = ...) -> None: ...

class StatementLine(_message.Message):
    __slots__ = ("transaction", "operation", "height", "time_ms", "transaction_id", "reason", "asset", "credit", "debit", "balance", "counterparty", "reference", "fill", "signer", "approver", "earmark", "earmark_step")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    ASSET_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    DEBIT_FIELD_NUMBER: _ClassVar[int]
    BALANCE_FIELD_NUMBER: _ClassVar[int]
    COUNTERPARTY_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    FILL_FIELD_NUMBER: _ClassVar[int]
    SIGNER_FIELD_NUMBER: _ClassVar[int]
    APPROVER_FIELD_NUMBER: _ClassVar[int]
    EARMARK_FIELD_NUMBER: _ClassVar[int]
    EARMARK_STEP_FIELD_NUMBER: _ClassVar[int]
    transaction: int
    operation: int
    height: int
    time_ms: int
    transaction_id: str
    reason: str
    asset: int
    credit: int
    debit: int
    balance: int
    counterparty: int
    reference: str
    fill: Fill
    signer: int
    approver: int
    earmark: Earmark
    earmark_step: int
    def __init__(self, transaction: _Optional[int] = ..., operation: _Optional[int] = ..., height: _Optional[int] = ..., time_ms: _Optional[int] = ..., transaction_id: _Optional[str] = ..., reason: _Optional[str] = ..., asset: _Optional[int] = ..., credit: _Optional[int] = ..., debit: _Optional[int] = ..., balance: _Optional[int] = ..., counterparty: _Optional[int] = ..., reference: _Optional[str] = ..., fill: _Optional[_Union[Fill, _Mapping]] = ..., signer: _Optional[int] = ..., approver: _Optional[int] = ..., earmark: _Optional[_Union[Earmark, _Mapping]] = ..., earmark_step: _Optional[int] = ...) -> None: ...

class Fill(_message.Message):
    __slots__ = ("trade_id", "market", "order_id", "side", "price", "lots", "fee", "maker")
    TRADE_ID_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    ORDER_ID_FIELD_NUMBER: _ClassVar[int]
    SIDE_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    FEE_FIELD_NUMBER: _ClassVar[int]
    MAKER_FIELD_NUMBER: _ClassVar[int]
    trade_id: str
    market: int
    order_id: int
    side: OrderSide
    price: int
    lots: int
    fee: int
    maker: bool
    def __init__(self, trade_id: _Optional[str] = ..., market: _Optional[int] = ..., order_id: _Optional[int] = ..., side: _Optional[_Union[OrderSide, str]] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ..., fee: _Optional[int] = ..., maker: _Optional[bool] = ...) -> None: ...

class ListTradesRequest(_message.Message):
    __slots__ = ("market", "at_least", "limit", "partial", "account", "all_markets", "after", "from_time_ms", "before", "to_time_ms")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    ALL_MARKETS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    market: int
    at_least: Position
    limit: int
    partial: bool
    account: int
    all_markets: bool
    after: str
    from_time_ms: int
    before: str
    to_time_ms: int
    def __init__(self, market: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., limit: _Optional[int] = ..., partial: _Optional[bool] = ..., account: _Optional[int] = ..., all_markets: _Optional[bool] = ..., after: _Optional[str] = ..., from_time_ms: _Optional[int] = ..., before: _Optional[str] = ..., to_time_ms: _Optional[int] = ...) -> None: ...

class ListTradesResponse(_message.Message):
    __slots__ = ("position", "freshness", "trades", "partial", "more", "next")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    trades: _containers.RepeatedCompositeFieldContainer[Trade]
    partial: bool
    more: bool
    next: str
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., trades: _Optional[_Iterable[_Union[Trade, _Mapping]]] = ..., partial: _Optional[bool] = ..., more: _Optional[bool] = ..., next: _Optional[str] = ...) -> None: ...

class GetOrderRequest(_message.Message):
    __slots__ = ("account", "at_least", "market", "id", "limit", "before")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    account: int
    at_least: Position
    market: int
    id: int
    limit: int
    before: int
    def __init__(self, account: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., market: _Optional[int] = ..., id: _Optional[int] = ..., limit: _Optional[int] = ..., before: _Optional[int] = ...) -> None: ...

class GetOrderResponse(_message.Message):
    __slots__ = ("position", "freshness", "status", "reason", "order", "size", "transaction", "events", "more")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    ORDER_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    status: str
    reason: str
    order: Order
    size: int
    transaction: int
    events: _containers.RepeatedCompositeFieldContainer[OrderEvent]
    more: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., status: _Optional[str] = ..., reason: _Optional[str] = ..., order: _Optional[_Union[Order, _Mapping]] = ..., size: _Optional[int] = ..., transaction: _Optional[int] = ..., events: _Optional[_Iterable[_Union[OrderEvent, _Mapping]]] = ..., more: _Optional[bool] = ...) -> None: ...

class Candle(_message.Message):
    __slots__ = ("time_ms", "open", "high", "low", "close", "lots", "value", "trades")
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    HIGH_FIELD_NUMBER: _ClassVar[int]
    LOW_FIELD_NUMBER: _ClassVar[int]
    CLOSE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    time_ms: int
    open: int
    high: int
    low: int
    close: int
    lots: int
    value: int
    trades: int
    def __init__(self, time_ms: _Optional[int] = ..., open: _Optional[int] = ..., high: _Optional[int] = ..., low: _Optional[int] = ..., close: _Optional[int] = ..., lots: _Optional[int] = ..., value: _Optional[int] = ..., trades: _Optional[int] = ...) -> None: ...

class ListCandlesRequest(_message.Message):
    __slots__ = ("market", "at_least", "interval", "limit", "from_time_ms", "to_time_ms", "partial")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    market: int
    at_least: Position
    interval: str
    limit: int
    from_time_ms: int
    to_time_ms: int
    partial: bool
    def __init__(self, market: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., interval: _Optional[str] = ..., limit: _Optional[int] = ..., from_time_ms: _Optional[int] = ..., to_time_ms: _Optional[int] = ..., partial: _Optional[bool] = ...) -> None: ...

class ListCandlesResponse(_message.Message):
    __slots__ = ("position", "freshness", "candles", "from_time_ms", "to_time_ms", "more", "partial")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    CANDLES_FIELD_NUMBER: _ClassVar[int]
    FROM_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    candles: _containers.RepeatedCompositeFieldContainer[Candle]
    from_time_ms: int
    to_time_ms: int
    more: bool
    partial: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., candles: _Optional[_Iterable[_Union[Candle, _Mapping]]] = ..., from_time_ms: _Optional[int] = ..., to_time_ms: _Optional[int] = ..., more: _Optional[bool] = ..., partial: _Optional[bool] = ...) -> None: ...

class ListTickersRequest(_message.Message):
    __slots__ = ("at_least", "market", "partial")
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    at_least: Position
    market: int
    partial: bool
    def __init__(self, at_least: _Optional[_Union[Position, _Mapping]] = ..., market: _Optional[int] = ..., partial: _Optional[bool] = ...) -> None: ...

class ListTickersResponse(_message.Message):
    __slots__ = ("position", "freshness", "tickers", "time_ms", "partial")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TICKERS_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    tickers: _containers.RepeatedCompositeFieldContainer[Ticker]
    time_ms: int
    partial: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., tickers: _Optional[_Iterable[_Union[Ticker, _Mapping]]] = ..., time_ms: _Optional[int] = ..., partial: _Optional[bool] = ...) -> None: ...

class Ticker(_message.Message):
    __slots__ = ("market", "status", "bid", "ask", "last_price", "day")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    BID_FIELD_NUMBER: _ClassVar[int]
    ASK_FIELD_NUMBER: _ClassVar[int]
    LAST_PRICE_FIELD_NUMBER: _ClassVar[int]
    DAY_FIELD_NUMBER: _ClassVar[int]
    market: int
    status: MarketStatus
    bid: Level
    ask: Level
    last_price: int
    day: Candle
    def __init__(self, market: _Optional[int] = ..., status: _Optional[_Union[MarketStatus, str]] = ..., bid: _Optional[_Union[Level, _Mapping]] = ..., ask: _Optional[_Union[Level, _Mapping]] = ..., last_price: _Optional[int] = ..., day: _Optional[_Union[Candle, _Mapping]] = ...) -> None: ...

class ListBlocksRequest(_message.Message):
    __slots__ = ("limit", "at_least")
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    limit: int
    at_least: Position
    def __init__(self, limit: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., **kwargs) -> None: ...

class ListBlocksResponse(_message.Message):
    __slots__ = ("position", "freshness", "blocks")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    blocks: _containers.RepeatedCompositeFieldContainer[BlockSummary]
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., blocks: _Optional[_Iterable[_Union[BlockSummary, _Mapping]]] = ...) -> None: ...

class BlockSummary(_message.Message):
    __slots__ = ("height", "time_ms", "game_slots", "data_slots", "ordinary_slots", "bytes", "frame_bytes", "first_transaction", "transactions", "operations", "ok_operations", "trades", "sealed_batch", "final_batch", "withdrawals_paid", "duels", "lag_blocks", "replay_ms", "inbox_placed", "clocks")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    GAME_SLOTS_FIELD_NUMBER: _ClassVar[int]
    DATA_SLOTS_FIELD_NUMBER: _ClassVar[int]
    ORDINARY_SLOTS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    FRAME_BYTES_FIELD_NUMBER: _ClassVar[int]
    FIRST_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    OK_OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    SEALED_BATCH_FIELD_NUMBER: _ClassVar[int]
    FINAL_BATCH_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWALS_PAID_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    LAG_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    REPLAY_MS_FIELD_NUMBER: _ClassVar[int]
    INBOX_PLACED_FIELD_NUMBER: _ClassVar[int]
    CLOCKS_FIELD_NUMBER: _ClassVar[int]
    height: int
    time_ms: int
    game_slots: int
    data_slots: int
    ordinary_slots: int
    bytes: int
    frame_bytes: int
    first_transaction: int
    transactions: int
    operations: int
    ok_operations: int
    trades: int
    sealed_batch: int
    final_batch: int
    withdrawals_paid: int
    duels: int
    lag_blocks: int
    replay_ms: int
    inbox_placed: int
    clocks: _containers.RepeatedCompositeFieldContainer[BlockClock]
    def __init__(self, height: _Optional[int] = ..., time_ms: _Optional[int] = ..., game_slots: _Optional[int] = ..., data_slots: _Optional[int] = ..., ordinary_slots: _Optional[int] = ..., bytes: _Optional[int] = ..., frame_bytes: _Optional[int] = ..., first_transaction: _Optional[int] = ..., transactions: _Optional[int] = ..., operations: _Optional[int] = ..., ok_operations: _Optional[int] = ..., trades: _Optional[int] = ..., sealed_batch: _Optional[int] = ..., final_batch: _Optional[int] = ..., withdrawals_paid: _Optional[int] = ..., duels: _Optional[int] = ..., lag_blocks: _Optional[int] = ..., replay_ms: _Optional[int] = ..., inbox_placed: _Optional[int] = ..., clocks: _Optional[_Iterable[_Union[BlockClock, _Mapping]]] = ...) -> None: ...

class BlockClock(_message.Message):
    __slots__ = ("transaction", "clock", "first")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    CLOCK_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    transaction: int
    clock: int
    first: bool
    def __init__(self, transaction: _Optional[int] = ..., clock: _Optional[int] = ..., first: _Optional[bool] = ...) -> None: ...

class ListBatchesRequest(_message.Message):
    __slots__ = ("limit", "at_least", "disputed", "partial", "periods")
    FROM_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    DISPUTED_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    PERIODS_FIELD_NUMBER: _ClassVar[int]
    limit: int
    at_least: Position
    disputed: bool
    partial: bool
    periods: bool
    def __init__(self, limit: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., disputed: _Optional[bool] = ..., partial: _Optional[bool] = ..., periods: _Optional[bool] = ..., **kwargs) -> None: ...

class ListBatchesResponse(_message.Message):
    __slots__ = ("position", "freshness", "batches", "final_batch", "partial")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    FINAL_BATCH_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    batches: _containers.RepeatedCompositeFieldContainer[Batch]
    final_batch: int
    partial: bool
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., batches: _Optional[_Iterable[_Union[Batch, _Mapping]]] = ..., final_batch: _Optional[int] = ..., partial: _Optional[bool] = ...) -> None: ...

class Batch(_message.Message):
    __slots__ = ("number", "state", "sealed_height", "frames", "first_transaction", "transactions", "true_root", "roots", "root_count", "invalid_roots", "removed_roots", "window_closes", "blocks_to_final", "final_height", "final_root", "overtime", "period_first", "period_last", "period_open", "voided_height")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    SEALED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRAMES_FIELD_NUMBER: _ClassVar[int]
    FIRST_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    TRUE_ROOT_FIELD_NUMBER: _ClassVar[int]
    ROOTS_FIELD_NUMBER: _ClassVar[int]
    ROOT_COUNT_FIELD_NUMBER: _ClassVar[int]
    INVALID_ROOTS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_ROOTS_FIELD_NUMBER: _ClassVar[int]
    WINDOW_CLOSES_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_TO_FINAL_FIELD_NUMBER: _ClassVar[int]
    FINAL_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FINAL_ROOT_FIELD_NUMBER: _ClassVar[int]
    OVERTIME_FIELD_NUMBER: _ClassVar[int]
    PERIOD_FIRST_FIELD_NUMBER: _ClassVar[int]
    PERIOD_LAST_FIELD_NUMBER: _ClassVar[int]
    PERIOD_OPEN_FIELD_NUMBER: _ClassVar[int]
    VOIDED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    number: int
    state: PostedState
    sealed_height: int
    frames: int
    first_transaction: int
    transactions: int
    true_root: str
    roots: _containers.RepeatedCompositeFieldContainer[RootClaim]
    root_count: int
    invalid_roots: int
    removed_roots: int
    window_closes: int
    blocks_to_final: int
    final_height: int
    final_root: str
    overtime: Overtime
    period_first: int
    period_last: int
    period_open: bool
    voided_height: int
    def __init__(self, number: _Optional[int] = ..., state: _Optional[_Union[PostedState, str]] = ..., sealed_height: _Optional[int] = ..., frames: _Optional[int] = ..., first_transaction: _Optional[int] = ..., transactions: _Optional[int] = ..., true_root: _Optional[str] = ..., roots: _Optional[_Iterable[_Union[RootClaim, _Mapping]]] = ..., root_count: _Optional[int] = ..., invalid_roots: _Optional[int] = ..., removed_roots: _Optional[int] = ..., window_closes: _Optional[int] = ..., blocks_to_final: _Optional[int] = ..., final_height: _Optional[int] = ..., final_root: _Optional[str] = ..., overtime: _Optional[_Union[Overtime, _Mapping]] = ..., period_first: _Optional[int] = ..., period_last: _Optional[int] = ..., period_open: _Optional[bool] = ..., voided_height: _Optional[int] = ...) -> None: ...

class RootClaim(_message.Message):
    __slots__ = ("root", "parent", "verdict", "standing", "claimed_height", "backers", "live_backers")
    ROOT_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    STANDING_FIELD_NUMBER: _ClassVar[int]
    CLAIMED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BACKERS_FIELD_NUMBER: _ClassVar[int]
    LIVE_BACKERS_FIELD_NUMBER: _ClassVar[int]
    root: str
    parent: str
    verdict: Verdict
    standing: Standing
    claimed_height: int
    backers: int
    live_backers: int
    def __init__(self, root: _Optional[str] = ..., parent: _Optional[str] = ..., verdict: _Optional[_Union[Verdict, str]] = ..., standing: _Optional[_Union[Standing, str]] = ..., claimed_height: _Optional[int] = ..., backers: _Optional[int] = ..., live_backers: _Optional[int] = ...) -> None: ...

class GetDisputeRequest(_message.Message):
    __slots__ = ("batch", "at_least", "limit", "stake")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    STAKE_FIELD_NUMBER: _ClassVar[int]
    batch: int
    at_least: Position
    limit: int
    stake: int
    def __init__(self, batch: _Optional[int] = ..., at_least: _Optional[_Union[Position, _Mapping]] = ..., limit: _Optional[int] = ..., stake: _Optional[int] = ...) -> None: ...

class GetDisputeResponse(_message.Message):
    __slots__ = ("position", "freshness", "batch", "rivals", "duels", "rival_count", "duel_count", "out_by_proof", "out_by_clock", "out_by_rank", "step_proofs", "forfeited", "honest_moves", "honest_wait_max_blocks", "out_by_parent", "game_edition", "rounds", "round_count", "fined", "clock_blocks", "round_blocks")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    RIVALS_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    RIVAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    DUEL_COUNT_FIELD_NUMBER: _ClassVar[int]
    OUT_BY_PROOF_FIELD_NUMBER: _ClassVar[int]
    OUT_BY_CLOCK_FIELD_NUMBER: _ClassVar[int]
    OUT_BY_RANK_FIELD_NUMBER: _ClassVar[int]
    STEP_PROOFS_FIELD_NUMBER: _ClassVar[int]
    FORFEITED_FIELD_NUMBER: _ClassVar[int]
    HONEST_MOVES_FIELD_NUMBER: _ClassVar[int]
    HONEST_WAIT_MAX_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    OUT_BY_PARENT_FIELD_NUMBER: _ClassVar[int]
    GAME_EDITION_FIELD_NUMBER: _ClassVar[int]
    ROUNDS_FIELD_NUMBER: _ClassVar[int]
    ROUND_COUNT_FIELD_NUMBER: _ClassVar[int]
    FINED_FIELD_NUMBER: _ClassVar[int]
    CLOCK_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    ROUND_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    batch: Batch
    rivals: _containers.RepeatedCompositeFieldContainer[Rival]
    duels: _containers.RepeatedCompositeFieldContainer[Duel]
    rival_count: int
    duel_count: int
    out_by_proof: int
    out_by_clock: int
    out_by_rank: int
    step_proofs: int
    forfeited: int
    honest_moves: int
    honest_wait_max_blocks: int
    out_by_parent: int
    game_edition: int
    rounds: _containers.RepeatedCompositeFieldContainer[Round]
    round_count: int
    fined: int
    clock_blocks: int
    round_blocks: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., batch: _Optional[_Union[Batch, _Mapping]] = ..., rivals: _Optional[_Iterable[_Union[Rival, _Mapping]]] = ..., duels: _Optional[_Iterable[_Union[Duel, _Mapping]]] = ..., rival_count: _Optional[int] = ..., duel_count: _Optional[int] = ..., out_by_proof: _Optional[int] = ..., out_by_clock: _Optional[int] = ..., out_by_rank: _Optional[int] = ..., step_proofs: _Optional[int] = ..., forfeited: _Optional[int] = ..., honest_moves: _Optional[int] = ..., honest_wait_max_blocks: _Optional[int] = ..., out_by_parent: _Optional[int] = ..., game_edition: _Optional[int] = ..., rounds: _Optional[_Iterable[_Union[Round, _Mapping]]] = ..., round_count: _Optional[int] = ..., fined: _Optional[int] = ..., clock_blocks: _Optional[int] = ..., round_blocks: _Optional[int] = ...) -> None: ...

class Round(_message.Message):
    __slots__ = ("number", "started_height", "stakes", "tables", "duels")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    STARTED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    STAKES_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    DUELS_FIELD_NUMBER: _ClassVar[int]
    number: int
    started_height: int
    stakes: int
    tables: int
    duels: int
    def __init__(self, number: _Optional[int] = ..., started_height: _Optional[int] = ..., stakes: _Optional[int] = ..., tables: _Optional[int] = ..., duels: _Optional[int] = ...) -> None: ...

class Rival(_message.Message):
    __slots__ = ("stake", "owner", "amount", "chartered", "root", "parent", "verdict", "backed_height", "out", "out_height", "forfeited", "paid_to", "fine", "out_in_batch")
    STAKE_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    CHARTERED_FIELD_NUMBER: _ClassVar[int]
    ROOT_FIELD_NUMBER: _ClassVar[int]
    PARENT_FIELD_NUMBER: _ClassVar[int]
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    BACKED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    OUT_FIELD_NUMBER: _ClassVar[int]
    OUT_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FORFEITED_FIELD_NUMBER: _ClassVar[int]
    PAID_TO_FIELD_NUMBER: _ClassVar[int]
    FINE_FIELD_NUMBER: _ClassVar[int]
    OUT_IN_BATCH_FIELD_NUMBER: _ClassVar[int]
    stake: int
    owner: str
    amount: int
    chartered: bool
    root: str
    parent: str
    verdict: Verdict
    backed_height: int
    out: Defeat
    out_height: int
    forfeited: bool
    paid_to: str
    fine: int
    out_in_batch: int
    def __init__(self, stake: _Optional[int] = ..., owner: _Optional[str] = ..., amount: _Optional[int] = ..., chartered: _Optional[bool] = ..., root: _Optional[str] = ..., parent: _Optional[str] = ..., verdict: _Optional[_Union[Verdict, str]] = ..., backed_height: _Optional[int] = ..., out: _Optional[_Union[Defeat, str]] = ..., out_height: _Optional[int] = ..., forfeited: _Optional[bool] = ..., paid_to: _Optional[str] = ..., fine: _Optional[int] = ..., out_in_batch: _Optional[int] = ...) -> None: ...

class Duel(_message.Message):
    __slots__ = ("number", "higher", "lower", "started_height", "moves", "to_move", "turn_began", "higher_clock", "lower_clock", "end", "ended_height", "winner", "loser", "step", "round", "higher_allowance", "lower_allowance")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    HIGHER_FIELD_NUMBER: _ClassVar[int]
    LOWER_FIELD_NUMBER: _ClassVar[int]
    STARTED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    TO_MOVE_FIELD_NUMBER: _ClassVar[int]
    TURN_BEGAN_FIELD_NUMBER: _ClassVar[int]
    HIGHER_CLOCK_FIELD_NUMBER: _ClassVar[int]
    LOWER_CLOCK_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    ENDED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    WINNER_FIELD_NUMBER: _ClassVar[int]
    LOSER_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    HIGHER_ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    LOWER_ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    number: int
    higher: int
    lower: int
    started_height: int
    moves: _containers.RepeatedCompositeFieldContainer[Narrowing]
    to_move: int
    turn_began: int
    higher_clock: int
    lower_clock: int
    end: Defeat
    ended_height: int
    winner: int
    loser: int
    step: DecidingStep
    round: int
    higher_allowance: int
    lower_allowance: int
    def __init__(self, number: _Optional[int] = ..., higher: _Optional[int] = ..., lower: _Optional[int] = ..., started_height: _Optional[int] = ..., moves: _Optional[_Iterable[_Union[Narrowing, _Mapping]]] = ..., to_move: _Optional[int] = ..., turn_began: _Optional[int] = ..., higher_clock: _Optional[int] = ..., lower_clock: _Optional[int] = ..., end: _Optional[_Union[Defeat, str]] = ..., ended_height: _Optional[int] = ..., winner: _Optional[int] = ..., loser: _Optional[int] = ..., step: _Optional[_Union[DecidingStep, _Mapping]] = ..., round: _Optional[int] = ..., higher_allowance: _Optional[int] = ..., lower_allowance: _Optional[int] = ...) -> None: ...

class Narrowing(_message.Message):
    __slots__ = ("height", "stake", "start", "steps", "waited_blocks")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    STAKE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    WAITED_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    height: int
    stake: int
    start: int
    steps: int
    waited_blocks: int
    def __init__(self, height: _Optional[int] = ..., stake: _Optional[int] = ..., start: _Optional[int] = ..., steps: _Optional[int] = ..., waited_blocks: _Optional[int] = ...) -> None: ...

class DecidingStep(_message.Message):
    __slots__ = ("position", "frame", "step", "instruction", "function", "transaction", "proof_bytes", "result", "claimed", "detail", "batch")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRAME_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    INSTRUCTION_FIELD_NUMBER: _ClassVar[int]
    FUNCTION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    PROOF_BYTES_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    CLAIMED_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    position: int
    frame: int
    step: int
    instruction: str
    function: str
    transaction: int
    proof_bytes: int
    result: str
    claimed: str
    detail: str
    batch: int
    def __init__(self, position: _Optional[int] = ..., frame: _Optional[int] = ..., step: _Optional[int] = ..., instruction: _Optional[str] = ..., function: _Optional[str] = ..., transaction: _Optional[int] = ..., proof_bytes: _Optional[int] = ..., result: _Optional[str] = ..., claimed: _Optional[str] = ..., detail: _Optional[str] = ..., batch: _Optional[int] = ...) -> None: ...

class GetEscrowRequest(_message.Message):
    __slots__ = ("at_least",)
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    at_least: Position
    def __init__(self, at_least: _Optional[_Union[Position, _Mapping]] = ...) -> None: ...

class GetEscrowResponse(_message.Message):
    __slots__ = ("position", "freshness", "assets", "withdrawals", "withdrawals_final", "withdrawals_paid")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    ASSETS_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWALS_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWALS_FINAL_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWALS_PAID_FIELD_NUMBER: _ClassVar[int]
    position: Position
    freshness: Freshness
    assets: _containers.RepeatedCompositeFieldContainer[Escrow]
    withdrawals: int
    withdrawals_final: int
    withdrawals_paid: int
    def __init__(self, position: _Optional[_Union[Position, _Mapping]] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., assets: _Optional[_Iterable[_Union[Escrow, _Mapping]]] = ..., withdrawals: _Optional[int] = ..., withdrawals_final: _Optional[int] = ..., withdrawals_paid: _Optional[int] = ...) -> None: ...

class Escrow(_message.Message):
    __slots__ = ("asset", "escrow", "deposited", "paid_out")
    ASSET_FIELD_NUMBER: _ClassVar[int]
    ESCROW_FIELD_NUMBER: _ClassVar[int]
    DEPOSITED_FIELD_NUMBER: _ClassVar[int]
    PAID_OUT_FIELD_NUMBER: _ClassVar[int]
    asset: int
    escrow: int
    deposited: int
    paid_out: int
    def __init__(self, asset: _Optional[int] = ..., escrow: _Optional[int] = ..., deposited: _Optional[int] = ..., paid_out: _Optional[int] = ...) -> None: ...

class WatchTransactionsRequest(_message.Message):
    __slots__ = ("account", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    account: int
    signing_id: str
    def __init__(self, account: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchTransactionsResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "transactions", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ..., signing_id: _Optional[str] = ...) -> None: ...

class WatchOutcomesRequest(_message.Message):
    __slots__ = ("ids", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    ids: bool
    signing_id: str
    def __init__(self, ids: _Optional[bool] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchOutcomesResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "first", "posted_height", "routes", "effects", "keys", "sequences", "operation_counts", "outcomes", "ids", "trades", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    POSTED_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCES_FIELD_NUMBER: _ClassVar[int]
    OPERATION_COUNTS_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    first: int
    posted_height: int
    routes: bytes
    effects: bytes
    keys: _containers.RepeatedScalarFieldContainer[int]
    sequences: _containers.RepeatedScalarFieldContainer[int]
    operation_counts: _containers.RepeatedScalarFieldContainer[int]
    outcomes: bytes
    ids: bytes
    trades: int
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., first: _Optional[int] = ..., posted_height: _Optional[int] = ..., routes: _Optional[bytes] = ..., effects: _Optional[bytes] = ..., keys: _Optional[_Iterable[int]] = ..., sequences: _Optional[_Iterable[int]] = ..., operation_counts: _Optional[_Iterable[int]] = ..., outcomes: _Optional[bytes] = ..., ids: _Optional[bytes] = ..., trades: _Optional[int] = ..., signing_id: _Optional[str] = ...) -> None: ...

class WatchTradesRequest(_message.Message):
    __slots__ = ("market", "account", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    market: int
    account: int
    signing_id: str
    def __init__(self, market: _Optional[int] = ..., account: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchTradesResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "trades", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TRADES_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    trades: _containers.RepeatedCompositeFieldContainer[Trade]
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., trades: _Optional[_Iterable[_Union[Trade, _Mapping]]] = ..., signing_id: _Optional[str] = ...) -> None: ...

class WatchOrdersRequest(_message.Message):
    __slots__ = ("account", "height", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    account: int
    height: int
    signing_id: str
    def __init__(self, account: _Optional[int] = ..., height: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchOrdersResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "events", "catching_up", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    CATCHING_UP_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    events: _containers.RepeatedCompositeFieldContainer[OrderEvent]
    catching_up: bool
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., events: _Optional[_Iterable[_Union[OrderEvent, _Mapping]]] = ..., catching_up: _Optional[bool] = ..., signing_id: _Optional[str] = ...) -> None: ...

class WatchBookRequest(_message.Message):
    __slots__ = ("market", "height", "allow_reset", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_RESET_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    market: int
    height: int
    allow_reset: bool
    signing_id: str
    def __init__(self, market: _Optional[int] = ..., height: _Optional[int] = ..., allow_reset: _Optional[bool] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchBookResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "changes", "reset", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    RESET_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    changes: _containers.RepeatedCompositeFieldContainer[LevelChange]
    reset: bool
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., changes: _Optional[_Iterable[_Union[LevelChange, _Mapping]]] = ..., reset: _Optional[bool] = ..., signing_id: _Optional[str] = ...) -> None: ...

class LevelChange(_message.Message):
    __slots__ = ("side", "price", "lots")
    SIDE_FIELD_NUMBER: _ClassVar[int]
    PRICE_FIELD_NUMBER: _ClassVar[int]
    LOTS_FIELD_NUMBER: _ClassVar[int]
    side: OrderSide
    price: int
    lots: int
    def __init__(self, side: _Optional[_Union[OrderSide, str]] = ..., price: _Optional[int] = ..., lots: _Optional[int] = ...) -> None: ...

class WatchPaymentsRequest(_message.Message):
    __slots__ = ("account", "signing_id")
    FROM_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    account: int
    signing_id: str
    def __init__(self, account: _Optional[int] = ..., signing_id: _Optional[str] = ..., **kwargs) -> None: ...

class WatchPaymentsResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "lines", "signing_id")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    LINES_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    lines: _containers.RepeatedCompositeFieldContainer[StatementLine]
    signing_id: str
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., lines: _Optional[_Iterable[_Union[StatementLine, _Mapping]]] = ..., signing_id: _Optional[str] = ...) -> None: ...

class WatchBlocksRequest(_message.Message):
    __slots__ = ("after_height", "until_height", "account", "market")
    AFTER_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    UNTIL_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    MARKET_FIELD_NUMBER: _ClassVar[int]
    after_height: int
    until_height: int
    account: int
    market: int
    def __init__(self, after_height: _Optional[int] = ..., until_height: _Optional[int] = ..., account: _Optional[int] = ..., market: _Optional[int] = ...) -> None: ...

class WatchBlocksResponse(_message.Message):
    __slots__ = ("next", "height", "freshness", "time_ms", "more", "events", "catching_up", "snapshot", "books", "ended", "tickers", "candles", "partial")
    NEXT_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    CATCHING_UP_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    BOOKS_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    TICKERS_FIELD_NUMBER: _ClassVar[int]
    CANDLES_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_FIELD_NUMBER: _ClassVar[int]
    next: int
    height: int
    freshness: Freshness
    time_ms: int
    more: bool
    events: bytes
    catching_up: bool
    snapshot: bool
    books: _containers.RepeatedCompositeFieldContainer[BookChanges]
    ended: _containers.RepeatedCompositeFieldContainer[OrderEvent]
    tickers: _containers.RepeatedCompositeFieldContainer[Ticker]
    candles: _containers.RepeatedCompositeFieldContainer[MarketCandle]
    partial: bool
    def __init__(self, next: _Optional[int] = ..., height: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, _Mapping]] = ..., time_ms: _Optional[int] = ..., more: _Optional[bool] = ..., events: _Optional[bytes] = ..., catching_up: _Optional[bool] = ..., snapshot: _Optional[bool] = ..., books: _Optional[_Iterable[_Union[BookChanges, _Mapping]]] = ..., ended: _Optional[_Iterable[_Union[OrderEvent, _Mapping]]] = ..., tickers: _Optional[_Iterable[_Union[Ticker, _Mapping]]] = ..., candles: _Optional[_Iterable[_Union[MarketCandle, _Mapping]]] = ..., partial: _Optional[bool] = ...) -> None: ...

class BlockEvents(_message.Message):
    __slots__ = ("trades", "accounts")
    TRADES_FIELD_NUMBER: _ClassVar[int]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    trades: _containers.RepeatedCompositeFieldContainer[Trade]
    accounts: _containers.RepeatedCompositeFieldContainer[EncodedAccountEvents]
    def __init__(self, trades: _Optional[_Iterable[_Union[Trade, _Mapping]]] = ..., accounts: _Optional[_Iterable[_Union[EncodedAccountEvents, _Mapping]]] = ...) -> None: ...

class EncodedAccountEvents(_message.Message):
    __slots__ = ("account", "events")
    ACCOUNT_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    account: int
    events: bytes
    def __init__(self, account: _Optional[int] = ..., events: _Optional[bytes] = ...) -> None: ...

class AccountEvents(_message.Message):
    __slots__ = ("order_events", "payments")
    ORDER_EVENTS_FIELD_NUMBER: _ClassVar[int]
    PAYMENTS_FIELD_NUMBER: _ClassVar[int]
    order_events: _containers.RepeatedCompositeFieldContainer[OrderEvent]
    payments: _containers.RepeatedCompositeFieldContainer[StatementLine]
    def __init__(self, order_events: _Optional[_Iterable[_Union[OrderEvent, _Mapping]]] = ..., payments: _Optional[_Iterable[_Union[StatementLine, _Mapping]]] = ...) -> None: ...

class BookChanges(_message.Message):
    __slots__ = ("market", "changes")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    market: int
    changes: _containers.RepeatedCompositeFieldContainer[LevelChange]
    def __init__(self, market: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[LevelChange, _Mapping]]] = ...) -> None: ...

class MarketCandle(_message.Message):
    __slots__ = ("market", "interval", "candle")
    MARKET_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_FIELD_NUMBER: _ClassVar[int]
    CANDLE_FIELD_NUMBER: _ClassVar[int]
    market: int
    interval: str
    candle: Candle
    def __init__(self, market: _Optional[int] = ..., interval: _Optional[str] = ..., candle: _Optional[_Union[Candle, _Mapping]] = ...) -> None: ...

class DownloadSnapshotRequest(_message.Message):
    __slots__ = ("recent",)
    RECENT_FIELD_NUMBER: _ClassVar[int]
    recent: bool
    def __init__(self, recent: _Optional[bool] = ...) -> None: ...

class DownloadSnapshotResponse(_message.Message):
    __slots__ = ("data",)
    DATA_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    def __init__(self, data: _Optional[bytes] = ...) -> None: ...
