import type { verifier } from "@tidewell/quayside";
import { counted, number } from "../format.js";
import { Card, Meter, Table } from "../parts/layout.js";

/** How the ledger has seated a batch's stakes, round by round. */
export function Rounds({ dispute: { rounds, roundCount } }: { dispute: verifier.GetDisputeResponse }) {
  const most = Math.max(...rounds.map(({ stakes }) => stakes));
  return (
    <Card title="Rounds" note={counted(roundCount, "round")}>
      <p class="quiet">
        The ledger seats the stakes at as few tables as it has room for. At a table, every two who disagree have a duel.
        It seats those who are left again, until they all back one root.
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
            { head: "Tables", kind: "number", cell: ({ tables }) => number(tables) },
            { head: "Duels", kind: "number", cell: ({ duels }) => number(duels) },
          ]}
        />
      </div>
    </Card>
  );
}
