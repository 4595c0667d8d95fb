/** Asking for a payment, and seeing it come. Whether one is paid is read from the chain each time, and never stored. */
import { randomBytes } from "@noble/hashes/utils.js";
import { base32crockford } from "@scure/base";
import { aliasesOf, formatAccount, invoiceOf, isDropped, verifier } from "@tidewell/quayside";
import { useMemo, useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare, moment } from "../../../src/format.js";
import { Badge, Card, Facts } from "../../../src/parts/layout.js";
import { Nothing, Notice, type Tone } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { type OpenEarmarks, remainingOf, useOpenEarmarks } from "../earmarks/open.js";
import { pageOf, Terms } from "../earmarks/parts.js";
import { countedIn, likenessTo, type Received as Line, readInvoice, withAliases } from "../invoice.js";
import { Field, Form, Screen, useAmount } from "../parts/form.js";
import { useInvoices } from "../parts/invoices.js";
import { Steps } from "../parts/progress.js";
import { QrCode, Share } from "../parts/share.js";
import { useSession } from "../session.js";
import { change, type PaymentRequest } from "../store.js";
import { plainly } from "../words.js";

const LISTED = 30;
const SHOWN_EARMARKS = 5;
/** A payment that came before its request is looked for among so many entries, of the days for which the chain knows its number. */
const SEARCHED_LINES = 5000;
const SEARCHED_MS = 90 * 86_400_000;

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
          const page = await client.statement(account, { ...call, ...start, signingId: client.signingId });
          const last = read.lines.at(-1)?.transaction ?? -1n;
          const unseen = page.lines.filter(({ transaction }) => transaction > last);
          read.lines = [...read.lines, ...(await withAliases(client, account, unseen))];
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

/** The payments under a request's number, and those that only may be. One that names another request exactly is that one's. */
function paymentsOf<T extends Pick<Line, "reference" | "aliases" | "asset" | "credit">>(
  { reference, account, asset, units }: PaymentRequest,
  requests: PaymentRequest[],
  lines: T[],
) {
  const likeness = likenessTo(reference, account);
  const isAnothers = (line: T) => requests.some((other) => likenessTo(other.reference, account)(line) === "exact");
  const sure: T[] = [];
  const unsure: T[] = [];
  for (const line of lines) {
    const like = likeness(line);
    if (like === "exact" || (like === "retyped" && !isAnothers(line))) {
      sure.push(line);
    } else if (like === "loose" && line.asset === asset && line.credit === units && !isAnothers(line)) {
      unsure.push(line);
    }
  }
  return { sure, unsure };
}

/** The largest open earmarks for this account that would count as a request's payments once they are released. */
function fundsOf(request: PaymentRequest, requests: PaymentRequest[], open?: OpenEarmarks): verifier.Earmark[] {
  const funds = (open?.earmarks ?? [])
    .filter(({ payee, asset, status }) => payee === request.account && asset === request.asset && status === "open")
    .map((one) => ({ ...one, credit: 0n, aliases: aliasesOf(invoiceOf(one.reference, one.payee)) }));
  return paymentsOf(request, requests, funds).sure.slice(0, SHOWN_EARMARKS);
}

const sumOf = (lines: Line[], asset: number) =>
  lines.reduce((sum, line) => sum + (line.asset === asset ? line.credit : 0n), 0n);

interface Standing {
  label: string;
  tone: Tone;
  received?: bigint;
  payments?: Line[];
}

function standingOf(
  request: PaymentRequest,
  requests: PaymentRequest[],
  open?: OpenEarmarks,
  income?: Income,
): Standing {
  if (!income) {
    return { label: "Checking", tone: "plain" };
  }
  const { sure, unsure } = paymentsOf(
    request,
    requests,
    income.lines.filter(({ timeMs }) => timeMs >= request.madeMs),
  );
  const found = { received: sumOf(sure, request.asset), payments: [...sure, ...unsure] };
  if (found.received >= request.units) {
    return { ...found, label: "Paid", tone: "good" };
  }
  if (unsure.length > 0) {
    return { ...found, label: "May be paid", tone: "warn" };
  }
  if (request.madeMs < income.sinceMs) {
    return { ...found, label: "Too old to check", tone: "plain" };
  }
  // A later payment may be a release of what still remains in that reading.
  const before = sure.filter(({ height }) => open && height <= open.height);
  if (sumOf(before, request.asset) + remainingOf(fundsOf(request, requests, open), request.asset) >= request.units) {
    return { ...found, label: "Funded, not paid", tone: "info" };
  }
  return sure.length > 0
    ? { ...found, label: "Not paid in full", tone: "warn" }
    : { label: "Not paid yet", tone: "plain" };
}

