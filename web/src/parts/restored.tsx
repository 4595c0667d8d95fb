import { useChain } from "../chain.js";
import { Notice } from "./states.js";

function useRestored(): boolean {
  const { reader } = useChain();
  return reader.signingId !== reader.chain.chainId;
}

const RESTORED = "This chain has been restored from a backup.";

/** A link or a search names no history, so on a restored chain its number may have been another's. */
export function ReusedNumber({ of }: { of: string }) {
  return !useRestored() ? null : (
    <Notice tone="warn" title={RESTORED}>
      This is the {of} that has the number now. If you were given the number before the restore, it may be another one.
    </Notice>
  );
}

/** For an id that is not found. Nothing in an id says when it was signed. */
export function MaybeLost() {
  return !useRestored() ? null : (
    <Notice tone="warn" title={RESTORED}>
      A transaction that was sent between the backup and the restore is lost, and will never be posted, even if it was
      shown as final. The account’s statement shows what stands.
    </Notice>
  );
}
