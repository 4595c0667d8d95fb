import type { Reader, verifier } from "@tidewell/quayside";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { counted, duration, minute } from "./format.js";

export const EARMARKS_EDITION = 4;

/** How long a block's time, or the failure to get it, is remembered. */
const SHARED_MS = 5000;

/** The parts of the genesis file that GetChain does not spell out. */
interface Genesis {
  devnet?: boolean;
  created: string;
  game: { parts: number; splits: number };
}

/** The node that served the page, and what its genesis fixes. */
export class Chain {
  readonly genesis: Genesis;
  readonly blockMs: number;
  readonly #times = new Map<bigint, Promise<bigint>>();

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

  /** The same for a wait, with the date on which it ends if that is an hour or more away. */
  wait(blocks: bigint): string {
    const ms = Number(blocks) * this.blockMs;
    return ms < 3_600_000 ? duration(ms) : `${duration(ms)} (${minute(Date.now() + ms)})`;
  }

  /** When a block was made, in milliseconds since 1970. Rows of one block share one request. */
  timeOf(height: bigint): Promise<bigint> {
    const time = this.#times.get(height) ?? this.#askTime(height);
    this.#times.set(height, time);
    setTimeout(() => this.#times.delete(height), SHARED_MS);
    return time;
  }

  async #askTime(height: bigint): Promise<bigint> {
    const [block] = (await this.reader.blocks({ from: height, limit: 1 })).blocks;
    if (block?.height !== height) {
      throw new Error(`this node does not keep block ${height}`);
    }
    return block.timeMs;
  }

  stake(units: bigint): string {
    return this.catalog.formatAmount(this.params.feeAsset, units);
  }

  // A posted operation can name any asset or market, and then has an outcome that says so.
  amount(asset: number, units: bigint): string {
    return this.catalog.assets[asset] ? this.catalog.formatAmount(asset, units) : `${units} units of asset ${asset}`;
  }

  market(market: number): string {
    return this.catalog.markets[market]?.name ?? `market ${market}`;
  }

  deal({ market, lots, price }: { market: number; lots: bigint; price: bigint }): string {
    return this.catalog.markets[market]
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
