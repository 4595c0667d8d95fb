import { Badge } from "../../../src/parts/layout.js";
import { usePoll } from "../../../src/poll.js";
import { useSession } from "../session.js";

/** Returns a badge for any posted transaction. It says final only once a final batch is known to hold that. */
export function useFinality() {
  const {
    client,
    status: { agreedBatch },
  } = useSession();
  const { data: end = 0n } = usePoll(
    async (call) => {
      const [batch] = agreedBatch > 0n ? (await client.batches({ ...call, from: agreedBatch, limit: 1 })).batches : [];
      return batch?.number === agreedBatch ? batch.firstTransaction + batch.transactions : undefined;
    },
    [agreedBatch],
    (found) => (found === undefined ? 0 : Infinity),
  );
  return (transaction: bigint) =>
    transaction < end ? <Badge tone="good">Final</Badge> : <Badge tone="plain">Posted</Badge>;
}