function Payment({ line }: { line: Line }) {
  const chain = useChain();
  const invoiceIn = useInvoices();
  const { data: final } = usePoll(
    async (call) =>
      (await chain.reader.transaction(line.transaction, { ...call, signingId: chain.reader.signingId })).state ===
      verifier.PostedState.FINAL,
    [],
    (done) => (done ? Infinity : chain.blockMs),
  );
  return (
    <Card
      title={`Received ${chain.amount(line.asset, line.credit)} from ${formatAccount(line.counterparty ?? 0n)}`}
      note={moment(line.timeMs)}
    >
      <Facts of={{ "Posted under": <bdi>{invoiceIn(line)}</bdi> }} />
      <Steps stage={final ? "final" : "posted"} transaction={line.transaction} />
    </Card>
  );
}

function Shown({ request }: { request: PaymentRequest }) {
  const chain = useChain();
  const { data, error } = useIncome([request]);
  const requests = useRequests();
  const polled = useOpenEarmarks();
  const open = polled.error ? undefined : polled.data;
  const funds = fundsOf(request, requests, open);
  const { label, tone, received = 0n, payments = [] } = standingOf(request, requests, open, data);
  const rest = chain.amount(request.asset, received < request.units ? request.units - received : 0n);
  const sum = chain.amount(request.asset, request.units);
  const account = formatAccount(request.account);
  const { symbol } = chain.catalog.asset(request.asset);
  const likeness = likenessTo(request.reference, request.account);
  const counted = countedIn(payments.filter((line) => line.asset === request.asset && likeness(line) === "exact"));
  const link =
    location.origin +
    location.pathname +
    href("pay", account, bare(rest).replaceAll(",", ""), symbol, request.reference, ...(counted ? [counted] : []));
  return (
    <>
      <section class="card centred" aria-label="Request">
        <h2 class="summary">{sum}</h2>
        <span role="status">
          <Badge tone={tone}>{label}</Badge>
        </span>
        {tone !== "good" && tone !== "info" && <QrCode text={link} label="The link to pay, to scan" />}
        <Facts
          of={{
            "To account": account,
            Invoice: <bdi>{request.reference}</bdi>,
            "Still owed": received > 0n && tone !== "good" && rest,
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
      {funds.map((one) => (
        <Card
          key={pageOf(one)}
          title={`${formatAccount(one.payer)} has set ${chain.amount(one.asset, one.remaining)} aside`}
          note={<a href={pageOf(one)}>Open</a>}
        >
          <Terms of={one} height={open?.height ?? 0n} />
        </Card>
      ))}
      {payments.map((line) => (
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
  const [count, setCount] = useState(LISTED);
  const listed = requests.slice(0, count);
  const { data } = useIncome(listed);
  const open = useOpenEarmarks();
  return (
    <Card title="Your requests">
      <ul class="rows">
        {listed.map((request) => {
          const { label, tone } = standingOf(request, requests, open.error ? undefined : open.data, data);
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
      {requests.length > count && (
        <button type="button" class="button secondary" onClick={() => setCount(count + LISTED)}>
          Show older requests
        </button>
      )}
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
    const request = { ...asked, reference, account, madeMs };
    const income = lines.filter(({ timeMs }) => timeMs > madeMs - SEARCHED_MS);
    const { sure } = paymentsOf(request, requests, await withAliases(client, account, income));
    const [first, paid] = [sure[0]?.timeMs ?? madeMs, sumOf(sure, asked.asset)];
    if (paid >= asked.units) {
      const sum = client.catalog.formatAmount(asked.asset, paid);
      throw new Error(`you were paid ${sum} under this invoice number on ${moment(first)}`);
    }
    await change("requests", reference, () => ({ ...request, madeMs: Math.min(madeMs, Number(first)) }));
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
      {requests.length > 0 && <Earlier requests={requests} />}
    </Screen>
  );
}
