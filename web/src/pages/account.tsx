import { formatAccount, type verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { bare, counted, moment, number } from "../format.js";
import { Address, Badge, Card, Table, Title } from "../parts/layout.js";
import { Loaded } from "../parts/states.js";
import { AccountLink, Side, TransactionLink } from "../parts/terms.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";

const LISTED = 50;

export function Account({ account }: { account: bigint }) {
  const chain = useChain();
  const { reader, catalog } = chain;
  const polled = usePoll(
    (call) => Promise.all([reader.account(account, call), reader.orders(account, { ...call, limit: LISTED })]),
    [],
    () => chain.blockMs,
  );
  return (
    <>
      <Title text={`Account ${formatAccount(account)}`} />
      <Loaded from={polled}>
        {([{ balances, keys, moreKeys, openOrders, position }, { orders, more }]) => (
          <>
            <div class="columns">
              <Card title="Balances" note={`at block ${number(position?.height ?? 0)}`}>
                <Table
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
                      head: "Held for orders",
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
            <Card title="Open orders" note={more ? `${LISTED} of ${number(openOrders)}` : counted(openOrders, "order")}>
              <div class="short">
                <Table
                  rows={orders}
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
            </Card>
            <Statement account={account} />
          </>
        )}
      </Loaded>
    </>
  );
}

function Rights({ of: { revoked, tradeOnly, limited } }: { of: verifier.Key }) {
  const trading = limited ? "trading, within limits" : "trading, no limit";
  return revoked ? (
    <Badge tone="bad">revoked</Badge>
  ) : (
    <Badge tone={tradeOnly ? "plain" : "info"}>{tradeOnly ? trading : "full"}</Badge>
  );
}

/** History is read apart from the state, since it can be busy or gone while the balances are there. */
function Statement({ account }: { account: bigint }) {
  const chain = useChain();
  const polled = usePoll(
    (call) => chain.reader.statement(account, { ...call, latest: true, limit: LISTED }),
    [],
    () => 2 * chain.blockMs,
  );
  const change = ({ asset, credit, debit }: verifier.StatementLine) =>
    credit > 0n ? <span class="ink good">+{chain.amount(asset, credit)}</span> : `−${chain.amount(asset, debit)}`;
  return (
    <Card title="Statement" note="the latest lines, newest first">
      <Loaded from={polled}>
        {({ lines }) => (
          <Table
            rows={lines.toReversed()}
            empty="No money has moved in the history that this node keeps"
            columns={[
              { head: "Time", cell: ({ timeMs }) => moment(timeMs) },
              { head: "Transaction", cell: ({ transaction }) => <TransactionLink to={transaction} /> },
              { head: "Reason", cell: ({ reason }) => reason },
              { head: "Reference", kind: "prose", cell: ({ reference }) => reference || undefined },
              {
                head: "With",
                cell: ({ counterparty }) => counterparty !== undefined && <AccountLink to={counterparty} />,
              },
              { head: "Change", kind: "number", cell: change },
              { head: "Balance", kind: "number", cell: ({ asset, balance }) => chain.amount(asset, balance) },
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}
