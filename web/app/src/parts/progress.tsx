/** How far a transaction has come, in words that promise no more than is known. */
import { useChain } from "../../../src/chain.js";
import { sentence } from "../../../src/format.js";
import { Badge } from "../../../src/parts/layout.js";
import { Notice, type Tone } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { failureOf } from "../act.js";
import { useSession } from "../session.js";
import type { Action, Stage } from "../store.js";
import { inDays, outcomeInWords } from "../words.js";
import { Icon } from "./icon.js";

export interface Verdict {
  label: string;
  tone: Tone;
  /** Set if it has left the usual way. */
  why?: string;
}

const VERDICTS: Record<Stage, Verdict> = {
  sending: { label: "Sending", tone: "warn" },
  accepted: { label: "Accepted", tone: "info" },
  posted: { label: "Posted", tone: "good" },
  final: { label: "Final", tone: "good" },
  dropped: {
    label: "Not sent",
    tone: "bad",
    why: "It did not reach the ledger, and now it never can take effect. It is safe to do it again.",
  },
  undone: {
    label: "Undone",
    tone: "bad",
    why: "The exchange was restored from a backup that does not have it, so it no longer counts. If you still want it, do it again.",
  },
  unknown: {
    label: "Unknown",
    tone: "warn",
    why: "It may have gone through: the exchange’s history no longer reaches back that far. Check your balance before you do it again.",
  },
};

export function useVerdict(action: Action): Verdict {
  const { client } = useSession();
  const failure = failureOf(action);
  if (action.signingId !== client.chain.signingId) {
    return { label: "Checking", tone: "warn", why: "The app is finding out whether this outlived the restore." };
  }
  if (
    failure === "cut_short" ||
    failure === "more" ||
    (failure && action.posted?.operations.some(({ outcome }) => outcome === "ok"))
  ) {
    return { label: "Partly done", tone: "warn", why: outcomeInWords(failure) };
  }
  return failure ? { label: "Not done", tone: "bad", why: outcomeInWords(failure) } : VERDICTS[action.stage];
}

export function StageBadge({ action }: { action: Action }) {
  const { label, tone } = useVerdict(action);
  return <Badge tone={tone}>{label}</Badge>;
}

export function Step({ done, name, children }: { done: boolean; name: string; children: string }) {
  return (
    <li class={done ? "done" : undefined} aria-label={`${name}: ${done ? "yes" : "not yet"}`}>
      <i>{done && <Icon name="check" />}</i>
      <b>{done ? name : `Not yet ${name.toLowerCase()}`}</b>
      <span>{children}</span>
    </li>
  );
}

/** The three states. `transaction` is its number, once it is posted. */
export function Steps({ stage, transaction }: { stage: Stage; transaction?: bigint }) {
  const chain = useChain();
  const reached = ["accepted", "posted", "final"].indexOf(stage);
  const { data: blocks } = usePoll(
    async (call) =>
      stage === "posted" && transaction !== undefined
        ? (await chain.reader.transaction(transaction, { ...call, signingId: chain.reader.signingId })).blocksToFinal
        : 0n,
    [stage, transaction],
    () => chain.blockMs,
  );
  return (
    <ol class="steps" aria-label="Progress">
      <Step done={reached >= 0} name="Accepted">
        {reached >= 0
          ? "The exchange has received it and promised to record it."
          : "The exchange has not confirmed that it has it."}
      </Step>
      <Step done={reached >= 1} name="Posted">
        {reached >= 1
          ? "It is recorded on the public ledger, and balances show it."
          : "Until it is on the public ledger, it can still fail."}
      </Step>
      <Step done={reached >= 2} name="Final">
        {reached >= 2
          ? "The exchange’s sums have stood through the time for checking them."
          : `First, anyone may check the exchange’s sums and have a wrong one thrown out.${blocks ? ` That takes at least another ${inDays(chain.wait(blocks))}.` : ""}`}
      </Step>
    </ol>
  );
}

export function Progress({ action }: { action: Action }) {
  const chain = useChain();
  const { status } = useSession();
  const { label, tone, why } = useVerdict(action);
  if (why) {
    return (
      <Notice tone={tone} title={`${label}.`}>
        {why}
      </Notice>
    );
  }
  // While the ledger stands still, so does this time.
  const left = status.freshness?.stale ? 0n : action.lastBlock - chain.reader.verifiedHeight;
  return (
    <>
      {action.stage === "sending" && (
        <Notice tone="warn" title="Do not send it again.">
          It is saved on this phone, which keeps trying while the app is open. It can go through only once
          {left > 0n && `, and only in the next ${chain.time(left)}`}.
          {action.refusal && ` The exchange says: ${sentence(action.refusal)}`}
        </Notice>
      )}
      <Steps stage={action.stage} transaction={action.posted?.number} />
    </>
  );
}
