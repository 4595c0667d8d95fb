import { useChain } from "../chain.js";
import { usePoll } from "../poll.js";

/** Whether a false root is final. The verifier then backs no later batch, so none of them has a date. */
export function useDiverged(): boolean {
  const { reader, blockMs } = useChain();
  const { data } = usePoll(
    (call) => reader.status(call),
    [],
    (status) => (status?.diverged ? Infinity : blockMs),
  );
  return data?.diverged ?? false;
}
