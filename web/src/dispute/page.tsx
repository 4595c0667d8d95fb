import type { verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { counted, number } from "../format.js";
import { progressOf, Stage, stageOf } from "../pages/batches.js";
import { Card, Facts, Hash, Meter, Stat, Title } from "../parts/layout.js";
import { Loaded, Nothing } from "../parts/states.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";
import { DuelCard } from "./duel.js";
import { Rivals, Stakes } from "./rivals.js";
import { Story } from "./story.js";

/** Rivals and duels to draw. The counts cover the rest. */
const LISTED = 1024;
/** Once a batch is decided, only the paying out of forfeits is left to see. */
const DECIDED_PAUSE_MS = 15_000;

export function Dispute({ batch, stake }: { batch: bigint; stake: bigint | undefined }) {
  const { reader, blockMs } = useChain();
  const polled = usePoll(
    async (call) => {
      const all = await reader.dispute(batch, { ...call, limit: LISTED });
      const duels =
        stake === undefined ? all.duels : (await reader.dispute(batch, { ...call, limit: LISTED, stake })).duels;
      return { all, duels, stake };
    },
    [stake],
    (data) => (data?.all.batch?.finalHeight ? DECIDED_PAUSE_MS : blockMs),
  );
  const shown = polled.data?.all.batch;
  return (
    <>
      <Title text={`Batch ${batch}`} badge={shown && <Stage batch={shown} />}>
        {batch > 1n && (
          <a class="button" href={href("batch", batch - 1n)}>
            Previous
          </a>
        )}
        <a class="button" href={href("batch", batch + 1n)}>
          Next
        </a>
      </Title>
      <Loaded from={polled}>
        {({ all, duels, stake }) =>
          all.batch && <Telling story={new Story(all, all.batch)} duels={duels} stake={stake} />
        }
      </Loaded>
    </>
  );
}

function Telling({ story, duels, stake }: { story: Story; duels: verifier.Duel[]; stake: bigint | undefined }) {
  const { tone, text } = story.headline();
  const contested = story.batch.invalidRoots > 0 || story.batch.rootCount > 1;
  const duel = story.bestDuel(duels);
  const chosen = stake !== undefined ? [stake] : duel ? [duel.higher, duel.lower] : [];
  return (
    <>
      <p class={`headline ${tone}`}>{text}</p>
      <Totals story={story} contested={contested} />
      {contested && (
        <div class="columns dispute">
          <Rivals story={story} chosen={chosen} />
          {duel ? (
            <DuelCard story={story} duel={duel} />
          ) : (
            <Card title="Duel">
              <Nothing
                title={stake === undefined ? "No duel has begun" : `Stake ${stake} has had no duel in this batch`}
              >
                The ledger pairs the highest stakes that disagree about one batch on one parent. A stake that is never
                paired loses when another root becomes final.
              </Nothing>
            </Card>
          )}
        </div>
      )}
      {story.dispute.rivalCount > 0 && <Stakes story={story} />}
      <Contents batch={story.batch} />
    </>
  );
}

function Totals({ story: { batch, dispute, standing }, contested }: { story: Story; contested: boolean }) {
  const chain = useChain();
  const decided = batch.finalHeight > 0n;
  const over = batch.windowCloses > 0n && (dispute.position?.height ?? 0n) > batch.windowCloses;
  return (
    <div class="stats">
      <Stat
        label={decided ? "Decided in block" : "Can be final in"}
        value={decided ? number(batch.finalHeight) : chain.time(batch.blocksToFinal)}
      >
        <Meter share={progressOf(batch, chain)} tone={stageOf(batch).tone} />
        {decided
          ? `${counted(batch.finalHeight - batch.sealedHeight, "block")} after it was sealed`
          : batch.windowCloses === 0n
            ? "The window opens with the first root"
            : over
              ? "The window has closed. Duels or earlier batches remain"
              : `The window closes in block ${number(batch.windowCloses)}`}
      </Stat>
      <Stat
        label="False roots"
        value={number(batch.invalidRoots)}
        tone={batch.invalidRoots > batch.removedRoots ? "bad" : "plain"}
      >
        {decided || batch.removedRoots > 0
          ? `${number(batch.removedRoots)} thrown out`
          : `${counted(standing, "rival stake")} still in`}
      </Stat>
      <Stat label="Duels" value={number(dispute.duelCount)}>
        {contested ? `${number(dispute.stepProofs)} decided by one instruction` : "Nobody disagrees"}
      </Stat>
      <Stat label="Stakes forfeited" value={chain.stake(dispute.forfeited)}>
        Half goes to the winner, and half is burned
      </Stat>
    </div>
  );
}

function Contents({ batch }: { batch: verifier.Batch }) {
  return (
    <Card title="Contents">
      <Facts
        of={{
          Data: (
            <a href={href("transactions", batch.firstTransaction)}>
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
