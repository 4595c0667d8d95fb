import { addKey, formatAccount, revokeKey, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Card, Facts, Hash } from "../../../src/parts/layout.js";
import { Nothing, Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import type { Spare } from "../keys.js";
import { Confirm } from "../parts/confirm.js";
import { Form, Screen } from "../parts/form.js";
import { NewSpare } from "../parts/paper.js";
import { Share } from "../parts/share.js";
import { useSession } from "../session.js";
import { askFaucet, settings } from "../settings.js";
import { liveKey } from "../standing.js";
import { changeDevice } from "../store.js";

/** The old spare is revoked only once the chain has the new one: see `keepKeys`. */
export function ReplaceSpare() {
  const chain = useChain();
  const { device, act, available } = useSession();
  const maxFee = chain.params.addKeyFee;
  if (device.spare ?? available(0) < maxFee) {
    return (
      <Screen title="Replace the spare key" back={href("account")}>
        <Nothing title="The account needs money first">A key costs {chain.amount(0, maxFee)}.</Nothing>
      </Screen>
    );
  }
  const replace = async (spare: Spare) => {
    const { publicKey } = await spare.key();
    const purse = await spare.purse(device.phone.publicKey);
    await changeDevice((old) => ({
      nextSpare: { publicKey, purse },
      unwanted:
        old.nextSpare && old.nextSpare.publicKey !== publicKey
          ? [...old.unwanted, old.nextSpare.publicKey]
          : old.unwanted,
    }));
    await act({
      id: publicKey,
      title: "Add a new spare key",
      operations: [addKey(publicKey, { tradeOnly: false, maxFee })],
    });
    location.replace(href("action", publicKey));
  };
  return (
    <NewSpare
      account={device.account}
      label="Replace the spare key"
      onBack={() => (location.hash = href("account"))}
      onKept={replace}
    >
      <p class="quiet">It costs {chain.amount(0, maxFee)}. Your old spare key then stops working.</p>
    </NewSpare>
  );
}

function Revoke({ entry, onBack }: { entry: verifier.Key; onBack: () => void }) {
  const sent = async (id: string) => {
    location.hash = href("action", id);
    await changeDevice(({ unwanted }) => ({ unwanted: [...unwanted, entry.publicKey] }));
  };
  return (
    <Confirm
      title="Revoke a key"
      operations={[revokeKey(entry.index)]}
      label="Revoke it"
      onBack={onBack}
      onSent={(id) => void sent(id)}
    >
      <Facts of={{ Key: <Hash of={entry.publicKey} whole /> }} />
      <p>The phone or program that has this key loses the account for good, and its open orders end.</p>
    </Confirm>
  );
}

function OwnKeyDue() {
  const chain = useChain();
  const { device } = useSession();
  const { addKeyFee, usualAddKeyFee } = chain.params;
  const price = chain.amount(0, addKeyFee);
  return (
    <>
      <Notice tone="info" title="This phone still signs with the spare key.">
        Once the account can pay {price}, the phone gets a key of its own and forgets the spare.
      </Notice>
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

export function Account() {
  const { account, state, device } = useSession();
  const [revoking, setRevoking] = useState<verifier.Key>();
  if (revoking) {
    return <Revoke entry={revoking} onBack={() => setRevoking(undefined)} />;
  }
  const names = new Map([
    [device.phone.publicKey, "This phone"],
    [device.sparePublic, "Spare key, on paper"],
  ]);
  const unnamed = liveKey(state, device.sparePublic)
    ? "Another phone or program"
    : "Another phone, program or spare key";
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
        <ul class="rows">
          {state.keys
            .filter(({ revoked }) => !revoked)
            .map((key) => (
              <li>
                <span>
                  {names.get(key.publicKey) ?? (key.tradeOnly ? "A trading program" : unnamed)}
                  <small>
                    <Hash of={key.publicKey} />
                  </small>
                </span>
                {!names.has(key.publicKey) && (
                  <button class="button danger" onClick={() => setRevoking(key)}>
                    Revoke
                  </button>
                )}
              </li>
            ))}
        </ul>
        {device.spare && <OwnKeyDue />}
        <a class="button" href={href("spare")}>
          Replace the spare key
        </a>
        <p class="quiet">Do that if the paper is lost, or someone else may have seen it.</p>
      </Card>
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
