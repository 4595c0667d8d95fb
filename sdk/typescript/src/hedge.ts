import { sleep } from "./deadline.js";

/** A request goes to the next node too, once it has taken this much longer than twice the last. */
export const HEDGE_MS = 300;

/** A call to the next node, and a way to stay with that node. */
export interface Spare<T> {
  answer: Promise<T>;
  stay: () => void;
}

/** The answer that counts, and what became of the other call if there was one. */
export interface Hedged<T> {
  answer: PromiseSettledResult<T>;
  other?: PromiseSettledResult<T> | { status: "open" };
}

async function settled<T>(call: Promise<T>): Promise<PromiseSettledResult<T>> {
  const [result] = await Promise.allSettled([call]);
  return result;
}

/** Returns a node's answer, unless it is late and the next node gives a good one first. */
export async function hedged<T>(
  signal: AbortSignal,
  afterMs: number,
  calls: { own: (signal: AbortSignal) => Promise<T>; spare: (signal: AbortSignal) => Spare<T> | undefined },
  isGood: (answer: T) => boolean,
): Promise<Hedged<T>> {
  const open = new AbortController();
  const abort = () => open.abort(signal.reason);
  signal.addEventListener("abort", abort);
  try {
    const own = settled(calls.own(open.signal));
    const prompt = await Promise.race([own.then(() => true), sleep(afterMs, open.signal).then(() => false)]);
    const spare = prompt || signal.aborted ? undefined : calls.spare(open.signal);
    if (!spare) {
      return { answer: await own };
    }
    const other = settled(spare.answer);
    const good = (result: PromiseSettledResult<T>) => result.status === "fulfilled" && isGood(result.value);
    const ownWins = await Promise.race([own.then(good), other.then(async (got) => !good(got) && good(await own))]);
    if (ownWins) {
      return { answer: await own, other: { status: "open" } };
    }
    if (good(await other)) {
      spare.stay();
      return { answer: await other, other: { status: "open" } };
    }
    return { answer: await own, other: await other };
  } finally {
    signal.removeEventListener("abort", abort);
    open.abort();
  }
}
