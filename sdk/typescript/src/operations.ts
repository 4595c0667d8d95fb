import { aliasesOf, hintOf, invoiceOf, shortReference, tidyReference } from "./aliases.js";
import type { Amount } from "./catalog.js";
import { InputError } from "./errors.js";
import { checkNames } from "./names.js";

/** A whole number. A `number` must be a safe integer, so that it cannot have been rounded. */
export type Whole = bigint | number;

export type Side = "buy" | "sell";

/** What becomes of the part of an order that does not trade at once. */
export type TimeInForce = "gtc" | "ioc" | "fok" | "post_only";

export interface Order {
  market: number;
  /** Your name for it, below 2³², and unique among your open orders in the market. */
  orderId: number;
  side: Side;
  /** In ticks. */
  price: Whole;
  lots: Whole;
  /** By default `gtc`, good till cancelled, or `ioc` for a market order. */
  timeInForce?: TimeInForce;
  /** The last block in which it may trade, for an order that may rest: see `Reader.blockIn`. */
  lastBlock?: Whole;
  /**
   * Makes it a market order, which trades within so many basis points of the best price that it finds.
   * It still never passes `price`, which guards against a book that has emptied.
   */
  slippageBps?: number;
}

/** An order's new terms. It cannot change sides, `lots` includes those that have traded, and by default it keeps its last block. */
export type Replacement = Omit<Order, "slippageBps"> & { timeInForce?: "gtc" | "post_only" };

/** What a trading key may lose in one market. */
export interface Limit {
  market: number;
  /** In ticks. Each trade is a loss or a gain against it. */
  price: Whole;
  /** In the quote asset's smallest unit. */
  maxLoss: Whole;
  /** The lots that it may buy more than it sells, or sell more than it buys. */
  maxLots: Whole;
  /** For crowd fees, if the quote is not asset 0. Otherwise they count as a loss. */
  maxFees?: Whole;
}

/** A key that {@link setKeys} spares. */
export interface KeptKey {
  publicKey: string;
  /** Its number, if you know it. Otherwise it is found only as the signer, or among the account's 16 newest keys. */
  key?: Whole;
  /** It is to have full rights, and is added if it is not found. An account that cannot pay gets one such key free. */
  add?: boolean;
  /** As for {@link addKey}. */
  maxFee?: Whole;
}

/** What a transfer and an earmark share. */
export interface Payment {
  account: Whole;
  asset: number;
  amount: Whole;
  reference?: string;
  aliases?: readonly Whole[];
  after?: Whole;
  /** An equal payment from `after` on that has no aliases stops it too, unless its reference plainly differs. It needs edition 3. */
  checked?: boolean;
  /** Another name for the invoice, where a hash hides its text. It is sent only with `maxFee`. */
  hint?: Whole;
  maxFee?: Whole;
}

/** One operation of a transaction. Public keys and ledger addresses are in hex. */
export type Operation =
  | ({ kind: "transfer" } & Payment)
  | ({ kind: "earmark"; lastBlock: Whole; arbiter?: Whole } & Payment)
  | { kind: "release_earmark"; payer: Whole; reference: string; remaining: Whole; amount: Whole }
  | { kind: "return_earmark"; payer: Whole; reference: string; remaining: Whole }
  | ({ kind: "place_order" } & Order)
  | ({ kind: "replace" } & Replacement)
  | { kind: "cancel"; market: number; orderId: number }
  | { kind: "cancel_all"; market: number }
  | { kind: "cancel_after"; lastBlock: Whole }
  | { kind: "remove_ended"; account: Whole; market: number; orderId: number }
  | { kind: "collect_fees"; market: number }
  | { kind: "withdraw"; address: string; asset: number; amount: Whole }
  | { kind: "open_account"; publicKey: string; once?: boolean }
  | { kind: "add_key"; publicKey: string; tradeOnly: boolean; noLimit?: boolean; maxFee?: Whole }
  | ({ kind: "grant"; key: Whole } & Limit)
  | { kind: "revoke_key"; key: Whole }
  | { kind: "revoke_public_key"; publicKey: string }
  | ({ kind: "keep_key" } & KeptKey)
  | { kind: "revoke_other_keys" }
  | { kind: "revoke_grants"; key: Whole }
  | { kind: "sweep"; key: Whole }
  | { kind: "add_paying_key"; publicKey: string; asset: number; amount: Whole; fees?: Whole; maxFee?: Whole }
  | { kind: "approve"; sender: Whole; lastBlock: Whole; hash: string }
  | { kind: "use_approval"; approver: Whole; step: Whole; next: string }
  | { kind: "guard"; publicKey: string; key?: Whole; maxFee?: Whole }
  | { kind: "unguard" };

