import type { Amount } from "./catalog.js";
import { InputError } from "./errors.js";

/** A whole number. A `number` must be a safe integer, so that it cannot have been rounded. */
export type Whole = bigint | number;

export type Side = "buy" | "sell";

/** What becomes of the part of an order that does not trade at once. */
export type TimeInForce = "gtc" | "ioc" | "post_only";

export interface Order {
  market: number;
  /** Your name for it, below 2³², and unique among your open orders in the market. */
  orderId: number;
  side: Side;
  /** In ticks. */
  price: Whole;
  lots: Whole;
  /** By default, `gtc`: good till cancelled. */
  timeInForce?: TimeInForce;
}

/** One operation of a transaction. Public keys and ledger addresses are in hex. */
export type Operation =
  | { kind: "transfer"; account: Whole; asset: number; amount: Whole; reference?: string }
  | ({ kind: "place_order" } & Order)
  | { kind: "cancel"; market: number; orderId: number }
  | { kind: "cancel_all"; market: number }
  | { kind: "withdraw"; address: string; asset: number; amount: Whole }
  | { kind: "open_account"; publicKey: string }
  | { kind: "add_key"; publicKey: string; tradeOnly: boolean; maxFee?: Whole }
  | { kind: "revoke_key"; key: Whole };

export const MAX_OPERATIONS = 256;
export const ALL_MARKETS = 255;

/**
 * Pays an account. Under a reference, such as an invoice's number, the chain makes the payment once, whichever key
 * or program sends it again. References are public, and both parties' statements show them: see `referenceOf`.
 */
export function transfer(
  account: Whole,
  { asset, units }: Amount,
  { reference }: { reference?: string } = {},
): Operation {
  if (reference === "") {
    throw new InputError("a reference must not be empty");
  }
  return { kind: "transfer", account, asset, amount: units, ...(reference === undefined ? {} : { reference }) };
}

/** Places a limit order. */
export function placeOrder(order: Order): Operation {
  return { ...order, kind: "place_order" };
}

/** Cancels one order. */
export function cancel(market: number, orderId: number): Operation {
  return { kind: "cancel", market, orderId };
}

/** Cancels the account's orders in a market, or in all. If its outcome is `more`, some remain: send it again. */
export function cancelAll(market = ALL_MARKETS): Operation {
  return { kind: "cancel_all", market };
}

/** Moves money to a ledger address. It arrives once a root that covers it is final. */
export function withdraw(address: string, { asset, units }: Amount): Operation {
  return { kind: "withdraw", address, asset, amount: units };
}

/** Opens an account for a public key. The signer pays the fee. */
export function openAccount(publicKey: string): Operation {
  return { kind: "open_account", publicKey };
}

/**
 * Lets another key sign for the account, or only place and cancel its orders. Once a full key table has raised the fee,
 * the outcome is `state_full` unless `maxFee`, in units of asset 0, covers it: see `Reader.keyFee`.
 */
export function addKey(publicKey: string, { tradeOnly, maxFee }: { tradeOnly: boolean; maxFee?: Whole }): Operation {
  return { kind: "add_key", publicKey, tradeOnly, ...(maxFee === undefined ? {} : { maxFee }) };
}

/** Ends the rights of the account's key at this index of the key table. */
export function revokeKey(key: Whole): Operation {
  return { kind: "revoke_key", key };
}
