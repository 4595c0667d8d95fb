import { Code, ConnectError } from "@connectrpc/connect";
import { type Refusal, Refusal_Code } from "./gen/quayside/v1/sequencer_pb.js";
import type { Transaction } from "./gen/quayside/v1/verifier_pb.js";

/** An amount, an operation, a key or a setting is wrong. Nothing was sent. */
export class InputError extends Error {
  override readonly name: string = "InputError";
}

/** The nodes that a call needs serve another chain. Every answer is checked, and one such node is only passed over. */
export class OtherChainError extends InputError {
  override readonly name = "OtherChainError";
}

/** The chain's rules have no references or expiry until they are upgraded. Nothing was sent. */
export class OldRulesError extends InputError {
  override readonly name = "OldRulesError";
}

/**
 * The ledger was restored from a backup after this client first heard from it. What the client has read may be undone,
 * and what it has signed counts no more. It is of no more use: connect another.
 */
export class RestoredError extends Error {
  override readonly name = "RestoredError";

  constructor(
    readonly signingId: string,
    before: string,
    message?: string,
  ) {
    super(
      message ??
        `the ledger was restored, and has lost its last blocks: its signing id is now ${signingId}, so what was signed under ` +
          `${before} and is not posted never will be. Connect anew, and check what is still there before you send anything again`,
    );
  }
}

/** A relay's refusal. If it names a channel, the feed has forgotten that one, and can be read again. */
export class RelayError extends Error {
  override readonly name = "RelayError";
  readonly channel: string;
  readonly code: string;

  constructor({ channel, code, reason }: { channel: string; code: string; reason: string }) {
    super(`the relay says ${code}: ${reason}`);
    this.channel = channel;
    this.code = code;
  }
}

/** A call's time ran out, or its signal ended it. */
export class DeadlineError extends Error {
  override readonly name = "DeadlineError";
}

/** The client or the signer was closed. */
export class ClosedError extends Error {
  override readonly name = "ClosedError";
}

/** A key has no place in the account that was asked for. */
export class NoAccountError extends Error {
  override readonly name = "NoAccountError";
}

/** A sequencer's reason for not taking a transaction. */
export class RefusalError extends Error {
  override readonly name = "RefusalError";

  constructor(readonly refusal: Refusal) {
    super(`refused (${Refusal_Code[refusal.code]}): ${refusal.message}`);
  }
}

/**
 * The transaction never left, or the chain shows that it can never take effect. Its operations may be sent again.
 * A node's refusal is no such proof, since the node keeps the bytes.
 */
export class NotTakenError extends Error {
  override readonly name = "NotTakenError";

  constructor(cause: Error) {
    super(`the transaction was not taken: ${cause.message}`, { cause });
  }
}

/** The transaction left, and may have run or may still. Do not send its operations again until its number is used. */
export class UnknownFateError extends Error {
  override readonly name: string = "UnknownFateError";

  constructor(
    readonly id: string,
    cause: Error,
    place?: { key: bigint; sequence: bigint },
  ) {
    const until = place
      ? `, and it can be posted until key ${place.key} has used sequence number ${place.sequence} through the sequencers`
      : "";
    super(`the fate of transaction ${id} is unknown${until}: ${cause.message}`, { cause });
  }
}

/** A cancel is posted, but no verifier can say what came of it, so orders may remain. */
export class UnconfirmedError extends UnknownFateError {
  override readonly name = "UnconfirmedError";

  constructor(id: string) {
    super(id, new Error("it is posted, but no verifier answers to confirm what came of it"));
  }
}

/**
 * Another program with the key signed the very same transaction, and a verifier shows that its copy ran.
 */
export class TwinError extends Error {
  override readonly name = "TwinError";

  constructor(readonly id: string) {
    super(`transaction ${id} had already been sent, and runs only once; is another program using the key?`);
  }
}

const MEANINGS = new Map([
  ["expired", ": it reached the ledger after its last block, and none of it took effect"],
  ["duplicate_reference", ": this payment was already made under that reference, and was not made again"],
  ["reference_conflict", ": the reference was already used for another payee or amount, and nothing was paid"],
  ["earmarked", ": an earmark has used that reference, which does not mean that it was paid; read the earmark"],
  ["earmark_changed", ": another amount remains than was read, so this may have been done already; read the earmark"],
]);

/** A transaction was posted, and this is the first of its operations whose outcome was not `ok`. */
export class OutcomeError extends Error {
  override readonly name = "OutcomeError";

  constructor(
    readonly transaction: Transaction,
    readonly operation: number,
    readonly outcome: string,
  ) {
    const meaning = MEANINGS.get(outcome) ?? "";
    super(`operation ${operation} of transaction ${transaction.id} was posted with the outcome ${outcome}${meaning}`);
  }
}

/** No provider would buy a withdrawal for a fee within the limit. Nothing was signed. */
export class NoQuoteError extends Error {
  override readonly name = "NoQuoteError";

  constructor(
    why: string,
    /** Set if there are quotes, and all are over the limit. */
    readonly lowestFee?: bigint,
  ) {
    super(`no provider will buy it: ${why}`);
  }
}

/** A withdrawal stands and was not sold. The ledger pays all of it to its payee as usual, so do not make it again. */
export class UnsoldError extends Error {
  override readonly name = "UnsoldError";

  constructor(
    readonly withdrawal: bigint,
    cause: Error,
  ) {
    super(`withdrawal ${withdrawal} was not sold, and is paid in full as usual: ${cause.message}`, { cause });
  }
}

/** A withdrawal stands and was offered, and it is not known whether anyone has bought it. Selling it again is safe. */
export class OpenSaleError extends Error {
  override readonly name = "OpenSaleError";

  constructor(
    readonly withdrawal: bigint,
    readonly lastBlock: bigint,
    cause: Error,
  ) {
    super(`withdrawal ${withdrawal} stands, and can be bought until block ${lastBlock}: ${cause.message}`, { cause });
  }
}

/** Whether a read failed because the thing does not exist, or not yet. */
export function isNotFound(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.NotFound;
}

/** Whether a read or a feed failed because no node's history reaches back far enough to know. */
export function isDropped(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.OutOfRange;
}
