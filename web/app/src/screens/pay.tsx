import {
  aliasesOf,
  type Amount,
  formatAccount,
  invoiceOf,
  type Operation,
  parseAccount,
  transfer,
  transferUnlessSimilar,
} from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { beingPaid } from "../act.js";
import { countedFor, readInvoice, referencesOf } from "../invoice.js";
import { Confirm } from "../parts/confirm.js";
import { crowdFeeFor, PaymentFacts, type PaymentFees } from "../parts/fee.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { type Session, useSession } from "../session.js";
import { readAccount } from "../standing.js";

interface Payment {
  payee: bigint;
  amount: Amount & { units: bigint };
  invoice: string;
  /** Set if the amount is what a request's link asks for: what this account had paid under its number before that. */
  received?: bigint;
  /** How many payments of the invoice the user has been shown, and said that this one follows. */
  follows?: number;
}

class PaidError extends Error {
  constructor(
    readonly payments: number,
    sum: string,
    payee: bigint,
  ) {
    super(`you have paid this invoice already: ${sum} to ${formatAccount(payee)}`);
  }
}

interface Plan extends Payment, PaymentFees {
  operation: Operation;
  /** Another account that has been paid under this invoice number. */
  namesake?: bigint;
  /** What has been paid of the invoice, and under another spelling of its number. */
  paid?: string;
  similar?: string;
}

function readPayee(text: string): bigint {
  if (!/[a-z]$/i.test(text)) {
    throw new Error("enter the account number with its last letter, such as 1234Y. The letter catches typing errors");
  }
  return parseAccount(text);
}

async function planInvoice({ client, account, actions }: Session, payment: Payment) {
  const { payee, received, follows } = payment;
  const invoice = invoiceOf(payment.invoice, payee);
  const { shared, parts, all } = referencesOf(invoice, payee);
  const { used, fee, rulesEdition, nextNumber } = await client.references(account, all);
  const unused = all.filter((_, at) => !used.some(({ index }) => index === at));
  const sending = beingPaid(actions, payee, unused);
  if (sending) {
    throw new Error(`this invoice is being paid already: “${sending.title}” is on its way. Wait for its receipt`);
  }
  const paid = used.filter(({ to }) => to === payee);
  const sumOf = (payments: { asset: number; amount: bigint }[]) =>
    payments.map(({ asset, amount }) => client.catalog.formatAmount(asset, amount)).join(" and ");
  // Release 0.3.0 left the payee's number in its aliases.
  const looks = [invoice, `${invoice} @${payee}`].map((text) => aliasesOf(text)[0]);
  const remembered = await client.remembered(account, payee);
  const retyped = remembered.filter(({ aliases }) => looks.includes(aliases[0]));
  for (const part of paid) {
    const at = retyped.findIndex(({ asset, amount }) => asset === part.asset && amount === part.amount);
    retyped.splice(at, at < 0 ? 0 : 1);
  }
  const amount = { ...payment.amount };
  if (paid.length > 0 && follows !== paid.length) {
    const unseen = paid.reduce((sum, part) => sum + part.amount, -(received ?? 0n));
    amount.units -= unseen;
    const isRestKnown = received !== undefined && unseen >= 0n && retyped.length === 0;
    if (!isRestKnown || amount.units <= 0n || paid.some(({ asset }) => asset !== amount.asset)) {
      throw new PaidError(paid.length, sumOf([...paid, ...retyped]), payee);
    }
  }
  // Two phones that have seen the same payments choose the same reference, so the chain makes only one of theirs.
  const reference = (paid.length > 0 ? parts : [invoice, shared]).find((one) => unused.includes(one));
  if (reference === undefined) {
    throw new Error("this invoice number has been used too often. Agree on another with the payee");
  }
  // The chain stops it for an equal payment that is spelt alike, or that a program made, whose spelling is unknown.
  const own = aliasesOf(invoice);
  const equal = remembered.filter((one) => one.asset === amount.asset && one.amount === amount.units);
  const doubtful = equal.some(({ aliases }) => aliases.length === 0 || aliases.some((alias) => own.includes(alias)));
  const after = doubtful && paid.length === 0 ? 0n : nextNumber;
  const operation =
    rulesEdition >= 2 ? transferUnlessSimilar(payee, amount, { reference: invoice, after }) : transfer(payee, amount);
  const namesake = paid.length > 0 ? undefined : used[0]?.to;
  return {
    ...payment,
    amount,
    operation: { ...operation, reference, ...(rulesEdition >= 3 && { maxFee: fee, checked: true }) },
    fee,
    namesake,
    paid: sumOf(paid),
    similar: sumOf(retyped),
  };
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
    : { ...payment, operation: transfer(payee, amount), fee: 0n };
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
  const [payments, setPayments] = useState<number>();
  const [follows, setFollows] = useState<number>();
  const retype = (set: (text: string) => void) => (text: string) => {
    set(text);
    setPayments(undefined);
    setFollows(undefined);
  };
  if (plan) {
    const sum = chain.amount(plan.amount.asset, plan.amount.units);
    return (
      <Confirm
        title={`Pay ${sum} to ${formatAccount(plan.payee)}`}
        operations={[plan.operation]}
        invoice={plan.invoice}
        label={`Pay ${sum}`}
        onBack={() => setPlan(undefined)}
      >
        <PaymentFacts {...plan} asset={plan.amount.asset} />
        {plan.namesake !== undefined && (
          <Notice tone="warn" title={`You paid ${formatAccount(plan.namesake)} under this invoice number.`}>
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
        <p class="quiet">Check the account number with the payee. You cannot take a payment back.</p>
      </Confirm>
    );
  }
  const review = async () => {
    const payment = { payee: readPayee(to.trim()), amount: amount.read(), invoice: readInvoice(invoice), follows };
    const sum = chain.amount(payment.amount.asset, payment.amount.units).replaceAll(",", "").split(/\s/);
    const asked = to === account && invoice === reference && sum[0] === text && sum[1] === symbol;
    try {
      setPlan(
        await planPayment(session, { ...payment, received: asked ? countedFor(counted, session.account) : undefined }),
      );
    } catch (error) {
      setPayments(error instanceof PaidError ? error.payments : payments);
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
          hint="Optional, and public. It keeps an invoice from being paid twice, from any phone."
        />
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
