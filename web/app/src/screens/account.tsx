import { cancelAfter, formatAccount, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Badge, Card, Facts, Hash } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { Form, Screen } from "../parts/form.js";
import { Share } from "../parts/share.js";
import { useSession } from "../session.js";
import { askFaucet, settings } from "../settings.js";
import { liveKey } from "../standing.js";
import { changeDevice } from "../store.js";
import { isSpareDue, sparedPapers, strangers } from "../upkeep.js";

function Revoke({ entry: { publicKey }, onBack }: { entry: verifier.Key; onBack: () => void }) {
  const { device, state } = useSession();
  const revoke = async () => {
    await changeDevice(({ kept, unwanted, oldPapers = [] }) => ({
      oldPapers: oldPapers.filter((key) => key !== publicKey),
      kept: kept?.filter((key) => key !== publicKey),
      unwanted: [...unwanted, publicKey],
    }));
    onBack();
  };
  return (
    <Screen title="Revoke a key" back={onBack}>
      <Form label="Revoke it" onSubmit={revoke}>
        <section class="card">
          <Facts of={{ Key: <Hash of={publicKey} whole /> }} />
          <p>The phone, program or paper that has this key loses the account for good, and its open orders end.</p>
        </section>
        {liveKey(state, publicKey) && !liveKey(state, device.sparePublic) && (
          <Notice tone="bad" title="This may be the only spare key that works.">
            Without one, losing this phone loses the account. Go on only if somebody else may have it.
          </Notice>
        )}
      </Form>
    </Screen>
  );
}

function KeyDue() {
  const chain = useChain();
  const { device } = useSession();
  const { addKeyFee, usualAddKeyFee } = chain.params;
  const price = chain.amount(0, addKeyFee);
  return (
    <>
      {device.spare && (
        <Notice tone="info" title="This phone still signs with the spare key.">
          Once the account can pay {price}, the phone gets a key of its own and forgets the spare.
        </Notice>
      )}
      {addKeyFee > usualAddKeyFee && addKeyFee > (device.agreedKeyFee ?? 0n) && (
        <Form
          label={`Agree to ${price}, more than usual`}
          kind="secondary"
          onSubmit={() => changeDevice(() => ({ agreedKeyFee: addKeyFee }))}
        />
      )}
    </>
  );
}

function DeadMansSwitch() {
  const { state, act } = useSession();
  const turnOff = async () => {
    const id = crypto.randomUUID();
    await act({ id, title: "Turn off the dead man’s switch", operations: [cancelAfter(0)] });
    location.hash = href("action", id);
  };
  return (
    <Card title="Dead man’s switch">
      <p>
        {(state.position?.height ?? 0n) > state.cancelAfter
          ? "Another key set this, and it has tripped. No order of this account can stay open."
          : "Another key has set this. Unless a program keeps renewing it, all of this account’s orders will end."}
      </p>
      <Form label="Turn the switch off" kind="secondary" onSubmit={turnOff} />
    </Card>
  );
}

export function Account() {
  const session = useSession();
  const { account, state, device } = session;
  const [revoking, setRevoking] = useState<verifier.Key>();
  if (revoking) {
    return <Revoke entry={revoking} onBack={() => setRevoking(undefined)} />;
  }
  const spared = sparedPapers(session);
  const names = new Map([
    [device.phone.publicKey, "This phone"],
    [device.sparePublic, "Spare key, on paper"],
  ]);
  const unnamed = liveKey(state, device.sparePublic)
    ? "Another phone or program"
    : "Another phone, program or spare key";
  const unknown = strangers(session);
  const keep = ({ publicKey }: verifier.Key) => changeDevice(({ kept = [] }) => ({ kept: [...kept, publicKey] }));
  const opener = state.keys.find((key) => key.openedAccount && !key.revoked);
  return (
    <Screen title="Account">
      <section class="card centred" aria-label="Account number">
        <p class="quiet">Your account number</p>
        <h2 class="summary">{formatAccount(account)}</h2>
        <p>Give it to anyone who pays you, with its last letter.</p>
        <Share text={formatAccount(account)} what="number" />
      </section>
      <Card title="Keys that can use this account">
        <ul class="rows keys">
          {state.keys
            .filter(({ revoked }) => !revoked)
            .map((key) => (
              <li>
                <span>
                  {names.get(key.publicKey) ??
                    (key.tradeOnly ? "A trading program" : key.paying ? "A key with a daily limit" : unnamed)}
                  {spared.includes(key) && <small>It stays until the new spare key works.</small>}
                  <small>
                    <Hash of={key.publicKey} />
                  </small>
                </span>
                {unknown.includes(key) && (
                  <button class="button" onClick={() => void keep(key)}>
                    It is mine
                  </button>
                )}
                {device.unwanted.includes(key.publicKey) && !spared.includes(key) ? (
                  <Badge tone="warn">Being revoked</Badge>
                ) : (
                  !names.has(key.publicKey) &&
                  key.index !== session.entry.index && (
                    <button class="button danger" onClick={() => setRevoking(key)}>
                      Revoke
                    </button>
                  )
                )}
              </li>
            ))}
        </ul>
        {(device.spare ?? isSpareDue(session)) && <KeyDue />}
        <a class="button" href={href("spare")}>
          Replace the spare key
        </a>
        <p class="quiet">Do that if the paper is lost, or someone else may have seen it.</p>
      </Card>
      {state.keys.some(({ revoked }) => revoked) && (
        <a class="button" href={href("find")}>
          Find a lost phone’s fast withdrawal
        </a>
      )}
      {state.cancelAfter > 0n && <DeadMansSwitch />}
      {settings.faucet && opener && (
        <Form
          label="Get more test money"
          kind="secondary"
          onSubmit={() => askFaucet(opener.publicKey).then(() => (location.hash = href()))}
        />
      )}
      <p class="fine">
        Chain <Hash of={settings.chainId} /> · <a href="licences.txt">Licences</a>
      </p>
    </Screen>
  );
}
