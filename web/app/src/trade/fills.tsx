import { verifier } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { minute } from "../../../src/format.js";
import { Card } from "../../../src/parts/layout.js";
import { Loaded } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { useFinality } from "../parts/finality.js";
import { useSession } from "../session.js";

const PAGE = 30;

/** A page of the account's trades: the latest, or those before one. */
export function Fills({ beforeId }: { beforeId?: string }) {
  const chain = useChain();
  const { client, account } = useSession();
  const finality = useFinality();
  const polled = usePoll(
    (call) => client.fills(account, { ...call, beforeId, limit: PAGE }),
    [],
    (page) => (page && beforeId ? Infinity : chain.blockMs),
  );
  const row = (trade: verifier.Trade) => {
    const { quote, tick } = chain.catalog.market(trade.market);
    const took = trade.taker === account;
    const bought = took === (trade.takerSide === verifier.OrderSide.BUY);
    const fee = took ? trade.takerFee : trade.makerFee;
    return (
      <li key={trade.id}>
        <span>
          <b class={bought ? "ink good" : "ink bad"}>{bought ? "Bought" : "Sold"}</b> {chain.deal(trade)}
          <small>
            {chain.amount(quote, trade.lots * trade.price * tick)} ·{" "}
            {fee > 0n ? `fee ${chain.amount(quote, fee)}` : "no fee"}
          </small>
          <small>{minute(trade.timeMs)}</small>
        </span>
        {finality(trade.transaction)}
      </li>
    );
  };
  return (
    <Card title="Your trades" note={beforeId ? <a href={href("trade", "fills")}>Latest</a> : "newest first"}>
      <Loaded from={polled}>
        {({ trades, more, next, partial }) => (
          <>
            {trades.length > 0 ? (
              <ul class="rows">{trades.toReversed().map(row)}</ul>
            ) : (
              <p class="quiet">{more || partial || beforeId ? "None on this page." : "You have not traded yet."}</p>
            )}
            {partial && <p class="source">The verifier lacks some history, so older trades may be missing.</p>}
            {more && (
              <a class="button" href={href("trade", "fills", next)} onClick={() => scrollTo(0, 0)}>
                Older
              </a>
            )}
          </>
        )}
      </Loaded>
    </Card>
  );
}
