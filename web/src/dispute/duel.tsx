import { verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { counted, number } from "../format.js";
import { Badge, Card, Hash, Meter } from "../parts/layout.js";
import { hasAccount, TransactionText } from "../parts/operation.js";
import { AccountLink, TransactionLink } from "../parts/terms.js";
import { usePoll } from "../poll.js";
import { type Story, toneOf } from "./story.js";

const { Defeat, Verdict } = verifier;

interface Props {
  story: Story;
  duel: verifier.Duel;
}

export function DuelCard({ story, duel }: Props) {
  const span =
    duel.end === Defeat.NONE
      ? `since block ${number(duel.startedHeight)}`
      : `blocks ${number(duel.startedHeight)} to ${number(duel.endedHeight)}`;
  return (
    <Card title={`Duel ${duel.number}`} note={duel.round > 0 ? `round ${duel.round}, ${span}` : span}>
      <div class="sides">
        <Contender story={story} duel={duel} stake={duel.higher} clock={duel.higherClock} />
        <Contender story={story} duel={duel} stake={duel.lower} clock={duel.lowerClock} />
      </div>
      <Funnel story={story} duel={duel} />
      {duel.step && <Decision key={duel.number} story={story} duel={duel} step={duel.step} />}
      <Ending story={story} duel={duel} />
    </Card>
  );
}

function Contender({ story, duel, stake, clock }: Props & { stake: bigint; clock: bigint }) {
  const clockBlocks = story.dispute.clockBlocks + (stake === duel.higher ? duel.higherAllowance : duel.lowerAllowance);
  const rival = story.rival(stake);
  const tone = toneOf(rival?.verdict);
  const decided = duel.end !== Defeat.NONE && duel.end !== Defeat.DROPPED;
  const backs =
    rival?.verdict === Verdict.VALID
      ? "the valid root"
      : rival?.verdict === Verdict.INVALID
        ? "a false root"
        : "a root";
  return (
    <div class={`side ${tone}`}>
      <p>
        <b>Stake {stake}</b> <span class="quiet">backs {backs}</span>
        {duel.end === Defeat.NONE && duel.toMove === stake && <Badge tone="warn">to move</Badge>}
        {decided && <Badge tone={tone}>{duel.winner === stake ? "won" : "lost"}</Badge>}
      </p>
      <Meter share={Number(clock) / Number(clockBlocks)} tone={tone} />
      <small>
        {number(clock)} of {counted(clockBlocks, "block")} left on its clock
      </small>
    </div>
  );
}

/** One bar for each move: the stretch still in dispute, with the part that the next move went into drawn out below. */
function Funnel({ story, duel }: Props) {
  const { parts, splits: founded } = useChain().genesis.game;
  // A decree may have changed the length of a trace, which the first move shows.
  const splits = duel.moves[0] ? Math.round(Math.log(Number(duel.moves[0].steps)) / Math.log(parts)) : founded;
  const rows = Array.from({ length: splits + 1 }, (_, depth) => {
    const [move, next] = [duel.moves[depth], duel.moves[depth + 1]];
    const steps = move?.steps ?? BigInt(parts) ** BigInt(splits - depth);
    const due = !move && depth === duel.moves.length && duel.end === Defeat.NONE;
    const part = move && next && Number((next.start - move.start) / next.steps);
    const tone = move ? toneOf(story.rival(move.stake)?.verdict) : "plain";
    return (
      <li class={`${tone} ${move ? "made" : due ? "due" : "ahead"}`}>
        <b>{counted(steps, "step")}</b>
        <svg viewBox={`0 0 ${parts} 32`} preserveAspectRatio="none" aria-hidden="true">
          {steps > 1n ? (
            Array.from({ length: parts }, (_, i) => <rect x={i + 0.1} width="0.8" height="13" />)
          ) : (
            <rect width={parts} height="13" />
          )}
          {part !== undefined && (
            <g>
              <rect class="picked" x={part} width="1" height="13" />
              <path d={`M${part} 13h1L${parts} 32H0z`} />
            </g>
          )}
        </svg>
        <span>
          {move ? `stake ${move.stake}, block ${number(move.height)}` : due && `waiting for stake ${duel.toMove}`}
        </span>
      </li>
    );
  });
  return (
    <>
      <h3>
        The search <span>Each in turn picks the first part that it disputes, and cuts it in {parts}</span>
      </h3>
      <ol class="funnel">{rows}</ol>
    </>
  );
}

function Decision({ story, duel, step }: Props & { step: verifier.DecidingStep }) {
  const splitter = duel.moves.at(-2)?.stake;
  return (
    <div class="decision">
      <span>The ledger ran one instruction, from a proof of {counted(step.proofBytes, "byte")}</span>
      <p>
        <code class="instruction">{step.instruction || "unknown instruction"}</code> <code>{step.detail}</code>
      </p>
      <dl>
        <dt>Where</dt>
        <dd>
          step {number(step.step)} of frame {number(step.frame)}
          {step.batch > 0n && ` of batch ${number(step.batch)}`}
          {step.function && (
            <>
              , in <code>{step.function}</code>
            </>
          )}
        </dd>
        <dt>Transaction</dt>
        <dd>
          {step.transaction === undefined ? (
            step.batch > 0n && step.batch < story.batch.number ? (
              "not recorded for a period’s earlier batches"
            ) : (
              "none: the step lies outside any one transaction"
            )
          ) : (
            <Belonging to={step.transaction} />
          )}
        </dd>
        <dt>Result</dt>
        <dd>
          <Hash of={step.result} />,{" "}
          {step.result === step.claimed ? (
            `as stake ${splitter ?? ""} said`
          ) : (
            <>
              but stake {splitter} said <Hash of={step.claimed} />
            </>
          )}
        </dd>
      </dl>
    </div>
  );
}

function Belonging({ to }: { to: bigint }) {
  const { reader } = useChain();
  const tx = usePoll(
    (call) => reader.transaction(to, { ...call, signingId: reader.signingId }),
    [to],
    (found) => (found ? Infinity : 10_000),
  ).data?.transaction;
  return (
    <>
      <TransactionLink to={to} />
      {tx && hasAccount(tx) && (
        <>
          , from <AccountLink to={tx.account} />
        </>
      )}
      {tx && (
        <>
          : <TransactionText tx={tx} />
        </>
      )}
    </>
  );
}

function Ending({ story, duel }: Props) {
  const chain = useChain();
  if (duel.end === Defeat.NONE) {
    const clock = duel.toMove === duel.higher ? duel.higherClock : duel.lowerClock;
    return (
      <p class="ending">
        It is stake {duel.toMove}’s move. It loses if its clock runs out, in {chain.time(clock)}.
      </p>
    );
  }
  if (duel.end === Defeat.DROPPED) {
    return (
      <p class="ending">
        The ledger dropped this duel with no winner, as it does when a side is out, or the two are no longer paired.
      </p>
    );
  }
  const loser = story.rival(duel.loser);
  return (
    <p class="ending">
      Stake {duel.loser} {duel.end === Defeat.CLOCK ? "ran out of time" : "lost"}
      {loser?.forfeited ? (
        <>
          , and forfeited <b>{chain.stake(loser.amount)}</b>.{" "}
          {!loser.paidTo && story.rival(duel.winner)?.forfeited
            ? "The winner is forfeited too, so the final root’s oldest backer"
            : `Stake ${duel.winner}`}{" "}
          gets half, <b>{chain.stake(loser.amount / 2n)}</b>, less half of any debt that the loser had.
        </>
      ) : loser && loser.fine > 0n ? (
        <>
          , and is fined <b>{chain.stake(loser.fine)}</b>.
        </>
      ) : (
        ". Its money is settled when its batches are decided."
      )}
    </p>
  );
}
