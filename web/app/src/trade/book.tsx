import type { Levels, verifier } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { bare, number } from "../../../src/format.js";
import { Badge, Card, percent } from "../../../src/parts/layout.js";
import { Loaded, type Tone } from "../../../src/parts/states.js";
import type { usePostedBook } from "./feed.js";

const LEVELS = 8;

interface Props {
  market: verifier.Market;
  posted: ReturnType<typeof usePostedBook>;
  provisional?: Levels;
}

/** Whose word the book is. */
function sourceOf({ posted, provisional }: Props): [tone: Tone, label: string, words: string] {
  const block = `block ${number(posted.book?.position?.height ?? 0)}`;
  if (provisional) {
    return ["info", "Provisional", "This is the operator’s word. It can change before it is posted."];
  }
  return posted.stale
    ? ["warn", "Out of date", `The last news is of ${block}. Prices may have moved since.`]
    : ["good", "Posted", `As on the public ledger, at ${block}.`];
}

export function Book(props: Props) {
  const { market, posted, provisional } = props;
  const book = provisional ?? posted.book;
  const [tone, label, words] = sourceOf(props);
  return (
    <Card title="Order book" note={book && <Badge tone={tone}>{label}</Badge>}>
      <Loaded from={book ? { data: book } : { error: posted.error }}>
        {({ bids, asks }) => {
          const most = Math.max(
            ...[bids, asks].flatMap((side) => side.slice(0, LEVELS).map(({ lots }) => Number(lots))),
          );
          return (
            <>
              <div class={tone === "warn" ? "ladder stale" : "ladder"}>
                <Half market={market} levels={bids} most={most} head="Buyers" tone="good" />
                <Half market={market} levels={asks} most={most} head="Sellers" tone="bad" />
              </div>
              <p class="source">
                {words} {Math.max(bids.length, asks.length) > LEVELS && `The best ${LEVELS} prices are shown.`}
              </p>
            </>
          );
        }}
      </Loaded>
    </Card>
  );
}

function Half(props: { market: verifier.Market; levels: Levels["bids"]; most: number; head: string; tone: Tone }) {
  const { market, levels, most, head, tone } = props;
  const { catalog } = useChain();
  return (
    <div class={tone}>
      <p>
        <span>{head}</span> <span>{catalog.asset(market.base).symbol}</span>
      </p>
      <ol aria-label={head}>
        {levels.length === 0 && <li class="quiet">None</li>}
        {levels.slice(0, LEVELS).map(({ price, lots }) => (
          <li>
            <i style={{ width: percent(Number(lots) / most) }} />
            <b>{bare(catalog.formatPrice(market.id, price))}</b>{" "}
            <span>{bare(catalog.formatLots(market.id, lots))}</span>
          </li>
        ))}
      </ol>
    </div>
  );
}
