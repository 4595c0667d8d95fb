/** The earmarks that still hold money, and that this account is a party to. */
import type { CallOptions, Client, verifier } from "@tidewell/quayside";
import { EARMARKS_EDITION, useChain } from "../../../src/chain.js";
import { usePoll } from "../../../src/poll.js";
import { useSession } from "../session.js";

const PER_PAGE = 1000;
const MOST_PAGES = 5;
/** Each so many add a block to the pause between two readings. */
const PER_PAUSE = 100;

export interface OpenEarmarks {
  /** The largest first, since anybody can add small ones. */
  earmarks: verifier.Earmark[];
  /** Older ones were not read. */
  cut: boolean;
  /** Of the first page, so none is from earlier. */
  height: bigint;
}

export async function readOpen(client: Client, account: bigint, call?: CallOptions): Promise<OpenEarmarks> {
  const found: OpenEarmarks = { earmarks: [], cut: client.chain.rulesEdition >= EARMARKS_EDITION, height: 0n };
  for (let pages = 0, from = 0n; found.cut && pages < MOST_PAGES; pages++) {
    const page = await client.earmarks(account, { ...call, open: true, limit: PER_PAGE, from });
    found.earmarks.push(...page.earmarks);
    [from, found.cut] = [page.next, page.next !== 0n];
    found.height ||= page.position?.height ?? 0n;
  }
  found.earmarks.sort((a, b) => a.asset - b.asset || Number(b.remaining - a.remaining));
  return found;
}

export function useOpenEarmarks() {
  const { client, account, state } = useSession();
  const { blockMs } = useChain();
  return usePoll(
    (call) => readOpen(client, account, call),
    [state.balances.map(({ available, held }) => `${available}+${held}`).join()],
    (open) => (5 + (open?.earmarks.length ?? 0) / PER_PAUSE) * blockMs,
  );
}

export const remainingOf = (earmarks: verifier.Earmark[], asset: number) =>
  earmarks.reduce((sum, one) => sum + (one.asset === asset ? one.remaining : 0n), 0n);
