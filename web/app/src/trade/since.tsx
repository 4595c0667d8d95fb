import { useChain } from "../../../src/chain.js";
import { usePoll } from "../../../src/poll.js";
import { useSession } from "../session.js";
import type { Action } from "../store.js";

const ENDS = new Map(
  Object.entries({
    filled: "it was filled",
    closed: "its market closed",
    revoked: "the key that placed it was revoked",
    self_trade: "a later order of yours met it",
  }),
);

/** What has become of the open order that an action left. */
export function Since({ action: { posted } }: { action: Action }) {
  const { blockMs } = useChain();
  const { client, account } = useSession();
  const rested = posted?.operations[0]?.orderEvents.find(({ kind }) => kind === "rested");
  const { data } = usePoll(
    async (call) => rested && client.order(account, rested.market, rested.orderId, { ...call, limit: 1 }),
    [rested?.orderId],
    (found) => (rested && (found?.status ?? "open") === "open" ? blockMs : Infinity),
  );
  return data && data.status !== "open" ? (
    <p>It is no longer open: {ENDS.get(data.reason || data.status) ?? "it was cancelled"}.</p>
  ) : null;
}
