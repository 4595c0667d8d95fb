/** Where the money of a posted withdrawal is. */
import type { verifier } from "@tidewell/quayside";
import { type Chain, useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { Form } from "../parts/form.js";
import { useSession } from "../session.js";
import { type Action, advance, type Fast } from "../store.js";
import { quoteFee } from "./withdraw.js";

const QUOTE_MS = 10_000;

interface Props {
  action: Action;
  payout: verifier.Payout;
}

function Unsold({ action, payout, fast }: Props & { fast: Fast }) {
  const chain = useChain();
  const session = useSession();
  const { data: maxFee, error } = usePoll(
    () => quoteFee(session, { asset: 0, units: payout.amount }),
    [],
    () => QUOTE_MS,
  );
  return (
    <>
      <Notice tone="warn" title="It was not paid early.">
        The withdrawal stands, so do not make it again. Open the app once it is final, and it goes on to your address.
      </Notice>
      {maxFee !== undefined && !error && action.stage !== "final" && (
        <Form
          label={`Try again, for ${chain.amount(0, maxFee + chain.params.ledgerFee)}`}
          kind="secondary"
          onSubmit={() => advance(action, { fast: { ...fast, maxFee, offering: true } })}
        />
      )}
    </>
  );
}

/** What a fast withdrawal has cost, or at most will, between the account and the address. */
export function feeForSpeed(chain: Chain, { fast }: Action, { asset, amount }: verifier.Payout): string | undefined {
  if (fast?.send) {
    return chain.amount(asset, amount - fast.send.amount);
  }
  return fast?.offering ? `up to ${chain.amount(asset, fast.maxFee + chain.params.ledgerFee)}` : undefined;
}

/** What the statement shows, since a fee can change or be waived after the review. */
export function WithdrawalFee({ action: { posted, signingId } }: { action: Action }) {
  const chain = useChain();
  const { client, account } = useSession();
  const { data, error } = usePoll(
    (call) => client.statement(account, { ...call, from: posted?.number, signingId, limit: 1 }),
    [posted?.number],
    (page) => (page ? Infinity : 5 * chain.blockMs),
  );
  const fee = data?.lines.find(({ transaction, reason }) => transaction === posted?.number && reason === "fee");
  return <>{fee ? chain.amount(fee.asset, fee.debit) : data ? "None" : error && "Not known"}</>;
}

export function Payout({ action, payout }: Props) {
  const chain = useChain();
  const { device } = useSession();
  const { fast, paid } = action;
  if (fast?.delivered && !fast.send) {
    return (
      <Notice tone="good" title="Arrived.">
        Another phone has sent it on, to the address which you gave there.
      </Notice>
    );
  }
  if (fast ? fast.delivered : paid) {
    return (
      <Notice tone="good" title="Arrived.">
        {chain.amount(payout.asset, fast?.send?.amount ?? payout.amount)} has been paid to your ledger address.
        {fast &&
          action.publicKey !== device.phone.publicKey &&
          " If another phone sent it on, that is the address which you gave there."}
      </Notice>
    );
  }
  if (!fast) {
    return (
      <Notice tone="info" title="Not arrived yet.">
        It has left your balance, and the ledger pays it once it is final. You can close the app.
      </Notice>
    );
  }
  const advanced = fast.price !== undefined || paid;
  return advanced || fast.offering ? (
    <Notice tone="info" title="Keep the app open.">
      {advanced
        ? "The money is on the ledger, and is being sent on to your address."
        : "A provider is being asked to pay it early."}
    </Notice>
  ) : (
    <Unsold action={action} payout={payout} fast={fast} />
  );
}
