import { Code, ConnectError } from "@connectrpc/connect";
import { type Refusal, Refusal_Code } from "./gen/quayside/v1/sequencer_pb.js";
import type { Transaction } from "./gen/quayside/v1/verifier_pb.js";

/** An amount, an operation, a key or a setting is wrong. Nothing was sent. */
export class InputError extends Error {
  override readonly name = "InputError";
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

/** No sequencer took the transaction, and the client has given it up. Its operations may be sent again. */
export class NotTakenError extends Error {
  override readonly name = "NotTakenError";

  constructor(cause: Error) {
    super(`the transaction was not taken: ${cause.message}`, { cause });
  }
}

/** The wait ended first. The transaction may still be posted: look up its id before you send its operations again. */
export class UnknownFateError extends Error {
  override readonly name = "UnknownFateError";

  constructor(
    readonly id: string,
    cause: Error,
  ) {
    super(`the fate of transaction ${id} is unknown: ${cause.message}`, { cause });
  }
}

/**
 * The very same transaction was there before this signer first sent it, and runs only once.
 * Another program with the key signed it too, unless something on the way repeated the request.
 */
export class TwinError extends Error {
  override readonly name = "TwinError";

  constructor(readonly id: string) {
    super(`transaction ${id} had already been sent, and runs only once; is another program using the key?`);
  }
}

/** A transaction was posted, and this is the first of its operations whose outcome was not `ok`. */
export class OutcomeError extends Error {
  override readonly name = "OutcomeError";

  constructor(
    readonly transaction: Transaction,
    readonly operation: number,
    readonly outcome: string,
  ) {
    super(`operation ${operation} of transaction ${transaction.id} was posted with the outcome ${outcome}`);
  }
}

/** Whether a read failed because the thing does not exist, or not yet. */
export function isNotFound(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.NotFound;
}

/** Whether a read or a feed failed because no node keeps that history any more. */
export function isDropped(error: unknown): boolean {
  return error instanceof ConnectError && error.code === Code.OutOfRange;
}
