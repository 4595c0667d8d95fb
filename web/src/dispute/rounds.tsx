import type { verifier } from "@tidewell/quayside";
import { counted, number } from "../format.js";
import { Card, Meter, Table } from "../parts/layout.js";

/** How the ledger has seated a batch's stakes, round by round. */
export function Rounds({ dispute: { rounds, roundCount, roundBlocks } }: { dispute: verifier.GetDisputeResponse }) {
  const most = Math.max(...rounds.map(({ stakes }) => stakes));
  return (
    <Card title="Rounds" note={counted(roundCount, "round")}>
      <p class="quiet">
        {roundBlocks > 0n
          ? `Every two stakes who disagree have a duel, or if they are many, those that face each other in two rows. Duels that still run after ${counted(roundBlocks, "block")} are dropped, and paid for from their sides’ allowances.`
          : "The ledger seats the stakes at as few tables as it has room for. At a table, every two who disagree have a duel."}{" "}
        Those who are left play again, until they all back one root. A duel that outlasts its round counts in the next
        too.
      </p>
      <div class="short">
        <Table
          rows={rounds.toReversed()}
          empty=""
          columns={[
            { head: "Round", cell: (round) => number(round.number) },
            { head: "From block", kind: "number", cell: ({ startedHeight }) => number(startedHeight) },
            {
              head: "Stakes",
              cell: ({ stakes }) => (
                <span class="beside">
                  <Meter share={stakes / most} tone="info" /> {number(stakes)}
                </span>
              ),
            },
            { head: "Tables", kind: "number", cell: ({ tables }) => (tables > 0 ? number(tables) : "two rows") },
            { head: "Duels in play", kind: "number", cell: ({ duels }) => number(duels) },
          ]}
        />
      </div>
    </Card>
  );
}
