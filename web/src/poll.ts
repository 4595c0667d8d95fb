import { useEffect, useState } from "preact/hooks";

/** The last answer, and the error if the last try failed. With neither, the first try is under way. */
export interface Polled<T> {
  data?: T;
  error?: Error;
}

const SHORTEST_PAUSE_MS = 1000;

/** Loads again and again while the tab is visible, one try at a time. A failure keeps the last answer. */
export function usePoll<T>(
  load: (call: { signal: AbortSignal }) => Promise<T>,
  inputs: unknown[],
  pauseMs: (data: T | undefined) => number = () => SHORTEST_PAUSE_MS,
): Polled<T> {
  const [state, setState] = useState<Polled<T>>({});
  useEffect(() => {
    const stop = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    let data: T | undefined;
    const poll = async () => {
      let error: Error | undefined;
      try {
        data = document.hidden && data !== undefined ? data : await load({ signal: stop.signal });
      } catch (thrown) {
        error = thrown instanceof Error ? thrown : new Error(String(thrown));
      }
      if (!stop.signal.aborted) {
        setState((last) => ({ data: data ?? last.data, error }));
        const pause = Math.max(pauseMs(data), SHORTEST_PAUSE_MS);
        timer = Number.isFinite(pause) ? setTimeout(() => void poll(), pause) : undefined;
      }
    };
    void poll();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, inputs);
  return state;
}
