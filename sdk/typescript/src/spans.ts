import type { CallOptions } from "./deadline.js";
import { InputError } from "./errors.js";

/** The time from `since` up to `before`, by the times of ledger blocks. A number counts milliseconds since 1970. */
export interface Span {
  since?: Date | number | bigint;
  before?: Date | number | bigint;
}

export type Interval = "1m" | "5m" | "15m" | "30m" | "1h" | "4h" | "1d";

export interface TradeOptions extends CallOptions, Span {
  afterId?: string;
  beforeId?: string;
  /** 50 by default, 1,000 at most. */
  limit?: number;
}

export const TRADE_OPTIONS = ["since", "before", "afterId", "beforeId", "limit"];

export function timesOf({ since, before }: Span) {
  return { fromTimeMs: milliseconds("since", since), toTimeMs: milliseconds("before", before) };
}

function milliseconds(name: string, time: unknown): bigint | undefined {
  if (time === undefined) {
    return undefined;
  }
  const ms = time instanceof Date || typeof time === "bigint" ? Number(time) : time;
  if (typeof ms !== "number" || !Number.isSafeInteger(ms)) {
    throw new InputError(`${name} must be a valid Date, or whole milliseconds since 1970`);
  }
  return BigInt(ms);
}

/** An earlier release passes over the fields that it does not know, and answers another question. */
export class TooOldError extends Error {}

export function checkUnderstood(asked: object, understood: boolean): void {
  if (!understood && Object.values(asked).some((value) => value !== undefined)) {
    throw new TooOldError("a verifier is too old for this read, and needs an upgrade");
  }
}
