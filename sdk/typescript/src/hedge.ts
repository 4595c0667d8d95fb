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

const OPEN = { status: "open" } as const;

async function settled<T>(call: Promise<T>): Promise<PromiseSettledResult<T>> {
  const [result] = await Promise.allSettled([call]);
  return result;
}

/**
 * Returns a node's answer, unless it is late and the next node's is worth more. Worth runs from 0 to 1. It returns as
 * soon as the first's has any, or the next's all. After a lesser answer that could count, the other has `HEDGE_MS`.
 */
export async function hedged<T>(
  signal: AbortSignal,
  afterMs: number,
  calls: { own: (signal: AbortSignal) => Promise<T>; spare: (signal: AbortSignal) => Spare<T> | undefined },
  worthOf: (answer: T) => number,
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
    const worth = (result: Hedged<T>["other"]) => (result?.status === "fulfilled" ? worthOf(result.value) : 0);
    const briefly = (call: typeof own) => Promise.race([call, sleep(HEDGE_MS, open.signal).then(() => OPEN)]);
    const ownFirst = await Promise.race([own.then(() => true), other.then(() => false)]);
    if (ownFirst) {
      const answer = await own;
      const rival = worth(answer) > 0 ? OPEN : await briefly(other);
      if (worth(rival) === 0) {
        return { answer, other: rival };
      }
    } else if (worth(await other) === 0) {
      return { answer: await own, other: await other };
    }
    const answer = await other;
    const rival = !ownFirst && worth(answer) === 1 ? OPEN : await briefly(own);
    if (worth(rival) >= worth(answer)) {
      return { answer: await own, other: answer };
    }
    spare.stay();
    return { answer, other: rival };
  } finally {
    signal.removeEventListener("abort", abort);
    open.abort();
  }
}
