import { verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { counted, spaced } from "../../../src/format.js";
import { Badge } from "../../../src/parts/layout.js";
import { Nothing, Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { Field } from "../parts/form.js";
import { useSession } from "../session.js";

const { MarketStatus } = verifier;
const PAGE = 30;
/** One answer has every market's prices, so the list asks less often when they are many: each 20 s for 1,000. */
const PAUSE_MS_PER_MARKET = 20;
const LONGEST_PAUSE_MS = 30_000;

/** The last price against the first of the past 24 hours. */
export function Change({ day }: { day: verifier.Candle }) {
  const share = (100 * Number(day.close - day.open)) / Number(day.open);
  const [tone, sign] = share > 0 ? ["good", "+"] : share < 0 ? ["bad", "−"] : ["plain", ""];
  return (
    <small class={`change ${tone}`}>
      {sign}
      {Math.abs(share).toFixed(2)}%
    </small>
  );
}

export function Markets() {
  const { reader, catalog, blockMs } = useChain();
  const owned = new Set(useSession().state.balances.map(({ asset }) => asset));
  const [query, setQuery] = useState("");
  const [shown, setShown] = useState(PAGE);
  const { data, error } = usePoll(
    async (call) => {
      const { tickers, partial } = await reader.tickers(call);
      return { partial, tickers: new Map(tickers.map((ticker) => [ticker.market, ticker])) };
    },
    [],
    (last) => Math.max(blockMs, Math.min(PAUSE_MS_PER_MARKET * (last?.tickers.size ?? 0), LONGEST_PAUSE_MS)),
  );
  const words = query.toUpperCase().split(/[\s/]+/);
  const rank = ({ status, base }: verifier.Market) => (status === MarketStatus.CLOSED ? 2 : owned.has(base) ? 0 : 1);
  const found = catalog.markets
    .filter(({ name }) => words.every((word) => name.toUpperCase().includes(word)))
    .sort((a, b) => rank(a) - rank(b));
  return (
    <>
      <Field
        label={`Search ${counted(catalog.markets.length, "market")}`}
        value={query}
        onInput={setQuery}
        placeholder="Lane or credit"
      />
      {error && <Notice tone="warn" title="Prices could not be refreshed." />}
      <section class="card" aria-label="Markets">
        {found.length === 0 ? (
          <Nothing title={`No market matches “${query}”`} />
        ) : (
          <ul class="rows">
            {found.slice(0, shown).map((market) => (
              <Row key={market.id} market={market} ticker={data?.tickers.get(market.id)} partial={data?.partial} />
            ))}
          </ul>
        )}
      </section>
      {found.length > shown && (
        <button class="button" onClick={() => setShown(shown + PAGE)}>
          Show more of {counted(found.length, "market")}
        </button>
      )}
    </>
  );
}

function Row({
  market: { id, name, status },
  ticker,
  partial,
}: {
  market: verifier.Market;
  ticker?: verifier.Ticker;
  partial?: boolean;
}) {
  const { catalog } = useChain();
  const volume = ticker?.day
    ? `${partial ? "At least " : ""}${catalog.formatLots(id, ticker.day.lots)}`
    : `No trades${partial ? " on record" : ""}`;
  return (
    <li>
      <a href={href("trade", "market", name)}>
        <span>
          <b>{name}</b>{" "}
          {status !== MarketStatus.OPEN && (
            <Badge tone={status === MarketStatus.HALTED ? "warn" : "plain"}>{spaced(MarketStatus[status])}</Badge>
          )}
          <small>{ticker ? `${volume} in 24 h` : "…"}</small>
        </span>
        <span class="figure">
          <b>{ticker?.lastPrice ? catalog.formatPrice(id, ticker.lastPrice) : "–"}</b>
          {ticker?.day && !partial && <Change day={ticker.day} />}
        </span>
      </a>
    </li>
  );
}
