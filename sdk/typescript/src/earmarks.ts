/** Money that is set aside for a payee, as in docs/users/exchange.md#earmarks. It needs edition 4 of the rules. */
import type { Amount } from "./catalog.js";
import { whole } from "./encoding.js";
import { InputError } from "./errors.js";
import type { Earmark } from "./gen/quayside/v1/verifier_pb.js";
import { checkNames } from "./names.js";
import { type Operation, transferUnlessSimilar, type Whole } from "./operations.js";

/** An earmark as it was read. An operation that is made from one answers `earmark_changed` once another amount remains. */
export type SeenEarmark = Pick<Earmark, "payer" | "reference" | "asset" | "remaining">;

/**
 * Sets money aside for a payee until a block: see `Reader.blockIn`. Its reference is used up as by
 * {@link transferUnlessSimilar}, so the invoice cannot also be paid. An arbiter may release it or return it.
 */
export function earmark(
  payee: Whole,
  amount: Amount,
  options: { reference: string; lastBlock: Whole; arbiter?: Whole; after?: Whole },
): Operation {
  checkNames("the options", options, ["reference", "lastBlock", "arbiter", "after"]);
  const { reference, lastBlock, arbiter, after } = options;
  if (!reference) {
    throw new InputError("an earmark needs a reference");
  }
  const payment = transferUnlessSimilar(payee, amount, { reference, after });
  return { ...payment, kind: "earmark", lastBlock, ...(arbiter !== undefined && { arbiter }) } as Operation;
}

/** Pays the payee all that remains, or a part. The payer or the arbiter may. However often it is sent, it acts once. */
export function releaseEarmark({ payer, reference, asset, remaining }: SeenEarmark, part?: Amount): Operation {
  if (part !== undefined && part.asset !== asset) {
    throw new InputError(`the earmark is in asset ${asset}, and the amount in asset ${part.asset}`);
  }
  const amount = whole("amount", part === undefined ? remaining : part.units);
  if (amount > remaining) {
    throw new InputError(`only ${remaining} units of the earmark remain, not ${amount}`);
  }
  return { kind: "release_earmark", payer, reference, remaining, amount };
}

/** Gives what remains back to the payer. The payee or the arbiter may, and anybody once it has run out. */
export function returnEarmark({ payer, reference, remaining }: SeenEarmark): Operation {
  return { kind: "return_earmark", payer, reference, remaining };
}

/** An arbiter's transaction that releases a part, and returns the rest. */
export function splitEarmark(seen: SeenEarmark, part: Amount): Operation[] {
  const release = releaseEarmark(seen, part);
  const remaining = seen.remaining - BigInt(part.units);
  return remaining > 0n ? [release, returnEarmark({ ...seen, remaining })] : [release];
}
