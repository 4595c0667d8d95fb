import { whole } from "./encoding.js";
import { InputError, OldRulesError } from "./errors.js";
import type { Operation, Whole } from "./operations.js";
import type { Reader } from "./reader.js";

type Asked = Whole | "never" | undefined;

/** The share of an order's life that may have passed since the ledger's height was learnt. */
const STALEST = 1 / 8;

const hasOrder = (operations: readonly Operation[]) => operations.some(({ kind }) => kind === "place_order");

function needsNewRules(operations: readonly Operation[], asked: Asked): boolean {
  const isNew = (op: Operation) => Boolean(op.kind === "transfer" ? op.reference : op.kind === "add_key" && op.maxFee);
  return (asked ?? "never") !== "never" || operations.some(isNew);
}

/**
 * Chooses a transaction's last block. An order lives for `inbox_blocks` from a height that the ledger has reached,
 * so it is dead by the time that a later `quayside order cancel-all --force` reports. That guards against the
 * sequencers, so the height and the rules come from a verifier.
 */
export class Expiry {
  readonly #orderBlocks: number;
  #standing = { newRules: false, learnt: -Infinity };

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
    this.#standing = { newRules: rulesEdition > 0, learnt: performance.now() };
  }

  /** Whether the standing is too old to sign these operations by. */
  needsNews(operations: readonly Operation[], asked: Asked): boolean {
    if (!this.#standing.newRules && needsNewRules(operations, asked)) {
      return true;
    }
    const lifeMs = this.#orderBlocks * Number(this.reader.chain.blockTimeMs);
    const ages = (asked === undefined && hasOrder(operations)) || (this.repeats && !this.#standing.newRules);
    return ages && performance.now() - this.#standing.learnt > STALEST * lifeMs;
  }

  /** Whether transactions get a salt: the key needs one, and the rules can read it. */
  get salts(): boolean {
    return this.repeats && this.#standing.newRules;
  }

  /** Returns 0 for none. */
  lastBlock(operations: readonly Operation[], asked: Asked): bigint {
    const { newRules } = this.#standing;
    if (!newRules && needsNewRules(operations, asked)) {
      throw new OldRulesError("this chain's rules have no references or expiry until they are upgraded");
    }
    if (asked === undefined && newRules && hasOrder(operations)) {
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
