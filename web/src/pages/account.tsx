import { type CallOptions, formatAccount, type Reader, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { EARMARKS_EDITION, useChain } from "../chain.js";
import { bare, counted, moment, number, spaced, stepOf } from "../format.js";
import { Earmarks } from "../parts/earmarks.js";
import { Address, Badge, Card, Pager, Table, Title } from "../parts/layout.js";
import { Loaded } from "../parts/states.js";
import { AccountLink, Side, TransactionLink } from "../parts/terms.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";

const LISTED = 50;
/** A verifier lists no more of these. */
const MOST_ORDERS = 100_000;
const MOST_LINES = 50_000;

export function Account({ account }: { account: bigint }) {
  const chain = useChain();
  const { reader, catalog } = chain;
  const hasEarmarks = chain.params.rulesEdition >= EARMARKS_EDITION;
  const polled = usePoll(
    (call) => reader.account(account, call),
    [],
    () => chain.blockMs,
  );
  return (
    <>
      <Title text={`Account ${formatAccount(account)}`} />
      <Loaded from={polled}>
        {({ balances, keys, moreKeys, openOrders, position }) => (
          <>
            <div class="columns">
              <Card title="Balances" note={`at block ${number(position?.height ?? 0)}`}>
                <Table
                  wide
                  rows={balances}
                  empty="This account holds nothing"
                  columns={[
                    { head: "Asset", cell: ({ asset }) => catalog.asset(asset).symbol },
                    {
                      head: "Available",
                      kind: "number",
                      cell: ({ asset, available }) => bare(chain.amount(asset, available)),
                    },
                    {
                      head: hasEarmarks ? "In orders or earmarks" : "Held for orders",
                      kind: "number",
                      cell: ({ asset, held }) => bare(chain.amount(asset, held)),
                    },
                  ]}
                />
              </Card>
              <Card title="Keys" note={moreKeys && "the newest only: quayside key list has all"}>
                <Table
                  rows={keys}
                  empty="No keys"
                  columns={[
                    { head: "Key", cell: ({ index }) => String(index) },
                    { head: "Public key", cell: ({ publicKey }) => <Address of={publicKey} /> },
                    { head: "Rights", cell: (key) => <Rights of={key} /> },
                    { head: "Next sequence", kind: "number", cell: ({ nextSequence }) => number(nextSequence) },
                  ]}
                />
              </Card>
            </div>
            <Orders account={account} count={Number(openOrders)} />
            {hasEarmarks && <Earmarks account={account} />}
            <Statement account={account} />
          </>
        )}
      </Loaded>
    </>
  );
}

function Orders({ account, count }: { account: bigint; count: number }) {
  const chain = useChain();
  const { reader, catalog } = chain;
  const [page, setPage] = useState(0);
  const polled = usePoll(
    async (call) => ({ page, ...(await reader.orders(account, { ...call, limit: (page + 1) * LISTED })) }),
    [page],
    () => (page + 1) * chain.blockMs,
  );
  const { orders = [], page: read = 0 } = polled.data ?? {};
  // Orders may have ended since the page was turned.
  const first = LISTED * Math.max(Math.min(read, Math.ceil(orders.length / LISTED) - 1), 0);
  const rows = orders.slice(first);
  return (
    <Card
      title="Open orders"
      note={
        count > LISTED
          ? `${number(first + 1)} to ${number(first + rows.length)} of ${number(count)}`
          : counted(count, "order")
      }
    >
      <Loaded from={polled}>
        {() => (
          <div class="short" key={first}>
            <Table
              rows={rows}
              empty="No open orders"
              columns={[
                {
                  head: "Market",
                  cell: ({ market }) => <a href={href("market", chain.market(market))}>{chain.market(market)}</a>,
                },
                { head: "Id", cell: ({ id }) => id },
                { head: "Side", cell: ({ side }) => <Side side={side} /> },
                { head: "Open", kind: "number", cell: ({ market, lots }) => catalog.formatLots(market, lots) },
                { head: "Price", kind: "number", cell: ({ market, price }) => catalog.formatPrice(market, price) },
              ]}
            />
          </div>
        )}
      </Loaded>
      <Pager
        to={{
          Previous: first > 0 && (() => setPage(first / LISTED - 1)),
          Next: first + LISTED < Math.min(count, MOST_ORDERS) && (() => setPage(first / LISTED + 1)),
        }}
      />
    </Card>
  );
}

function Rights({ of: { index, revoked, tradeOnly, limited, paying, owner } }: { of: verifier.Key }) {
  const trading = limited ? "trading, within limits" : "trading, no limit";
  const full = owner ? "owner, with a second" : "full";
  return revoked ? (
    <Badge tone="bad">revoked</Badge>
  ) : paying ? (
    <Paying index={index} />
  ) : (
    <Badge tone={tradeOnly ? "plain" : "info"}>{tradeOnly ? trading : full}</Badge>
  );
}

function Paying({ index }: { index: bigint }) {
  const chain = useChain();
  const allowance = usePoll(
    (call) => chain.reader.key(index, call),
    [index],
    () => 5 * chain.blockMs,
  ).data?.allowance;
  return (
    <>
      <Badge tone="plain">paying</Badge>
      {allowance && (
        <div class="quiet">
          {bare(chain.amount(allowance.asset, allowance.spent))} of {chain.amount(allowance.asset, allowance.amount)}{" "}
          today
        </div>
      )}
    </>
  );
}

const signedBy = ({ signer, approver }: verifier.StatementLine) =>
  signer !== undefined && `key ${signer}${approver === undefined ? "" : `, approved by ${approver}`}`;

/** The latest lines before a transaction, in whole transactions. A verifier counts only from the end, so this reads on until it has them. */
async function linesBefore(reader: Reader, account: bigint, before: bigint | undefined, call: CallOptions) {
  for (let limit = 2 * LISTED; ; limit = Math.min(8 * limit, MOST_LINES)) {
    const read = (await reader.statement(account, { ...call, latest: true, limit })).lines;
    const earlier = read.filter(({ transaction }) => before === undefined || transaction < before);
    const from = earlier.at(-LISTED)?.transaction ?? 0n;
    const lines = earlier.filter(({ transaction }) => transaction >= from);
    const mayGoOn = read.length >= limit;
    if (earlier.length >= LISTED || !mayGoOn || limit === MOST_LINES) {
      const cut = mayGoOn && earlier.length < LISTED;
      return { before, lines, cut, more: !cut && (mayGoOn || lines.length < earlier.length) };
    }
  }
}

/** History is read apart from the state, since it can be busy or gone while the balances are there. */
function Statement({ account }: { account: bigint }) {
  const chain = useChain();
  // The transaction before which each page that has been turned to ends.
  const [ends, setEnds] = useState<bigint[]>([]);
  const before = ends.at(-1);
  const polled = usePoll(
    (call) => linesBefore(chain.reader, account, before, call),
    [before],
    (page) => (page && before !== undefined ? Infinity : 2 * chain.blockMs),
  );
  const page = polled.data?.before === before ? polled.data : undefined;
  const oldest = page?.more ? page.lines[0]?.transaction : undefined;
  const change = ({ asset, credit, debit }: verifier.StatementLine) =>
    credit > 0n ? (
      <span class="ink good">+{chain.amount(asset, credit)}</span>
    ) : (
      debit > 0n && `−${chain.amount(asset, debit)}`
    );
  const why = ({ reason, asset, earmark, earmarkStep }: verifier.StatementLine) =>
    earmark ? `${chain.amount(asset, earmarkStep)} ${stepOf(reason)}` : spaced(reason);
  const other = ({ earmark, counterparty }: verifier.StatementLine) => {
    const to = earmark ? (earmark.payer === account ? earmark.payee : earmark.payer) : counterparty;
    return to !== undefined && <AccountLink to={to} />;
  };
  return (
    <Card title="Statement" note="newest first">
      <Loaded from={{ ...polled, data: page }}>
        {({ lines }) => (
          <Table
            rows={lines.toReversed()}
            empty={before === undefined ? "No money has moved in the history that this node keeps" : "No earlier line"}
            columns={[
              { head: "Time", cell: ({ timeMs }) => moment(timeMs) },
              { head: "Transaction", cell: ({ transaction }) => <TransactionLink to={transaction} /> },
              { head: "Reason", cell: why },
              { head: "Reference", kind: "prose", cell: (line) => (line.earmark ?? line).reference || undefined },
              { head: "With", cell: other },
              { head: "Signed by", kind: "prose", cell: signedBy },
              { head: "Change", kind: "number", cell: change },
              { head: "Balance", kind: "number", cell: ({ asset, balance }) => chain.amount(asset, balance) },
            ]}
          />
        )}
      </Loaded>
      {page?.cut && (
        <p class="quiet">This page goes back {number(MOST_LINES)} lines. quayside statement has them all.</p>
      )}
      <Pager
        to={{
          Newer: before !== undefined && (() => setEnds(ends.slice(0, -1))),
          Older: oldest !== undefined && (() => setEnds([...ends, oldest])),
        }}
      />
    </Card>
  );
}
