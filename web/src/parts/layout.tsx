import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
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

export function Stat({
  label,
  value,
  tone = "plain",
  children,
}: Parent & { label: string; value: ComponentChildren; tone?: Tone }) {
  return (
    <div class={`stat ${tone}`}>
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

/** A hash, key or address. The short form has the whole in its tooltip. */
export function Hash({ of, whole }: { of: string; whole?: boolean }) {
  return (
    <code class={whole ? "whole" : undefined} title={of}>
      {whole ? of : `${of.slice(0, 8)}…${of.slice(-4)}`}
    </code>
  );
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
  /** `number` aligns it right, `prose` lets it wrap, and `extra` hides it on a phone. */
  kind?: "number" | "extra" | "number extra" | "prose";
}

export function Table<Row>({ rows, columns, empty }: { rows: readonly Row[]; columns: Column<Row>[]; empty: string }) {
  if (rows.length === 0) {
    return <Nothing title={empty} />;
  }
  return (
    <div class="scroll">
      <table>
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
              {columns.map(({ cell, kind }) => (
                <td class={kind}>{cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
