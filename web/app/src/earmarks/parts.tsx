/** Earmarks in a carrier's words. Only what has been released is ever called paid. */
import { formatAccount, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Badge, Card, Facts } from "../../../src/parts/layout.js";
import { Notice, type Tone } from "../../../src/parts/states.js";
import type { Polled } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { useInvoices } from "../parts/invoices.js";
import { useSession } from "../session.js";
import { inDays, plainly } from "../words.js";
import { type OpenEarmarks, remainingOf } from "./open.js";

type Earmark = verifier.Earmark;

const FIRST_LISTED = 5;
const MORE_LISTED = 30;

const STATUSES: Partial<Record<string, [string, Tone]>> = {
  open: ["Set aside", "info"],
  run_out: ["Run out", "warn"],
  released: ["Released", "good"],
  returned: ["Returned", "plain"],
};

export const pageOf = ({ payer, reference }: Pick<Earmark, "payer" | "reference">) => href("earmark", payer, reference);

export function StatusBadge({ of: { status, released } }: { of: Earmark }) {
  const [label, tone] = STATUSES[status] ?? [status, "plain"];
  return <Badge tone={tone}>{status === "returned" && released > 0n ? "Partly returned" : label}</Badge>;
}

/** Who sets it aside for whom, such as "by 12K for you". */
export function partiesOf({ payer, payee }: Earmark, account: bigint): string {
  const name = (party: bigint) => (party === account ? "you" : formatAccount(party));
  return `by ${name(payer)} for ${name(payee)}`;
}

/** What an earmark promises, and to its payee also what it does not. */
export function Terms({ of: earmark, height }: { of: Earmark; height: bigint }) {
  const chain = useChain();
  const { account } = useSession();
  const invoiceIn = useInvoices();
  const { payer, payee, arbiter, asset, amount, remaining, released, returned, lastBlock, status } = earmark;
  const name = (party: bigint) => (party === account ? "You" : formatAccount(party));
  const part = (units: bigint) => units > 0n && chain.amount(asset, units);
  return (
    <>
      <Facts
        of={{
          Payer: name(payer),
          Payee: name(payee),
          Invoice: <bdi>{invoiceIn(earmark)}</bdi>,
          Arbiter: arbiter === undefined ? "None" : name(arbiter),
          "At first": remaining < amount && part(amount),
          Released: part(released),
          Returned: part(returned),
          "Runs out":
            status === "open" && (lastBlock > height ? `in ${inDays(chain.wait(lastBlock - height))}` : "now"),
        }}
      />
      {status === "run_out" && (
        <Notice tone="warn" title="Its time has run out.">
          What remains goes back to the payer at any moment.
        </Notice>
      )}
      {status === "open" && payee === account && (
        <Notice tone="warn" title="This is not yours until it is released.">
          {arbiter === undefined
            ? "There is no arbiter, so only the payer can release it. The payer can also simply wait, and gets it back when it runs out."
            : `The arbiter can release it too, or return it to the payer at any time. So rely on it only if you have agreed on ${formatAccount(arbiter)}. If nobody acts, the payer gets it back when it runs out.`}
        </Notice>
      )}
    </>
  );
}

export function EarmarkList({ from: { data, error } }: { from: Polled<OpenEarmarks> }) {
  const chain = useChain();
  const { account } = useSession();
  const invoiceIn = useInvoices();
  const [count, setCount] = useState(FIRST_LISTED);
  if (data ? data.earmarks.length === 0 && !data.cut : !error) {
    return null;
  }
  const all = data?.earmarks ?? [];
  const earmarks = [...all.filter(({ payer }) => payer === account), ...all.filter(({ payer }) => payer !== account)];
  return (
    <Card title="Set aside" note="not paid yet">
      {error && <p class="quiet">This could not be checked. {plainly(error)}</p>}
      <ul class="rows">
        {earmarks.slice(0, count).map((one) => (
          <li key={pageOf(one)}>
            <a href={pageOf(one)}>
              <span>
                {chain.amount(one.asset, one.remaining)} {partiesOf(one, account)}
                <small>
                  <bdi>{invoiceIn(one)}</bdi>
                </small>
                {one.arbiter === account && <small>You are the arbiter</small>}
              </span>
              <StatusBadge of={one} />
            </a>
          </li>
        ))}
      </ul>
      {earmarks.length > count ? (
        <button type="button" class="button secondary" onClick={() => setCount(count + MORE_LISTED)}>
          Show more
        </button>
      ) : (
        data?.cut && <p class="quiet">Older ones are not listed here. The explorer has them all.</p>
      )}
    </Card>
  );
}

/** Returns what says where the held part of a balance is. */
export function useHeld(open?: OpenEarmarks): (balance: verifier.Balance) => string {
  const chain = useChain();
  const { account, state } = useSession();
  const own = open?.earmarks.filter(({ payer }) => payer === account) ?? [];
  return ({ asset, held }) => {
    const aside = state.openOrders + state.endedOrders > 0n ? remainingOf(own, asset) : held;
    if (aside > held || (aside < held && open?.cut !== false)) {
      return `and ${chain.amount(asset, held)} set aside or in orders`;
    }
    const parts = [[held - aside, "in open orders"] as const, [aside, "set aside"] as const];
    return parts
      .flatMap(([units, where]) => (units > 0n ? `and ${chain.amount(asset, units)} ${where}` : []))
      .join(", ");
  };
}
