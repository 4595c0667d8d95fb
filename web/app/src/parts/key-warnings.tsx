import { useChain } from "../../../src/chain.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { useSession } from "../session.js";
import { isSpareDue, oldKeys, strangers } from "../upkeep.js";

/** Where the account's keys on the chain differ from what the user has asked for. */
export function KeyWarnings() {
  const chain = useChain();
  const session = useSession();
  const { device } = session;
  const old = oldKeys(session);
  const fee = chain.amount(0, chain.params.addKeyFee);
  return (
    <>
      {old.length > 0 && (
        <Notice tone="warn" title="An old key can still spend your money.">
          Keep the app open until this message goes.
          {old.some(({ publicKey }) => publicKey === device.spare?.publicKey) &&
            ` The account needs ${fee} for that. Keep your old paper until then.`}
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
