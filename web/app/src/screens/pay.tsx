import {
  aliasesOf,
  type Amount,
  formatAccount,
  invoiceOf,
  type Operation,
  transfer,
  transferUnlessSimilar,
  type verifier,
} from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { beingPaid } from "../act.js";
import { type Delivery, DeliveryFacts, useDelivery } from "../earmarks/delivery.js";
import { readOpen } from "../earmarks/open.js";
import { pageOf } from "../earmarks/parts.js";
import { countedFor, readInvoice, referencesOf } from "../invoice.js";
import { Confirm } from "../parts/confirm.js";
import { crowdFeeFor, PaymentFacts, type PaymentFees } from "../parts/fee.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { useInvoices } from "../parts/invoices.js";
import { type Session, useSession } from "../session.js";
import { readAccount, readTypedAccount } from "../standing.js";

const SHOWN_EARMARKS = 3;

interface Payment {
  payee: bigint;
  amount: Amount & { units: bigint };
  invoice: string;
  /** Set if the amount is what a request's link asks for: what this account had paid under its number before that. */
  received?: bigint;
  /** How many payments of the invoice the user has been shown, and said that this one follows. */
  follows?: number;
  /** Set if the money is only to be set aside. */
  delivery?: Delivery;
}

/** The invoice is paid or funded, at least in part. */
class PaidError extends Error {
  constructor(
    readonly payments: number,
    message: string,
    readonly funds: verifier.Earmark[] = [],
  ) {
    super(message);
  }
}

interface Plan extends Payment, PaymentFees {
  operation: Operation;
  /** A payment or an earmark to another account under this invoice number. */
  namesake?: verifier.UsedReference;
  /** Open earmarks for the payee that may be for the same thing. */
  funds?: verifier.Earmark[];
  /** What has been paid of the invoice, and under another spelling of its number. */
  paid?: string;
  similar?: string;
}

type Use = Pick<verifier.UsedReference, "amount" | "earmark">;

/** An earmark that was returned whole has used its reference, and has paid nothing. */
const stands = ({ amount, earmark }: Use) => amount > 0n || Boolean(earmark?.remaining);
const fundsIn = (uses: Use[]) => uses.flatMap(({ earmark }) => (earmark?.remaining ? [earmark] : []));

