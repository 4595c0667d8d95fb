import { onlyReduces } from "./cancels.js";
import { whole } from "./encoding.js";
import { InputError, OldRulesError } from "./errors.js";
import type { Operation, Whole } from "./operations.js";
import type { Reader } from "./reader.js";

type Asked = Whole | "never" | undefined;

/** The share of an order's life that may have passed since the ledger's height was learnt. */
const STALEST = 1 / 8;

const hasOrder = (operations: readonly Operation[]) =>
  operations.some(({ kind }) => kind === "place_order" || kind === "replace");

/** What each edition of the rules adds to a transaction. */
const NEWS = ["", "references, expiry and spare keys", "replacements, grants and aliases"];

function editionOf(op: Operation): number {
  if (
    ["replace", "grant", "sweep"].includes(op.kind) ||
    (op.kind === "add_key" && op.noLimit) ||
    (op.kind === "transfer" && op.aliases)
  ) {
    return 2;
  }
  return (op.kind === "transfer" ? op.reference : op.kind === "add_key" && op.maxFee) ? 1 : 0;
}

/** Returns the first edition of the rules that can read a transaction. */
function editionFor(operations: readonly Operation[], asked: Asked): number {
  return Math.max((asked ?? "never") === "never" ? 0 : 1, ...operations.map(editionOf));
}

/**
 * Chooses a transaction's last block. An order lives for `inbox_blocks` from a height that the ledger has reached,
 * so it is dead by the time that a later `quayside order cancel-all --force` reports. That guards against the
 * sequencers, so the height and the rules come from a verifier.
 */
export class Expiry {
  readonly #orderBlocks: number;
  #standing = { edition: 0, learnt: -Infinity };

  /** @param repeats Whether the key gives one message the same signature every time. */
  constructor(
    private readonly reader: Reader,
    private readonly repeats: boolean,
  ) {
    const genesis = JSON.parse(reader.chain.genesisJson || "{}") as { limits?: { inbox_blocks: number } };
    this.#orderBlocks = genesis.limits?.inbox_blocks ?? 0;
  }

  async refresh(signal: AbortSignal): Promise<void> {
    const { rulesEdition } = await this.reader.references(0, [], { signal, timeoutMs: Infinity });
    this.#standing = { edition: rulesEdition, learnt: performance.now() };
  }

  /** Whether the standing is too old to sign these operations by. */
  needsNews(operations: readonly Operation[], asked: Asked): boolean {
    if (this.#edition(operations) < editionFor(operations, asked)) {
      return true;
    }
    if (onlyReduces(operations)) {
      return false; // a twin of it does no harm, so it needs no salt
    }
    const lifeMs = this.#orderBlocks * Number(this.reader.chain.blockTimeMs);
    const ages = (asked === undefined && hasOrder(operations)) || (this.repeats && this.#standing.edition === 0);
    return ages && performance.now() - this.#standing.learnt > STALEST * lifeMs;
  }

  /** Whether transactions get a salt: the key needs one, and the rules can read it. */
  get salts(): boolean {
    return this.repeats && this.#standing.edition > 0;
  }

  /** For a cancel, what was known on connecting is enough. */
  #edition(operations: readonly Operation[]): number {
    return Math.max(this.#standing.edition, onlyReduces(operations) ? this.reader.chain.rulesEdition : 0);
  }

  /** Returns 0 for none. */
  lastBlock(operations: readonly Operation[], asked: Asked): bigint {
    const [edition, needed] = [this.#edition(operations), editionFor(operations, asked)];
    if (edition < needed) {
      throw new OldRulesError(
        `${NEWS[needed]} need edition ${needed} of the rules, and this chain has edition ${edition}`,
      );
    }
    if (asked === undefined && edition > 0 && hasOrder(operations)) {
      return this.reader.verifiedHeight + BigInt(this.#orderBlocks);
    }
    if (asked === undefined || asked === "never") {
      return 0n;
    }
    if (whole("lastBlock", asked) === 0n) {
      throw new InputError('lastBlock must be a block, from 1, or "never"');
    }
    return BigInt(asked);
  }
}
