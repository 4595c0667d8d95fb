/** The signing id: what signatures cover. It is the chain's id until a restore of the ledger loses blocks. */
import { RestoredError } from "./errors.js";

/** In hex digits, a later id starts with this much of the chain's, and then has the restore's number. */
const CHAIN_PART = 8;
const NUMBER_PART = 12;

const numberOf = (id: string, chainId: string) =>
  id === chainId ? "" : id.slice(CHAIN_PART, CHAIN_PART + NUMBER_PART);

/** Keeps the callers of one role's nodes to the first signing id that they meet, and so to one history. */
export class SigningPin {
  #id: string | undefined;

  /** A seed gives its id in place of the first that this pin meets, and learns nothing from this one. */
  constructor(private readonly seed?: SigningPin) {}

  /** Returns the pinned id, and throws if a node has told another. One of an earlier release tells none. */
  take(told: string, chainId: string): string {
    const id = told || chainId;
    this.compare(id, chainId);
    return (this.#id ??= id);
  }

  /** Throws as `take` does, but pins nothing. */
  compare(told: string, chainId: string): void {
    if (!/^[0-9a-f]{40}$/.test(told) || told.slice(0, CHAIN_PART) !== chainId.slice(0, CHAIN_PART)) {
      throw new Error(`${told.slice(0, 48)} is no signing id of chain ${chainId}`);
    }
    const pinned = (this.#id ??= this.seed && this.seed.#id);
    if (pinned === undefined || told === pinned) {
      return;
    }
    if (numberOf(told, chainId) > numberOf(pinned, chainId)) {
      throw new RestoredError(told, pinned);
    }
    throw new Error(`its signing id is ${told}, so it has not yet seen the restore that began ${pinned}`);
  }
}
