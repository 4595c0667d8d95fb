import { verifier } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { Screen } from "../parts/form.js";
import { useSession } from "../session.js";
import { Book } from "./book.js";
import { Chart } from "./chart.js";
import { usePostedBook, useProvisionalBook } from "./feed.js";
import { Change } from "./markets.js";
import { Orders } from "./orders.js";

const { MarketStatus } = verifier;

export function Stopped({ status }: { status: verifier.MarketStatus }) {
  if (status === MarketStatus.OPEN) {
    return null;
  }
  return status === MarketStatus.HALTED ? (
    <Notice tone="warn" title="Trading is halted.">
      This market takes no orders for now. You can still cancel yours.
    </Notice>
  ) : (
    <Notice tone="plain" title="This market has closed.">
      Its orders are cancelled. You keep your credits.
    </Notice>
  );
}

function LiveBook({ market }: { market: verifier.Market }) {
  const { reader } = useChain();
  return (
    <Book
      market={market}
      posted={usePostedBook(reader, market.id)}
      provisional={useProvisionalBook(reader, market.id)}
    />
  );
}

export function Market({ market }: { market: verifier.Market }) {
  const chain = useChain();
  const { id, name, base, status } = market;
  const holding = useSession().state.balances.find(({ asset }) => asset === base);
  const { data } = usePoll(
    (call) => chain.reader.tickers({ ...call, market: id }),
    [],
    () => chain.blockMs,
  );
  const ticker = data?.tickers[0];
  return (
    <Screen title={name} back={href("trade")}>
      <Stopped status={status} />
      <div class="quote">
        <p>
          <span>Last price</span>
          <strong>{ticker?.lastPrice ? chain.catalog.formatPrice(id, ticker.lastPrice) : "–"}</strong>{" "}
          {ticker?.day && !data?.partial && <Change day={ticker.day} />}
        </p>
        <p class="figure">
          <span>You own</span>
          <b>{chain.amount(base, holding ? holding.available + holding.held : 0n)}</b>
        </p>
      </div>
      <Chart market={id} />
      {status !== MarketStatus.CLOSED && <LiveBook market={market} />}
      <Orders market={market} />
      {status === MarketStatus.OPEN && (
        <div class="pair dock">
          <a class="button primary" href={href("trade", "market", name, "buy")}>
            Buy
          </a>
          <a class="button primary sell" href={href("trade", "market", name, "sell")}>
            Sell
          </a>
        </div>
      )}
    </Screen>
  );
}