export const MAX_OPERATIONS = 256;
export const ALL_MARKETS = 65_535;
const MAX_KEPT_KEYS = 64;

/**
 * Pays an account. Under a reference, such as an invoice's number, the chain makes the payment once, whichever key
 * or program sends it again. References are public, and both parties' statements show them: see `referenceOf`.
 * A payee's first balance of a listed asset may cost the payer `client.chain.crowdFee`.
 */
export function transfer(account: Whole, { asset, units }: Amount, options: { reference?: string } = {}): Operation {
  checkNames("the options", options, ["reference"]);
  const { reference } = options;
  if (reference === "") {
    throw new InputError("a reference must not be empty");
  }
  if (typeof reference === "string" && reference !== tidyReference(reference)) {
    throw new InputError(
      "the reference has odd spaces or marks that cannot be seen; use tidyReference, as commands do",
    );
  }
  // Shortening it here would pay twice for a retry that spans an upgrade.
  if (typeof reference === "string" && reference !== shortReference(reference, account)) {
    throw new InputError("the reference would be hashed together with its payee's number; use shortReference");
  }
  const hint = typeof reference === "string" ? hintOf(reference, account, false) : 0n;
  const named = { ...(reference !== undefined && { reference }), ...(hint !== 0n && { hint }) };
  return { kind: "transfer", account, asset, amount: units, ...named };
}

/**
 * A {@link transfer} that the chain also refuses, as `similar_reference`, if the same payee has been paid the same amount
 * under another spelling of the reference. Leave `after` out, unless you know that the payment is none of the chain's
 * first so many with a reference. It needs edition 2 of the rules, and 64 such payments always fit a transaction.
 */
export function transferUnlessSimilar(
  account: Whole,
  amount: Amount,
  options: { reference: string; after?: Whole },
): Operation {
  checkNames("the options", options, ["reference", "after"]);
  const { reference, after = 0 } = options;
  if (typeof reference !== "string") {
    throw new InputError("aliases need a reference");
  }
  const short = reference === tidyReference(reference) ? shortReference(reference, account) : reference;
  const plain = transfer(account, amount, { reference: short });
  const own = aliasesOf(invoiceOf(reference, account));
  // Release 0.3.0 hashed a long one whole, with this alias.
  const aliases = short === reference ? own : [...own.slice(0, 2), aliasesOf(reference)[0]];
  const hint = hintOf(reference, account, true);
  return { ...plain, aliases, after, ...(hint !== 0n && { hint }) } as Operation;
}

/**
 * Makes a payment answer `state_full` if its reference would cost more than `maxFee` units of asset 0. Otherwise a
 * signer names `Reader.referenceFee`, or twice that for an earmark. Both need edition 3 of the rules.
 */
export function capFee(payment: Operation, maxFee: Whole): Operation {
  if (payment.kind !== "transfer" && payment.kind !== "earmark") {
    throw new InputError(`only a transfer or an earmark has a fee to cap, and not a ${payment.kind}`);
  }
  return { ...payment, maxFee };
}

/** Places a limit order, or a market order. */
export function placeOrder(order: Order): Operation {
  return { ...order, kind: "place_order" };
}

/**
 * Changes a resting order, and places nothing if that has been filled or cancelled. A fill that you have not heard of
 * makes it smaller. It keeps its place in the queue if only its size falls.
 */
export function replaceOrder(order: Replacement): Operation {
  return { ...order, kind: "replace" };
}

/** Cancels one order. */
export function cancel(market: number, orderId: number): Operation {
  return { kind: "cancel", market, orderId };
}

/** Cancels the account's orders in a market, or in all. If its outcome is `more`, some remain: send it again. */
export function cancelAll(market = ALL_MARKETS): Operation {
  return { kind: "cancel_all", market };
}

/**
 * Sets the account's dead man's switch: none of its orders trades after that block, even with the operator gone, unless
 * it is set again first. So send one with each round of quotes: see `Reader.blockIn`. Once the switch has tripped, no
 * order of the account's can rest until it is set again. If the outcome is `more`, it is still tripped: send it again.
 */
export function cancelAfter(lastBlock: Whole | "never"): Operation {
  return { kind: "cancel_after", lastBlock: lastBlock === "never" ? 0 : lastBlock };
}

/** Takes an order that can no longer trade out of its book, and frees its funds. Anybody may, and the sequencer does. */
export function removeEnded(account: Whole, market: number, orderId: number): Operation {
  return { kind: "remove_ended", account, market, orderId };
}

