/** Numbers, times and hashes in words. */

const GROUPED = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const TO_THE_MINUTE = {
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
} as const;
const MINUTE = new Intl.DateTimeFormat("en-GB", TO_THE_MINUTE);
const MOMENT = new Intl.DateTimeFormat("en-GB", { ...TO_THE_MINUTE, second: "2-digit" });

export const number = (n: number | bigint) => GROUPED.format(n);
export const compact = (n: number | bigint) => COMPACT.format(n);
/** A fee's rate, which is given in millionths. */
export const rate = (millionths: number) => `${millionths / 10_000}%`;
export const minute = (ms: number | bigint) => MINUTE.format(Number(ms));
export const moment = (ms: number | bigint) => MOMENT.format(Number(ms));

/** Such as "1 root" or "2,000 roots". */
export function counted(n: number | bigint, one: string, many = `${one}s`): string {
  return `${number(n)} ${Number(n) === 1 ? one : many}`;
}

/** Such as "850 ms", "42 s", "9 min 5 s" or "6 d 23 h". */
export function duration(ms: number): string {
  if (ms < 1000) {
    return `${Math.round(ms)} ms`;
  }
  if (ms < 9950) {
    return `${Number((ms / 1000).toFixed(1))} s`;
  }
  const s = Math.round(ms / 1000);
  const parts = [
    [Math.floor(s / 86_400), "d"],
    [Math.floor(s / 3600) % 24, "h"],
    [Math.floor(s / 60) % 60, "min"],
    [s % 60, "s"],
  ] as const;
  const first = parts.findIndex(([n]) => n > 0);
  const shown = parts.slice(first, first + 2).filter(([n]) => n > 0);
  return shown.map(([n, unit]) => `${n} ${unit}`).join(" ");
}

/** A time left in five characters or so, such as "9:05", "14 h" or "7 d". */
export function countdown(ms: number): string {
  const s = Math.ceil(ms / 1000);
  if (s >= 3600) {
    return s >= 2 * 86_400 ? `${Math.round(s / 86_400)} d` : `${Math.round(s / 3600)} h`;
  }
  return `${Math.floor(s / 60)}:${String(s % 60).padStart(2, "0")}`;
}

/** Turns an API word such as insufficient_funds into "insufficient funds". */
export const spaced = (word: string) => word.toLowerCase().replaceAll("_", " ");

/** What happened to an earmark's money, by the reason of a statement's line. */
export const stepOf = (reason: string) => ({ earmark: "set aside", return: "returned" })[reason] ?? "released";

/** Drops the symbol from an amount, for a column whose heading has it. */
export const bare = (amount: string) => amount.slice(0, amount.indexOf(" "));

/** Gives a node's words a capital and a full stop. */
export const sentence = (text: string) => `${text.charAt(0).toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;
