import { type CallOptions, type Life, onDeadline, sleep, toError } from "./deadline.js";
import { isNotFound, NotTakenError, RefusalError, TwinError, UnknownFateError } from "./errors.js";
import {
  type ProvisionalFill,
  type ProvisionalReset,
  type Receipt,
  Refusal_Code,
} from "./gen/quayside/v1/sequencer_pb.js";
import type { Transaction } from "./gen/quayside/v1/verifier_pb.js";
import { checkCall } from "./names.js";
import type { Reader } from "./reader.js";

/**
 * What a transaction did when the sequencers accepted it. It is the operator's word.
 * Posting changes it only after an outage, which resets the provisional feed.
 */
export interface Foresight {
  /** One for each operation, such as "ok". */
  readonly outcomes: string[];
  readonly fills: ProvisionalFill[];
  /** Whether a reset, from any sequencer's feed, means that it may have had other outcomes. */
  withdrawnBy(reset: Pick<ProvisionalReset, "height" | "logId">): boolean;
}

/** A signed transaction on its way. Each wait fails with a `NotTakenError`, a `TwinError` or an `UnknownFateError`. */
export interface Sent {
  /** In hex. */
  readonly id: string;
  /** The signer's index in the key table. */
  readonly key: bigint;
  readonly sequence: bigint;
  /** Waits until it is on disk at a majority of sequencers. */
  accepted(options?: CallOptions): Promise<void>;
  /** Waits as `accepted` does, and returns the outcomes and fills that came with the receipt, if any did. */
  foreseen(options?: CallOptions): Promise<Foresight | undefined>;
  /** Waits until it is in a ledger block. Reads through the client then include it. */
  posted(options?: CallOptions): Promise<void>;
  /** Waits until it is posted, and returns a verifier's record of it, with each operation's outcome. */
  outcome(options?: CallOptions): Promise<Transaction>;
}

/** How a transaction left its signer. `used`: its number is spent, and only a verifier can tell by what. */
export type Fate = "posted" | "used" | NotTakenError | UnknownFateError;

/** The caller's side of a transaction. The signer reports to it with accept and settle. */
export class Tracker implements Sent {
  /** Lets the signer give the transaction up, if it can, just before a wait would end with no answer. */
  lastCall: (() => void) | undefined;
  /** The start of its signature, in hex. */
  tag = "";
  /** Why its signer offered an empty transaction under its number, after it had left. */
  withdrawn: Error | undefined;
  /** Why its last attempt was refused. */
  refusal: RefusalError | undefined;
  #accepted = false;
  #foresight: Foresight | undefined;
  #fate: Fate | undefined;
  #waiters: Set<() => void> | undefined;
  readonly #reader: Reader;
  readonly #life: Life;

  constructor(
    readonly id: string,
    readonly key: bigint,
    readonly sequence: bigint,
    reader: Reader,
    clientLife: Life,
  ) {
    this.#reader = reader;
    this.#life = clientLife;
  }

  get settled(): boolean {
    return this.#fate !== undefined;
  }

