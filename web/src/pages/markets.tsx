import { verifier } from "@tidewell/quayside";
import { type Chain, useChain } from "../chain.js";
import { bare, compact, number, rate } from "../format.js";
import { Card, percent, Stat, Table, Title } from "../parts/layout.js";
import { Plot } from "../parts/plot.js";
import { Loaded, Nothing } from "../parts/states.js";
import { AccountLink, Side, TransactionLink } from "../parts/terms.js";
import { BlockTime } from "../parts/time.js";
import { usePoll } from "../poll.js";
import { href, wholeNumber } from "../route.js";

const CHARTED_LEVELS = 100;
const LISTED_LEVELS = 12;
/** The list asks twice about each market, so it waits longer when there are many. */
const PAUSE_MS_PER_MARKET = 200;
const MARKETS_PER_PAGE = 20;

const { MarketStatus } = verifier;

function statusText({ catalog }: Chain, market: number): string {
  const { status } = catalog.market(market);
  return status === MarketStatus.OPEN ? "" : ` (${MarketStatus[status].toLowerCase()})`;
}

function priceText({ catalog }: Chain, market: number, ticks: bigint | undefined): string {
  return ticks === undefined ? "–" : catalog.formatPrice(market, ticks);
}

function spread({ bids: [bid], asks: [ask] }: verifier.GetBookResponse): bigint | undefined {
  return bid && ask && ask.price - bid.price;
}

/** One page of the markets, with the closed ones last. */
function pageOf(markets: readonly verifier.Market[], page: number): verifier.Market[] {
  const closed = (market: verifier.Market) => Number(market.status === MarketStatus.CLOSED);
  return [...markets]
    .sort((a, b) => closed(a) - closed(b))
    .slice((page - 1) * MARKETS_PER_PAGE, page * MARKETS_PER_PAGE);
}

export function Markets({ page: asked }: { page: string }) {
  const chain = useChain();
  const { reader, catalog } = chain;
  const page = Math.max(Number(wholeNumber(asked) ?? 1), 1);
  const pages = Math.ceil(catalog.markets.length / MARKETS_PER_PAGE);
  const polled = usePoll(
    async (call) =>
      Promise.all(
        pageOf((await reader.refreshCatalog(call)).markets, page).map(async ({ id, name }) => {
          const book = await reader.book(id, { ...call, depth: 1 });
          const { trades } = await reader.trades(id, { ...call, limit: 1 });
          return { id, name, book, last: trades[0] };
        }),
      ),
    [page],
    () => PAUSE_MS_PER_MARKET * Math.min(catalog.markets.length + 1, MARKETS_PER_PAGE),
  );
  return (
    <>
      <Title text="Markets" />
      <Loaded from={polled}>
        {(rows) => (
          <Card title="Best prices" note="for one whole unit">
            <Table
              rows={rows}
              empty={pages > 0 ? `There is no page ${page}` : "This chain has no markets"}
              columns={[
                {
                  head: "Market",
                  cell: ({ id, name }) => (
                    <>
                      <a href={href("market", name)}>{name}</a>
                      {statusText(chain, id)}
                    </>
                  ),
                },
                {
                  head: "Bid",
                  kind: "number",
                  cell: ({ id, book }) => <span class="ink good">{priceText(chain, id, book.bids[0]?.price)}</span>,
                },
                {
                  head: "Ask",
                  kind: "number",
                  cell: ({ id, book }) => <span class="ink bad">{priceText(chain, id, book.asks[0]?.price)}</span>,
                },
                { head: "Spread", kind: "number", cell: ({ id, book }) => priceText(chain, id, spread(book)) },
                { head: "Last trade", kind: "number", cell: ({ last }) => (last ? chain.deal(last) : "–") },
              ]}
            />
            {pages > 1 && (
              <p class="legend">
                {page > 1 && <a href={href("markets", page - 1)}>Previous</a>} Page {page} of {pages}{" "}
                {page < pages && <a href={href("markets", page + 1)}>Next</a>}
              </p>
            )}
          </Card>
        )}
      </Loaded>
    </>
  );
}

export function Market({ name }: { name: string }) {
  const { reader, catalog } = useChain();
  const find = () => catalog.markets.find((known) => known.name.toUpperCase() === name.toUpperCase());
  const polled = usePoll(
    async (call) => find() ?? (await reader.refreshCatalog(call)),
    [name],
    () => PAUSE_MS_PER_MARKET * MARKETS_PER_PAGE,
  );
  const market = find();
  return market ? (
    <OneMarket market={market} />
  ) : (
    <Loaded from={polled}>{() => <Nothing title="Not found">There is no market “{name}”.</Nothing>}</Loaded>
  );
}

