import type { DescService } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { checkedFetch, type Pin, ProxyError } from "./answers.js";
import { onDeadline, sleep, toError } from "./deadline.js";
import { DeadlineError, InputError, isDropped, OtherChainError, RefusalError, RestoredError } from "./errors.js";
import { Refusal_Code } from "./gen/quayside/v1/sequencer_pb.js";
import type { Spare } from "./hedge.js";
import { backoffMs, urlOf } from "./nodes.js";
import { SigningPin } from "./signing.js";
import { TooOldError } from "./spans.js";

/** How long one node may be silent, in a call or on a feed, before the next is asked. */
export const ATTEMPT_MS = 5000;
/** Callers that give up on a node leave it, once they have waited this long in all since its last answer. */
const UNANSWERED_MS = 250;
/** How long a feed stays with a stale node that still has news for it. */
const STALE_FEED_MS = 3000;
/** Keeps one node from silencing a client for good. */
const LONGEST_ADVICE_MS = 10_000;
/** A client is back within 7 s of an overload's end, since sequencers then advise up to 6. */
const MOST_JITTER_MS = 1000;

/** What a feed's message shows of its node: it is current, or stale with news, or stale with none. */
export type Health = "current" | "moving" | "stuck";

/** What one call to one node is given. */
export interface Attempt {
  signal: AbortSignal;
}

/** Whether every other node would give this error too. Such a request had no effect. */
export function isFinal(error: unknown): boolean {
  return (
    error instanceof ConnectError && [Code.InvalidArgument, Code.NotFound, Code.FailedPrecondition].includes(error.code)
  );
}

/** Returns the error with which a call found that its node serves another chain, if it did. */
export function otherChain(error: unknown): OtherChainError | undefined {
  const cause = error instanceof ConnectError ? error.cause : error;
  return cause instanceof OtherChainError ? cause : undefined;
}

/** Returns the error with which a call found that the ledger was restored, if it did. */
export function restored(error: unknown): RestoredError | undefined {
  const cause = error instanceof ConnectError ? error.cause : error;
  return cause instanceof RestoredError ? cause : undefined;
}

/** Returns the answer that a proxy gave in place of a call's node, if one did. */
export function fromProxy(error: unknown): ProxyError | undefined {
  return error instanceof ConnectError && error.cause instanceof ProxyError ? error.cause : undefined;
}

/** Reads seconds, or a date by the clock of whoever wrote it. It returns 0 or NaN if there is neither. */
function retryAfterMs(headers: Headers | undefined): number {
  const told = headers?.get("Retry-After") ?? "";
  return /^\d*$/.test(told)
    ? 1000 * Number(told)
    : Date.parse(told) - (Date.parse(headers?.get("Date") ?? "") || Date.now());
}

/** Returns the wait that a node asked for and a little more, so that clients do not return together. */
export function advisedWaitMs(error: unknown): number {
  const headers = fromProxy(error)?.headers ?? (error instanceof ConnectError ? error.metadata : undefined);
  const advice = error instanceof RefusalError ? error.refusal.retryAfterMs : retryAfterMs(headers);
  return advice > 0 ? Math.min(advice, LONGEST_ADVICE_MS) + Math.min(advice, MOST_JITTER_MS) * Math.random() : 0;
}

/** Whether every sequencer would refuse alike, so that moving to another only costs it a connection. */
function isCrowded(error: unknown): boolean {
  return error instanceof RefusalError && error.refusal.code === Refusal_Code.PAUSED;
}

/** A failed fetch names the real trouble, such as a refused connection or a certificate, only in its causes. */
function describe(error: unknown): string {
  const { message, cause } = toError(error);
  const deeper = cause instanceof Error ? describe(cause) : "";
  return deeper.length > 0 && !message.includes(deeper) ? deeper : message;
}

/** The failures of one call or feed since it last made progress. */
class Failures {
  count = 0;
  /** The errors of the nodes that cannot know, by their place in the ring. */
  readonly lacking = new Map<number, unknown>();
  last = "";
}

/** Ends one attempt once its node has been silent for too long, or its caller's signal fires. */
class Patience {
  readonly attempt = new AbortController();
  #stop: (() => void) | undefined;

  constructor(private readonly signal: AbortSignal) {
    this.start();
  }

  start(): void {
    this.#stop?.();
    this.#stop = onDeadline(ATTEMPT_MS, this.signal, (cause) => this.attempt.abort(cause));
  }

  /** Gives the node its whole time again, if the time is running. */
  renew(): void {
    if (this.#stop) {
      this.start();
    }
  }

  stop(): void {
    this.#stop?.();
    this.#stop = undefined;
  }
}

/** How a client reaches the nodes of its chain. */
export interface Link {
  pin: Pin;
  signing: SigningPin;
  fetch?: typeof globalThis.fetch;
}

/** The nodes of one role. Callers stay with one until it fails them. */
export class Ring<Service extends DescService> {
  readonly #nodes: { address: string; baseUrl: string }[];
  #turn: number;
  #witnessTurn: number;
  #unansweredMs = 0;

  constructor(
    private readonly role: string,
    private readonly service: Service,
    addresses: readonly string[],
    private readonly link: Link,
    firstTurn = Math.floor(Math.random() * 2 ** 30),
  ) {
    this.#turn = this.#witnessTurn = firstTurn;
    this.#nodes = addresses.map((address) => ({ address, baseUrl: urlOf(address) }));
  }

