import { formatAccount, verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { type Chain, useChain } from "../../../src/chain.js";
import { minute, spaced, stepOf } from "../../../src/format.js";
import { Card } from "../../../src/parts/layout.js";
import { Loaded } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { pageOf, partiesOf } from "../earmarks/parts.js";
import { useFinality } from "../parts/finality.js";
import { Screen } from "../parts/form.js";
import { useInvoices } from "../parts/invoices.js";
import { useSession } from "../session.js";
import { Download } from "./download.js";

const FIRST_LINES = 25;
const MOST_LINES = 400;
const REASONS: Partial<Record<string, string>> = {
  deposit: "Deposit",
  withdrawal: "Withdrawal",
  fee: "Fee",
  trading_fee: "Trading fee",
};

function describe(chain: Chain, { reason, credit, counterparty, fill }: verifier.StatementLine): string {
  if (reason === "transfer" && counterparty !== undefined) {
    return `${credit > 0n ? "From" : "To"} ${formatAccount(counterparty)}`;
  }
  if (reason === "trade" && fill) {
    return `${fill.side === verifier.OrderSide.BUY ? "Bought" : "Sold"} ${chain.deal(fill)}`;
  }
  return REASONS[reason] ?? spaced(reason);
}

export function Statement() {
  const chain = useChain();
  const { client, account } = useSession();
  const finality = useFinality();
  const invoiceIn = useInvoices();
  const [limit, setLimit] = useState(FIRST_LINES);
  const polled = usePoll(
    (call) => client.statement(account, { ...call, latest: true, limit: limit + 1 }),
    [limit],
    (page) => (chain.blockMs * Math.max(page?.lines.length ?? 0, FIRST_LINES)) / FIRST_LINES,
  );
  const noteOf = ({ reason, asset, earmarkStep }: verifier.StatementLine, earmark: verifier.Earmark) => {
    const to = reason === "return" ? earmark.payer : earmark.payee;
    const whose =
      reason === "earmark" ? partiesOf(earmark, account) : `to ${to === account ? "you" : formatAccount(to)}`;
    return `${chain.amount(asset, earmarkStep)} ${stepOf(reason)} ${whose}`;
  };
  const row = (line: verifier.StatementLine) => (
    <li>
      <span>
        {line.earmark && line.reason !== "transfer" ? (
          <a href={pageOf(line.earmark)}>{noteOf(line, line.earmark)}</a>
        ) : (
          describe(chain, line)
        )}
        {(line.earmark ?? line).reference && (
          <small>
            <bdi>{invoiceIn(line)}</bdi>
          </small>
        )}
        <small>{minute(line.timeMs)}</small>
      </span>
      <span class="figure">
        {line.debit > 0n ? (
          <b>−{chain.amount(line.asset, line.debit)}</b>
        ) : (
          line.credit > 0n && <b class="ink good">+{chain.amount(line.asset, line.credit)}</b>
        )}
        {finality(line.transaction)}
      </span>
    </li>
  );
  return (
    <Screen title="Activity">
      <Download />
      <Card title="Latest activity" note="newest first">
        <Loaded from={polled}>
          {({ lines, partial }) => (
            <>
              {lines.length > 0 ? (
                <ul class="rows">{lines.slice(-limit).reverse().map(row)}</ul>
              ) : (
                <p class="quiet">Nothing so far.</p>
              )}
              {partial && <p class="source">The verifier lacks some history, so older activity may be missing.</p>}
              {lines.length > limit &&
                (limit < MOST_LINES ? (
                  <button class="button" onClick={() => setLimit(2 * limit)}>
                    Show more
                  </button>
                ) : (
                  <p class="source">A month’s statement has all the rest.</p>
                ))}
            </>
          )}
        </Loaded>
      </Card>
      <p class="fine">Posted: it is on the public ledger. Final: the time for challenging it has passed.</p>
    </Screen>
  );
}
