import { givesRights, isUrgent } from "./cancels.js";
import { whole } from "./encoding.js";
import { InputError, OldRulesError } from "./errors.js";
import type { Operation, Whole } from "./operations.js";
import type { Reader } from "./reader.js";

type Asked = Whole | "never" | undefined;

/** The share of an order's life that may have passed since the ledger's height was learnt. */
const STALEST = 1 / 8;

const isOrder = ({ kind }: Operation) => kind === "place_order" || kind === "replace";

/** How many times `inbox_blocks` a transaction lives by default, or 0 if it never expires. */
const livesOf = (operations: readonly Operation[]) =>
  operations.some(isOrder) ? 1 : operations.some(givesRights) ? 2 : 0;

/** No sequencer takes a transaction under an earlier edition of the rules. */
const OLDEST_EDITION = 1;

const NEWS: Record<number, string> = {
  2: "the newer kinds of order, replacements, grants and aliases",
  3: "highest fees for references, and the newer operations on keys,",
  4: "earmarks, paying keys, approvals and guards",
};

const needsEdition2 = (op: Operation) =>
  ["replace", "grant", "sweep", "cancel_after", "remove_ended", "collect_fees"].includes(op.kind) ||
  (op.kind === "place_order" && (op.timeInForce === "fok" || (op.lastBlock ?? op.slippageBps) !== undefined)) ||
  (op.kind === "open_account" && op.once === true) ||
  (op.kind === "add_key" && op.noLimit === true) ||
  (op.kind === "transfer" && op.aliases);

const needsEdition3 = (op: Operation) =>
  ["revoke_public_key", "keep_key", "revoke_other_keys", "revoke_grants"].includes(op.kind) ||
  (op.kind === "transfer" && (op.maxFee !== undefined || op.checked === true));

const needsEdition4 = ({ kind }: Operation) =>
  ["add_paying_key", "approve", "use_approval", "guard", "unguard"].includes(kind) || kind.endsWith("earmark");

/** Returns the first edition of the rules that can read a transaction. */
const editionFor = (operations: readonly Operation[]) =>
  operations.some(needsEdition4)
    ? 4
    : operations.some(needsEdition3)
      ? 3
      : operations.some(needsEdition2)
        ? 2
        : OLDEST_EDITION;

/**
 * Chooses a transaction's last block. An order lives for `inbox_blocks` from a height that the ledger has reached,
 * so it is dead by the time that a later `quayside order cancel-all --force` reports. A new key or a grant lives
 * twice as long, which a forced revocation outwaits. That guards against the sequencers,
 * so the height and the rules come from a verifier.
 */
export class Expiry {
  readonly #orderBlocks: number;
  #standing = { edition: OLDEST_EDITION, learnt: -Infinity };

  constructor(private readonly reader: Reader) {
    const genesis = JSON.parse(reader.chain.genesisJson || "{}") as { limits?: { inbox_blocks: number } };
    this.#orderBlocks = genesis.limits?.inbox_blocks ?? 0;
  }

  async refresh(signal: AbortSignal): Promise<void> {
    const { rulesEdition } = await this.reader.references(0, [], { signal, timeoutMs: Infinity });
    this.#standing = { edition: Math.max(rulesEdition, OLDEST_EDITION), learnt: performance.now() };
  }

  /** Whether the standing is too old to sign these operations by. */
  needsNews(operations: readonly Operation[], asked: Asked): boolean {
    if (this.#edition(operations) < editionFor(operations)) {
      return true;
    }
    const lifeMs = this.#orderBlocks * Number(this.reader.chain.blockTimeMs);
    return (
      asked === undefined && livesOf(operations) > 0 && performance.now() - this.#standing.learnt > STALEST * lifeMs
    );
  }

  /** For a cancel, what was known on connecting is enough. */
  #edition(operations: readonly Operation[]): number {
    return Math.max(this.#standing.edition, isUrgent(operations) ? this.reader.chain.rulesEdition : 0);
  }

  /** Returns 0 for none. */
  lastBlock(operations: readonly Operation[], asked: Asked): bigint {
    const [edition, needed] = [this.#edition(operations), editionFor(operations)];
    if (edition < needed) {
      throw new OldRulesError(
        `${NEWS[needed]} need edition ${needed} of the rules, and this chain has edition ${edition}`,
      );
    }
    if (asked === undefined && livesOf(operations) > 0) {
      return this.reader.verifiedHeight + BigInt(livesOf(operations) * this.#orderBlocks);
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
