/** What a receipt says of an order or a cancel. */
import { verifier } from "@tidewell/quayside";
import type { Chain } from "../../../src/chain.js";
import { counted } from "../../../src/format.js";
import { href } from "../../../src/route.js";
import type { Action } from "../store.js";

/** Where a trader goes on from its receipt. It is undefined for other actions. */
export function tradingPage({ catalog }: Chain, { operations: [op] }: Action): string | undefined {
  if (op?.kind === "place_order") {
    return href("trade", "market", catalog.markets[op.market]?.name ?? "");
  }
  return op?.kind === "cancel" || op?.kind === "cancel_all" ? href("trade", "orders") : undefined;
}

/** What it did in the block that posted it. A title alone would pass a waiting order off as a trade. */
export function tradingResult(chain: Chain, { posted, stage }: Action): string {
  const op = stage === "posted" || stage === "final" ? posted?.operations[0] : undefined;
  const [first, ...others] = op?.orderEvents ?? [];
  if (op?.kind === "cancel_all" || (op?.kind === "cancel" && first)) {
    return `Cancelled ${first && others.length === 0 ? chain.deal(first) : counted(op.orderEvents.length, "order")}.`;
  }
  const market = op && chain.catalog.markets[op.market];
  if (op?.kind !== "place_order" || !market) {
    return "";
  }
  const size = (lots?: bigint) => (lots ? chain.catalog.formatLots(market.id, lots) : "");
  const lotsThat = (what: string) => size(op.orderEvents.find(({ kind }) => kind === what)?.lots);
  const sum = (of: (trade: verifier.Trade) => bigint) => op.trades.reduce((all, trade) => all + of(trade), 0n);
  const [traded, rested, dropped] = [size(sum(({ lots }) => lots)), lotsThat("rested"), lotsThat("dropped")];
  const value = chain.amount(market.quote, market.tick * sum(({ lots, price }) => lots * price));
  const fee = sum(({ takerFee }) => takerFee);
  const [verb, sign] = op.side === verifier.OrderSide.BUY ? ["Bought", "plus"] : ["Sold", "less"];
  return [
    traded &&
      `${verb} ${traded} for ${value}${fee > 0n ? `, ${sign} a fee of ${chain.amount(market.quote, fee)}` : ""}.`,
    ...op.orderEvents
      .filter(({ kind, reason, incoming }) => kind === "cancelled" && reason === "self_trade" && !incoming)
      .map((own) => `It cancelled your own order of ${chain.deal(own)}.`),
    rested && `${rested} did not trade at once, and became an open order.`,
    dropped && `${dropped} did not trade, and was dropped.`,
  ]
    .filter(Boolean)
    .join(" ");
}
