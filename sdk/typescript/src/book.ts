import { type Freshness, type LevelChange, OrderSide } from "./gen/quayside/v1/verifier_pb.js";

interface Level {
  price: bigint;
  lots: bigint;
}

/** Best prices come first. */
export interface Levels {
  bids: readonly Level[];
  asks: readonly Level[];
}

/** A market's whole book, as it stands before transaction number `next`. */
export interface Book extends Levels {
  next: bigint;
  freshness?: Freshness;
}

/** Returns one side's levels after the changes. */
export function changed(levels: readonly Level[], side: OrderSide, changes: LevelChange[]): readonly Level[] {
  const own = changes.filter((change) => change.side === side);
  return merged(levels, side, own);
}

/** Is `changed` for changes that are all of that side. */
export function merged(levels: readonly Level[], side: OrderSide, changes: readonly Level[]): readonly Level[] {
  const own = new Map(changes.map(({ price, lots }) => [price, lots]));
  if (own.size === 0) {
    return levels;
  }
  const better = side === OrderSide.BUY ? -1 : 1;
  return levels
    .filter(({ price }) => !own.has(price))
    .concat([...own].map(([price, lots]) => ({ price, lots })).filter(({ lots }) => lots > 0n))
    .sort((a, b) => (a.price < b.price ? -better : better));
}
