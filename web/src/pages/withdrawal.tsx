import { verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { useDiverged } from "../parts/diverged.js";
import { Badge, Card, Facts, Hash, Title } from "../parts/layout.js";
import { Loaded, Nothing } from "../parts/states.js";
import { BatchLink, StateBadge } from "../parts/terms.js";
import { Waiting } from "../parts/waiting.js";
import { usePoll } from "../poll.js";

export function Withdrawal({ which }: { which: bigint }) {
  const chain = useChain();
  const polled = usePoll(
    (call) => chain.reader.withdrawal(which, call),
    [],
    (found) => (found?.paid ? Infinity : chain.blockMs),
  );
  if (useDiverged()) {
    return (
      <>
        <Title text={`Withdrawal ${which}`} />
        <Nothing title="It cannot be checked">
          A false root is final, and under it the ledger may have paid this number to anyone. Money that was paid before
          that stays paid: see the payee’s balance on the ledger.
        </Nothing>
      </>
    );
  }
  const found = polled.data;
  const badge =
    found &&
    (found.paid || found.sale ? (
      <Badge tone="good">{found.sale ? "sold" : "paid"}</Badge>
    ) : (
      <StateBadge state={found.state} />
    ));
  return (
    <>
      <Title text={`Withdrawal ${which}`} badge={badge} />
      <Loaded from={polled}>
        {({ withdrawal, paid, sale, saleUnknown, state, batch, blocksToFinal }) => (
          <Card title="Record">
            <Facts
              of={{
                Amount: withdrawal?.to && chain.amount(withdrawal.asset, withdrawal.amount),
                To: withdrawal?.to && <Hash of={withdrawal.to} whole />,
                Sold:
                  sale &&
                  withdrawal &&
                  `The payee got ${chain.amount(withdrawal.asset, sale.price)} in block ${sale.height}, after a fee of ${chain.amount(withdrawal.asset, withdrawal.amount - sale.price)}.`,
                Buyer: sale && <Hash of={sale.buyer} whole />,
                Batch: batch > 0n && <BatchLink to={batch} />,
                [sale ? "Buyer’s payout" : "Paid"]: paid ? (
                  `The ledger has paid it.${saleUnknown ? " This verifier’s history does not say whether it was sold first." : ""}`
                ) : state === verifier.PostedState.FINAL ? (
                  "It is final. The ledger pays withdrawals in order."
                ) : (
                  <Waiting batch={batch} blocksToFinal={blocksToFinal} />
                ),
              }}
            />
          </Card>
        )}
      </Loaded>
    </>
  );
}
