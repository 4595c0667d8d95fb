import { useChain } from "../../../src/chain.js";
import { Card } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import type { Spare } from "../keys.js";
import { NewSpare, OldPaperAdvice } from "../parts/paper.js";
import { useTicks } from "../parts/ticks.js";
import { useSession } from "../session.js";
import { liveKey, signerOn } from "../standing.js";
import { borrow, changeDevice } from "../store.js";
import { newChange, sparedPapers } from "../upkeep.js";

export function ReplaceSpare() {
  const chain = useChain();
  const { client, account, device, state, entry, available } = useSession();
  const own = [device.phone.publicKey, device.sparePublic, ...device.unwanted];
  const others = state.keys.filter((key) => !key.revoked && !own.includes(key.publicKey));
  // If another phone has replaced the paper, any key with full rights may be the present one.
  const knowsPaper = liveKey(state, device.sparePublic) !== undefined || sparedPapers({ device, state }).length > 0;
  const { kept, unwanted, list } = useTicks(
    others,
    device.kept?.filter((key) => others.some((one) => one.publicKey === key) && (knowsPaper || !liveKey(state, key))),
  );
  const hasOwnKey = entry.publicKey === device.phone.publicKey;
  const { data: open } = usePoll(
    (call) => client.orders(account, { ...call, limit: 1 }),
    [],
    () => Infinity,
  );
  // An order does not say which key placed it, but a key that has never signed has none.
  const ending = [...unwanted, ...device.unwanted, device.sparePublic];
  const mayEndOrders =
    open?.orders[0] !== undefined &&
    state.keys.some(
      (key) => !key.revoked && ending.includes(key.publicKey) && key.nextSequence + key.nextForcedSequence > 0n,
    );
  const replace = async (spare: Spare) => {
    const [successor, purse] = await Promise.all([spare.key(), spare.purse(device.phone.publicKey)]);
    const { publicKey } = successor;
    const papers = [
      ...sparedPapers({ device, state }).map((key) => key.publicKey),
      ...(knowsPaper ? [] : unwanted.filter((key) => liveKey(state, key))),
    ];
    if (!hasOwnKey) {
      // The phone must go on signing with whichever paper it does now, until the new one works.
      borrow(device.phone, { spare: signerOn(state, device)?.key, successor });
    }
    await changeDevice((old) => ({
      sparePublic: publicKey,
      spareEnded: false,
      nextSpare: undefined,
      purses: [purse, ...old.purses],
      kept,
      unwanted: [...old.unwanted, old.sparePublic, ...unwanted].filter((key) => key !== publicKey),
      oldPapers: [...papers, old.sparePublic],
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
      {mayEndOrders && (
        <Notice tone="warn" title="Some of your open orders may end.">
          An order ends with the key that placed it, and a phone places orders with the spare key until it has its own.
          Look at your orders afterwards.
        </Notice>
      )}
      <OldPaperAdvice isPoor={available(0) < fee} hasOwnKey={hasOwnKey} />
    </NewSpare>
  );
}
