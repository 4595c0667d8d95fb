/** The exchange's things, each always shown in the same way. */
import { formatAccount, verifier } from "@tidewell/quayside";
import { number, spaced } from "../format.js";
import { href } from "../route.js";
import { Badge } from "./layout.js";

const { OrderSide, PostedState, Verdict } = verifier;

export const AccountLink = ({ to }: { to: bigint }) => <a href={href("account", to)}>account {formatAccount(to)}</a>;
export const BatchLink = ({ to }: { to: bigint }) => <a href={href("batch", to)}>batch {to}</a>;
export const TransactionLink = ({ to }: { to: bigint }) => <a href={href("tx", to)}>#{number(to)}</a>;

export function StateBadge({ state }: { state: verifier.PostedState }) {
  const tone = state === PostedState.FINAL ? "good" : state === PostedState.CLAIMED ? "info" : "plain";
  return <Badge tone={tone}>{spaced(PostedState[state])}</Badge>;
}

export function VerdictBadge({ verdict }: { verdict: verifier.Verdict }) {
  const tone = verdict === Verdict.VALID ? "good" : verdict === Verdict.INVALID ? "bad" : "warn";
  return <Badge tone={tone}>{spaced(Verdict[verdict])}</Badge>;
}

export function Side({ side }: { side: verifier.OrderSide }) {
  return side === OrderSide.BUY ? <span class="ink good">buy</span> : <span class="ink bad">sell</span>;
}

export function Outcome({ outcome }: { outcome: string }) {
  return <Badge tone={outcome === "ok" ? "good" : "warn"}>{spaced(outcome)}</Badge>;
}
