/** Errors and outcomes in a carrier's words. */
import { DeadlineError, RestoredError } from "@tidewell/quayside";
import { counted, sentence, spaced } from "../../src/format.js";

export function plainly(error: unknown): string {
  if (error instanceof DeadlineError) {
    return "The exchange did not answer. Check your connection.";
  }
  if (error instanceof RestoredError) {
    return "The exchange is being restored from a backup. Try again later.";
  }
  if (error instanceof DOMException && error.name === "QuotaExceededError") {
    return "This phone’s storage is full. Free some space, and try again.";
  }
  return sentence((error instanceof Error ? error.message : String(error)).replace(/^\[\w+\] /, "").trim());
}

/** Spells out the days of a duration. */
export const inDays = (time: string) => time.replace(/(\d+) d\b/g, (_, days: string) => counted(Number(days), "day"));

const OUTCOMES = new Map(
  Object.entries({
    insufficient_funds: "There was not enough money available.",
    insufficient_fee: "There was not enough money for the fee.",
    duplicate_reference: "This invoice had been paid already, so it was not paid again.",
    reference_conflict: "You had used this invoice number for another payee or amount, so nothing was paid.",
    similar_reference:
      "You had paid or set aside the same amount for this account under a very similar invoice number, or by a program, so this had no effect.",
    earmarked:
      "You had set money aside under this invoice number, so this had no effect. Review it again to see what became of that.",
    earmark_changed:
      "Some of the money had been released or returned meanwhile. Look at what remains before you do more.",
    no_such_earmark: "No money is set aside under this invoice number.",
    expired: "It reached the ledger too late, and had no effect.",
    no_such_account: "There is no such account.",
    key_revoked: "This phone’s key had been revoked.",
    state_full: "The exchange had no room for it. Try again later.",
    unfilled: "Nobody was trading at that price, so nothing was bought or sold.",
    no_such_order: "The order had been filled or cancelled already.",
    market_halted: "Trading in this market is halted.",
    market_closed: "This market has closed.",
    switch_tripped:
      "The account’s dead man’s switch has tripped, so no order can stay open. Turn it off under Account.",
    still_cancelling:
      "Your earlier orders are still being cancelled, so no new one can stay open yet. Try again shortly.",
    reopening: "Trading was reopening after a pause. Try again shortly.",
    cut_short: "Only a part could be traded at once. That part stands, and the rest was dropped.",
    more: "There were too many orders to remove at once, so some remain.",
  }),
);

export const outcomeInWords = (outcome: string) =>
  OUTCOMES.get(outcome) ?? `The exchange answered “${spaced(outcome)}”.`;
