/** Why a batch is not final when its window says that it should be. It draws nothing. */
import { verifier } from "@tidewell/quayside";
import { sentence } from "../format.js";

const { PostedState, Standing, Verdict } = verifier;

export function falseRootIsFinal({ trueRoot, finalRoot }: verifier.Batch): boolean {
  return trueRoot !== "" && finalRoot !== "" && finalRoot !== trueRoot;
}

/** Whether the ledger made the valid root final, after a false one of an earlier batch. */
export function followsFalseRoot({ trueRoot, finalRoot, state }: verifier.Batch): boolean {
  return trueRoot !== "" && finalRoot === trueRoot && state !== PostedState.FINAL;
}

/** Whether a batch's own dispute has outlasted its window. The batches after it only wait. */
export function inOvertime({ number, periodLast, overtime }: verifier.Batch): boolean {
  return overtime?.batch === (periodLast || number);
}

/** The node lists the valid root first, so a limit never leaves it out. */
export function validRootRemoved({ roots }: verifier.Batch): boolean {
  return roots.some(({ verdict, standing }) => verdict === Verdict.VALID && standing === Standing.REMOVED);
}

export function falseRootsRemoved(batch: verifier.Batch): number {
  return batch.removedRoots - Number(validRootRemoved(batch));
}

/** The first thing that keeps a batch from a date: batches are decided in order, so it may be an earlier one. */
export function holdupOf(batches: verifier.Batch[], wanted: bigint): { batch: bigint; why: string } | undefined {
  for (const batch of batches.filter(({ number, periodFirst }) => (periodFirst || number) <= wanted)) {
    if (falseRootIsFinal(batch)) {
      return { batch: batch.number, why: `A false root is final for batch ${batch.number}, so this cannot be.` };
    }
    if (batch.overtime) {
      return { batch: batch.overtime.batch, why: sentence(batch.overtime.reason) };
    }
  }
  return undefined;
}
