import { verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../chain.js";
import { counted, number } from "../format.js";
import { Address, Card, Hash, Table } from "../parts/layout.js";
import { VerdictBadge } from "../parts/terms.js";
import { href } from "../route.js";
import { type Story, toneOf } from "./story.js";

const { Defeat, Standing, Verdict } = verifier;
const FIRST_STAKES = 10;
/** Up to this many roots are named. More are only drawn. */
const NAMED_ROOTS = 4;
const STANDINGS = new Map([
  [Standing.LIVE, "standing"],
  [Standing.BEATEN, "beaten"],
  [Standing.REMOVED, "thrown out"],
  [Standing.FINAL, "final"],
]);

function Root({ claim }: { claim: verifier.RootClaim }) {
  return (
    <div class={`root ${toneOf(claim.verdict)}`}>
      <VerdictBadge verdict={claim.verdict} />
      <Hash of={claim.root} />
      <span class="aside">
        {counted(claim.backers, "stake")}, <b>{STANDINGS.get(claim.standing)}</b>
      </span>
    </div>
  );
}

/** The valid root, and a square for each stake against it. */
export function Rivals({ story, chosen }: { story: Story; chosen: bigint[] }) {
  const { batch, dispute, others, valid } = story;
  const against = dispute.rivalCount - valid.backers;
  const picked = new Set(others.filter(({ stake }) => chosen.includes(stake)).map(({ root }) => root));
  const named = batch.roots.filter(
    ({ verdict, root }) => batch.rootCount <= NAMED_ROOTS || verdict === Verdict.VALID || picked.has(root),
  );
  const fates = story.tally().filter(({ n }) => n > 0);
  return (
    <Card title="Rival roots" note={counted(batch.rootCount, "root")}>
      {named.slice(0, NAMED_ROOTS).map((claim) => (
        <Root claim={claim} />
      ))}
      <h3>
        {counted(against, "stake")} {batch.trueRoot ? "on false roots" : "on roots not yet checked"}
        <span>Pick one to see its duel</span>
      </h3>
      <div class="squares">
        {others.map((rival) => {
          const label = `Stake ${rival.stake}, on root ${rival.root.slice(0, 8)}: ${story.fateOf(rival).words}`;
          return (
            <a
              class={story.fateOf(rival).name}
              href={href("batch", batch.number, rival.stake)}
              title={label}
              aria-label={label}
              aria-current={chosen.includes(rival.stake)}
            />
          );
        })}
      </div>
      {against > others.length && (
        <p class="quiet">and {number(against - others.length)} more, which the counts include</p>
      )}
      <ul class="tally">
        {fates.map(({ name, words, n }) => (
          <li>
            <i class={name} />
            {words}
            <b>{number(n)}</b>
          </li>
        ))}
      </ul>
      {dispute.honestMoves > 0 && (
        <p class="quiet">
          The valid root’s backers that stayed in made {counted(dispute.honestMoves, "move")}. The slowest took{" "}
          {counted(dispute.honestWaitMaxBlocks, "block")}.
        </p>
      )}
    </Card>
  );
}

/** Who staked what, and who got it. */
export function Stakes({ story }: { story: Story }) {
  const { dispute, batch } = story;
  const chain = useChain();
  const [all, setAll] = useState(false);
  const { rivals } = dispute;
  const fate = (rival: verifier.Rival) =>
    rival.out !== Defeat.NONE
      ? `${story.fateOf(rival).words}${rival.outInBatch > 0n ? ` over batch ${number(rival.outInBatch)},` : ""} in block ${number(rival.outHeight)}`
      : batch.finalHeight > 0n
        ? "won"
        : "still in";
  const money = ({ stake, forfeited, paidTo, out, outInBatch, verdict, fine }: verifier.Rival) =>
    forfeited ? (
      <>
        <span class="ink bad">forfeited</span>
        {paidTo !== "" && [", half to ", <Address of={paidTo} />]}
      </>
    ) : fine > 0n ? (
      <>
        <span class="ink bad">fined</span> {chain.stake(fine)}
      </>
    ) : out === Defeat.NONE && batch.finalHeight > 0n ? (
      <span class={`ink ${toneOf(verdict)}`}>kept</span>
    ) : outInBatch > 0n ? (
      <a href={href("batch", outInBatch, stake)}>see batch {outInBatch}</a>
    ) : verdict === Verdict.VALID && batch.finalHeight > 0n ? (
      "neither fined nor forfeited here"
    ) : (
      "locked"
    );
  return (
    <Card
      title="Stakes"
      note={
        rivals.length < dispute.rivalCount
          ? `the first ${number(rivals.length)} of ${number(dispute.rivalCount)}`
          : "the valid root’s backers first"
      }
    >
      <Table
        rows={all ? rivals : rivals.slice(0, FIRST_STAKES)}
        empty="Nobody has staked"
        columns={[
          {
            head: "Stake",
            cell: ({ stake, chartered }) => (
              <>
                <a href={href("batch", batch.number, stake)}>stake {stake}</a>
                {chartered && ", chartered"}
              </>
            ),
          },
          { head: "Owner", cell: ({ owner }) => <Address of={owner} /> },
          {
            head: "Root",
            cell: ({ root, verdict }) => (
              <span class="beside">
                <VerdictBadge verdict={verdict} />
                <Hash of={root} />
              </span>
            ),
          },
          { head: "Amount", kind: "number", cell: ({ amount }) => chain.stake(amount) },
          { head: "Fate", kind: "prose", cell: fate },
          { head: "Money", kind: "prose", cell: money },
        ]}
      />
      {rivals.length > FIRST_STAKES && (
        <button class="button" onClick={() => setAll(!all)}>
          {all ? "Show fewer" : `Show all ${number(rivals.length)}`}
        </button>
      )}
    </Card>
  );
}
