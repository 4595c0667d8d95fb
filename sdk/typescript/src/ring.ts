import type { DescService } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { onDeadline, sleep, toError } from "./deadline.js";
import { DeadlineError, InputError, isDropped } from "./errors.js";

/** How long one node may take over a call, or be silent on a feed, before the next is asked. */
const ATTEMPT_MS = 5000;
const FIRST_BACKOFF_MS = 20;
const LONGEST_BACKOFF_MS = 500;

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

function urlOf(address: string): string {
  const url = address.includes("://") ? address : `http://${address}`;
  if (!/^https?:/i.test(url) || !URL.canParse(url)) {
    throw new InputError(`${JSON.stringify(address)} is not an address such as host:7400 or https://host:7400`);
  }
  return url;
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
  lackingHistory = 0;
  last = "";
}

/** The nodes of one role. Callers stay with one until it fails them. */
export class Ring<Service extends DescService> {
  readonly #nodes: { address: string; client: Client<Service> }[];
  #turn = Math.floor(Math.random() * 2 ** 30);

  constructor(
    private readonly role: string,
    service: Service,
    addresses: readonly string[],
    fetch: typeof globalThis.fetch | undefined,
  ) {
    this.#nodes = addresses.map((address) => ({
      address,
      client: createClient(service, createConnectTransport({ baseUrl: urlOf(address), useBinaryFormat: true, fetch })),
    }));
  }

  get size(): number {
    return this.#nodes.length;
  }

  /** Rises each time that callers move to the next node. */
  get turn(): number {
    return this.#turn;
  }

  /** Calls nodes in turn until one gives an answer, or an error that another would give too. */
  async call<T>(signal: AbortSignal, ask: (node: Client<Service>, attempt: Attempt) => Promise<T>): Promise<T> {
    for (const failures = new Failures(); ;) {
      const turn = this.#turn;
      const { client } = this.#node(turn);
      const attempt = new AbortController();
      const stop = onDeadline(ATTEMPT_MS, signal, (cause) => attempt.abort(cause));
      try {
        return await ask(client, { signal: attempt.signal });
      } catch (error) {
        await this.#moveOn(turn, error, failures, signal);
      } finally {
        stop();
      }
    }
  }

  /**
   * Yields a stream's messages, opening it on the next node whenever it ends or falls silent.
   * It also moves on after a message for which `unwell` is true.
   */
  async *follow<T>(
    signal: AbortSignal,
    open: (node: Client<Service>, attempt: Attempt) => AsyncIterable<T>,
    unwell: (message: T) => boolean = () => false,
  ): AsyncGenerator<T, never> {
    for (let failures = new Failures(); ;) {
      const turn = this.#turn;
      const { client } = this.#node(turn);
      const attempt = new AbortController();
      const watchSilence = () => onDeadline(ATTEMPT_MS, signal, (cause) => attempt.abort(cause));
      let stop = watchSilence();
      let failure: unknown = new Error("the feed ended");
      try {
        for await (const message of open(client, { signal: attempt.signal })) {
          stop(); // a slow reader is not a silent node
          yield message;
          signal.throwIfAborted();
          if (this.size > 1 && unwell(message)) {
            break;
          }
          failures = new Failures();
          stop = watchSilence();
        }
      } catch (error) {
        failure = error;
      } finally {
        stop();
        attempt.abort();
      }
      await this.#moveOn(turn, failure, failures, signal);
    }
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
    if (isDropped(error)) {
      failures.lackingHistory++; // another node may keep more
    }
    if (isFinal(error) || failures.lackingHistory >= this.size) {
      throw error;
    }
    if (!signal.aborted) {
      failures.last = `; the last was ${this.#node(turn).address}: ${describe(error)}`;
      this.#turn = Math.max(this.#turn, turn + 1);
      const wait = Math.min(FIRST_BACKOFF_MS * 2 ** failures.count++, LONGEST_BACKOFF_MS);
      await sleep((wait * (1 + Math.random())) / 2, signal);
    }
    if (signal.aborted) {
      const cause = toError(signal.reason);
      throw cause instanceof DeadlineError
        ? new DeadlineError(`no ${this.role} answered (${cause.message})${failures.last}`, { cause: error })
        : cause;
    }
  }
}
