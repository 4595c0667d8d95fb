import type { verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { falseRootIsFinal, inOvertime, isUnbacked } from "../dispute/holdup.js";
import { bare, compact, countdown, counted, duration, number, sentence } from "../format.js";
import { Badge, Card, Meter, percent, Stat, Table, Title } from "../parts/layout.js";
import { Plot } from "../parts/plot.js";
import { Loaded, Notice, Nothing } from "../parts/states.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";
import { progressOf, stageOf } from "./batches.js";

type Block = verifier.BlockSummary;
type Status = verifier.GetVerifierStatusResponse;

const PLOTTED_BLOCKS = 150;
/** A rate is taken over this many blocks, since one block's is mostly noise. */
const RATE_BLOCKS = 5;
/** The most that can be undecided, and a few that are final. */
const LISTED_BATCHES = 68;
const FINAL_BATCHES_SHOWN = 4;

function rateAt(blocks: Block[], end: number, count: (block: Block) => number): number | null {
  const [before, ...run] = blocks.slice(Math.max(end - RATE_BLOCKS, 0), end + 1);
  const ms = Number((run.at(-1)?.timeMs ?? 0n) - (before?.timeMs ?? 0n));
  return ms > 0 ? (1000 * run.reduce((sum, block) => sum + count(block), 0)) / ms : null;
}

export function Overview() {
  const { reader, blockMs } = useChain();
  const polled = usePoll(
    async (call) => {
      const [{ blocks }, list] = await Promise.all([
        reader.blocks({ ...call, limit: PLOTTED_BLOCKS }),
        reader.batches({ ...call, limit: LISTED_BATCHES, periods: true }),
      ]);
      // The status comes last, so that it has weighed every root in the list.
      return { blocks, list, status: await reader.status(call) };
    },
    [],
    () => blockMs,
  );
  return (
    <>
      <Title text="Overview" />
      <Loaded from={polled}>
        {({ blocks, list, status }) => (
          <>
            {!status.diverged && <Alerts status={status} batches={list.batches} />}
            <Headlines status={status} blocks={blocks} />
            <BatchLine batches={list.batches} diverged={status.diverged} />
            <Plots blocks={blocks} />
            <div class="columns">
              <Slots blocks={blocks} />
              {status.diverged ? (
                <Card title="Escrow">
                  <Nothing title="It cannot be checked">The ledger pays from it against a false root.</Nothing>
                </Card>
              ) : (
                <Escrow />
              )}
            </div>
          </>
        )}
      </Loaded>
    </>
  );
}

function Alerts({ status, batches }: { status: Status; batches: verifier.Batch[] }) {
  const disputed = batches.filter((batch) => batch.invalidRoots > 0 && batch.finalHeight === 0n);
  const [first] = disputed;
  // These have notices of their own.
  const told = [status.freshness?.reason, status.overtime?.reason];
  const alerts = status.alerts.filter((alert) => !told.some((reason) => reason && alert.includes(reason)));
  return (
    <>
      {first && (
        <Notice tone="bad" title={`${counted(disputed.length, "batch is", "batches are")} in dispute.`}>
          Batch {first.number} has {counted(first.invalidRoots, "false root")}
          {status.invalidRoots === 0 && ", all beaten"}.
          <a class="aside" href={href("batch", first.number)}>
            Watch the dispute
          </a>
        </Notice>
      )}
      {status.overtime && (
        <Notice tone="warn" title="Withdrawals are waiting.">
          {sentence(status.overtime.reason)}
        </Notice>
      )}
      {alerts.map((alert) => (
        <Notice tone="warn" title="Alert:">
          {alert}
        </Notice>
      ))}
    </>
  );
}

function Headlines({ status, blocks }: { status: Status; blocks: Block[] }) {
  const chain = useChain();
  const safety = Math.max(Number(status.safetyBlocks), 0);
  const share = safety / Number(chain.params.windowBlocks);
  const tone = share < 0.25 ? "bad" : share < 1 / 3 ? "warn" : "good";
  return (
    <div class="stats">
      <Stat label="Blocks of safety left" value={number(safety)} tone={tone}>
        <Meter share={share} tone={tone} />
        {status.diverged
          ? "A root that this node rejects is final"
          : `No root that this node rejects or has not checked can be final for ${chain.time(safety)}`}
      </Stat>
      <Stat label="Transactions a second" value={number(rateAt(blocks, blocks.length - 1, (b) => b.transactions) ?? 0)}>
        {number(status.position?.transactions ?? 0)} posted in all
      </Stat>
      <Stat
        label="Final batch"
        value={status.finalBatch > 0n ? number(status.finalBatch) : "none yet"}
        tone={status.diverged ? "bad" : "plain"}
      >
        {status.diverged && "Its root or an earlier one is false. "}
        {number(status.sealedBatch)} sealed, {number(status.checkedBatch)} checked by this node
      </Stat>
      <Stat
        label="False roots standing"
        value={status.diverged ? "one is final" : number(status.invalidRoots)}
        tone={status.diverged || status.invalidRoots > 0 ? "bad" : "plain"}
      >
        {counted(status.duels, "duel")} in progress.{" "}
        {status.challenger ? `This node stakes ${chain.stake(status.challenger.staked)}` : "This node only watches"}
        {status.challenger &&
          status.challenger.fullAllowanceBlocks > 0n &&
          `, and can be cut off for ${chain.time(status.challenger.allowanceBlocks)} more`}
      </Stat>
    </div>
  );
}

function BatchLine({ batches, diverged }: { batches: verifier.Batch[]; diverged: boolean }) {
  const chain = useChain();
  const finals = batches.filter((batch) => batch.finalHeight > 0n).length;
  const shown = batches.slice(Math.max(finals - FINAL_BATCHES_SHOWN, 0)).reverse();
  const next = batches[finals];
  const note =
    next &&
    (diverged
      ? `Batch ${next.number} follows a false root, so it has no date`
      : inOvertime(next)
        ? `Batch ${next.number} is in overtime, and later ones wait for it`
        : isUnbacked(next)
          ? `Batch ${next.number} waits for somebody to back its valid root`
          : `Batch ${next.number} can be final in ${chain.wait(next.blocksToFinal)}`);
  return (
    <Card
      title={`${chain.params.periodBlocks > 0n ? "Periods by their last batch" : "Batches"}, from posted to final`}
      note={note}
    >
      {shown.length === 0 && (
        <Nothing title="No batch yet">
          The ledger seals one every {chain.time(chain.params.batchBlocks)}, once there is data.
        </Nothing>
      )}
      <ol class="line">
        {shown.map((batch) => {
          const { word, tone } = stageOf(batch);
          const decided = tone === "good" ? "final" : "unsure";
          const left =
            diverged || batch.overtime || isUnbacked(batch)
              ? "waits"
              : countdown(Number(batch.blocksToFinal) * chain.blockMs);
          return (
            <li key={batch.number}>
              <a
                class={tone}
                href={href("batch", batch.number)}
                title={`Batch ${batch.number}: ${word}, ${counted(batch.transactions, "transaction")}`}
              >
                <i style={{ height: percent(progressOf(batch, chain)) }} />
                <b>{batch.number}</b>
                <span>{falseRootIsFinal(batch) ? "false" : batch.finalHeight > 0n ? decided : left}</span>
              </a>
            </li>
          );
        })}
      </ol>
      {shown.length > 0 && (
        <p class="legend">
          <span>
            <i class="plain" />
            posted
          </span>
          <span>
            <i class="info" />
            claimed, with time left in its window
          </span>
          <span>
            <i class="bad" />
            in dispute
          </span>
          <span>
            <i class="good" />
            final
          </span>
        </p>
      )}
    </Card>
  );
}

const byHeight = (blocks: Block[]) => ({
  x: blocks.map(({ height }) => Number(height)),
  formatX: number,
  wholeX: true,
});

function Plots({ blocks }: { blocks: Block[] }) {
  const { blockMs } = useChain();
  const rates = (count: (block: Block) => number) => blocks.map((_, i) => rateAt(blocks, i, count));
  // The first block carries the time at which the chain was founded, not that at which it was made.
  const gaps = blocks.map(({ timeMs, height }, i) =>
    height > 2n && i > 0 ? Number(timeMs - (blocks[i - 1]?.timeMs ?? 0n)) : null,
  );
  return (
    <div class="columns three">
      <Card title="Rate" note="a second, by ledger block">
        <Plot
          {...byHeight(blocks)}
          formatY={compact}
          top={5}
          series={[
            { label: "operations", colour: "info", values: rates((block) => block.operations) },
            { label: "trades", colour: "good", values: rates((block) => block.trades) },
          ]}
        />
      </Card>
      <Card title="Wait" note="from a sequencer to a read here">
        <Plot
          {...byHeight(blocks)}
          formatY={(ms) => (ms > 0 ? duration(ms) : "0")}
          top={1.5 * blockMs}
          series={[
            { label: "between blocks", colour: "info", values: gaps },
            { label: "replay", colour: "warn", values: blocks.map(({ replayMs }) => replayMs) },
          ]}
        />
      </Card>
      <Card title="Verifier lag" note="blocks behind the ledger">
        <Plot
          {...byHeight(blocks)}
          formatY={number}
          top={4}
          series={[
            {
              label: "this node",
              colour: "violet",
              step: -1,
              values: blocks.map(({ lagBlocks }) => Number(lagBlocks)),
            },
          ]}
        />
      </Card>
    </div>
  );
}

function Slots({ blocks }: { blocks: Block[] }) {
  const { blockSlots } = useChain().params;
  return (
    <Card title={`Each block’s ${number(blockSlots)} slots`} note="ledger transactions, by lane">
      <Plot
        {...byHeight(blocks)}
        stacked
        height={260}
        formatY={number}
        top={blockSlots}
        series={[
          { label: "data", colour: "info", step: -1, values: blocks.map(({ dataSlots }) => dataSlots) },
          { label: "ordinary", colour: "warn", step: -1, values: blocks.map(({ ordinarySlots }) => ordinarySlots) },
          { label: "roots and duels", colour: "violet", step: -1, values: blocks.map(({ gameSlots }) => gameSlots) },
        ]}
      />
    </Card>
  );
}

function Escrow() {
  const { reader, blockMs } = useChain();
  const polled = usePoll(
    (call) => reader.escrow(call),
    [],
    () => blockMs,
  );
  return <Loaded from={polled}>{(escrow) => <Holdings escrow={escrow} />}</Loaded>;
}

function Holdings({ escrow }: { escrow: verifier.GetEscrowResponse }) {
  const chain = useChain();
  const amount = (asset: number, units: bigint) => bare(chain.amount(asset, units));
  const sound = escrow.assets.every((row) => row.escrow === row.deposited - row.paidOut);
  return (
    <Card
      title="Escrow"
      note={<Badge tone={sound ? "good" : "bad"}>{sound ? "equals" : "does not equal"} deposits less payouts</Badge>}
    >
      <div class="short">
        <Table
          rows={escrow.assets}
          empty="No assets"
          columns={[
            { head: "Asset", cell: (row) => chain.catalog.asset(row.asset).symbol },
            { head: "Deposited", kind: "number", cell: (row) => amount(row.asset, row.deposited) },
            { head: "Paid out", kind: "number", cell: (row) => amount(row.asset, row.paidOut) },
            { head: "In escrow", kind: "number", cell: (row) => amount(row.asset, row.escrow) },
          ]}
        />
      </div>
      <p class="legend">
        {counted(escrow.withdrawals, "withdrawal")} made, {number(escrow.withdrawalsFinal)} final and{" "}
        {number(escrow.withdrawalsPaid)} paid
      </p>
    </Card>
  );
}
