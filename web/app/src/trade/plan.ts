/** Turns what was typed into an order, or says what is wrong with it. It draws nothing. */
import { type Order, type Reader, type Side, verifier } from "@tidewell/quayside";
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
  type Terms,
  worstPrice,
} from "./terms.js";

const { MarketStatus, OrderSide } = verifier;
const FREE: Rates = { makerRate: 0, takerRate: 0 };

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
function marketPrice(book: verifier.GetBookResponse, side: Side, slippageBps: number): bigint {
  const [best] = facing(book, side);
  if (!best) {
    throw new Error(
      `nobody is ${side === "buy" ? "selling" : "buying"} now, so there is no market price. Place a limit order`,
    );
  }
  return worstPrice(side, best.price, slippageBps);
}

export async function planOrder(reader: Reader, account: bigint, typed: Typed) {
  const { catalog } = reader;
  const { market: id, side, slippageBps } = typed;
  const lots = positive("an amount", typed.amount, (text) => catalog.parseLots(id, text));
  const [book, fees, { balances }, { orders }] = await Promise.all([
    reader.book(id),
    reader.tradingFees(),
    reader.account(account),
    reader.orders(account, { market: id }),
    reader.refreshFees(),
  ]);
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
      : marketPrice(book, side, slippageBps);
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
  // Rules before edition 2 have no slippage, and the worst price alone bounds the order.
  const atOnce = { timeInForce: "ioc", ...(reader.chain.rulesEdition >= 2 && { slippageBps }) } as const;
  const order: Order = { market: id, orderId, side, price, lots, ...(slippageBps !== undefined && atOnce) };
  const best = facing(book, side)[0]?.price;
  const met = orders.filter((own) => (own.side === OrderSide.BUY) !== (side === "buy") && reaches(terms, own.price));
  const others = facing(book, side).map((level) => ({
    price: level.price,
    lots: met.reduce((left, own) => (own.price === level.price ? left - own.lots : left), level.lots),
  }));
  return {
    madeMs: Date.now(),
    market,
    order,
    terms,
    rates,
    worst,
    likely: estimate(terms, market.tick, rates, others),
    /** The best price, if the limit is far past it. */
    farPast: best !== undefined && isFarPast(terms, best) ? best : undefined,
    meetsOwn: met.length > 0,
  };
}
