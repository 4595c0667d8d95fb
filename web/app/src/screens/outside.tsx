/** A phone that has keys, and no account that they work for. */
import { formatAccount, formatAddress, type verifier } from "@tidewell/quayside";
import { Card, Hash } from "../../../src/parts/layout.js";
import { Loaded, Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { isUnderWay } from "../act.js";
import { awaitsPayout } from "../follow.js";
import { Form, Screen } from "../parts/form.js";
import { QrCode, Share } from "../parts/share.js";
import { askFaucet, settings } from "../settings.js";
import { hasHad, liveKey } from "../standing.js";
import { type Device, signOut, type Stored } from "../store.js";

const FAUCET_RETRY_MS = 5000;

const Leave = () => <Form label="I have an account already" kind="secondary" onSubmit={signOut} />;

function FromFaucet({ publicKey }: { publicKey: string }) {
  const { error } = usePoll(
    () => askFaucet(publicKey, { once: true }).then(() => true),
    [],
    (given) => (given ? Infinity : FAUCET_RETRY_MS),
  );
  return (
    <Screen title="Opening your account">
      <p>It comes with test money, and takes a few seconds.</p>
      <Loaded from={{ error }}>{() => null}</Loaded>
      <Leave />
    </Screen>
  );
}

export function NoAccount({ device }: { device: Device }) {
  if (settings.faucet) {
    return <FromFaucet publicKey={device.sparePublic} />;
  }
  const code = formatAddress(device.sparePublic);
  return (
    <Screen title="Ask for your account">
      <p>
        Send this sign-up code to <b>{settings.contact || "the exchange’s office"}</b>. Nobody can spend with it. Never
        send your spare key.
      </p>
      <Card title="Sign-up code">
        <QrCode text={code} label="The sign-up code, to scan" />
        <Hash of={code} whole />
        <Share text={code} what="code" />
      </Card>
      <Notice tone="info" title="Waiting for your account.">
        It shows here as soon as it is open. You can close the app meanwhile.
      </Notice>
      <Leave />
    </Screen>
  );
}

export function NoAccess({ device, actions, state }: Required<Stored> & { state?: verifier.GetAccountResponse }) {
  const own = (device.spare ?? device.phone).publicKey;
  const revoked = state?.keys.some((key) => key.revoked && key.publicKey === own);
  const replaced = state && !hasHad(state, device.phone.publicKey) && device.oldPapers?.[0] !== undefined;
  const { restored } = device;
  const account = formatAccount(device.account ?? state?.account ?? 0n);
  return (
    <Screen title="This phone is signed out">
      <p>
        {!state
          ? `Account ${account} was opened after the backup from which the exchange was restored, so it is gone. Start again, and create an account. If the office has opened one for your old sign-up code, use your spare key.`
          : replaced && !restored
            ? `It has no key of its own for account ${account} yet, and no longer holds a spare key that works.`
            : revoked
              ? `Its key for account ${account} has been revoked, as when another phone takes over. If that was not you, use your spare key now.`
              : `Account ${account} does not have its key, as after a restore of the exchange, a move that did not get through, or one whose fee it could not pay. Use your spare key now, since a phone that you had revoked may work again.`}
      </p>
      {replaced && liveKey(state, device.sparePublic) && (
        <Notice tone="info" title="Your new spare key works.">
          Start again with it and the account number. The phone gets a key of its own once the account can pay for one.
        </Notice>
      )}
      {replaced && !hasHad(state, device.sparePublic) && (
        <Notice tone="warn" title="Your new spare key was not added.">
          Keep the old paper, and start again with that.
        </Notice>
      )}
      {actions.filter(isUnderWay).map(({ title }) => (
        <Notice tone="warn" title={`${title}:`}>
          this may have gone through. Check your activity before you send it again.
        </Notice>
      ))}
      {actions
        .filter((action) => action.fast && awaitsPayout(action))
        .map(({ title }) => (
          <Notice tone="warn" title={`${title}:`}>
            this has not reached your address. Keep this browser’s data, and open the app here until it has.
          </Notice>
        ))}
      <Form label="Start again" onSubmit={signOut} />
    </Screen>
  );
}
