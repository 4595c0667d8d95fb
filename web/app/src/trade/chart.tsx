import type { verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare, minute } from "../../../src/format.js";
import { percent } from "../../../src/parts/layout.js";
import { Loaded, Nothing } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";

const CLOCK = new Intl.DateTimeFormat("en-GB", { hour: "2-digit", minute: "2-digit" });
const DAY = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short" });
const SPANS = [
  { label: "1H", words: "hour", interval: "1m", minutes: 1, limit: 60, axis: CLOCK },
  { label: "1D", words: "24 hours", interval: "30m", minutes: 30, limit: 48, axis: CLOCK },
  { label: "1W", words: "7 days", interval: "4h", minutes: 240, limit: 42, axis: DAY },
  { label: "1M", words: "30 days", interval: "1d", minutes: 1440, limit: 30, axis: DAY },
] as const;
const PAUSE_MS = 3000;
/** Of the chart's height, so that a candle whose price never moved can be seen. */
const THINNEST = 0.012;

type Span = (typeof SPANS)[number];

/** Posted trades, as candles. */
export function Chart({ market }: { market: number }) {
  const young = Date.now() - Date.parse(useChain().genesis.created) < 3_600_000;
  const [span, setSpan] = useState<Span>(SPANS[young ? 0 : 1]);
  return (
    <section class="card chart" aria-label="Chart">
      <Prices key={span.label} market={market} span={span} />
      <div class="spans">
        {SPANS.map((one) => (
          <button type="button" aria-pressed={one === span} onClick={() => setSpan(one)}>
            {one.label}
          </button>
        ))}
      </div>
    </section>
  );
}

function Prices({ market, span }: { market: number; span: Span }) {
  const { reader } = useChain();
  const polled = usePoll(
    (call) => reader.candles(market, span.interval, { ...call, limit: span.limit }),
    [],
    () => PAUSE_MS,
  );
  return (
    <div class="prices">
      <Loaded from={polled}>
        {(page) =>
          page.candles.length > 0 ? (
            <Candles market={market} span={span} page={page} />
          ) : (
            <Nothing title={`No trades ${page.partial ? "on record " : ""}in the last ${span.words}`} />
          )
        }
      </Loaded>
    </div>
  );
}

function Candles({ market, span, page }: { market: number; span: Span; page: verifier.ListCandlesResponse }) {
  const { catalog } = useChain();
  const [touched, setTouched] = useState<number | undefined>(undefined);
  const { candles } = page;
  const price = (ticks: bigint | number) => bare(catalog.formatPrice(market, ticks));
  const low = Math.min(...candles.map((candle) => Number(candle.low)));
  const high = Math.max(...candles.map((candle) => Number(candle.high)));
  const margin = Math.max((high - low) / 10, 0.5);
  const y = (ticks: bigint | number) => (high + margin - Number(ticks)) / (high - low + 2 * margin);
  const timeAt = (slot: number) => Number(page.toTimeMs) - (span.limit - slot) * span.minutes * 60_000;
  const x = ({ timeMs }: verifier.Candle) => (Number(timeMs) - timeAt(0)) / (span.minutes * 60_000) + 0.5;
  const picked =
    touched === undefined
      ? undefined
      : candles.reduce((a, b) => (Math.abs(x(a) - touched) < Math.abs(x(b) - touched) ? a : b));
  const touch = ({ clientX, currentTarget }: PointerEvent) => {
    const { left, width } = (currentTarget as Element).getBoundingClientRect();
    setTouched((span.limit * (clientX - left)) / width);
  };
  const marks = [...new Set([low, Math.round((low + high) / 2), high])];
  const volume = candles.reduce((sum, { lots }) => sum + lots, 0n);
  return (
    <figure class="candles">
      <figcaption>
        <span>
          {picked ? minute(picked.timeMs) : `${page.partial ? "Part of the last" : "Last"} ${span.words}`} ·{" "}
          {catalog.formatLots(market, picked?.lots ?? volume)} traded
        </span>
        <span>
          Low <b>{price(picked?.low ?? low)}</b> High <b>{price(picked?.high ?? high)}</b>
          {picked && (
            <>
              {" "}
              Close <b>{price(picked.close)}</b>
            </>
          )}
        </span>
      </figcaption>
      <svg
        viewBox={`0 0 ${span.limit} 1`}
        preserveAspectRatio="none"
        role="img"
        aria-label={`Prices in the last ${span.words}, from ${price(low)} to ${price(high)}`}
        onPointerDown={touch}
        onPointerMove={touch}
        onPointerLeave={({ pointerType }) => pointerType === "mouse" && setTouched(undefined)}
      >
        {marks.map((ticks) => (
          <path class="rule" d={`M0 ${y(ticks)}H${span.limit}`} />
        ))}
        {picked && <path class="cursor" d={`M${x(picked)} 0V1`} />}
        {candles.map((candle) => {
          const height = Math.max(Math.abs(y(candle.open) - y(candle.close)), THINNEST);
          return (
            <g class={candle.close < candle.open ? "bad" : "good"}>
              <path d={`M${x(candle)} ${y(candle.high)}V${y(candle.low)}`} />
              <rect
                x={x(candle) - 0.35}
                y={(y(candle.open) + y(candle.close) - height) / 2}
                width="0.7"
                height={height}
              />
            </g>
          );
        })}
      </svg>
      <div class="scale" aria-hidden="true" style={{ width: `${price(high).length}ch` }}>
        {marks.map((ticks) => (
          <span style={{ top: percent(y(ticks)) }}>{price(ticks)}</span>
        ))}
      </div>
      <div class="times" aria-hidden="true">
        <span>{span.axis.format(timeAt(0))}</span>
        <span>{span.axis.format(timeAt(span.limit / 2))}</span>
        <span>now</span>
      </div>
    </figure>
  );
}
