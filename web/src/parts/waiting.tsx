import { useChain } from "../chain.js";
import { holdupOf } from "../dispute/holdup.js";
import { number } from "../format.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";

/** When a batch can be final or, if that is not known, what it is waiting for. */
export function Waiting({ batch, blocksToFinal }: { batch: bigint; blocksToFinal: bigint }) {
  const chain = useChain();
  const { data } = usePoll(
    async (call) => {
      const status = await chain.reader.status(call);
      const list = await chain.reader.batches({ ...call, from: status.agreedBatch + 1n, periods: true });
      return { holdup: holdupOf(list.batches, batch), status };
    },
    [batch],
    (told) => (told?.status.diverged && told.holdup ? Infinity : chain.blockMs),
  );
  if (!data) {
    return null;
  }
  const { holdup, status } = data;
  const barred = status.backingFrom > (status.position?.height ?? 0n);
  if (batch === 0n) {
    return <>Not yet. This verifier does not keep its record, so it cannot say when.</>;
  }
  return holdup ? (
    <>
      {holdup.why} {barred && `No root can be backed before block ${number(status.backingFrom)}. `}
      <a href={href("batch", holdup.batch)}>See batch {holdup.batch}</a>
    </>
  ) : (
    <>In {chain.wait(blocksToFinal)} at the soonest.</>
  );
}
