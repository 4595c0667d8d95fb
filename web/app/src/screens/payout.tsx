/** Where the money of a posted withdrawal is. */
import type { verifier } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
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
