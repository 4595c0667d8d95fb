/** One earmark, with what this account may do to it. What is signed names the remainder that was shown, so it acts once. */
import {
  formatAccount,
  type Operation,
  referenceOf,
  releaseEarmark,
  returnEarmark,
  splitEarmark,
  type verifier,
} from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Facts } from "../../../src/parts/layout.js";
import { Loaded, Nothing, Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { accountIn, href } from "../../../src/route.js";
import { isUnderWay } from "../act.js";
import { Confirm } from "../parts/confirm.js";
import { Choice, Field, Form, readAmount, Screen } from "../parts/form.js";
import { useInvoices } from "../parts/invoices.js";
import { useSession } from "../session.js";
import { partiesOf, StatusBadge, Terms } from "./parts.js";

/** What remains of `seen` after the release, if any, is returned or stays. */
interface Plan {
  seen: verifier.Earmark;
  released: bigint;
  returned: bigint;
  operations: Operation[];
}

const SHARES = [
  { value: false, label: "All of it" },
  { value: true, label: "A part" },
];

function Review({ plan: { seen, released, returned, operations }, onBack }: { plan: Plan; onBack: () => void }) {
  const chain = useChain();
  const invoice = useInvoices()(seen);
  const sum = (units: bigint) => chain.amount(seen.asset, units);
  const giveBack = `${sum(returned)} to ${formatAccount(seen.payer)}`;
  const label = released > 0n ? `Release ${sum(released)}` : `Return ${sum(returned)}`;
  const release = `${label} to ${formatAccount(seen.payee)}${returned > 0n ? `, and return ${giveBack}` : ""}`;
  return (
    <Confirm
      title={released > 0n ? release : `Return ${giveBack}`}
      operations={operations}
      invoice={invoice}
      label={label}
      onBack={onBack}
    >
      <Facts
        of={{
          Invoice: <bdi>{invoice}</bdi>,
          "Released before": seen.released > 0n && sum(seen.released),
          "Stays set aside": sum(seen.remaining - released - returned),
        }}
      />
      <p class="quiet">
        {returned > 0n ? "What is returned is not paid to the payee. " : ""}You cannot take this back.
      </p>
    </Confirm>
  );
}

function Release({ seen, onPlan }: { seen: verifier.Earmark; onPlan: (plan: Plan) => void }) {
  const { catalog } = useChain();
  const { account } = useSession();
  const [isPart, setPart] = useState(false);
  const [text, setText] = useState("");
  const [splits, setSplits] = useState(false);
  const { asset, remaining } = seen;
  const { symbol } = catalog.asset(asset);
  const review = () => {
    const part = isPart ? readAmount(catalog, text, symbol) : { asset, units: remaining };
    if (part.units > remaining) {
      throw new Error(`only ${catalog.formatAmount(asset, remaining)} is set aside`);
    }
    const operations = splits ? splitEarmark(seen, part) : [releaseEarmark(seen, part)];
    onPlan({ seen, released: part.units, returned: splits ? remaining - part.units : 0n, operations });
  };
  return (
    <Form label="Review release" onSubmit={review}>
      <Choice label="How much to release" value={isPart} options={SHARES} onInput={setPart} />
      {isPart && <Field label={`Amount in ${symbol}`} value={text} onInput={setText} inputMode="decimal" />}
      {isPart && seen.arbiter === account && (
        <label class="tick">
          <input type="checkbox" checked={splits} onInput={(event) => setSplits(event.currentTarget.checked)} />
          Return the rest to the payer
        </label>
      )}
    </Form>
  );
}

function Choices({ seen, onPlan }: { seen: verifier.Earmark; onPlan: (plan: Plan) => void }) {
  const { account, actions } = useSession();
  const isOwn = (op: Operation) =>
    "payer" in op && BigInt(op.payer) === seen.payer && referenceOf(op.reference) === seen.reference;
  const sending = actions.find((action) => isUnderWay(action) && action.operations.some(isOwn));
  if (sending) {
    return (
      <Notice tone="warn" title="Do not send it again.">
        <a href={href("action", sending.id)}>{sending.title}</a> is on its way.
      </Notice>
    );
  }
  const giveBack = () => onPlan({ seen, released: 0n, returned: seen.remaining, operations: [returnEarmark(seen)] });
  return (
    <>
      {account !== seen.payee && <Release seen={seen} onPlan={onPlan} />}
      {(account !== seen.payer || seen.status === "run_out") && (
        <Form label="Return it to the payer" kind="secondary" onSubmit={giveBack} />
      )}
    </>
  );
}

/** #/earmark/PAYER/REFERENCE */
export function EarmarkPage({ route: [named, reference] }: { route: string[] }) {
  const payer = accountIn(named);
  return payer === undefined || !reference ? (
    <Nothing title="There is no such page">Check the link.</Nothing>
  ) : (
    <Shown payer={payer} reference={reference} />
  );
}

function Shown({ payer, reference }: { payer: bigint; reference: string }) {
  const chain = useChain();
  const { client, account } = useSession();
  const [plan, setPlan] = useState<Plan>();
  const polled = usePoll(
    (call) => client.earmark(payer, reference, call),
    [],
    () => chain.blockMs,
  );
  if (plan) {
    return <Review plan={plan} onBack={() => setPlan(undefined)} />;
  }
  return (
    <Screen title="Money set aside" back={href()}>
      <Loaded from={polled}>
        {({ earmark, position }) =>
          // Anybody can send a link to one that is for somebody else.
          earmark && [earmark.payer, earmark.payee, earmark.arbiter].includes(account) ? (
            <>
              <section class="card centred" aria-label="Summary">
                <h2 class="summary">
                  {chain.amount(earmark.asset, earmark.remaining || earmark.amount)} {partiesOf(earmark, account)}
                </h2>
                <span role="status">
                  <StatusBadge of={earmark} />
                </span>
                <Terms of={earmark} height={position?.height ?? 0n} />
              </section>
              {earmark.remaining > 0n && <Choices seen={earmark} onPlan={setPlan} />}
            </>
          ) : (
            <Nothing title="This is not for your account">It is between other accounts, and pays you nothing.</Nothing>
          )
        }
      </Loaded>
    </Screen>
  );
}
