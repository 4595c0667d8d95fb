import { verifier } from "@tidewell/quayside";
import { type Chain, useChain } from "../chain.js";
import { falseRootIsFinal, falseRootsRemoved, followsFalseRoot, inOvertime, isUnbacked } from "../dispute/holdup.js";
import { number, spaced } from "../format.js";
import { useDiverged } from "../parts/diverged.js";
import { Badge, Card, Hash, Meter, Table, Title } from "../parts/layout.js";
import { Loaded, type Tone } from "../parts/states.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";

const PAGE = 50;
/** Disputes are few, and can lie anywhere, so they come on one page. */
const DISPUTES_PAGE = 500;

/** A batch's state, unless something about it matters more. */
export function stageOf(batch: verifier.Batch): { word: string; tone: Tone } {
  const { PostedState } = verifier;
  if (followsFalseRoot(batch)) {
    return { word: "after a false root", tone: "bad" };
  }
  if (batch.finalHeight > 0n && batch.state !== PostedState.FINAL) {
    return falseRootIsFinal(batch)
      ? { word: "false root final", tone: "bad" }
      : { word: "not yet checked", tone: "warn" };
  }
  if (inOvertime(batch)) {
    return { word: "in overtime", tone: "bad" };
  }
  if (batch.finalHeight === 0n && batch.invalidRoots > 0) {
    return { word: "in dispute", tone: "bad" };
  }
  const tone = batch.state === PostedState.FINAL ? "good" : batch.state === PostedState.CLAIMED ? "info" : "plain";
  return { word: spaced(PostedState[batch.state]), tone };
}

/** How much of its window has passed, from 0 to 1. */
export function progressOf(batch: verifier.Batch, chain: Chain): number {
  return Math.max(0, 1 - Number(batch.blocksToFinal) / Number(chain.params.windowBlocks));
}

export function Stage({ batch }: { batch: verifier.Batch }) {
  const { word, tone } = stageOf(batch);
  return <Badge tone={tone}>{word}</Badge>;
}

export function Batches({ from, disputed }: { from: bigint | undefined; disputed: boolean }) {
  const chain = useChain();
  const limit = disputed ? DISPUTES_PAGE : PAGE;
  const polled = usePoll(
    (call) => chain.reader.batches({ ...call, from, limit, disputed }),
    [],
    () => chain.blockMs,
  );
  const diverged = useDiverged();
  const first = polled.data?.batches[0]?.number ?? 1n;
  const window = (batch: verifier.Batch) =>
    batch.finalHeight > 0n ? (
      `block ${number(batch.finalHeight)}`
    ) : diverged ? (
      "no date: it follows a false root"
    ) : batch.overtime ? (
      inOvertime(batch) ? (
        "once duels leave one root"
      ) : (
        `after batch ${batch.overtime.batch}`
      )
    ) : isUnbacked(batch) ? (
      "no date until its valid root is backed"
    ) : (
      <span class="beside">
        <Meter share={progressOf(batch, chain)} tone={stageOf(batch).tone} /> in {chain.wait(batch.blocksToFinal)}
      </span>
    );
  return (
    <>
      <Title text={disputed ? "Disputes" : "Batches"}>
        {!disputed && first > 1n && (
          <a class="button" href={href("batches", first > PAGE ? first - BigInt(PAGE) : 1)}>
            Older
          </a>
        )}
        {!disputed && from !== undefined && (
          <a class="button" href={href("batches")}>
            Latest
          </a>
        )}
      </Title>
      <Loaded from={polled}>
        {({ batches }) => (
          <Card title={disputed ? "Batches that had a false root" : "Sealed batches"} note="newest first">
            <Table
              rows={batches.toReversed()}
              empty={disputed ? "This node knows of no false root" : "No batch here yet"}
              columns={[
                { head: "Batch", cell: (batch) => <a href={href("batch", batch.number)}>batch {batch.number}</a> },
                { head: "State", cell: (batch) => <Stage batch={batch} /> },
                {
                  head: "Valid root",
                  cell: ({ trueRoot }) => (trueRoot ? <Hash of={trueRoot} /> : "not yet checked"),
                },
                { head: "Transactions", kind: "number", cell: (batch) => number(batch.transactions) },
                {
                  head: "False roots",
                  kind: "number",
                  cell: ({ invalidRoots }) => (invalidRoots > 0 ? <b class="ink bad">{number(invalidRoots)}</b> : "–"),
                },
                {
                  head: "Thrown out",
                  kind: "number",
                  cell: (batch) => (falseRootsRemoved(batch) > 0 ? number(falseRootsRemoved(batch)) : "–"),
                },
                { head: "Final", cell: window },
              ]}
            />
          </Card>
        )}
      </Loaded>
    </>
  );
}