function OneMarket({ market: { id, name } }: { market: verifier.Market }) {
  const chain = useChain();
  const { reader, catalog } = chain;
  const polled = usePoll(
    (call) =>
      Promise.all([
        reader.book(id, { ...call, depth: CHARTED_LEVELS }),
        reader.trades(id, { ...call, limit: LISTED_LEVELS }),
        reader.tradingFees(call).then(({ markets }) => markets.find(({ market }) => market === id)),
      ]),
    [],
    () => chain.blockMs,
  );
  return (
    <>
      <Title text={name + statusText(chain, id)} />
      <Loaded from={polled}>
        {([book, { trades }, fees]) => (
          <>
            <div class="stats">
              <Stat label="Last trade" value={priceText(chain, id, trades.at(-1)?.price)} />
              <Stat label="Best bid" tone="good" value={priceText(chain, id, book.bids[0]?.price)} />
              <Stat label="Best ask" tone="bad" value={priceText(chain, id, book.asks[0]?.price)} />
              <Stat label="Spread" value={priceText(chain, id, spread(book))} />
            </div>
            {fees && (
              <p class="quiet">
                Takers pay {rate(fees.takerRate)} of each trade, and makers {rate(fees.makerRate)}.
              </p>
            )}
            <Card
              title="Depth"
              note={`${book.more ? `the best ${CHARTED_LEVELS} prices on each side, ` : ""}at block ${number(book.position?.height ?? 0)}`}
            >
              {book.bids.length + book.asks.length > 0 ? (
                <Depth market={id} book={book} />
              ) : (
                <Nothing title="The book is empty" />
              )}
            </Card>
            <div class="columns">
              <Card
                title="Book"
                note={
                  Math.max(book.bids.length, book.asks.length) > LISTED_LEVELS
                    ? `the best ${LISTED_LEVELS} prices on each side`
                    : undefined
                }
              >
                <div class="book">
                  <Levels market={id} levels={book.bids} head="Bid" tone="good" />
                  <Levels market={id} levels={book.asks} head="Ask" tone="bad" />
                </div>
              </Card>
              <Card
                title="Trades"
                note={trades.length < LISTED_LEVELS ? "newest first" : `the latest ${LISTED_LEVELS}, newest first`}
              >
                <Table
                  rows={trades.toReversed()}
                  empty="No trades yet"
                  columns={[
                    { head: "Transaction", cell: (trade) => <TransactionLink to={trade.transaction} /> },
                    { head: "Time", cell: (trade) => <BlockTime height={trade.height} /> },
                    { head: "Taker", cell: (trade) => <AccountLink to={trade.taker} /> },
                    { head: "Side", cell: (trade) => <Side side={trade.takerSide} /> },
                    { head: "Size", kind: "number", cell: (trade) => bare(catalog.formatLots(id, trade.lots)) },
                    { head: "Price", kind: "number", cell: (trade) => bare(catalog.formatPrice(id, trade.price)) },
                  ]}
                />
              </Card>
            </div>
          </>
        )}
      </Loaded>
    </>
  );
}

/** All that is on offer at each price or better. */
function Depth({ market, book }: { market: number; book: verifier.GetBookResponse }) {
  const { catalog } = useChain();
  const { base, lot } = catalog.market(market);
  const { decimals, symbol } = catalog.asset(base);
  const totals = (levels: verifier.Level[]) => {
    let lots = 0;
    return levels.map((level) => ((lots += Number(level.lots)) * Number(lot)) / 10 ** decimals);
  };
  // The worst level has no neighbour, so it is given a tick's width.
  const [lowest, highest] = [book.bids.at(-1), book.asks.at(-1)];
  const prices = (levels: verifier.Level[]) => levels.map(({ price }) => Number(price));
  const bidX = [...prices(book.bids), ...(lowest ? [Number(lowest.price) - 1] : [])].reverse();
  const askX = [...prices(book.asks), ...(highest ? [Number(highest.price) + 1] : [])];
  const widened = (sums: number[]) => [...sums, ...sums.slice(-1)];
  const gap = (xs: number[]) => xs.map(() => null);
  return (
    <Plot
      x={[...bidX, ...askX]}
      wholeX
      height={260}
      top={1}
      formatY={compact}
      formatX={(ticks) => bare(catalog.formatPrice(market, Math.round(ticks)))}
      resting={({ values }) => Math.max(0, ...values.map(Number))}
      series={[
        {
          label: `${symbol} bid for`,
          colour: "good",
          step: -1,
          values: [...widened(totals(book.bids)).reverse(), ...gap(askX)],
        },
        { label: `${symbol} offered`, colour: "bad", step: 1, values: [...gap(bidX), ...widened(totals(book.asks))] },
      ]}
    />
  );
}

function Levels({
  market,
  levels,
  head,
  tone,
}: {
  market: number;
  levels: verifier.Level[];
  head: string;
  tone: string;
}) {
  const { catalog } = useChain();
  const rows = levels.slice(0, LISTED_LEVELS);
  const most = Math.max(...rows.map(({ lots }) => Number(lots)));
  const size = ({ lots }: verifier.Level) => (
    <span class={`size ${tone}`}>
      <i style={{ width: percent(Number(lots) / most) }} />
      {bare(catalog.formatLots(market, lots))}
    </span>
  );
  return (
    <Table
      rows={rows}
      empty={`No ${head.toLowerCase()}s`}
      columns={[
        { head, cell: ({ price }) => <span class={`ink ${tone}`}>{bare(catalog.formatPrice(market, price))}</span> },
        { head: "Size", kind: "number", cell: size },
      ]}
    />
  );
}
