import { type CallOptions, type Life, onDeadline, sleep, toError } from "./deadline.js";
import { isNotFound, NotTakenError, TwinError, UnknownFateError } from "./errors.js";
import type { Transaction } from "./gen/quayside/v1/verifier_pb.js";
import type { Reader } from "./reader.js";

/** A signed transaction on its way. Each wait fails with a `NotTakenError`, a `TwinError` or an `UnknownFateError`. */
export interface Sent {
  /** In hex. */
  readonly id: string;
  /** The signer's index in the key table. */
  readonly key: bigint;
  readonly sequence: bigint;
  /** Waits until it is on disk at a majority of sequencers. */
  accepted(options?: CallOptions): Promise<void>;
  /** Waits until it is in a ledger block. Reads through the client then include it. */
  posted(options?: CallOptions): Promise<void>;
  /** Waits until it is posted, and returns a verifier's record of it, with each operation's outcome. */
  outcome(options?: CallOptions): Promise<Transaction>;
}

/**
 * How a transaction left its signer. `used`: its number is spent, maybe by an earlier attempt.
 * `taken`: its number is spent, and there was no such attempt.
 */
export type Fate = "posted" | "used" | "taken" | NotTakenError | TwinError | UnknownFateError;

/** The caller's side of a transaction. The signer reports to it with accept and settle. */
export class Tracker implements Sent {
  /** Lets the signer give the transaction up, if it can, just before a wait would end with no answer. */
  lastCall: (() => void) | undefined;
  /** The start of its signature, in hex, if that is random and so tells it from a twin. */
  tag: string | undefined;
  #accepted = false;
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

  accept(): void {
    this.#accepted ||= !this.settled; // once given up, what is accepted is its stand-in
    this.#waiters?.forEach((check) => check());
  }

  settle(fate: Fate): void {
    this.#fate ??= fate;
    this.lastCall = undefined;
    this.#waiters?.forEach((check) => check());
  }

  accepted(options?: CallOptions): Promise<void> {
    return this.#wait(() => this.#accepted, options);
  }

  posted(options?: CallOptions): Promise<void> {
    return this.#wait(() => false, options);
  }

  async outcome(options: CallOptions = {}): Promise<Transaction> {
    return this.#lookUp(await this.#until(() => false, options));
  }

  async #wait(enough: () => boolean, options: CallOptions = {}): Promise<void> {
    const rest = await this.#until(enough, options);
    if (!enough() && (this.#fate === "used" || this.#fate === "taken")) {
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
          reject(new UnknownFateError(this.id, cause));
        });
        leave = () => {
          stop();
          waiters.delete(check);
        };
      }).finally(() => leave?.());
    }
    if (!enough() && this.#fate instanceof Error) {
      throw this.#fate;
    }
    return { signal, timeoutMs: Math.max(0, Math.round(timeoutMs - (performance.now() - began))) };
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
        throw new UnknownFateError(this.id, toError(cause));
      });
    if (found.id !== this.id) {
      const cause = `its sequence number ${this.sequence} went to transaction ${found.id}`;
      throw new NotTakenError(new Error(`${cause}; is another program using the key?`));
    }
    const tagged = this.tag !== undefined && found.signatureTag !== "";
    if (tagged ? found.signatureTag !== this.tag : this.#fate === "taken") {
      throw new TwinError(this.id);
    }
    if (!tagged && this.tag !== undefined && this.#fate === "used") {
      throw new UnknownFateError(
        this.id,
        new Error("it ran once, and the verifier did not record whose signature it bore"),
      );
    }
    return found;
  }
}

function unlessNotFound(error: unknown): undefined {
  if (!isNotFound(error)) {
    throw error;
  }
}
