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

/** A title alone would pass a waiting order off as a trade. `later` has its fills since it was posted, once they are known. */
export function tradingResult(chain: Chain, { posted, stage }: Action, later?: verifier.OrderEvent[]): string {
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
  const lotsThat = (what: string) => op.orderEvents.find(({ kind }) => kind === what)?.lots;
  const fills = [...op.trades.map((trade) => ({ ...trade, fee: trade.takerFee })), ...(later ?? [])];
  const sum = (of: (fill: (typeof fills)[number]) => bigint) => fills.reduce((all, fill) => all + of(fill), 0n);
  const [traded, rested, dropped] = [sum(({ lots }) => lots), lotsThat("rested"), lotsThat("dropped")].map(size);
  const since = size(later?.reduce((all, { lots }) => all + lots, 0n));
  const value = chain.amount(market.quote, market.tick * sum(({ lots, price }) => lots * price));
  const fee = sum((fill) => fill.fee);
  const [verb, sign] = op.side === verifier.OrderSide.BUY ? ["Bought", "plus"] : ["Sold", "less"];
  return [
    traded &&
      `${verb} ${traded}${rested && !later ? " at once" : ""} for ${value}${fee > 0n ? `, ${sign} a fee of ${chain.amount(market.quote, fee)}` : ""}.`,
    ...op.orderEvents
      .filter(({ kind, reason, incoming }) => kind === "cancelled" && reason === "self_trade" && !incoming)
      .map((own) => `It cancelled your own order of ${chain.deal(own)}.`),
    rested && `${rested} did not trade at once, and became an open order.`,
    since && `Of that, ${since} traded later.`,
    dropped && `${dropped} did not trade, and was dropped.`,
  ]
    .filter(Boolean)
    .join(" ");
}
