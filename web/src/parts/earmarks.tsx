import type { verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../chain.js";
import { number, spaced } from "../format.js";
import { usePoll } from "../poll.js";
import { Badge, Card, Pager, Table } from "./layout.js";
import { Loaded, type Tone } from "./states.js";
import { AccountLink } from "./terms.js";

const LISTED = 50;
const TONES: Partial<Record<string, Tone>> = { open: "info", run_out: "warn", released: "good" };

/** Those that an account is a party to. It draws nothing for an account that has none. */
export function Earmarks({ account }: { account: bigint }) {
  const chain = useChain();
  // Where each page that has been turned to starts.
  const [starts, setStarts] = useState<bigint[]>([]);
  const from = starts.at(-1);
  const polled = usePoll(
    async (call) => ({ from, ...(await chain.reader.earmarks(account, { ...call, from, limit: LISTED })) }),
    [from],
    () => 2 * chain.blockMs,
  );
  const page = polled.data?.from === from ? polled.data : undefined;
  if (from === undefined && !polled.error && !page?.earmarks.length && !page?.next) {
    return null;
  }
  const party = (to?: bigint) => (to === account ? "this account" : to !== undefined && <AccountLink to={to} />);
  const sum = (part: "remaining" | "released" | "returned") => (one: verifier.Earmark) =>
    one[part] > 0n && chain.amount(one.asset, one[part]);
  return (
    <Card title="Earmarks" note="newest first; only what is released has been paid">
      <Loaded from={{ ...polled, data: page }}>
        {({ earmarks }) => (
          <Table
            rows={earmarks}
            empty="None on this page"
            columns={[
              { head: "Reference", kind: "prose", cell: ({ reference }) => reference },
              { head: "Payer", cell: ({ payer }) => party(payer) },
              { head: "Payee", cell: ({ payee }) => party(payee) },
              { head: "Arbiter", cell: ({ arbiter }) => party(arbiter) },
              { head: "Status", cell: ({ status }) => <Badge tone={TONES[status] ?? "plain"}>{spaced(status)}</Badge> },
              { head: "Last block", kind: "number", cell: ({ lastBlock }) => number(lastBlock) },
              { head: "Set aside", kind: "number", cell: sum("remaining") },
              { head: "Released", kind: "number", cell: sum("released") },
              { head: "Returned", kind: "number", cell: sum("returned") },
            ]}
          />
        )}
      </Loaded>
      <Pager
        to={{
          "Newer earmarks": from !== undefined && (() => setStarts(starts.slice(0, -1))),
          "Older earmarks": page && page.next > 0n && (() => setStarts([...starts, page.next])),
        }}
      />
    </Card>
  );
}
