/** The signing id: what signatures cover. It is the chain's id until a restore of the ledger loses blocks. */
import { RestoredError } from "./errors.js";

/** In hex digits, a later id starts with this much of the chain's, and then has the restore's number. */
const CHAIN_PART = 8;
const NUMBER_PART = 12;

const numberOf = (id: string, chainId: string) =>
  id === chainId ? "" : id.slice(CHAIN_PART, CHAIN_PART + NUMBER_PART);

/**
 * Keeps the callers of one role's nodes to one signing id, and so to one history. Until they have relied on an answer
 * it moves to any later id, since the first node may have missed a restore.
 */
export class SigningPin {
  /** A restore that it has met, or that a pin which it seeds has. */
  restored: RestoredError | undefined;
  #id: string | undefined;
  #kept = false;

  /** A seed gives this pin the id that it keeps, and is never moved by this one. */
  constructor(private readonly seed?: SigningPin) {}

  /** The newest id that an answer has named. */
  get seen(): string | undefined {
    return this.#id;
  }

  /** Says that a caller now relies on an answer. */
  keep(): void {
    this.#kept = this.#id !== undefined;
  }

  /** Returns and keeps the id that a node has told, unless the pin bars it. One of an earlier release tells none. */
  take(told: string, chainId: string): string {
    this.meet(told || chainId, chainId, true);
    this.keep();
    return told || chainId;
  }

  /** Throws if an answer under an id must not be used. If it may, the pin can move to that id. */
  meet(told: string, chainId: string, move: boolean): void {
    if (!/^[0-9a-f]{40}$/.test(told) || told.slice(0, CHAIN_PART) !== chainId.slice(0, CHAIN_PART)) {
      throw new Error(`${told.slice(0, 48)} is no signing id of chain ${chainId}`);
    }
    if (!this.#kept && this.seed && this.seed.#kept) {
      [this.#id, this.#kept] = [this.seed.#id, true];
    }
    if (this.#id !== undefined && told !== this.#id) {
      if (numberOf(told, chainId) <= numberOf(this.#id, chainId)) {
        throw new Error(`its signing id is ${told}, so it has not yet seen the restore that began ${this.#id}`);
      }
      if (this.#kept) {
        this.restored = new RestoredError(told, this.#id);
        if (this.seed) {
          this.seed.restored = this.restored;
        }
        throw this.restored;
      }
    }
    if (move) {
      this.#id = told;
    }
  }
}
