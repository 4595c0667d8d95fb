/** Statements by the month. Months are in UTC, as on the command line. It draws nothing. */
import type { Reader } from "@tidewell/quayside";
import { Sheet } from "./csv.js";

/** About 140 kB, which a link of 400 kbit/s brings within the 5 s that the client gives one attempt. */
const LINES_PER_PAGE = 1000;
const PAGE_TIMEOUT_MS = 60_000;
const NAME = new Intl.DateTimeFormat("en-GB", { month: "long", year: "numeric", timeZone: "UTC" });

export interface Month {
  /** Such as 2027-03. */
  id: string;
  name: string;
  since: number;
  before: number;
}

/** The months that two times span, newest first. */
export function monthsBetween(firstMs: number, lastMs: number): Month[] {
  const [first = 0, last = 0] = [new Date(firstMs), new Date(lastMs)].map(
    (at) => 12 * (at.getUTCFullYear() - 1970) + at.getUTCMonth(),
  );
  return Array.from({ length: Math.max(last - first, 0) + 1 }, (_, back) => {
    const since = Date.UTC(1970, last - back);
    return {
      id: new Date(since).toISOString().slice(0, 7),
      name: NAME.format(since),
      since,
      before: Date.UTC(1970, last - back + 1),
    };
  });
}

/** Reads a whole month, or fails. The file's name says if the chain has yet to reach the month's end. */
export async function readMonth(
  reader: Pick<Reader, "catalog" | "statement">,
  account: bigint,
  { id, since, before }: Month,
  { signal, progress }: { signal?: AbortSignal; progress?: (lines: number) => void } = {},
) {
  const sheet = new Sheet(account, reader.catalog);
  const parts: Blob[] = []; // which a browser can keep on disk
  let lines = 0;
  for (let place = {}; ;) {
    const page = await reader.statement(account, {
      ...place,
      since,
      before,
      limit: LINES_PER_PAGE,
      signal,
      timeoutMs: PAGE_TIMEOUT_MS,
    });
    parts.push(new Blob([sheet.page(page)]));
    lines += page.lines.length;
    progress?.(lines);
    place = { from: page.next, signingId: page.signingId };
    if (!page.more) {
      const ended = page.timeMs >= before;
      const closing = sheet.close(ended ? { ms: before } : { block: page.position?.height ?? 0n });
      const name = `statement-${account}-${id}${ended ? "" : "-so-far"}.csv`;
      return {
        file: new File([...parts, closing], name, { type: "text/csv" }),
        lines,
        upToMs: ended ? undefined : page.timeMs,
      };
    }
  }
}
