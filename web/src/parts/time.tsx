import { useChain } from "../chain.js";
import { moment, number } from "../format.js";
import { usePoll } from "../poll.js";

/** When a block was made. Until that is known, or if the node no longer keeps the block, its height. */
export function BlockTime({ height }: { height: bigint }) {
  const chain = useChain();
  const { data } = usePoll(
    async () => ({ height, ms: await chain.timeOf(height) }),
    [height],
    (found) => (found ? Infinity : 10_000),
  );
  const block = `block ${number(height)}`;
  return data?.height === height ? <time title={block}>{moment(data.ms)}</time> : <>{block}</>;
}
