import { useChain } from "../../../src/chain.js";
import { Card } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import type { Spare } from "../keys.js";
import { NewSpare } from "../parts/paper.js";
import { useTicks } from "../parts/ticks.js";
import { useSession } from "../session.js";
import { liveKey } from "../standing.js";
import { changeDevice } from "../store.js";
import { newChange } from "../upkeep.js";

export function ReplaceSpare() {
  const chain = useChain();
  const { device, state, available } = useSession();
  const own = [device.phone.publicKey, device.sparePublic, ...device.unwanted];
  const others = state.keys.filter((key) => !key.revoked && !own.includes(key.publicKey));
  // If another phone has replaced the paper, any key with full rights may be the present one.
  const knowsPaper = liveKey(state, device.sparePublic) !== undefined;
  const { kept, unwanted, list } = useTicks(
    others,
    device.kept?.filter((key) => others.some((one) => one.publicKey === key) && (knowsPaper || !liveKey(state, key))),
  );
  const replace = async (spare: Spare) => {
    const [{ publicKey }, purse] = await Promise.all([spare.key(), spare.purse(device.phone.publicKey)]);
    await changeDevice((old) => ({
      sparePublic: publicKey,
      spareEnded: false,
      nextSpare: undefined,
      purses: [purse, ...old.purses],
      kept,
      unwanted: [...old.unwanted, old.sparePublic, ...unwanted].filter((key) => key !== publicKey),
      change: newChange(),
    }));
    location.replace(href());
  };
  const fee = chain.params.addKeyFee;
  return (
    <NewSpare
      account={device.account}
      label="Replace the spare key"
      onBack={() => (location.hash = href("account"))}
      onKept={replace}
    >
      {others.length > 0 && (
        <Card title="Other keys">
          <p>
            Each key that is ticked stops working too. {!knowsPaper && "A paper from another phone is among them. "}A
            phone shows its own key under Account.
          </p>
          {list}
        </Card>
      )}
      <p class="quiet">It costs {chain.amount(0, fee)}. Your old spare key then stops working.</p>
      {available(0) < fee && (
        <Notice tone="warn" title="The account cannot pay that yet.">
          The new key may then work only once it can. Keep this phone and the old paper safe while the app says so.
        </Notice>
      )}
    </NewSpare>
  );
}
