import {
  type Amount,
  formatAccount,
  type Operation,
  parseAccount,
  transfer,
  transferUnlessSimilar,
  type verifier,
} from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { moment } from "../../../src/format.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { isRecent } from "../act.js";
import { qualified, readInvoice, SEARCHED_LINES } from "../invoice.js";
import { Confirm } from "../parts/confirm.js";
import { crowdFeeFor, PaymentFacts, type PaymentFees } from "../parts/fee.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { type Session, useSession } from "../session.js";
import { readAccount } from "../standing.js";

interface Payment {
  payee: bigint;
  amount: Amount & { units: bigint };
  invoice: string;
}

interface Plan extends Payment, PaymentFees {
  operation: Operation;
  /** Another account that has been paid under this invoice number. */
  namesake?: bigint;
  elsewhere?: verifier.StatementLine;
}

function readPayee(text: string): bigint {
  if (!/[a-z]$/i.test(text)) {
    throw new Error("enter the account number with its last letter, such as 1234Y. The letter catches typing errors");
  }
  return parseAccount(text);
}

async function planInvoice({ client, account }: Session, payment: Payment) {
  const { payee, amount, invoice } = payment;
  const { used, fee, rulesEdition } = await client.references(account, [invoice, qualified(invoice, payee)]);
  const paid = used.find(({ to }) => to === payee);
  if (paid) {
    const sum = client.catalog.formatAmount(paid.asset, paid.amount);
    throw new Error(`you have paid this invoice already: ${sum} to ${formatAccount(payee)}`);
  }
  const namesake = used[0]?.to;
  const reference = namesake === undefined ? invoice : qualified(invoice, payee);
  const operation = (rulesEdition >= 2 ? transferUnlessSimilar : transfer)(payee, amount, { reference });
  return { ...payment, operation, fee, namesake };
}

/** The same payment, made lately by another phone, or before this one lost its data. `act` knows of the rest. */
async function paidElsewhere({ client, account, actions }: Session, { payee, amount, invoice }: Payment) {
  const { lines } = await client.statement(account, { latest: true, limit: SEARCHED_LINES });
  return lines
    .reverse()
    .find(
      (line) =>
        line.reason === "transfer" &&
        line.counterparty === payee &&
        line.asset === amount.asset &&
        line.debit === amount.units &&
        !(invoice && line.reference) &&
        isRecent(client, line.height) &&
        !actions.some(({ posted }) => posted?.number === line.transaction),
    );
}

async function planPayment(session: Session, payment: Payment): Promise<Plan> {
  const { client, account, available } = session;
  const { payee, amount, invoice } = payment;
  if (payee === account) {
    throw new Error(`${formatAccount(payee)} is your own account`);
  }
  const [exists, elsewhere, crowdFee] = await Promise.all([
    readAccount(client, payee),
    paidElsewhere(session, payment),
    crowdFeeFor(client, amount.asset),
  ]);
  if (!exists) {
    throw new Error(`there is no account ${formatAccount(payee)}`);
  }
  const plan = invoice
    ? await planInvoice(session, payment)
    : { ...payment, operation: transfer(payee, amount), fee: 0n };
  if (amount.units > available(amount.asset)) {
    throw new Error(`you have only ${client.catalog.formatAmount(amount.asset, available(amount.asset))} available`);
  }
  return { ...plan, elsewhere, crowdFee };
}

/** A request's link fills the form in: #/pay/ACCOUNT/AMOUNT/ASSET/INVOICE. */
export function Pay({ route: [account = "", text, symbol, reference = ""] }: { route: string[] }) {
  const chain = useChain();
  const session = useSession();
  const [to, setTo] = useState(account);
  const [invoice, setInvoice] = useState(reference);
  const amount = useAmount(
    session.state.balances.map(({ asset }) => asset),
    { text, symbol },
  );
  const [plan, setPlan] = useState<Plan>();
  if (plan) {
    const sum = chain.amount(plan.amount.asset, plan.amount.units);
    return (
      <Confirm
        title={`Pay ${sum} to ${formatAccount(plan.payee)}`}
        operations={[plan.operation]}
        label={`Pay ${sum}`}
        onBack={() => setPlan(undefined)}
      >
        <PaymentFacts {...plan} asset={plan.amount.asset} />
        {plan.namesake !== undefined && (
          <Notice tone="warn" title={`You paid ${formatAccount(plan.namesake)} under this invoice number.`}>
            Go on only if this is another company’s invoice.
          </Notice>
        )}
        {plan.elsewhere && (
          <Notice tone="warn" title="You paid this account the same amount a short while ago.">
            That was on {moment(plan.elsewhere.timeMs)}. Go on only if you owe it twice.
          </Notice>
        )}
        <p class="quiet">Check the account number with the payee. You cannot take a payment back.</p>
      </Confirm>
    );
  }
  const review = async () =>
    setPlan(
      await planPayment(session, { payee: readPayee(to.trim()), amount: amount.read(), invoice: readInvoice(invoice) }),
    );
  return (
    <Screen title="Pay" back={href()}>
      <Form label="Review" onSubmit={review}>
        <Field label="To account" value={to} onInput={setTo} hint="With its last letter, such as 1234Y." />
        {amount.field(`${chain.amount(amount.asset, session.available(amount.asset))} available`)}
        <Field
          label="Invoice number"
          value={invoice}
          onInput={setInvoice}
          hint="Optional, and public. It keeps an invoice from being paid twice, from any phone."
        />
      </Form>
    </Screen>
  );
}
