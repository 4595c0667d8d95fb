/** A market's book as it changes, and how far it can be believed. */
import type { Levels, Reader } from "@tidewell/quayside";
import { useEffect, useState } from "preact/hooks";
import { usePoll } from "../../../src/poll.js";
import { settings } from "../settings.js";

/** A book that has not been heard of for this long is out of date, whatever the reason. */
const CURRENT_MS = 5000;

/** Whether a time is recent. It draws again when that ends. */
export function useRecent(ms = 0, withinMs = CURRENT_MS): boolean {
  const [expired, setExpired] = useState(0);
  useEffect(() => {
    const timer = setTimeout(() => setExpired(ms), withinMs);
    return () => clearTimeout(timer);
  }, [ms]);
  return expired !== ms && Date.now() - ms < withinMs;
}

/** The book after the last ledger block, from a verifier. */
export function usePostedBook(reader: Reader, market: number) {
  const { data, error } = usePoll(
    async (call) => {
      const book = await reader.book(market, call);
      return { book, heardMs: Date.now() };
    },
    [market],
  );
  const recent = useRecent(data?.heardMs);
  return { book: data?.book, error, stale: data !== undefined && (!recent || data.book.freshness?.stale === true) };
}

/** The book as the operator says that it stands now, from a relay. It is undefined unless that is current. */
export function useProvisionalBook(reader: Reader, market: number): Levels | undefined {
  const [heard, setHeard] = useState<{ book?: Levels; ms: number } | undefined>(undefined);
  useEffect(() => {
    const stop = new AbortController();
    const follow = async () => {
      let book: Levels | undefined;
      for await (const update of reader.live(`provisional/book/${market}/10/100ms`).updates({ signal: stop.signal })) {
        book = ["stalled", "disconnected"].includes(update.type) ? undefined : (update.book ?? book);
        setHeard({ book, ms: Date.now() });
      }
    };
    if (settings.relays?.length) {
      follow().catch(() => setHeard(undefined)); // the posted book takes its place
    }
    return () => stop.abort();
  }, [market]);
  return useRecent(heard?.ms) ? heard?.book : undefined;
}
