"""Copies of a market's book and of an account's orders, kept by a feed's changes."""

import struct
import zlib
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

from .v1 import verifier_pb2 as v


class Level(NamedTuple):
    price: int
    lots: int


_Changes = Iterable[v.Level | v.LevelChange]


class Book(NamedTuple):
    """Best prices come first. It never changes."""

    bids: tuple[Level, ...] = ()
    asks: tuple[Level, ...] = ()

    def changed(self, bids: _Changes, asks: _Changes) -> "Book":
        return Book(_merged(self.bids, bids, -1), _merged(self.asks, asks, 1))

    def checksum(self) -> int:
        numbers = [*chain(*self.bids), 0, 0, *chain(*self.asks)]
        return zlib.crc32(struct.pack(f"<{len(numbers)}Q", *numbers))


class BookUpdate(NamedTuple):
    """A market's whole book, as it stands before transaction number `next`."""

    book: Book
    next: int
    freshness: v.Freshness


def _merged(old: tuple[Level, ...], changes: _Changes, direction: int) -> tuple[Level, ...]:
    if not changes:
        return old
    levels = list(old)
    for change in changes:
        price, lots = change.price, change.lots
        at = len(levels)
        if at and direction * price <= direction * levels[-1].price:
            at = bisect_left(levels, direction * price, key=lambda level: direction * level.price)
        known = at < len(levels) and levels[at].price == price
        levels[at : at + known] = [Level(price, lots)] if lots else []
    return tuple(levels)


class OpenOrder(NamedTuple):
    """What is left of an order. For the size of a `replace_order`, add `filled` to the lots that you want open."""

    market: int
    id: int
    side: v.OrderSide
    price: int
    lots: int
    filled: int


class OpenOrders:
    """An account's resting orders. Start from `Client.orders`, and apply the events from that answer's position."""

    def __init__(self, account: int, orders: Iterable[v.Order] = ()) -> None:
        self.account = account
        self._orders = {(o.market, o.id): OpenOrder(o.market, o.id, o.side, o.price, o.lots, o.filled) for o in orders}

    def get(self, market: int, order_id: int) -> OpenOrder | None:
        return self._orders.get((market, order_id))

    def __iter__(self) -> Iterator[OpenOrder]:
        return iter(sorted(self._orders.values()))

    def __len__(self) -> int:
        return len(self._orders)

    def apply(self, events: Iterable[v.OrderEvent]) -> None:
        """Takes in the next events, and passes over those of other accounts."""
        for event in events:
            if event.account != self.account or event.incoming:
                continue
            name = (event.market, event.order_id)
            old = self._orders.pop(name, None)
            if event.kind == "rested":
                self._orders[name] = OpenOrder(*name, event.side, event.price, event.lots, event.filled)
            elif old and old.lots > event.lots:
                traded = event.lots if event.kind == "filled" else 0
                self._orders[name] = old._replace(lots=old.lots - event.lots, filled=old.filled + traded)
