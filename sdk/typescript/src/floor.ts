import type { Position } from "./gen/quayside/v1/verifier_pb.js";

export type AtLeast = Pick<Position, "height" | "transactions" | "verifiedHeight">;

/** How far reads go on between two confirmations. */
const CONFIRM_BLOCKS = 5n;

export const max = (a: bigint, b: bigint) => (a > b ? a : b);
export const min = (a: bigint, b: bigint) => (a < b ? a : b);

function raise(at: AtLeast, height: bigint, transactions = 0n): void {
  at.height = max(at.height, height);
  at.transactions = max(at.transactions, transactions);
}

/** The position that reads must include, and how much of it rests on more than one node's word. */
export class Floor {
  /** It owes nothing to sequencers or relays. */
  verifiedHeight = 0n;
  heardHeight = 0n;
  gameHeight = 0n;
  readonly #seen: AtLeast = { height: 0n, transactions: 0n };
  /** The caller, or two verifiers, have named it. */
  readonly #sure: AtLeast = { height: 0n, transactions: 0n };
  #askedAt = 0n;
  #asking = false;

  /** `askTwo` returns a height that two verifiers have reached. It is absent if there is only one. */
  constructor(private readonly askTwo?: () => Promise<bigint>) {}

  /** Takes the caller's word. */
  saw(height: bigint, transactions: bigint): void {
    raise(this.#sure, height, transactions);
    raise(this.#seen, height, transactions);
  }

  /** Takes one verifier's word. */
  named(height = 0n, transactions = 0n): void {
    this.#confirm(min(height, this.#seen.height));
    raise(this.#seen, height, transactions);
  }

  position(least = 0n): AtLeast {
    const height = max(this.#seen.height, least);
    return this.heardHeight > height
      ? { ...this.#seen, height: this.heardHeight, verifiedHeight: height }
      : { ...this.#seen, height };
  }

  /** Leaves what is not sure to the ledger. The next block has all that a feed has told. */
  asHearsay(floor: AtLeast): AtLeast {
    const partial = floor.transactions > this.#sure.transactions;
    if (floor.height <= this.#sure.height && !partial) {
      return floor;
    }
    const height = min(floor.height + BigInt(partial), 2n ** 64n - 1n);
    return { height, transactions: this.#sure.transactions, verifiedHeight: this.#sure.height };
  }

  /** Drops what an answer to hearsay has disproved. */
  forget(floor: AtLeast, { height = 0n, transactions = 0n }: Partial<AtLeast> = {}): void {
    if (height < this.#seen.height && this.#seen.height <= floor.height) {
      this.#seen.height = this.verifiedHeight = this.#sure.height;
    }
    if (height < this.gameHeight && this.gameHeight <= floor.height) {
      this.gameHeight = 0n;
    }
    if (transactions < this.#seen.transactions && this.#seen.transactions <= floor.transactions) {
      this.#seen.transactions = this.#sure.transactions;
    }
  }

  /** Makes a height sure once two verifiers have reached it. A ledger that is short of that has lost blocks. */
  #confirm(height: bigint): void {
    this.#askedAt ||= height;
    if (!this.askTwo) {
      raise(this.#sure, height);
    } else if (max(height - this.#askedAt, this.#askedAt - height) >= CONFIRM_BLOCKS && !this.#asking) {
      [this.#askedAt, this.#asking] = [height, true];
      void this.askTwo()
        .catch(() => 0n)
        .then((reached) => {
          raise(this.#sure, min(height, reached));
          this.#asking = false;
        });
    }
  }
}
