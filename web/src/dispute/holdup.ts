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

/** Whether no stake stands behind its valid root, though one could. Its blocks to final then stand still, or are a liar's. */
export function isUnbacked({ state, periodOpen, finalHeight, roots }: verifier.Batch): boolean {
  const deserted = roots.some(({ verdict, liveBackers }) => verdict === Verdict.VALID && liveBackers === 0);
  return finalHeight === 0n && !periodOpen && (state === PostedState.POSTED || deserted);
}

export const falseRootStands = ({ roots }: verifier.Batch) =>
  roots.some(({ verdict, liveBackers }) => verdict === Verdict.INVALID && liveBackers > 0);

function whyUnbacked(batch: verifier.Batch): string {
  if (!batch.trueRoot) {
    return `This node has not checked batch ${batch.number} yet, so it cannot say when.`;
  }
  const waits = `It has no date: it waits for somebody to back the valid root of batch ${batch.number}.`;
  return falseRootStands(batch) ? `${waits} If nobody does, a false root will be final.` : waits;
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
    if (isUnbacked(batch)) {
      return { batch: batch.number, why: whyUnbacked(batch) };
    }
  }
  return undefined;
}
