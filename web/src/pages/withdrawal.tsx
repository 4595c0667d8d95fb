import { type CallOptions, type Reader, verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { moment, number } from "../format.js";
import { useDiverged } from "../parts/diverged.js";
import { Address, Badge, Card, Facts, Title } from "../parts/layout.js";
import { ReusedNumber } from "../parts/restored.js";
import { Loaded, Nothing } from "../parts/states.js";
import { BatchLink, StateBadge, TransactionLink } from "../parts/terms.js";
import { BlockTime } from "../parts/time.js";
import { Waiting } from "../parts/waiting.js";
import { usePoll } from "../poll.js";

/** The ledger pays in order, so a payout can be some blocks after its batch is final. */
const BLOCKS_PER_READ = 200;

/** Finds the transaction that made a withdrawal, and any block that paid it. */
async function trace(reader: Reader, found: verifier.GetWithdrawalResponse, call: CallOptions) {
  const { transaction, withdrawal, paid } = found;
  const made =
    transaction === undefined
      ? undefined
      : (await reader.transaction(transaction, { ...call, signingId: reader.signingId })).transaction;
  if (!made || !withdrawal || !paid) {
    return { made };
  }
  const [batch] = (await reader.batches({ ...call, from: made.batch, limit: 1 })).batches;
  for (let from = batch?.finalHeight; from; from += BigInt(BLOCKS_PER_READ)) {
    const { blocks } = await reader.blocks({ ...call, from, limit: BLOCKS_PER_READ });
    const payout = blocks.find(({ withdrawalsPaid }) => withdrawalsPaid > withdrawal.number);
    if (payout !== undefined || blocks.length < BLOCKS_PER_READ) {
      return { made, payout };
    }
  }
  return { made };
}

export function Withdrawal({ which }: { which: bigint }) {
  return useDiverged() ? (
    <>
      <Title text={`Withdrawal ${which}`} />
      <Nothing title="It cannot be checked">
        A false root is final, and under it the ledger may have paid this number to anyone. Money that was paid before
        that stays paid: see the payee’s balance on the ledger.
      </Nothing>
    </>
  ) : (
    <Record which={which} />
  );
}

function Record({ which }: { which: bigint }) {
  const chain = useChain();
  const polled = usePoll(
    (call) => chain.reader.withdrawal(which, { ...call, signingId: chain.reader.signingId }),
    [],
    (found) => (found?.paid ? Infinity : chain.blockMs),
  );
  const found = polled.data;
  const { made, payout } =
    usePoll(
      async (call) => found && trace(chain.reader, found, call),
      [found?.transaction, found?.paid],
      (past) => (past ? Infinity : 5 * chain.blockMs),
    ).data ?? {};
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
      <ReusedNumber of="withdrawal" />
      <Loaded from={polled}>
        {({ withdrawal, paid, sale, saleUnknown, state, batch, blocksToFinal, transaction }) => (
          <Card title="Record">
            <Facts
              of={{
                Amount: withdrawal?.to && chain.amount(withdrawal.asset, withdrawal.amount),
                To: withdrawal?.to && <Address of={withdrawal.to} whole />,
                Sold:
                  sale &&
                  withdrawal &&
                  `The payee got ${chain.amount(withdrawal.asset, sale.price)} in block ${sale.height}, after a fee of ${chain.amount(withdrawal.asset, withdrawal.amount - sale.price)}.`,
                Buyer: sale && <Address of={sale.buyer} whole />,
                Transaction: transaction !== undefined && <TransactionLink to={transaction} />,
                Made: made && <BlockTime height={made.height} />,
                Batch: made && <BatchLink to={made.batch} />,
                [sale ? "Buyer’s payout" : "Paid"]: paid ? (
                  `The ledger has paid it${payout ? `, on ${moment(payout.timeMs)}, in block ${number(payout.height)}` : ""}.${saleUnknown ? " This verifier’s history does not say whether it was sold first." : ""}`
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
