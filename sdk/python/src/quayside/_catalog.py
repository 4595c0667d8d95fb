"""A chain's assets and markets, and their amounts as people write them."""

import re
from collections.abc import Mapping, Sequence
from fractions import Fraction
from itertools import islice
from math import gcd
from typing import NamedTuple, TypeVar

from ._numbers import whole
from .errors import InputError
from .v1.verifier_pb2 import Asset, GetChainResponse, Market

_NUMBER = re.compile(r"(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?", re.ASCII)
_LONGEST_NUMBER = 60
_MOST_NAMED = 32
_INEXACT_PLACES = 9  # for a step, such as a third, that no number of decimals shows exactly

T = TypeVar("T")


class Amount(NamedTuple):
    """A count of an asset's smallest unit."""

    asset: int
    units: int


class _Step(NamedTuple):
    """What one unit, lot or tick is worth, as people write it."""

    worth: Fraction
    symbol: str

    def places(self) -> int:
        rest, places = self.worth.denominator, 0
        while gcd(rest, 10) > 1:
            rest //= gcd(rest, 10)
            places += 1
        return places if rest == 1 else places + _INEXACT_PLACES

    def write(self, count: int) -> str:
        places = self.places()
        units, fraction = divmod(int(abs(count) * self.worth * 10**places + Fraction(1, 2)), 10**places)
        decimals = f".{fraction:0{places}}" if places else ""
        return f"{'-' if count < 0 else ''}{units:,}{decimals} {self.symbol}"

    def read(self, text: str) -> int:
        if not isinstance(text, str):
            raise InputError(f"give {text!r} as text, so that it cannot have been rounded")
        text = text.strip()
        if len(text) > _LONGEST_NUMBER:
            raise InputError(f"a number has at most {_LONGEST_NUMBER} characters, not {len(text)}")
        if re.fullmatch(r"\d+(\.\d+)?[eE][+-]?\d+", text):
            raise InputError(f"{text!r} is in scientific notation, which may have lost digits; write it in full")
        match = _NUMBER.fullmatch(text)
        if not match:
            raise InputError(
                f"{text!r} is not a number like 1250.50 or 1,250.50: "
                "the decimal mark is a point, and commas only separate thousands"
            )
        if re.fullmatch(r"[1-9]\d{0,2}\.\d{3}", text) and self.places() < 3:
            raise InputError(
                f"{text!r} is ambiguous, since {self.symbol} has no third decimal here: "
                f"leave out the last digit, or write {match[1]}{match[2]} if the point separates thousands"
            )
        count = Fraction(text.replace(",", "")) / self.worth
        if count.denominator != 1:
            raise InputError(f"{text} is not a multiple of {self.write(1)}")
        if count >= 2**64:
            raise InputError(f"{text} {self.symbol} is too large")
        return count.numerator


class Catalog:
    """Converts amounts from and to text. Nothing that it reads is ever rounded."""

    def __init__(self, chain: GetChainResponse) -> None:
        self.assets: Sequence[Asset] = ()
        self.markets: Sequence[Market] = ()
        self.revision = -1
        self.update(chain)

    def update(self, chain: GetChainResponse) -> None:
        """Takes a newer revision. A client does so by itself, before it gives an answer that needs one."""
        if chain.catalog_revision > self.revision:
            # Another thread may be reading, so assets come before the markets that name them.
            self.assets = tuple(chain.assets)
            self._by_symbol = {asset.symbol.upper(): asset for asset in self.assets}
            self.markets = tuple(chain.markets)
            self._by_name = {market.name.upper(): market for market in self.markets}
            self.revision = chain.catalog_revision

    def asset(self, name: str | int) -> Asset:
        """Finds an asset by its number, or by its symbol in any case."""
        return _find("asset", self.assets, self._by_symbol, name)

    def market(self, name: str | int) -> Market:
        """Finds a market by its number, or by its name in any case."""
        return _find("market", self.markets, self._by_name, name)

    def parse_amount(self, text: str) -> Amount:
        """Reads text such as `1,250.50 USD`."""
        match str(text).split():
            case [number, symbol]:
                return Amount(self.asset(symbol).id, self._unit(symbol).read(number))
        raise InputError(f"{text!r} is not an amount and an asset, such as '1,250.50 {self.asset(0).symbol}'")

    def parse_lots(self, market: str | int, text: str) -> int:
        """Reads an amount of a market's base asset, such as `40`, as lots."""
        return self._lot(market).read(text)

    def parse_price(self, market: str | int, text: str) -> int:
        """Reads the price of one whole unit of a market's base asset, such as `12.50`, as ticks."""
        return self._tick(market).read(text)

    def format_amount(self, asset: str | int, units: int) -> str:
        return self._unit(asset).write(units)

    def format_lots(self, market: str | int, lots: int) -> str:
        return self._lot(market).write(lots)

    def format_price(self, market: str | int, ticks: int) -> str:
        return self._tick(market).write(ticks)

    def _unit(self, name: str | int) -> _Step:
        asset = self.asset(name)
        return _Step(Fraction(1, 10**asset.decimals), asset.symbol)

    def _lot(self, name: str | int) -> _Step:
        market = self.market(name)
        unit = self._unit(market.base)
        return _Step(unit.worth * market.lot, unit.symbol)

    def _tick(self, name: str | int) -> _Step:
        market = self.market(name)
        unit = self._unit(market.quote)
        return _Step(unit.worth * market.tick / self._lot(name).worth, unit.symbol)


def _find(kind: str, listed: Sequence[T], by_name: Mapping[str, T], name: str | int) -> T:
    try:
        return by_name[name.upper()] if isinstance(name, str) else listed[whole(kind, name, 16)]
    except LookupError:
        known = ", ".join(islice(by_name, _MOST_NAMED))
        others = f" and {len(listed) - _MOST_NAMED} more" if len(listed) > _MOST_NAMED else ""
        raise InputError(f"there is no {kind} {name!r}; the {kind}s are {known}{others}") from None
