import type { Order, OrderEvent, OrderSide } from "./gen/quayside/v1/verifier_pb.js";

/** What is left of an order. For the size of a `replaceOrder`, add `filled` to the lots that you want open. */
export interface OpenOrder {
  market: number;
  id: number;
  side: OrderSide;
  price: bigint;
  lots: bigint;
  filled: bigint;
}

const nameOf = (market: number, id: number) => market * 2 ** 32 + id;

/** An account's resting orders, kept up to date by the events of any feed. */
export class OpenOrders {
  readonly #orders = new Map<number, OpenOrder>();

  /** @param orders As `Reader.orders` gives them. Apply the events from that answer's position on. */
  constructor(
    readonly account: bigint,
    orders: readonly Order[] = [],
  ) {
    for (const { market, id, side, price, lots, filled } of orders) {
      this.#orders.set(nameOf(market, id), { market, id, side, price, lots, filled });
    }
  }

  get(market: number, id: number): OpenOrder | undefined {
    return this.#orders.get(nameOf(market, id));
  }

  /** By market, and then by id. */
  list(): OpenOrder[] {
    return [...this.#orders].sort(([a], [b]) => a - b).map(([, order]) => order);
  }

  /** Takes in the next events. It passes over those of other accounts. */
  apply(events: readonly OrderEvent[]): void {
    for (const event of events) {
      if (event.account === this.account && !event.incoming) {
        this.#apply(event);
      }
    }
  }

  #apply({ kind, market, orderId: id, side, price, lots, filled }: OrderEvent): void {
    const name = nameOf(market, id);
    const old = this.#orders.get(name);
    if (kind === "rested") {
      this.#orders.set(name, { market, id, side, price, lots, filled });
    } else if (old && old.lots > lots) {
      this.#orders.set(name, { ...old, lots: old.lots - lots, filled: old.filled + (kind === "filled" ? lots : 0n) });
    } else {
      this.#orders.delete(name);
    }
  }
}
