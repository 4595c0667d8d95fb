import { isNotFound, type verifier } from "@tidewell/quayside";
import { useEffect, useRef } from "preact/hooks";
import { type Chain, useChain } from "../chain.js";
import { counted, number, sentence } from "../format.js";
import { progressOf, Stage, stageOf } from "../pages/batches.js";
import { useDiverged } from "../parts/diverged.js";
import { Card, Facts, Hash, Meter, Stat, Title } from "../parts/layout.js";
import { Loaded, Notice, Nothing } from "../parts/states.js";
import { BatchLink } from "../parts/terms.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";
import { DuelCard } from "./duel.js";
import { falseRootIsFinal, falseRootsRemoved, falseRootStands, inOvertime, isUnbacked } from "./holdup.js";
import { Rivals, Stakes } from "./rivals.js";
import { Rounds } from "./rounds.js";
import { Story } from "./story.js";

/** Rivals and duels to draw. The counts cover the rest. */
const LISTED = 1024;
/** Once a batch is decided, only the paying out of forfeits is left to see. */
const DECIDED_PAUSE_MS = 15_000;

export function Dispute({ batch, stake }: { batch: bigint; stake: bigint | undefined }) {
  const chain = useChain();
  const { reader, blockMs } = chain;
  const polled = usePoll(
    async (call) => {
      const all = await reader.dispute(batch, { ...call, limit: LISTED });
      const duels =
        stake === undefined ? all.duels : (await reader.dispute(batch, { ...call, limit: LISTED, stake })).duels;
      const asked =
        all.batch?.number === batch ? all.batch : (await reader.batches({ ...call, from: batch, limit: 1 })).batches[0];
      return { all, duels, stake, asked };
    },
    [stake],
    (data) => (data?.all.batch?.finalHeight ? DECIDED_PAUSE_MS : blockMs),
  );
  const missing = !polled.data && isNotFound(polled.error);
  const { data: unsealed } = usePoll(
    async (call) => (missing ? batch === (await reader.status(call)).sealedBatch + 1n : undefined),
    [missing],
    (told) => (missing && told === undefined ? blockMs : Infinity),
  );
  const shown = polled.data?.all.batch;
  const [first, last] = shown?.periodFirst ? [shown.periodFirst, shown.periodLast] : [batch, batch];
  return (
    <>
      <Title
        text={first < last ? `Batches ${first} to ${last}` : `Batch ${batch}`}
        badge={shown && <Stage batch={shown} />}
      >
        {first > 1n && (
          <a class="button" href={href("batch", first - 1n)}>
            Previous
          </a>
        )}
        <a class="button" href={href("batch", last + 1n)}>
          Next
        </a>
      </Title>
      {missing && unsealed ? (
        <Nothing title="Not sealed yet">
          What is posted now goes into this batch. It shows here once the ledger seals it, which it does every{" "}
          {chain.time(chain.params.batchBlocks)} if there is data.
        </Nothing>
      ) : (
        <Loaded from={missing && unsealed === undefined ? {} : polled}>
          {({ all, duels, stake, asked }) =>
            all.batch && (
              <>
                <Telling story={new Story(all, all.batch)} duels={duels} stake={stake} />
                <Contents batch={asked ?? all.batch} />
              </>
            )
          }
        </Loaded>
      )}
    </>
  );
}

function Telling({ story, duels, stake }: { story: Story; duels: verifier.Duel[]; stake: bigint | undefined }) {
  const { tone, text } = story.headline();
  const contested = story.batch.invalidRoots > 0 || story.batch.rootCount > 1;
  const duel = story.bestDuel(duels, stake);
  const chosen = stake !== undefined ? [stake] : duel ? [duel.higher, duel.lower] : [];
  const shown = useRef<HTMLDivElement>(null);
  useEffect(() => {
    if (stake !== undefined) {
      shown.current?.scrollIntoView();
    }
  }, [stake]);
  return (
    <>
      <p class={`headline ${tone}`}>{text}</p>
      {story.batch.overtime && <Overtime of={story.batch.overtime} own={inOvertime(story.batch)} />}
      <Totals story={story} contested={contested} />
      {contested && (
        <div class="columns dispute">
          <Rivals story={story} chosen={chosen} />
          <div class="chosen" ref={shown}>
            {duel ? <DuelCard story={story} duel={duel} /> : <NoDuel story={story} stake={stake} />}
          </div>
        </div>
      )}
      {story.dispute.rounds.length > 0 && <Rounds dispute={story.dispute} />}
      {story.dispute.rivalCount > 0 && <Stakes story={story} />}
    </>
  );
}

function Overtime({ of, own }: { of: verifier.Overtime; own: boolean }) {
  return (
    <Notice tone="warn" title={own ? "Overtime." : "It is waiting."}>
      {sentence(of.reason)}
      {!own && <BatchLink to={of.batch} />}
    </Notice>
  );
}

