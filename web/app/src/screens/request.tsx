/** Asking for a payment, and seeing it come. Whether one is paid is read from the chain each time, and never stored. */
import { randomBytes } from "@noble/hashes/utils.js";
import { base32crockford } from "@scure/base";
import { formatAccount, isDropped, referenceOf, verifier } from "@tidewell/quayside";
import { useMemo, useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare, moment } from "../../../src/format.js";
import { Badge, Card, Facts } from "../../../src/parts/layout.js";
import { Nothing, Notice, type Tone } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { qualified, readInvoice, SEARCHED_LINES } from "../invoice.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { Steps } from "../parts/progress.js";
import { QrCode, Share } from "../parts/share.js";
import { useSession } from "../session.js";
import { change, type PaymentRequest } from "../store.js";
import { plainly } from "../words.js";

type Line = verifier.StatementLine;

const LISTED = 30;

/** The payments with a reference that the account has received since a time. */
interface Income {
  sinceMs: number;
  lines: Line[];
}

/** Reads from the oldest of these requests that the verifiers' history reaches. They come newest first. */
function useIncome(requests: PaymentRequest[]) {
  const { client, account } = useSession();
  const { blockMs } = useChain();
  const starts = requests.map(({ madeMs }) => madeMs);
  const read = useMemo(
    (): { starts: number[]; lines: Line[]; next?: bigint; whole: boolean } => ({ starts, lines: [], whole: false }),
    [starts.join()],
  );
  return usePoll(
    async (call): Promise<Income> => {
      for (let more = true; more && read.starts.length > 0;) {
        const start = read.next === undefined ? { since: read.starts.at(-1) } : { from: read.next };
        try {
          const page = await client.statement(account, { ...call, ...start });
          const last = read.lines.at(-1)?.transaction ?? -1n;
          const unseen = page.lines.filter(({ transaction }) => transaction > last);
          read.lines = [...read.lines, ...unseen.filter(({ credit, reference }) => credit > 0n && reference)];
          read.next = page.next;
          read.whole ||= !page.more;
          more = page.more;
        } catch (error) {
          if (!isDropped(error) || read.whole) {
            throw error;
          }
          // A gap can also follow a page. What was paid before it still counts.
          read.starts.pop();
          read.next = undefined;
        }
      }
      return { sinceMs: read.starts.at(-1) ?? Infinity, lines: read.lines };
    },
    [read],
    () => blockMs,
  );
}

function paymentsOf({ reference, account }: Pick<PaymentRequest, "reference" | "account">, lines: Line[] = []): Line[] {
  const names = [reference, qualified(reference, account)].map((name) => referenceOf(name).toLowerCase());
  return lines.filter((line) => names.includes(line.reference.toLowerCase()));
}

function standingOf(request: PaymentRequest, income?: Income): { label: string; tone: Tone } {
  if (!income) {
    return { label: "Checking", tone: "plain" };
  }
  const payments = paymentsOf(request, income.lines).filter(({ timeMs }) => timeMs >= request.madeMs);
  const sum = payments.reduce((total, { asset, credit }) => total + (asset === request.asset ? credit : 0n), 0n);
  if (sum >= request.units) {
    return { label: "Paid", tone: "good" };
  }
  if (request.madeMs < income.sinceMs) {
    return { label: "Too old to check", tone: "plain" };
  }
  return payments.length > 0 ? { label: "Not paid in full", tone: "warn" } : { label: "Not paid yet", tone: "plain" };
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
  const { data, error } = useIncome([request]);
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
      {paymentsOf(request, data?.lines).map((line) => (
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
  const { data } = useIncome(requests);
  return (
    <Card title="Your requests">
      <ul class="rows">
        {requests.map((request) => {
          const { label, tone } = standingOf(request, data);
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
    const { lines } = await client.statement(account, { latest: true, limit: SEARCHED_LINES });
    const paid = paymentsOf({ reference, account }, lines).find(
      ({ asset, credit }) => asset === asked.asset && credit >= asked.units,
    );
    if (paid) {
      const sum = client.catalog.formatAmount(paid.asset, paid.credit);
      throw new Error(`you were paid ${sum} under this invoice number on ${moment(paid.timeMs)}`);
    }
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