  /** What the sequencers say of its number may be about another transaction. */
  get #contested(): boolean {
    return this.withdrawn !== undefined;
  }

  foresee({ outcomes, fills, asOf }: Receipt, log: bigint): void {
    if (outcomes.length > 0 && !this.#accepted && !this.settled && !this.#contested) {
      this.#foresight = { outcomes, fills, withdrawnBy: ({ height, logId }) => height > asOf || logId !== log };
    }
  }

  accept(): void {
    this.#accepted ||= !this.settled && !this.#contested;
    this.#waiters?.forEach((check) => check());
  }

  settle(fate: Fate): void {
    this.#fate ??= fate === "posted" && this.#contested ? "used" : fate;
    this.lastCall = undefined;
    this.#waiters?.forEach((check) => check());
  }

  async accepted(options?: CallOptions): Promise<void> {
    checkCall(options);
    return this.#wait(() => this.#accepted, options);
  }

  async foreseen(options?: CallOptions): Promise<Foresight | undefined> {
    await this.accepted(options);
    return this.#foresight;
  }

  async posted(options?: CallOptions): Promise<void> {
    checkCall(options);
    return this.#wait(() => false, options);
  }

  async outcome(options: CallOptions = {}): Promise<Transaction> {
    checkCall(options);
    return this.#lookUp(await this.#until(() => false, options));
  }

  async #wait(enough: () => boolean, options: CallOptions = {}): Promise<void> {
    const rest = await this.#until(enough, options);
    if (!enough() && this.#fate === "used") {
      await this.#lookUp(rest);
    }
  }

  /** Waits for a fate, or for enough. It returns what is left of the options' time. */
  async #until(enough: () => boolean, { signal, timeoutMs = this.#life.timeoutMs }: CallOptions) {
    const began = performance.now();
    if (!enough() && !this.settled) {
      const waiters = (this.#waiters ??= new Set());
      let leave: (() => void) | undefined;
      await new Promise<void>((resolve, reject) => {
        const check = () => {
          if (enough() || this.settled) {
            resolve();
          }
        };
        waiters.add(check);
        const stop = onDeadline(timeoutMs, signal, (cause) => {
          this.lastCall?.();
          const why = this.refusal ? new Error(`${cause.message}; it was ${this.refusal.message}`, { cause }) : cause;
          reject(new UnknownFateError(this.id, why, this));
        });
        leave = () => {
          stop();
          waiters.delete(check);
        };
      }).finally(() => leave?.());
    }
    const rest = { signal, timeoutMs: Math.max(0, Math.round(timeoutMs - (performance.now() - began))) };
    if (!enough() && this.#fate instanceof Error) {
      const fate = this.#fate;
      const revoked = fate.cause instanceof RefusalError && fate.cause.refusal.code === Refusal_Code.REVOKED_KEY;
      throw revoked && (await this.#revokedFirst(rest)) ? new NotTakenError(toError(fate.cause)) : fate;
    }
    if (this.#reader.restored) {
      throw new UnknownFateError(this.id, this.#reader.restored); // what it was told may no longer hold
    }
    return rest;
  }

  /** Whether a verifier shows the key revoked with this number unused, so that it can have no effect. */
  async #revokedFirst(options: CallOptions): Promise<boolean> {
    const key = (await this.#reader.key(this.key, options).catch(() => undefined))?.key;
    return key !== undefined && key.revoked && key.nextSequence <= this.sequence;
  }

  /** Asks a verifier which transaction used up the sequence number. */
  async #lookUp(options: CallOptions): Promise<Transaction> {
    const place = { key: this.key, sequence: this.sequence };
    const found = await this.#life
      .run(options, async (signal) => {
        for (;;) {
          const answer = await this.#reader.transaction(place, { signal, timeoutMs: Infinity }).catch(unlessNotFound);
          if (answer?.transaction) {
            return answer.transaction;
          }
          await sleep(Math.max(Number(this.#reader.chain.blockTimeMs) / 8, 20), signal);
          signal.throwIfAborted();
        }
      })
      .catch((cause: unknown) => {
        throw new UnknownFateError(this.id, toError(cause), this);
      });
    if (found.id !== this.id) {
      const cause = `its sequence number ${this.sequence} went to transaction ${found.id}`;
      throw new NotTakenError(this.withdrawn ?? new Error(`${cause}; is another program using the key?`));
    }
    if (found.signatureTag === "") {
      const cause = "it ran once, and the verifier did not record whose signature it bore";
      throw new UnknownFateError(this.id, new Error(cause));
    }
    if (found.signatureTag !== this.tag) {
      throw new TwinError(this.id);
    }
    if (found.operations.some(({ reference, outcome }) => reference && outcome === "state_full")) {
      await this.#reader.references(0, [], options).catch(() => undefined); // the next payment is signed for the new fee
    }
    return found;
  }
}

function unlessNotFound(error: unknown): undefined {
  if (!isNotFound(error)) {
    throw error;
  }
}
