import type { Reader, verifier } from "@tidewell/quayside";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { counted, duration } from "./format.js";

/** The parts of the genesis file that GetChain does not spell out. */
interface Genesis {
  devnet?: boolean;
  game: { parts: number; splits: number };
}

/** The node that served the page, and what its genesis fixes. */
export class Chain {
  readonly genesis: Genesis;
  readonly blockMs: number;

  constructor(readonly reader: Reader) {
    this.genesis = JSON.parse(reader.chain.genesisJson) as Genesis;
    this.blockMs = Number(reader.chain.blockTimeMs);
  }

  get params(): verifier.GetChainResponse {
    return this.reader.chain;
  }

  get catalog() {
    return this.reader.catalog;
  }

  /** How long so many blocks take. */
  time(blocks: number | bigint): string {
    return duration(Number(blocks) * this.blockMs);
  }

  stake(units: bigint): string {
    return this.catalog.formatAmount(this.params.feeAsset, units);
  }

  // A posted operation can name any asset or market, and then has an outcome that says so.
  amount(asset: number, units: bigint): string {
    return this.params.assets[asset] ? this.catalog.formatAmount(asset, units) : `${units} units of asset ${asset}`;
  }

  market(market: number): string {
    return this.params.markets[market]?.name ?? `market ${market}`;
  }

  deal({ market, lots, price }: { market: number; lots: bigint; price: bigint }): string {
    return this.params.markets[market]
      ? `${this.catalog.formatLots(market, lots)} at ${this.catalog.formatPrice(market, price)}`
      : `${counted(lots, "lot")} at ${counted(price, "tick")} in market ${market}`;
  }
}

export const ChainContext = createContext<Chain | undefined>(undefined);

export function useChain(): Chain {
  const chain = useContext(ChainContext);
  if (!chain) {
    throw new Error("a page was drawn before the chain was known");
  }
  return chain;
}