function NoDuel({ story, stake }: { story: Story; stake: bigint | undefined }) {
  const rival = stake === undefined ? undefined : story.rival(stake);
  return (
    <Card title="Duel">
      {rival && rival.outHeight > 0n ? (
        <Nothing title={`Stake ${rival.stake} ${story.fateOf(rival).words} in block ${number(rival.outHeight)}`}>
          {rival.outInBatch > 0n ? (
            <>
              A stake is out of all its batches at once.{" "}
              <a href={href("batch", rival.outInBatch, rival.stake)}>See how it lost in batch {rival.outInBatch}</a>
            </>
          ) : (
            "The duels listed for this batch do not include one that it lost."
          )}
        </Nothing>
      ) : (
        <Nothing title={stake === undefined ? "No duel has begun" : `Stake ${stake} has had no duel in this batch`}>
          Stakes duel when they agree on every earlier batch, and disagree about this one.
        </Nothing>
      )}
    </Card>
  );
}

function timing(
  batch: verifier.Batch,
  height: bigint,
  chain: Chain,
  diverged: boolean,
): [label: string, value: string, note: string] {
  const { finalHeight, sealedHeight, overtime, windowCloses, blocksToFinal } = batch;
  if (finalHeight > 0n) {
    return [
      "Decided in block",
      number(finalHeight),
      `${counted(finalHeight - sealedHeight, "block")} after it was sealed`,
    ];
  }
  if (diverged) {
    return ["Can be final", "no date", "It follows a false root"];
  }
  if (overtime && inOvertime(batch)) {
    const left = overtime.decidedByHeight > height ? overtime.decidedByHeight - height : 0n;
    const latest = `The rules end it by block ${number(overtime.decidedByHeight)}, in ${chain.wait(left)}`;
    return ["In overtime for", chain.time(height - overtime.sinceHeight), latest];
  }
  if (overtime) {
    return ["Can be final", `after batch ${overtime.batch}`, "Batches are decided in order"];
  }
  if (isUnbacked(batch)) {
    return falseRootStands(batch)
      ? ["A false root is final in", chain.time(blocksToFinal), "Unless somebody backs the valid one"]
      : ["Can be final", "no date", "It waits for somebody to back its valid root"];
  }
  const window =
    windowCloses > 0n ? `The window closes in block ${number(windowCloses)}` : "The window opens with the first root";
  return ["Can be final in", chain.time(blocksToFinal), window];
}

function Timing({ batch, height }: { batch: verifier.Batch; height: bigint }) {
  const chain = useChain();
  const [label, value, note] = timing(batch, height, chain, useDiverged());
  return (
    <Stat label={label} value={value}>
      <Meter share={progressOf(batch, chain)} tone={stageOf(batch).tone} />
      {note}
    </Stat>
  );
}

function Totals({ story: { batch, dispute, standing }, contested }: { story: Story; contested: boolean }) {
  const chain = useChain();
  const decided = batch.finalHeight > 0n;
  return (
    <div class="stats">
      <Timing batch={batch} height={dispute.position?.height ?? 0n} />
      <Stat
        label="False roots"
        value={number(batch.invalidRoots)}
        tone={batch.invalidRoots > falseRootsRemoved(batch) ? "bad" : "plain"}
      >
        {decided || batch.removedRoots > 0
          ? `${falseRootIsFinal(batch) ? "1 is final, and " : ""}${number(falseRootsRemoved(batch))} thrown out`
          : `${counted(standing, "rival stake")} still in`}
      </Stat>
      <Stat label="Duels" value={number(dispute.duelCount)}>
        {contested ? `${number(dispute.stepProofs)} decided by one instruction` : "Nobody disagrees"}
      </Stat>
      <Stat label="Stakes forfeited" value={chain.stake(dispute.forfeited)}>
        {dispute.forfeited > 0n
          ? `The winners get up to ${chain.stake(dispute.forfeited / 2n)}, and the rest is burned`
          : "Half goes to the winner, and half is burned"}
        {dispute.fined > 0n && `. Fines burn ${chain.stake(dispute.fined)} more`}
        {dispute.forfeited > 0n && ". A stake that lied in several batches shows in each, and is lost once"}
      </Stat>
    </div>
  );
}

function Contents({ batch }: { batch: verifier.Batch }) {
  return (
    <Card title={batch.periodFirst > 0n ? `Contents of batch ${batch.number}` : "Contents"}>
      <Facts
        of={{
          Data: (
            <a href={href("transactions", batch.firstTransaction, batch.firstTransaction + batch.transactions)}>
              {counted(batch.transactions, "transaction")} in {counted(batch.frames, "frame")}
            </a>
          ),
          Sealed: `in block ${number(batch.sealedHeight)}`,
          "This node’s root": batch.trueRoot ? <Hash of={batch.trueRoot} whole /> : "not yet computed",
          "Final root": batch.finalRoot && <Hash of={batch.finalRoot} whole />,
        }}
      />
    </Card>
  );
}