/** Pays what a market has gathered to its fee account. Anybody may, and the sequencer does. */
export function collectFees(market: number): Operation {
  return { kind: "collect_fees", market };
}

/** Moves money to a ledger address. It arrives once a root that covers it is final. */
export function withdraw(address: string, { asset, units }: Amount): Operation {
  return { kind: "withdraw", address, asset, amount: units };
}

/** Opens an account for a public key. The signer pays the fee. */
export function openAccount(publicKey: string): Operation {
  return { kind: "open_account", publicKey };
}

/** An {@link openAccount} that answers `already_open`, and costs nothing, if the key has opened one since genesis. */
export function openAccountOnce(publicKey: string): Operation {
  return { kind: "open_account", publicKey, once: true };
}

/**
 * Lets another key sign for the account, or only place and cancel its orders. Once a full key table has raised the fee,
 * the outcome is `state_full` unless `maxFee`, in units of asset 0, covers it: see `Reader.keyFee`.
 *
 * From edition 2 of the rules a trading key places orders only under a {@link grant}, unless it has `noLimit`.
 */
export function addKey(
  publicKey: string,
  rights: { tradeOnly: boolean; noLimit?: boolean; maxFee?: Whole },
): Operation {
  return { ...rights, kind: "add_key", publicKey };
}

/**
 * Limits the account's trading key at this index of the key table, and lets it trade in a market. The count starts
 * anew, and the key's orders there end: see {@link revokeKey}.
 */
export function grant(key: Whole, limit: Limit): Operation {
  return { ...limit, kind: "grant", key };
}

/**
 * Ends the rights and the orders of the account's key at this index of the key table. If the outcome is `more`, it is
 * revoked and none of them can trade, but some still hold funds: send {@link sweep}. Before edition 2 of the rules its
 * orders stay, so follow it with `Signer.cancelEverything`.
 */
export function revokeKey(key: Whole): Operation {
  return { kind: "revoke_key", key };
}

/**
 * A {@link revokeKey} for every number that a public key has in the account when it runs. It is `ok` if there is none.
 * With over 2,000 keys it may answer `cut_short`, having looked only at the newest. It needs edition 3 of the rules.
 */
export function revokePublicKey(publicKey: string): Operation {
  return { kind: "revoke_public_key", publicKey };
}

/**
 * One transaction that leaves the account these keys and no others. If one cannot be kept or added, or none has full
 * rights, the signer stays too, and the last outcome is `own_key` unless it was named. It needs edition 3 of the rules.
 */
export function setKeys(keys: readonly KeptKey[]): Operation[] {
  if (!(keys.length >= 1 && keys.length <= MAX_KEPT_KEYS)) {
    throw new InputError(`name 1 to ${MAX_KEPT_KEYS} keys, not ${keys.length}`);
  }
  return [...keys.map((key): Operation => ({ ...key, kind: "keep_key" })), { kind: "revoke_other_keys" }];
}

/** Ends all of a trading key's grants and orders, so that only later grants count. It needs edition 3 of the rules. */
export function revokeGrants(key: Whole): Operation {
  return { kind: "revoke_grants", key };
}

/** Goes on removing the ended orders that a revocation or a grant of this key had no work for. */
export function sweep(key: Whole): Operation {
  return { kind: "sweep", key };
}

/**
 * Lets another key transfer up to an amount in a day, and do nothing else. Unless that is in asset 0, `fees` is what it
 * may pay besides for references and crowded room. It needs edition 4 of the rules, as do those below.
 */
export function addPayingKey(
  publicKey: string,
  { asset, units }: Amount,
  options: { fees?: Whole; maxFee?: Whole } = {},
): Operation {
  return { ...options, kind: "add_paying_key", publicKey, asset, amount: units };
}

/**
 * For a plan that names its approver. It makes the sender, the approver and this key the owners, of whom it then takes
 * two to spend. It revokes all other keys, and ends all orders. The key is found or added as by {@link setKeys}.
 */
export function guard(third: string, options: { key?: Whole; maxFee?: Whole } = {}): Operation {
  return { ...options, kind: "guard", publicKey: third };
}

/** For a plan. It lets each owner act alone again. */
export function unguard(): Operation {
  return { kind: "unguard" };
}

/** Takes back what its signer has approved for a sender. */
export function revokeApproval(sender: Whole): Operation {
  return { kind: "approve", sender, lastBlock: 2 ** 32 - 1, hash: "00".repeat(32) };
}
