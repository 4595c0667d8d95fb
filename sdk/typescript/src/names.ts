/** Types can be bypassed, and a misspelt option would silently fall back to its default. */
import { InputError } from "./errors.js";

/** Refuses an object that has a value under any other name. */
export function checkNames(what: string, given: unknown, known: readonly string[]): void {
  if (given !== undefined && (typeof given !== "object" || given === null)) {
    throw new InputError(`${what} must be an object with any of ${known.join(", ")}`);
  }
  for (const [name, value] of Object.entries(given ?? {})) {
    if (value !== undefined && !known.includes(name)) {
      throw new InputError(`${JSON.stringify(name)} is unknown in ${what}; there are only ${known.join(", ")}`);
    }
  }
}

/** Checks the options of a call, which has these besides its deadline and signal. */
export function checkCall(options: unknown, ...own: string[]): void {
  checkNames("the options", options, [...own, "timeoutMs", "signal"]);
}

/** Checks the options of a feed, which has these besides its signal. */
export function checkFeed(options: unknown, ...own: string[]): void {
  checkNames("the options", options, [...own, "signal"]);
}
