import type { Client, verifier } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { usePoll } from "../../../src/poll.js";
import { useSession } from "../session.js";
import type { Action } from "../store.js";
import { tradingResult } from "./result.js";

const ENDS = new Map(
  Object.entries({
    filled: "it was filled",
    closed: "its market closed",
    revoked: "the key that placed it was revoked",
    self_trade: "a later order of yours met it",
  }),
);

/** An order's standing and its fills since it came to rest. A program may have used its id again, for a later order. */
async function readSince(client: Client, rested: verifier.OrderEvent, call: { signal: AbortSignal }) {
  const pages: verifier.GetOrderResponse[] = [];
  for (let before: bigint | undefined; ;) {
    const page = await client.order(rested.account, rested.market, rested.orderId, { ...call, before });
    before = page.events[0]?.transaction ?? page.transaction;
    pages.push(page);
    if (before <= rested.transaction) {
      const events = pages.flatMap((one) => one.events);
      const fills = events.filter(({ kind, transaction }) => kind === "filled" && transaction > rested.transaction);
      const { status, reason } = pages[0] ?? page;
      return { status, reason, fills };
    }
    if (!page.more) {
      pages.length = 0;
    }
  }
}

/** What an order or a cancel did, with all that has become of an open order that it left. */
export function TradingResult({ action }: { action: Action }) {
  const chain = useChain();
  const { client } = useSession();
  const rested = action.posted?.operations[0]?.orderEvents.find(({ kind }) => kind === "rested");
  const { data, error } = usePoll(
    async (call) => rested && readSince(client, rested, call),
    [rested?.transaction],
    (found) => (rested && (found?.status ?? "open") === "open" ? chain.blockMs : Infinity),
  );
  const result = tradingResult(chain, action, data?.fills);
  return (
    <>
      {result && <p>{result}</p>}
      {data && data.status !== "open" ? (
        <p>It is no longer open: {ENDS.get(data.reason || data.status) ?? "it was cancelled"}.</p>
      ) : (
        error && <p>More may have traded since, which the app cannot read now.</p>
      )}
    </>
  );
}