  get size(): number {
    return this.#nodes.length;
  }

  /** Rises each time that callers move to the next node. */
  get turn(): number {
    return this.#turn;
  }

  /** Calls nodes in turn until one gives an answer, or an error that another would give too. */
  async call<T>(
    signal: AbortSignal,
    ask: (node: Client<Service>, attempt: Attempt, turn: number) => Promise<T>,
  ): Promise<T> {
    const failures = new Failures();
    // Other calls move the shared turn too. Following it could bring this one back to a node before it has tried all.
    for (let turn = this.#turn; ;) {
      const node = this.#node(turn);
      const patience = new Patience(signal);
      const began = performance.now();
      try {
        const answer = await ask(this.#dial(node, patience), { signal: patience.attempt.signal }, turn);
        this.#unansweredMs = 0;
        return answer;
      } catch (error) {
        if (signal.aborted) {
          this.#gaveUp(turn, performance.now() - began);
        }
        await this.#moveOn(turn, error, failures, signal);
        turn = isCrowded(error) ? this.#turn : turn + 1;
      } finally {
        patience.stop();
      }
    }
  }

  /** Calls the node after that of a turn, if there is another. */
  callNext<T>(turn: number, ask: (node: Client<Service>) => Promise<T>): Spare<T> | undefined {
    if (this.size < 2) {
      return undefined;
    }
    return { answer: ask(this.#dial(this.#node(turn + 1))), stay: () => this.leave(turn) };
  }

  /** Has later calls go to the node after that of a turn. */
  leave(turn: number): void {
    this.#turn = Math.max(this.#turn, turn + 1);
  }

  #gaveUp(turn: number, afterMs: number): void {
    this.#unansweredMs += turn < this.#turn ? 0 : afterMs;
    if (this.#unansweredMs >= UNANSWERED_MS) {
      this.#unansweredMs = 0;
      this.leave(turn);
    }
  }

  /**
   * Yields a stream's messages, opening it on the next node whenever it ends or falls silent.
   * It also moves on from a stale node.
   */
  async *follow<T>(
    signal: AbortSignal,
    open: (node: Client<Service>, attempt: Attempt) => AsyncIterable<T>,
    healthOf: (message: T) => Health = () => "current",
  ): AsyncGenerator<T, never> {
    for (let failures = new Failures(); ;) {
      const turn = this.#turn;
      const node = this.#node(turn);
      const patience = new Patience(signal);
      let failure: unknown = new Error("the feed ended");
      let current = performance.now();
      let begun = false;
      try {
        for await (const message of open(this.#dial(node, patience), { signal: patience.attempt.signal })) {
          patience.stop(); // a slow reader is not a silent node
          if (!begun) {
            [begun, this.#unansweredMs] = [true, 0];
          }
          this.link.signing.keep();
          const health = healthOf(message);
          yield message;
          signal.throwIfAborted();
          failures = health === "stuck" ? failures : new Failures();
          current = health === "current" ? performance.now() : current;
          if (this.size > 1 && (health === "stuck" || performance.now() - current > STALE_FEED_MS)) {
            break;
          }
          patience.start();
        }
      } catch (error) {
        failure = error;
        if (signal.aborted && !begun) {
          this.#gaveUp(turn, performance.now() - current);
        }
      } finally {
        patience.stop();
        patience.attempt.abort();
      }
      await this.#moveOn(turn, failure, failures, signal);
    }
  }

  /** Two nodes, and another pair at each call. They are held to no signing id, so their word can stop nothing. */
  witnesses(): Client<Service>[] {
    const turn = this.#witnessTurn++;
    return [turn, turn + 1].map((at) => this.#dial(this.#node(at), undefined, new SigningPin()));
  }

  #dial({ baseUrl }: { baseUrl: string }, patience?: Patience, signing = this.link.signing): Client<Service> {
    const fetch = checkedFetch(this.service, this.link.pin, signing, this.link.fetch, () => patience?.renew());
    return createClient(this.service, createConnectTransport({ baseUrl, useBinaryFormat: true, fetch }));
  }

  #node(turn: number) {
    const node = this.#nodes[turn % this.size];
    if (!node) {
      throw new InputError(`the network lists no ${this.role}`);
    }
    return node;
  }

  /** Backs off, with jitter so that clients do not return together. It throws if trying again cannot help. */
  async #moveOn(turn: number, error: unknown, failures: Failures, signal: AbortSignal): Promise<void> {
    if (isFinal(error) || restored(error)) {
      throw toError(restored(error) ?? error);
    }
    failures.lacking.delete(turn % this.size);
    if (isDropped(error) || otherChain(error) || error instanceof TooOldError) {
      failures.lacking.set(turn % this.size, error);
    }
    if (failures.lacking.size === this.size) {
      throw toError([...failures.lacking.values()].find(isDropped) ?? otherChain(error) ?? error);
    }
    if (!signal.aborted) {
      failures.last = `; the last was ${this.#node(turn).address}: ${describe(error)}`;
      this.#turn = Math.max(this.#turn, isCrowded(error) ? turn : turn + 1);
      await sleep(Math.max(backoffMs(failures.count++), advisedWaitMs(error)), signal);
    }
    if (signal.aborted) {
      const cause = toError(signal.reason);
      throw cause instanceof DeadlineError
        ? new DeadlineError(`no ${this.role} answered (${cause.message})${failures.last}`, { cause: error })
        : cause;
    }
  }
}
