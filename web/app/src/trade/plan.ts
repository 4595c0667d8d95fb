/** Turns what was typed into an order, or says what is wrong with it. It draws nothing. */
import { type Levels, type Order, type Reader, type Side, verifier } from "@tidewell/quayside";
import { spaced } from "../../../src/format.js";
import { typedNumber } from "../number.js";
import {
  bound,
  estimate,
  facing,
  HIGHEST_PRICE,
  isFarPast,
  type Rates,
  reaches,
  rounding,
  type Terms,
  worstPrice,
} from "./terms.js";

const { MarketStatus, OrderSide } = verifier;
const FREE: Rates = { makerRate: 0, takerRate: 0 };
/** One order has not the gas to meet so many levels or orders. */
const MOST_LISTED = 10_000;

/** It has a price or a slippage. */
interface Typed {
  market: number;
  side: Side;
  amount: string;
  price?: string;
  slippageBps?: number;
}

export type Plan = Awaited<ReturnType<typeof planOrder>>;

function positive(what: string, text: string, parse: (text: string) => bigint): bigint {
  const value = text.trim() ? parse(typedNumber(text)) : 0n;
  if (value === 0n) {
    throw new Error(`enter ${what} above zero`);
  }
  return value;
}

/** A market order's worst price comes from the posted book, so that the operator's word cannot move it. */
function marketPrice([best]: Levels["asks"], side: Side, slippageBps: number): bigint {
  if (!best) {
    throw new Error(
      `nobody is ${side === "buy" ? "selling" : "buying"} now, so there is no market price. Place a limit order`,
    );
  }
  return worstPrice(side, best.price, slippageBps);
}

/** The book with all the levels that so many lots can reach, and the offers in it that are not the user's own. */
async function readOffers(reader: Reader, { market, side }: Typed, lots: bigint, own: verifier.Order[]) {
  const depth = Math.min(Number(lots) + own.length, MOST_LISTED);
  const book = await reader.book(market, { depth });
  const ownLots = new Map<bigint, bigint>();
  own.forEach((order) => ownLots.set(order.price, (ownLots.get(order.price) ?? 0n) + order.lots));
  const others = facing(book, side)
    .map(({ price, lots: all }) => ({ price, lots: all - (ownLots.get(price) ?? 0n) }))
    .filter((level) => level.lots > 0n);
  return { book, others };
}

export async function planOrder(reader: Reader, account: bigint, typed: Typed) {
  const { catalog } = reader;
  const { market: id, side, slippageBps } = typed;
  const lots = positive("an amount", typed.amount, (text) => catalog.parseLots(id, text));
  const [fees, { balances }, { orders }] = await Promise.all([
    reader.tradingFees(),
    reader.account(account),
    reader.orders(account, { market: id, limit: MOST_LISTED }),
    reader.refreshFees(),
  ]);
  const own = orders.filter((order) => (order.side === OrderSide.BUY) !== (side === "buy"));
  const { book, others } = await readOffers(reader, typed, lots, own);
  const market = catalog.market(id);
  if (book.freshness?.stale) {
    throw new Error(`the book is out of date: ${book.freshness.reason}`);
  }
  if (market.status !== MarketStatus.OPEN) {
    throw new Error(`${market.name} is ${spaced(MarketStatus[market.status])}, and takes no orders`);
  }
  const price =
    slippageBps === undefined
      ? positive("a price", typed.price ?? "", (text) => catalog.parsePrice(id, text))
      : marketPrice(others, side, slippageBps);
  if (price > HIGHEST_PRICE) {
    throw new Error(`the highest price here is ${catalog.formatPrice(id, HIGHEST_PRICE)}`);
  }

  const terms: Terms = { side, price, lots, slippageBps };
  const rates = fees.markets.find((priced) => priced.market === id) ?? FREE;
  const worst = bound(terms, market.tick, rates);
  const [asset, needed] = side === "buy" ? [market.quote, worst.total] : [market.base, lots * market.lot];
  const available = balances.find((balance) => balance.asset === asset)?.available ?? 0n;
  if (needed > available) {
    throw new Error(
      `this needs ${catalog.formatAmount(asset, needed)}, and you have ${catalog.formatAmount(asset, available)} available`,
    );
  }

  const [orderId = 0] = crypto.getRandomValues(new Uint32Array(1));
  const meetsOwn = own.some((order) => reaches(terms, order.price));
  // The rules count slippage from the best price, even the user's own, and before edition 2 have none. The worst price still bounds the order.
  const atOnce = { timeInForce: "ioc", ...(reader.chain.rulesEdition >= 2 && !meetsOwn && { slippageBps }) } as const;
  const order: Order = { market: id, orderId, side, price, lots, ...(slippageBps !== undefined && atOnce) };
  const best = others[0]?.price;
  return {
    madeMs: Date.now(),
    market,
    order,
    terms,
    rates,
    worst,
    likely: estimate(terms, market.tick, rates, others),
    rounding: rounding(terms, market.tick, rates, others),
    /** The best price, if the limit is far past it. */
    farPast: best !== undefined && isFarPast(terms, best) ? best : undefined,
    meetsOwn,
  };
}