async function planInvoice({ client, account, actions }: Session, payment: Payment) {
  const { payee, received, follows, delivery } = payment;
  const invoice = invoiceOf(payment.invoice, payee);
  const { shared, parts, all } = referencesOf(invoice, payee);
  const { used, fee, rulesEdition, nextNumber } = await client.references(account, all);
  const unused = all.filter((_, at) => !used.some(({ index }) => index === at));
  const sending = beingPaid(actions, payee, unused);
  if (sending) {
    throw new Error(`this invoice is being paid already: “${sending.title}” is on its way. Wait for its receipt`);
  }
  const earlier = used.filter(({ to }) => to === payee);
  const paid = earlier.filter(stands);
  const sumOf = (payments: { asset: number; amount: bigint }[]) =>
    payments
      .flatMap(({ asset, amount }) => (amount > 0n ? client.catalog.formatAmount(asset, amount) : []))
      .join(" and ");
  // Release 0.3.0 left the payee's number in its aliases.
  const looks = [invoice, `${invoice} @${payee}`].map((text) => aliasesOf(text)[0]);
  const remembered = (await client.remembered(account, payee)).filter(stands);
  const retyped = remembered.filter(({ aliases }) => looks.includes(aliases[0]));
  for (const part of paid) {
    const at = retyped.findIndex(
      ({ asset, amount, earmark }) =>
        asset === part.asset && amount === part.amount && earmark?.reference === part.earmark?.reference,
    );
    retyped.splice(at, at < 0 ? 0 : 1);
  }
  const amount = { ...payment.amount };
  if (paid.length > 0 && follows !== paid.length) {
    if (fundsIn(paid).length > 0) {
      throw new PaidError(
        paid.length,
        "you have set money aside for this invoice. Release that to pay it",
        fundsIn(paid),
      );
    }
    const unseen = paid.reduce((sum, part) => sum + part.amount, -(received ?? 0n));
    amount.units -= unseen;
    const isRestKnown = received !== undefined && unseen >= 0n && retyped.length === 0;
    if (!isRestKnown || amount.units <= 0n || paid.some(({ asset }) => asset !== amount.asset)) {
      const sum = sumOf([...paid, ...retyped]);
      const what = paid.some(({ earmark }) => earmark?.returned) ? "a part of this invoice" : "this invoice";
      throw new PaidError(paid.length, `you have paid ${what} already: ${sum} to ${formatAccount(payee)}`);
    }
  }
  // Two phones that have seen the same payments choose the same reference, so the chain makes only one of theirs.
  const reference = (earlier.length > 0 ? parts : [invoice, shared]).find((one) => unused.includes(one));
  if (reference === undefined) {
    throw new Error("this invoice number has been used too often. Agree on another with the payee");
  }
  // The chain stops it for an equal payment that is spelt alike, or that a program made, whose spelling is unknown.
  const own = aliasesOf(invoice);
  const equal = remembered.filter((one) => one.asset === amount.asset && (one.earmark ?? one).amount === amount.units);
  const doubtful = equal.some(({ aliases }) => aliases.length === 0 || aliases.some((alias) => own.includes(alias)));
  const after = doubtful && paid.length === 0 ? 0n : nextNumber;
  const operation =
    rulesEdition >= 2 ? transferUnlessSimilar(payee, amount, { reference: invoice, after }) : transfer(payee, amount);
  const namesake = paid.length > 0 ? undefined : used.find((one) => one.to !== payee && stands(one));
  const maxFee = delivery ? 2n * fee : fee;
  return {
    ...payment,
    amount,
    operation: {
      ...operation,
      reference,
      ...(rulesEdition >= 3 && { maxFee, checked: true }),
      ...(delivery && { kind: "earmark", ...delivery }),
    } as Operation,
    fee: maxFee,
    funds: fundsIn([...paid, ...retyped]),
    namesake,
    paid: sumOf(paid),
    similar: sumOf(retyped),
  };
}

async function fundsFor({ client, account, state }: Session, payee: bigint): Promise<verifier.Earmark[]> {
  const { earmarks = [] } = state.balances.some(({ held }) => held > 0n) ? await readOpen(client, account) : {};
  return earmarks.filter((one) => one.payer === account && one.payee === payee);
}

function Funds({ funds }: { funds: verifier.Earmark[] }) {
  const chain = useChain();
  const invoiceIn = useInvoices();
  return funds.slice(0, SHOWN_EARMARKS).map((one) => (
    <Notice tone="warn" title={`You have ${chain.amount(one.asset, one.remaining)} set aside for this account.`}>
      That is for <bdi>{invoiceIn(one)}</bdi>, and a new payment comes on top of it.{" "}
      <a href={pageOf(one)}>Release it instead</a>
    </Notice>
  ));
}

async function planPayment(session: Session, payment: Payment): Promise<Plan> {
  const { client, account, available } = session;
  const { payee, amount, invoice } = payment;
  if (payee === account) {
    throw new Error(`${formatAccount(payee)} is your own account`);
  }
  const [exists, crowdFee] = await Promise.all([readAccount(client, payee), crowdFeeFor(client, amount.asset)]);
  if (!exists) {
    throw new Error(`there is no account ${formatAccount(payee)}`);
  }
  const plan = invoice
    ? await planInvoice(session, payment)
    : { ...payment, operation: transfer(payee, amount), fee: 0n, funds: await fundsFor(session, payee) };
  if (plan.amount.units > available(amount.asset)) {
    throw new Error(`you have only ${client.catalog.formatAmount(amount.asset, available(amount.asset))} available`);
  }
  return { ...plan, crowdFee };
}

