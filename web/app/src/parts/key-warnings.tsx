import { useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { useSession } from "../session.js";
import { isSpareDue, oldKeys, sparedPapers, strangers } from "../upkeep.js";

/** Where the account's keys on the chain differ from what the user has asked for. */
export function KeyWarnings() {
  const chain = useChain();
  const session = useSession();
  const { device } = session;
  const fee = chain.amount(0, chain.params.addKeyFee);
  return (
    <>
      {oldKeys(session).length > 0 && (
        <Notice tone="warn" title="An old key can still spend your money.">
          Keep the app open until this message goes.
          {oldKeys(session).includes(session.entry) && ` That may need ${fee} in the account.`}
        </Notice>
      )}
      {sparedPapers(session).length > 0 && (
        <Notice tone="warn" title="Keep your old paper: it still works.">
          The open app ends it once the new one works. If somebody else has it, see{" "}
          <a href={href("account")}>your keys</a>.
        </Notice>
      )}
      {strangers(session).length > 0 && !device.change && (
        <Notice tone="warn" title="Another key can use your account.">
          <a href={href("account")}>Keep it or revoke it</a>.
        </Notice>
      )}
      {isSpareDue(session) && (
        <Notice tone="warn" title="Your new spare key does not work yet.">
          The open app adds it as soon as the account can pay {fee}.
        </Notice>
      )}
    </>
  );
}
