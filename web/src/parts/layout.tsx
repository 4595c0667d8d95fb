import { formatAddress } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Nothing, type Tone } from "./states.js";

interface Parent {
  children?: ComponentChildren;
}

export function Title({ text, badge, children }: Parent & { text: string; badge?: ComponentChildren }) {
  useEffect(() => {
    document.title = `${text} · Quayside`;
  }, [text]);
  return (
    <div class="title">
      <h1>{text}</h1>
      {badge}
      <div class="aside">{children}</div>
    </div>
  );
}

export function Card({ title, note, children }: Parent & { title: string; note?: ComponentChildren }) {
  return (
    <section class="card" aria-label={title}>
      <header>
        <h2>{title}</h2>
        <span>{note}</span>
      </header>
      {children}
    </section>
  );
}

/** The most characters that fit half of a phone. */
const SHORT_VALUE = 13;

export function Stat({
  label,
  value,
  tone = "plain",
  children,
}: Parent & { label: string; value: ComponentChildren; tone?: Tone }) {
  return (
    <div class={`stat ${tone} ${typeof value === "string" && value.length > SHORT_VALUE ? "long" : ""}`}>
      <span>{label}</span>
      <strong>{value}</strong>
      <small>{children}</small>
    </div>
  );
}

export function Badge({ tone, children }: Parent & { tone: Tone }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

export const percent = (share: number) => `${100 * Math.min(Math.max(share, 0), 1)}%`;

export function Meter({ share, tone }: { share: number; tone: Tone }) {
  return (
    <span class={`meter ${tone}`}>
      <i style={{ width: percent(share) }} />
    </span>
  );
}

/** A hash, key or address. A tap on the short form shows the whole. */
export function Hash({ of, whole = false }: { of: string; whole?: boolean }) {
  const [opened, setOpened] = useState("");
  return whole || opened === of ? (
    <code class="whole">{of}</code>
  ) : (
    <button type="button" class="hash" title={of} onClick={() => setOpened(of)}>
      <code>{`${of.slice(0, 8)}…${of.slice(-4)}`}</code>
    </button>
  );
}

/** A public key or a ledger address, with its checksum, so that a command takes what is copied. */
export function Address({ of, whole }: { of: string; whole?: boolean }) {
  return <Hash of={formatAddress(of)} whole={whole} />;
}

export function Facts({ of }: { of: Record<string, ComponentChildren> }) {
  const known = Object.entries(of).filter(([, value]) => value !== undefined && value !== false && value !== "");
  return (
    <dl class="facts">
      {known.map(([name, value]) => (
        <>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </>
      ))}
    </dl>
  );
}

export interface Column<Row> {
  head: string;
  cell: (row: Row) => ComponentChildren;
  /** `number` aligns it right, and `prose` lets it wrap. */
  kind?: "number" | "prose";
}

/** The most columns that a phone shows side by side. */
const NARROW_COLUMNS = 3;

interface TableProps<Row> {
  rows: readonly Row[];
  columns: Column<Row>[];
  empty: string;
  /** A phone lists each row's cells, since they may not fit side by side. */
  wide?: boolean;
}

export function Table<Row>({ rows, columns, empty, wide = columns.length > NARROW_COLUMNS }: TableProps<Row>) {
  if (rows.length === 0) {
    return <Nothing title={empty} />;
  }
  return (
    <div class="scroll">
      <table class={wide ? "wide" : undefined}>
        <thead>
          <tr>
            {columns.map(({ head, kind }) => (
              <th class={kind}>{head}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {columns.map(({ head, cell, kind }) => (
                <td class={kind} data-head={head}>
                  {cell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

/** A button for each way in which a list goes on. */
export function Pager({ to }: { to: Record<string, false | undefined | (() => void)> }) {
  const ways = Object.entries(to).flatMap(([label, go]) => (go ? [{ label, go }] : []));
  return ways.length === 0 ? null : (
    <div class="pager">
      {ways.map(({ label, go }) => (
        <button key={label} class="button" onClick={go}>
          {label}
        </button>
      ))}
    </div>
  );
}
