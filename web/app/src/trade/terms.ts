/** What an order can cost, worked out as the exchange's rules do. It draws nothing. */
import type { Levels, Side, verifier } from "@tidewell/quayside";

export const HIGHEST_PRICE = 2n ** 32n - 1n;
const BASIS_POINTS = 10_000n;
const MILLION = 1_000_000n;
/** A limit this far past the best price is more likely a slip of the finger than a plan. */
const SURPRISING_BPS = 500;

export type Rates = Pick<verifier.TradingFees, "makerRate" | "takerRate">;

export interface Terms {
  side: Side;
  price: bigint;
  lots: bigint;
  /** Set for a market order. */
  slippageBps?: number;
}

/** The orders that one on this side can trade with, best first. */
export const facing = (book: Levels, side: Side) => (side === "buy" ? book.asks : book.bids);

export const reaches = ({ side, price }: Pick<Terms, "side" | "price">, other: bigint) =>
  side === "buy" ? other <= price : other >= price;

/** The best price, made worse by a slippage. */
export function worstPrice(side: Side, best: bigint, slippageBps: number): bigint {
  const slip = (best * BigInt(slippageBps)) / BASIS_POINTS;
  const price = side === "buy" ? best + slip : best - slip;
  return price < 1n ? 1n : price > HIGHEST_PRICE ? HIGHEST_PRICE : price;
}

export function isFarPast({ side, price }: Terms, best: bigint): boolean {
  return !reaches({ side, price: worstPrice(side, best, SURPRISING_BPS) }, price);
}

const feeOn = (value: bigint, rate: number) => (value * BigInt(rate) + MILLION - 1n) / MILLION;
const net = (side: Side, value: bigint, fee: bigint) => (side === "buy" ? value + fee : value - fee);

/** In the quote asset, if all of it trades: the most that a buy pays or the least that a sell gets, and the fee in that. */
export function bound({ side, price, lots, slippageBps }: Terms, tick: bigint, { makerRate, takerRate }: Rates) {
  // Each trade's fee is rounded up, and each lot may trade by itself.
  const fee = lots * feeOn(price * tick, slippageBps === undefined ? Math.max(makerRate, takerRate) : takerRate);
  return { fee, total: net(side, lots * price * tick, fee) };
}

/** The part of each of these offers, which come best first, that would trade at once. */
function taken(terms: Terms, offers: Levels["asks"]) {
  let left = terms.lots;
  return offers
    .filter((offer) => offer.lots > 0n && reaches(terms, offer.price))
    .map(({ price, lots: offered }) => {
      const lots = offered < left ? offered : left;
      left -= lots;
      return { price, lots };
    });
}

/** What would trade at once with these offers, if each price is one order's. */
export function estimate(terms: Terms, tick: bigint, { takerRate }: Rates, offers: Levels["asks"]) {
  let [lots, value, fee] = [0n, 0n, 0n];
  for (const part of taken(terms, offers)) {
    lots += part.lots;
    value += part.lots * part.price * tick;
    fee += feeOn(part.lots * part.price * tick, takerRate);
  }
  return { lots, fee, total: net(terms.side, value, fee) };
}

/** How much more than that the fee can be. A book does not show how many orders share a price, and each one's is rounded up. */
export function rounding(terms: Terms, tick: bigint, { takerRate }: Rates, offers: Levels["asks"]): bigint {
  return taken(terms, offers).reduce(
    (all, { price, lots }) => all + lots * feeOn(price * tick, takerRate) - feeOn(lots * price * tick, takerRate),
    0n,
  );
}
