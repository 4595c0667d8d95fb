/** Asking for a payment, and seeing it come. Whether one is paid is read from the chain each time, and never stored. */
import { randomBytes } from "@noble/hashes/utils.js";
import { base32crockford } from "@scure/base";
import { formatAccount, referenceOf, verifier } from "@tidewell/quayside";
import { useMemo, useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare, moment } from "../../../src/format.js";
import { Badge, Card, Facts } from "../../../src/parts/layout.js";
import { Nothing, Notice, type Tone } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { qualified, readInvoice } from "../invoice.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { Steps } from "../parts/progress.js";
import { QrCode, Share } from "../parts/share.js";
import { useSession } from "../session.js";
import { change, type PaymentRequest } from "../store.js";
import { plainly } from "../words.js";

type Line = verifier.StatementLine;

const LISTED = 30;

/** The payments with a reference that the account has received since a time. */
function usePayments(sinceMs: number) {
  const { client, account } = useSession();
  const { blockMs } = useChain();
  const read = useMemo((): { lines: Line[]; next?: bigint } => ({ lines: [] }), [sinceMs]);
  return usePoll(
    async (call) => {
      for (let more = true; more;) {
        const start = read.next === undefined ? { since: new Date(sinceMs) } : { from: read.next };
        const page = await client.statement(account, { ...call, ...start });
        read.lines = [...read.lines, ...page.lines.filter(({ credit, reference }) => credit > 0n && reference)];
        read.next = page.next;
        more = page.more;
      }
      return read.lines;
    },
    [read],
    () => blockMs,
  );
}

function paymentsOf({ reference, account }: PaymentRequest, lines: Line[] = []): Line[] {
  const names = [reference, qualified(reference, account)].map((name) => referenceOf(name).toLowerCase());
  return lines.filter((line) => names.includes(line.reference.toLowerCase()));
}

function standingOf(request: PaymentRequest, lines?: Line[]): { label: string; tone: Tone } {
  const payments = paymentsOf(request, lines);
  const sum = payments.reduce((total, { asset, credit }) => total + (asset === request.asset ? credit : 0n), 0n);
  if (payments.length === 0) {
    return { label: lines ? "Not paid yet" : "Checking", tone: "plain" };
  }
  return sum >= request.units ? { label: "Paid", tone: "good" } : { label: "Not paid in full", tone: "warn" };
}

function Payment({ line }: { line: Line }) {
  const chain = useChain();
  const { data: final } = usePoll(
    async (call) => (await chain.reader.transaction(line.transaction, call)).state === verifier.PostedState.FINAL,
    [],
    (done) => (done ? Infinity : chain.blockMs),
  );
  return (
    <Card
      title={`Received ${chain.amount(line.asset, line.credit)} from ${formatAccount(line.counterparty ?? 0n)}`}
      note={moment(line.timeMs)}
    >
      <Steps stage={final ? "final" : "posted"} transaction={line.transaction} />
    </Card>
  );
}

function Shown({ request }: { request: PaymentRequest }) {
  const chain = useChain();
  const { data, error } = usePayments(request.madeMs);
  const { label, tone } = standingOf(request, data);
  const sum = chain.amount(request.asset, request.units);
  const account = formatAccount(request.account);
  const { symbol } = chain.catalog.asset(request.asset);
  const link =
    location.origin +
    location.pathname +
    href("pay", account, bare(sum).replaceAll(",", ""), symbol, request.reference);
  return (
    <>
      <section class="card centred" aria-label="Request">
        <h2 class="summary">{sum}</h2>
        <span role="status">
          <Badge tone={tone}>{label}</Badge>
        </span>
        {tone !== "good" && <QrCode text={link} label="The link to pay, to scan" />}
        <Facts
          of={{
            "To account": account,
            Invoice: <bdi>{request.reference}</bdi>,
            Link: tone !== "good" && <code class="whole">{link}</code>,
          }}
        />
        {tone !== "good" && <Share text={link} what="link" />}
      </section>
      {error && (
        <Notice tone="warn" title="Payments could not be checked.">
          {plainly(error)}
        </Notice>
      )}
      {paymentsOf(request, data).map((line) => (
        <Payment key={`${line.transaction}/${line.operation}`} line={line} />
      ))}
    </>
  );
}

function useRequests(): PaymentRequest[] {
  const { requests, account } = useSession();
  const { catalog } = useChain();
  // A restore can take an account or an asset away.
  return requests.filter((request) => request.account === account && catalog.assets[request.asset]);
}

export function Request({ reference }: { reference: string }) {
  const request = useRequests().find((one) => one.reference === reference);
  return (
    <Screen title="Your request" back={href("request")}>
      {request ? <Shown request={request} /> : <Nothing title="This phone has no such request" />}
    </Screen>
  );
}

function Earlier({ requests }: { requests: PaymentRequest[] }) {
  const chain = useChain();
  const { data } = usePayments(requests.at(-1)?.madeMs ?? 0);
  return (
    <Card title="Your requests">
      <ul class="rows">
        {requests.map((request) => {
          const { label, tone } = standingOf(
            request,
            data?.filter(({ timeMs }) => timeMs >= request.madeMs),
          );
          return (
            <li>
              <a href={href("request", request.reference)}>
                <span>
                  {chain.amount(request.asset, request.units)}
                  <small>{request.reference}</small>
                </span>
                <Badge tone={tone}>{label}</Badge>
              </a>
            </li>
          );
        })}
      </ul>
    </Card>
  );
}

export function Requests() {
  const { client, account } = useSession();
  const requests = useRequests();
  const amount = useAmount(client.catalog.assets.map(({ id }) => id));
  const [invoice, setInvoice] = useState("");
  const create = async () => {
    const asked = amount.read();
    const reference = readInvoice(invoice) || `R-${base32crockford.encode(randomBytes(5))}`;
    if (requests.some((other) => other.reference.toLowerCase() === reference.toLowerCase())) {
      throw new Error("you have a request with this invoice number already");
    }
    const madeMs = Number((await client.blocks({ limit: 1 })).blocks[0]?.timeMs ?? 0);
    await change("requests", reference, () => ({ ...asked, reference, account, madeMs }));
    location.hash = href("request", reference);
  };
  return (
    <Screen title="Request a payment" back={href()}>
      <Form label="Create request" onSubmit={create}>
        {amount.field()}
        <Field
          label="Invoice number"
          value={invoice}
          onInput={setInvoice}
          hint="Public. Leave it empty, and the app makes one up."
        />
      </Form>
      {requests.length > 0 && <Earlier requests={requests.slice(0, LISTED)} />}
    </Screen>
  );
}
