import { DeadlineError } from "./errors.js";

/** How long a call may keep trying. */
export interface CallOptions {
  /** By default, the client's `timeoutMs`. `Infinity` means no limit. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** Timers take 31 bits, and fire at once if given more. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

export function expired(timeoutMs: number): DeadlineError {
  return new DeadlineError(`gave up after ${timeoutMs} ms`);
}

const watchersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Thousands of calls may share one signal. Its own list of listeners is slow at that size, and Node warns past ten. */
function watchersOf(signal: AbortSignal): Set<() => void> {
  const known = watchersBySignal.get(signal);
  if (known) {
    return known;
  }
  const watchers = new Set<() => void>();
  watchersBySignal.set(signal, watchers);
  signal.addEventListener("abort", () => watchers.forEach((aborted) => aborted()));
  return watchers;
}

/** Calls end with the cause if the time runs out or the signal fires first. The result stops the watch. */
export function onDeadline(timeoutMs: number, signal: AbortSignal | undefined, end: (cause: Error) => void) {
  const timer = timeoutMs <= LONGEST_TIMER_MS ? setTimeout(() => end(expired(timeoutMs)), timeoutMs) : undefined;
  const aborted = () => end(toError(signal?.reason));
  if (signal?.aborted) {
    aborted();
  }
  const watchers = signal && watchersOf(signal).add(aborted);
  return () => {
    clearTimeout(timer);
    watchers?.delete(aborted);
  };
}

/** The lifetime of a client or a signer, which ends all the calls that were begun in it. */
export class Life {
  readonly #ends = new Set<(cause: Error) => void>();
  #cause: Error | undefined;

  constructor(readonly timeoutMs: number) {}

  /** Why it ended, if it has. */
  cause(): Error | undefined {
    return this.#cause;
  }

  end(cause: Error): void {
    if (!this.#cause) {
      this.#cause = cause;
      this.#ends.forEach((end) => end(cause));
    }
  }

  /** Calls end when the life does. The result stops the watch. */
  onEnd(end: (cause: Error) => void): () => void {
    if (this.#cause) {
      end(this.#cause);
    }
    this.#ends.add(end);
    return () => this.#ends.delete(end);
  }

  /** Returns a signal for one call. Release it when the call is over, which also fires it. */
  begin(options: CallOptions = {}): { signal: AbortSignal; release: () => void } {
    const call = new AbortController();
    const end = (cause: Error) => call.abort(cause);
    const watches = [this.onEnd(end), onDeadline(options.timeoutMs ?? this.timeoutMs, options.signal, end)];
    const release = () => {
      watches.forEach((stop) => stop());
      call.abort();
    };
    return { signal: call.signal, release };
  }

  async run<T>(options: CallOptions | undefined, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const { signal, release } = this.begin(options);
    try {
      return await work(signal);
    } finally {
      release();
    }
  }
}

/** Waits, but no longer than until the signal fires. */
export async function sleep(ms: number, signal: AbortSignal): Promise<void> {
  let stop: (() => void) | undefined;
  await new Promise((wake) => (stop = onDeadline(ms, signal, wake)));
  stop?.();
}
