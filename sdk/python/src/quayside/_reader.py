"""The reads and feeds of what is posted."""

from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from math import inf
from typing import Any, Literal

from ._addresses import plain_hex
from ._book import Book, BookUpdate
from ._catalog import Amount
from ._feed import lasting
from ._keys import SigningKey
from ._node import Node
from ._numbers import Time, milliseconds, optional, whole
from ._parts import M
from ._references import reference_of
from ._ring import left
from ._sales import fee_limit, quotes, sale_of_settled, sell
from ._verifiers import Verifiers
from .errors import ClosedError, DeadlineError, InputError
from .v1 import verifier_pb2 as v

Interval = Literal["1m", "5m", "15m", "30m", "1h", "4h", "1d"]

_LONGEST_LIST = 100_000  # of orders, or of levels on a side
_MAX_REFERENCES = 1024
_MIN_LIFE_BLOCKS = 4  # for an order to be posted, and to rest before its last


class Reader:
    """No read answers from before a position that the client had seen when it began, whichever node answers."""

    _reference_fee: int | None = None  # as last read; a payment that names no highest fee is signed for it

    def __init__(self, verifiers: Verifiers) -> None:
        self.chain = verifiers.chain
        """The chain's id, fees and parameters, as they were on connecting."""
        self.catalog = verifiers.catalog
        """It keeps up with every answer that the client gives."""
        self._verifiers = verifiers
        self._read = verifiers.read

    @property
    def signing_id(self) -> str:
        """That of the history which this client's answers are of."""
        return self._verifiers.signing_id

    @property
    def height(self) -> int:
        """The highest ledger block that any answer has named."""
        return self._verifiers.floor().height

    @property
    def verified_height(self) -> int:
        """The highest that a verifier has named."""
        return self._verifiers.verified_height

    def saw(self, height: int, transactions: int = 0) -> None:
        """Makes later reads include this much of the posted order, such as a position that another client has seen."""
        self._verifiers.saw(whole("height", height), whole("transactions", transactions))

    async def position(self, *, timeout: float | None = None) -> v.Position:
        """Where the chain is now. Like any read, it brings the catalog up to date."""
        return (await self._verifiers.news(timeout)).position

    async def block_in(self, seconds: float, *, timeout: float | None = None) -> int:
        """The last block that the ledger should make within some time, for `cancel_after` or a `last_block`."""
        height = (await self.position(timeout=timeout)).height
        blocks = round(seconds * 1000) // self.chain.block_time_ms
        if blocks < _MIN_LIFE_BLOCKS:
            least = _MIN_LIFE_BLOCKS * self._verifiers.block_s
            raise InputError(f"{seconds} s is too short for an order to be posted and rest; the least is {least:g}")
        return height + blocks

    async def status(self, *, timeout: float | None = None) -> v.GetVerifierStatusResponse:
        """One verifier's health and progress. It describes that node, so it can go back when another answers."""
        return await self._verifiers.ask(
            self._verifiers.deadline(timeout),
            lambda node: node.call("GetVerifierStatus", v.GetVerifierStatusRequest(), v.GetVerifierStatusResponse),
        )

    async def key_fee(self, *, timeout: float | None = None) -> int:
        """What `add_key` costs now, in units of asset 0."""

        async def ask(node: Node) -> v.FindReferencesResponse:
            # GetChain does not say how fresh it is, so its fee rides on an answer that does.
            request = v.FindReferencesRequest(at_least=self._verifiers.floor())
            answer = await node.call("FindReferences", request, v.FindReferencesResponse)
            answer.fee = (await node.call("GetChain", v.GetChainRequest(), v.GetChainResponse)).add_key_fee
            return answer

        return (await self._verifiers.ask(self._verifiers.deadline(timeout), ask)).fee

    async def account(
        self, account: int, *, keys_before: int | None = None, timeout: float | None = None
    ) -> v.GetAccountResponse:
        """An account's balances and newest keys. With `more_keys`, give the first's index as `keys_before`."""
        request = v.GetAccountRequest(
            account=whole("account", account), keys_before=optional("keys_before", keys_before)
        )
        answer = await self._read("GetAccount", request, v.GetAccountResponse, timeout)
        answer.balances.extend(answer.listed_balances)
        answer.ClearField("listed_balances")
        return answer

    async def key(self, index: int, *, timeout: float | None = None) -> v.GetKeyResponse:
        """One entry of the key table, with its grants."""
        return await self._read("GetKey", v.GetKeyRequest(index=whole("index", index)), v.GetKeyResponse, timeout)

    async def find_keys(self, public_key: str, *, start: int = 0, timeout: float | None = None) -> v.FindKeysResponse:
        """A page of the entries that hold a public key. Anyone can add your key to their own account."""
        request = v.FindKeysRequest(public_key=plain_hex(public_key, "public_key"), from_index=whole("start", start))
        return await self._read("FindKeys", request, v.FindKeysResponse, timeout)

    async def orders(
        self, account: int, *, market: str | int | None = None, limit: int = _LONGEST_LIST, timeout: float | None = None
    ) -> v.ListOrdersResponse:
        """An account's open orders."""
        request = v.ListOrdersRequest(account=whole("account", account), limit=_limit(limit))
        return await self._read_in(market, "ListOrders", request, v.ListOrdersResponse, timeout)

    async def order(
        self,
        account: int,
        market: str | int,
        order_id: int,
        *,
        before: int | None = None,
        limit: int = 0,
        timeout: float | None = None,
    ) -> v.GetOrderResponse:
        """What became of an account's latest order with an id. `before` is a transaction's number."""
        request = v.GetOrderRequest(
            account=whole("account", account),
            id=whole("order_id", order_id, 32),
            before=optional("before", before),
            limit=_limit(limit),
        )
        return await self._read_in(_named(market), "GetOrder", request, v.GetOrderResponse, timeout)

    async def book(self, market: str | int, *, depth: int = 50, timeout: float | None = None) -> v.GetBookResponse:
        """A market's best price levels."""
        request = v.GetBookRequest(depth=whole("depth", depth, 32))
        return await self._read_in(_named(market), "GetBook", request, v.GetBookResponse, timeout)

    async def trades(
        self,
        market: str | int | None = None,
        *,
        account: int | None = None,
        since: Time | None = None,
        before: Time | None = None,
        after_id: str = "",
        before_id: str = "",
        limit: int = 0,
        timeout: float | None = None,
    ) -> v.ListTradesResponse:
        """A page of a market's or an account's trades: the first from `since` or `after_id`, and otherwise the last.

        While `more` is set, pass `next` as `after_id`, or else as `before_id`.
        """
        request = v.ListTradesRequest(
            account=optional("account", account),
            from_time_ms=milliseconds("since", since),
            to_time_ms=milliseconds("before", before),
            after=after_id,
            before=before_id,
        )
        filtered = request.ByteSize() > 0
        request.MergeFrom(v.ListTradesRequest(all_markets=market is None, limit=_limit(limit), partial=True))

        def is_old(page: v.ListTradesResponse) -> bool:
            return filtered and bool(page.trades) and not page.trades[0].id

        return await self._read_in(market, "ListTrades", request, v.ListTradesResponse, timeout, is_old=is_old)

    async def tickers(self, market: str | int | None = None, *, timeout: float | None = None) -> v.ListTickersResponse:
        """The best prices, last price and last 24 hours of every market, or of one."""
        return await self._read_in(
            market, "ListTickers", v.ListTickersRequest(partial=True), v.ListTickersResponse, timeout
        )

    async def candles(
        self,
        market: str | int,
        interval: Interval,
        *,
        since: Time | None = None,
        before: Time | None = None,
        limit: int = 0,
        timeout: float | None = None,
    ) -> v.ListCandlesResponse:
        """A market's candles, for `limit` intervals from `since`, or else the last."""
        request = v.ListCandlesRequest(
            interval=interval,
            from_time_ms=milliseconds("since", since),
            to_time_ms=milliseconds("before", before),
            limit=_limit(limit),
            partial=True,
        )
        return await self._read_in(_named(market), "ListCandles", request, v.ListCandlesResponse, timeout)

    async def transaction(
        self, which: str | int | v.KeySequence, *, signing_id: str = "", timeout: float | None = None
    ) -> v.GetTransactionResponse:
        """A posted transaction: by its id, by the sequence number that it used up, or by number, as in `withdrawal`."""
        if isinstance(which, str):
            request = v.GetTransactionRequest(id=which.lower())
        elif isinstance(which, v.KeySequence):
            request = v.GetTransactionRequest(key_sequence=which)
        else:
            request = v.GetTransactionRequest(number=whole("transaction", which), signing_id=signing_id)
            return await self._verifiers.look_up("GetTransaction", request, v.GetTransactionResponse, timeout)
        return await self._read("GetTransaction", request, v.GetTransactionResponse, timeout)

    async def statement(
        self,
        account: int,
        *,
        start: int | None = None,
        signing_id: str = "",
        since: Time | None = None,
        before: Time | None = None,
        latest: bool = False,
        limit: int = 0,
        timeout: float | None = None,
    ) -> v.GetStatementResponse:
        """A page of an account's statement. While `more` is set, pass `next` as `start`, with its `signing_id`.

        If no verifier keeps its beginning, it fails when `start` or `since` is given, and otherwise sets `partial`.
        """
        request = v.GetStatementRequest(
            account=whole("account", account),
            from_time_ms=milliseconds("since", since),
            to_time_ms=milliseconds("before", before),
            latest=latest,
            limit=_limit(limit),
            partial=latest or (start is None and since is None),
            signing_id=signing_id,
            **_from(start),
        )
        dated = bool(request.from_time_ms or request.to_time_ms)
        with self._verifiers.naming_restores(request):
            page = await self._read(
                "GetStatement", request, v.GetStatementResponse, timeout, lambda page: dated and not page.time_ms
            )
        page.signing_id = self.signing_id
        return page

    async def references(
        self, account: int, references: Sequence[str], *, timeout: float | None = None
    ) -> v.FindReferencesResponse:
        """Which of up to 1,024 references an account has used. It needs no history.

        One that has an `earmark` is paid only if that is `released`, and its `amount` is what has been.
        """
        if isinstance(references, str):
            raise InputError("references must be a list, not one str")
        if len(references) > _MAX_REFERENCES:  # a node's refusal of a large request would pass for a busy node's
            raise InputError(f"ask about at most {_MAX_REFERENCES} references at a time, not {len(references)}")
        request = v.FindReferencesRequest(
            account=whole("account", account), references=[reference_of(text) for text in references]
        )
        found = await self._read("FindReferences", request, v.FindReferencesResponse, timeout)
        self._reference_fee = found.fee
        return found

    async def earmark(self, payer: int, reference: str, *, timeout: float | None = None) -> v.GetEarmarkResponse:
        """The earmark that a payer has made under a reference, while the rules remember that. It needs no history."""
        request = v.GetEarmarkRequest(payer=whole("payer", payer), reference=reference_of(reference))
        return await self._read("GetEarmark", request, v.GetEarmarkResponse, timeout)

    async def earmarks(
        self,
        account: int,
        *,
        role: Literal["payer", "payee", "arbiter"] | None = None,
        open: bool = False,
        start: int | None = None,
        limit: int = 0,
        timeout: float | None = None,
    ) -> v.ListEarmarksResponse:
        """A page of the earmarks that an account is a party to, newest first. Until `next` is 0, pass it as `start`.

        A page can be empty. Anybody can earmark any amount under any reference, so check the payer and what remains.
        """
        request = v.ListEarmarksRequest(
            account=whole("account", account), role=role, open=open, limit=_limit(limit), **_from(start)
        )
        return await self._read("ListEarmarks", request, v.ListEarmarksResponse, timeout)

    async def withdrawal(
        self, number: int, *, signing_id: str = "", timeout: float | None = None
    ) -> v.GetWithdrawalResponse:
        """A withdrawal's state, by the number in its operation's outcome.

        `signing_id` is the client's when the number was told: by default, the chain's id. A restore gives
        the numbers of lost withdrawals to others, so this raises `RestoredError` if one has come since.
        """
        named = signing_id or self.chain.chain_id
        request = v.GetWithdrawalRequest(number=whole("number", number), signing_id=named, partial=True)
        return await self._verifiers.look_up("GetWithdrawal", request, v.GetWithdrawalResponse, timeout)

    async def wait_until_paid(
        self, number: int, *, signing_id: str = "", timeout: float = inf
    ) -> v.GetWithdrawalResponse:
        """Waits until the ledger has paid a withdrawal, which takes a whole window."""
        deadline = self._verifiers.deadline(timeout)
        while left(deadline):
            state = await self.withdrawal(number, signing_id=signing_id, timeout=left(deadline))
            if state.paid:
                return state
            await self._verifiers.ring.link.sleep(min(self._verifiers.block_s, left(deadline)))
        raise DeadlineError(f"withdrawal {number} is not paid yet")

    async def quote_withdrawal(self, amount: Amount, *, timeout: float | None = None) -> list[v.WithdrawalQuote]:
        """What providers would pay for a withdrawal now, the lowest fee first. With none it raises `NoQuoteError`."""
        return await quotes(self._verifiers, amount, amount.units, timeout)

    async def sell_withdrawal(
        self, payee: SigningKey, number: int, *, max_fee: Amount, signing_id: str = "", timeout: float | None = None
    ) -> v.Sale:
        """Sells a posted withdrawal with the key that it pays, and returns once the price is on the ledger.

        It is safe to call again: one that is sold already gives its sale.
        """
        deadline = self._verifiers.deadline(timeout)
        state = await self.withdrawal(number, signing_id=signing_id, timeout=timeout)
        payout = state.withdrawal
        if payout.to not in ("", plain_hex(payee.public_key, "public_key")):
            raise InputError(f"withdrawal {number} pays address {payout.to}, and only that key can sell it")
        if state.HasField("sale") or state.paid:
            return sale_of_settled(number, state)
        sale = await sell(self._verifiers, payee, payout, fee_limit(max_fee, payout.asset), deadline)
        return sale or sale_of_settled(
            number, await self.wait_until_paid(number, signing_id=signing_id, timeout=left(deadline))
        )

    async def trading_fees(self, *, timeout: float | None = None) -> v.ListTradingFeesResponse:
        """The maker's and the taker's rates, in the markets that have any."""
        return await self._read("ListTradingFees", v.ListTradingFeesRequest(), v.ListTradingFeesResponse, timeout)

    async def escrow(self, *, timeout: float | None = None) -> v.GetEscrowResponse:
        """Each asset's escrow, deposits and payouts."""
        return await self._read("GetEscrow", v.GetEscrowRequest(), v.GetEscrowResponse, timeout)

    async def blocks(
        self, *, start: int | None = None, limit: int = 0, timeout: float | None = None
    ) -> v.ListBlocksResponse:
        """Ledger blocks: by default, the latest."""
        request = v.ListBlocksRequest(limit=_limit(limit), **_from(start))
        return await self._read("ListBlocks", request, v.ListBlocksResponse, timeout)

    async def batches(
        self,
        *,
        start: int | None = None,
        limit: int = 0,
        disputed: bool = False,
        periods: bool = False,
        timeout: float | None = None,
    ) -> v.ListBatchesResponse:
        """Batches with their roots: by default, the latest. Like `dispute`, it may run ahead of other reads."""
        request = v.ListBatchesRequest(
            limit=_limit(limit), disputed=disputed, periods=periods, partial=True, **_from(start)
        )
        return await self._verifiers.read_game("ListBatches", request, v.ListBatchesResponse, timeout)

    async def dispute(
        self, batch: int, *, stake: int | None = None, limit: int = 0, timeout: float | None = None
    ) -> v.GetDisputeResponse:
        """A batch's rivals and their duels, or only one stake's."""
        request = v.GetDisputeRequest(batch=whole("batch", batch), stake=optional("stake", stake), limit=_limit(limit))
        return await self._verifiers.read_game("GetDispute", request, v.GetDisputeResponse, timeout)

    @lasting
    def watch_transactions(
        self, *, account: int | None = None, start: int | None = None, signing_id: str = ""
    ) -> AsyncGenerator[v.WatchTransactionsResponse, None]:
        """Follows posted transactions, all or one account's, from number `start` or from the present.

        `signing_id` is the one under which `start` was told: by default, the chain's id.
        Like every posted feed, it raises `RestoredError` if the ledger has been restored since.
        """
        request = v.WatchTransactionsRequest(account=optional("account", account))
        return self._verifiers.feed("WatchTransactions", request, v.WatchTransactionsResponse, start, signing_id)

    @lasting
    def watch_outcomes(
        self, *, ids: bool = False, start: int | None = None, signing_id: str = ""
    ) -> AsyncGenerator[v.WatchOutcomesResponse, None]:
        """Follows every posted transaction's outcomes, in columns."""
        return self._verifiers.feed(
            "WatchOutcomes", v.WatchOutcomesRequest(ids=ids), v.WatchOutcomesResponse, start, signing_id
        )

    @lasting
    async def watch_trades(
        self,
        market: str | int | None = None,
        *,
        account: int | None = None,
        start: int | None = None,
        signing_id: str = "",
    ) -> AsyncGenerator[v.WatchTradesResponse, None]:
        """Follows posted trades."""
        try:
            number = None if market is None else await self._find_market(market, inf)
        except ClosedError:
            return
        request = v.WatchTradesRequest(market=number, account=optional("account", account))
        feed = self._verifiers.feed("WatchTrades", request, v.WatchTradesResponse, start, signing_id)
        async with aclosing(feed):
            async for message in feed:
                yield message

    @lasting
    def watch_payments(
        self, account: int, *, start: int | None = None, signing_id: str = ""
    ) -> AsyncGenerator[v.WatchPaymentsResponse, None]:
        """Follows an account's transfers, deposits, withdrawals and fees."""
        request = v.WatchPaymentsRequest(account=whole("account", account))
        return self._verifiers.feed("WatchPayments", request, v.WatchPaymentsResponse, start, signing_id)

    @lasting
    def watch_orders(
        self, account: int, *, start: int | None = None, signing_id: str = ""
    ) -> AsyncGenerator[v.WatchOrdersResponse, None]:
        """Follows every change of an account's orders, which `OpenOrders` applies."""
        request = v.WatchOrdersRequest(account=whole("account", account))
        return self._verifiers.feed("WatchOrders", request, v.WatchOrdersResponse, start, signing_id)

    @lasting
    async def watch_book(self, market: str | int) -> AsyncGenerator[BookUpdate, None]:
        """Yields a market's whole book: now, after each change, and at least once a second."""
        with suppress(ClosedError):
            first = await self.book(market, depth=_LONGEST_LIST, timeout=inf)
            if first.more:
                raise InputError(f"{market} has over {_LONGEST_LIST} levels on a side; poll book() for the best")
            book, at = Book().changed(first.bids, first.asks), first.position
            yield BookUpdate(book, at.transactions, first.freshness)
            request = v.WatchBookRequest(market=self.catalog.market(market).id, allow_reset=True)
            feed = self._verifiers.feed(
                "WatchBook", request, v.WatchBookResponse, at.transactions, self.signing_id, at.height
            )
            async with aclosing(feed):
                async for message in feed:
                    bids = [change for change in message.changes if change.side == v.ORDER_SIDE_BUY]
                    asks = [change for change in message.changes if change.side == v.ORDER_SIDE_SELL]
                    book = (Book() if message.reset else book).changed(bids, asks)
                    yield BookUpdate(book, message.next, message.freshness)

    def _check_open(self) -> None:
        self._verifiers.ring.link.check_open()

    async def _read_in(
        self,
        market: str | int | None,
        method: str,
        request: Any,
        kind: type[M],
        timeout: float | None,
        *,
        is_old: Callable[[M], bool] = lambda _: False,
    ) -> M:
        deadline = self._verifiers.deadline(timeout)
        if market is not None:
            request.market = await self._find_market(market, timeout)
        return await self._read(method, request, kind, left(deadline), is_old)

    async def _find_market(self, market: str | int, timeout: float | None) -> int:
        with suppress(InputError):
            return self.catalog.market(market).id
        await self.position(timeout=timeout)  # it may have been listed since the last read
        return self.catalog.market(market).id


def _limit(limit: int) -> int:
    return whole("limit", limit, 32)


def _named(market: str | int) -> str | int:
    """Keeps a None from being read as market 0."""
    return market if isinstance(market, str) else whole("market", market)


def _from(start: int | None) -> dict[str, Any]:
    return {"from": optional("start", start)}
