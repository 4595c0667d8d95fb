/** What a dispute's record comes to. It draws nothing. */
import { verifier } from "@tidewell/quayside";
import { counted, number } from "../format.js";
import type { Tone } from "../parts/states.js";
import { falseRootIsFinal, followsFalseRoot, validRootRemoved } from "./holdup.js";

const { Defeat, PostedState, Verdict } = verifier;
type Dispute = verifier.GetDisputeResponse;

/** How a stake can stand, in the order in which they are listed. */
export const FATES: { out: verifier.Defeat; name: string; words: string; count: (d: Dispute) => number }[] = [
  { out: Defeat.PROOF, name: "proof", words: "lost to a step proof", count: (d) => d.outByProof },
  { out: Defeat.CLOCK, name: "clock", words: "ran out of time", count: (d) => d.outByClock },
  { out: Defeat.RANK, name: "rank", words: "lost to the final root", count: (d) => d.outByRank },
  { out: Defeat.PARENT, name: "parent", words: "built on a false root", count: (d) => d.outByParent },
  {
    out: Defeat.NONE,
    name: "standing",
    words: "still in",
    count: (d) => d.rivalCount - d.outByProof - d.outByClock - d.outByRank - d.outByParent,
  },
];

export function toneOf(verdict: verifier.Verdict | undefined): Tone {
  return verdict === Verdict.VALID ? "good" : verdict === Verdict.INVALID ? "bad" : "plain";
}

export class Story {
  /** The listed stakes behind the valid root. The node lists them first. */
  readonly defenders: verifier.Rival[];
  readonly others: verifier.Rival[];
  /** All of them, listed or not, and those that are not out. */
  readonly valid: { backers: number; liveBackers: number };
  readonly #rivals: Map<bigint, verifier.Rival>;

  constructor(
    readonly dispute: Dispute,
    readonly batch: verifier.Batch,
  ) {
    this.defenders = dispute.rivals.filter(({ verdict }) => verdict === Verdict.VALID);
    this.others = dispute.rivals.filter(({ verdict }) => verdict !== Verdict.VALID);
    this.valid = batch.roots.find(({ verdict }) => verdict === Verdict.VALID) ?? { backers: 0, liveBackers: 0 };
    this.#rivals = new Map(dispute.rivals.map((rival) => [rival.stake, rival]));
  }

  rival(stake: bigint): verifier.Rival | undefined {
    return this.#rivals.get(stake);
  }

  fateOf({ out }: Pick<verifier.Rival, "out">): { name: string; words: string } {
    if (out === Defeat.NONE && falseRootIsFinal(this.batch)) {
      return { name: "standing", words: "made a false root final" };
    }
    return FATES.find((fate) => fate.out === out) ?? { name: "rank", words: "out" };
  }

  /** How many stakes behind other roots, listed or not, have each fate. A crowd on the valid root leaves only those still in known. */
  tally() {
    if (this.defenders.length < this.valid.backers) {
      const n = Math.max((FATES.at(-1)?.count(this.dispute) ?? 0) - this.valid.liveBackers, 0);
      return [{ out: Defeat.NONE, ...this.fateOf({ out: Defeat.NONE }), n }];
    }
    return FATES.map((fate) => ({
      ...fate,
      ...this.fateOf(fate),
      n: fate.count(this.dispute) - this.defenders.filter(({ out }) => out === fate.out).length,
    }));
  }

  get standing(): number {
    return this.tally().find(({ out }) => out === Defeat.NONE)?.n ?? 0;
  }

  /**
   * The duel that says most: one that a proof decided, or else the furthest on, and the valid root's before others.
   * Of a stake that is out, only the duel that it lost says what became of it.
   */
  bestDuel(all: verifier.Duel[], of?: bigint): verifier.Duel | undefined {
    const out = of !== undefined && (this.rival(of)?.out ?? Defeat.NONE) !== Defeat.NONE;
    const duels = out ? all.filter(({ end, loser }) => end !== Defeat.DROPPED && loser === of) : all;
    const score = ({ end, higher, lower, step, moves }: verifier.Duel) => {
      const defended = [higher, lower].some((stake) => this.rival(stake)?.verdict === Verdict.VALID);
      // The first of these counts most. `quayside dispute show` picks the same.
      const merits = [end !== Defeat.DROPPED, defended, step !== undefined, step?.transaction !== undefined];
      return 1000 * merits.reduce((sum, good) => 2 * sum + Number(good), 0) + moves.length;
    };
    return duels.reduce<verifier.Duel | undefined>(
      (best, duel) => (best && score(best) >= score(duel) ? best : duel),
      undefined,
    );
  }

  headline(): { tone: Tone; text: string } {
    const { finalHeight, state, trueRoot, rootCount, invalidRoots, removedRoots } = this.batch;
    const falseRoots = counted(invalidRoots, "false root");
    if (state === PostedState.FINAL && this.batch.voidedHeight > 0n) {
      const act = `An act voided its backings in block ${number(this.batch.voidedHeight)}`;
      return { tone: "good", text: `The valid root is final. ${act}, and any dispute before that is not shown.` };
    }
    if (state === PostedState.FINAL) {
      const rest =
        removedRoots > 0 ? `The ledger threw out ${counted(removedRoots, "false root")}.` : "Nobody disputed it.";
      return { tone: "good", text: `The valid root is final. ${rest}` };
    }
    if (!trueRoot) {
      return { tone: "warn", text: "This node has not replayed the batch yet, so it cannot say which root is valid." };
    }
    if (followsFalseRoot(this.batch)) {
      return { tone: "bad", text: "The ledger took the valid root, but a false one is final for an earlier batch." };
    }
    if (finalHeight > 0n) {
      return {
        tone: "bad",
        text: `A false root is final for this batch. ${validRootRemoved(this.batch) ? "The ledger threw out the valid one." : "Nobody backed the valid one in time."}`,
      };
    }
    if (this.batch.periodOpen) {
      return { tone: "plain", text: "The batch is posted. No root can be claimed until its period ends." };
    }
    if (rootCount === 0) {
      return { tone: "plain", text: "The batch is posted. Nobody has claimed a root for it yet." };
    }
    if (this.valid.liveBackers === 0) {
      return { tone: "bad", text: "No stake stands behind the valid root. One must back it before the window closes." };
    }
    if (invalidRoots === 0) {
      return { tone: "info", text: "The valid root is claimed, and nobody disputes it." };
    }
    return this.standing > 0
      ? { tone: "bad", text: `${falseRoots} against the valid one, with ${counted(this.standing, "stake")} still in.` }
      : {
          tone: "good",
          text: `${falseRoots} beaten. Only the valid one stands, and is waiting to be final.`,
        };
  }
}