/** A request's link fills the form in: #/pay/ACCOUNT/AMOUNT/ASSET/INVOICE/COUNTED. */
export function Pay({ route: [account = "", text, symbol, reference = "", counted = ""] }: { route: string[] }) {
  const chain = useChain();
  const session = useSession();
  const [to, setTo] = useState(account);
  const [invoice, setInvoice] = useState(reference);
  const amount = useAmount(
    session.state.balances.map(({ asset }) => asset),
    { text, symbol },
  );
  const [plan, setPlan] = useState<Plan>();
  const delivery = useDelivery();
  const [refused, setRefused] = useState<PaidError>();
  const payments = refused?.payments;
  const [follows, setFollows] = useState<number>();
  const retype = (set: (text: string) => void) => (text: string) => {
    set(text);
    setRefused(undefined);
    setFollows(undefined);
  };
  if (plan) {
    const sum = chain.amount(plan.amount.asset, plan.amount.units);
    const label = plan.delivery ? `Set ${sum} aside` : `Pay ${sum}`;
    return (
      <Confirm
        title={`${label} ${plan.delivery ? "for" : "to"} ${formatAccount(plan.payee)}`}
        operations={[plan.operation]}
        invoice={plan.invoice}
        label={label}
        onBack={() => setPlan(undefined)}
      >
        <PaymentFacts {...plan} asset={plan.amount.asset} />
        {plan.delivery && <DeliveryFacts {...plan.delivery} />}
        <Funds funds={plan.funds ?? []} />
        {plan.namesake && (
          <Notice
            tone="warn"
            title={`You ${plan.namesake.earmark ? "set money aside for" : "paid"} ${formatAccount(plan.namesake.to)} under this invoice number.`}
          >
            Go on only if this is another company’s invoice.
          </Notice>
        )}
        {plan.paid && (
          <Notice tone="warn" title={`You have paid ${plan.paid} of this invoice.`}>
            This payment comes on top of that.
          </Notice>
        )}
        {plan.similar && (
          <Notice tone="warn" title={`You paid this account ${plan.similar} under a number that looks like this one.`}>
            Go on only if you owe this as well.
          </Notice>
        )}
        {!plan.delivery && (
          <p class="quiet">Check the account number with the payee. You cannot take a payment back.</p>
        )}
      </Confirm>
    );
  }
  const review = async () => {
    const typed = { payee: readTypedAccount(to.trim()), amount: amount.read(), invoice: readInvoice(invoice), follows };
    const payment = { ...typed, delivery: await delivery.read(typed.payee, typed.amount.asset, typed.invoice) };
    const sum = chain.amount(payment.amount.asset, payment.amount.units).replaceAll(",", "").split(/\s/);
    const asked = to === account && invoice === reference && sum[0] === text && sum[1] === symbol;
    try {
      setPlan(
        await planPayment(session, { ...payment, received: asked ? countedFor(counted, session.account) : undefined }),
      );
    } catch (error) {
      setRefused(error instanceof PaidError ? error : refused);
      throw error;
    }
  };
  return (
    <Screen title="Pay" back={href()}>
      <Form label="Review" onSubmit={review}>
        <Field label="To account" value={to} onInput={retype(setTo)} hint="With its last letter, such as 1234Y." />
        {amount.field(`${chain.amount(amount.asset, session.available(amount.asset))} available`)}
        <Field
          label="Invoice number"
          value={invoice}
          onInput={retype(setInvoice)}
          hint={`${delivery.later ? "Public" : "Optional, and public"}. It keeps an invoice from being paid twice, from any phone.`}
        />
        {delivery.fields}
        <Funds funds={refused?.funds ?? []} />
        {payments !== undefined && (
          <label class="tick">
            <input
              type="checkbox"
              checked={follows === payments}
              onInput={(event) => setFollows(event.currentTarget.checked ? payments : undefined)}
            />
            This is a further part of that invoice
          </label>
        )}
      </Form>
    </Screen>
  );
}
