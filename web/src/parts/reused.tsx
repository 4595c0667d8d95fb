import { useChain } from "../chain.js";
import { Notice } from "./states.js";

/** A link or a search names no history, so on a restored chain its number may have been another's. */
export function ReusedNumber({ of }: { of: string }) {
  const { reader } = useChain();
  return reader.signingId === reader.chain.chainId ? null : (
    <Notice tone="warn" title="This chain has been restored from a backup.">
      This is the {of} that has the number now. If you were given the number before the restore, it may be another one.
    </Notice>
  );
}
