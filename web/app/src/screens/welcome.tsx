/** A phone with no keys: sign up, or take an account over with its spare key. */
import { type Client, formatAccount, parseAccount, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { Card, Facts, Hash } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { newKey, Spare } from "../keys.js";
import { Field, Form, Screen } from "../parts/form.js";
import { Frame } from "../parts/frame.js";
import { Icon } from "../parts/icon.js";
import { NewSpare } from "../parts/paper.js";
import { accountOpenedBy, connect, liveKey, readAccount } from "../standing.js";
import { createDevice, type Device } from "../store.js";

async function setUp(
  spare: Spare,
  state?: verifier.GetAccountResponse,
  keys: Pick<Device, "unwanted" | "kept" | "listed"> = { unwanted: [] },
): Promise<void> {
  const [phone, key] = await Promise.all([newKey(), spare.key()]);
  const earlier = await Promise.all(
    (state?.keys ?? [])
      .filter((other) => !other.tradeOnly && !other.openedAccount)
      .map(({ publicKey }) => spare.purse(publicKey)),
  );
  await createDevice({
    phone,
    spare: key,
    sparePublic: key.publicKey,
    purses: [await spare.purse(phone.publicKey), ...earlier],
    ...keys,
    account: state?.account,
  });
}

function KeyFee({ client }: { client?: Client }) {
  return client?.chain.addKeyFee ? (
    <p class="quiet">
      This phone’s own key costs {client.catalog.formatAmount(0, client.chain.addKeyFee)}, once. It is paid when the
      account has the money.
    </p>
  ) : null;
}

interface Found {
  spare: Spare;
  publicKey: string;
  state?: verifier.GetAccountResponse;
}

async function find(code: string, number: string): Promise<Found> {
  const spare = Spare.parse(code);
  const { publicKey } = await spare.key();
  const client = await connect();
  try {
    const { position, freshness } = await client.references(0, []);
    client.saw({ height: (position?.height ?? 0n) + (freshness?.blocksBehind ?? 0n) }); // or a new key could be missed
    const account = number ? parseAccount(number) : await accountOpenedBy(client, publicKey);
    const state = account === undefined ? undefined : await readAccount(client, account);
    if (account !== undefined && !(state && liveKey(state, publicKey))) {
      throw new Error(
        `this key does not work for account ${formatAccount(account)}. It may have been replaced by a newer one`,
      );
    }
    return { spare, publicKey, state };
  } finally {
    client.close();
  }
}

function TakeOver({
  found: { spare, publicKey, state },
  client,
  onBack,
}: {
  found: Found;
  client?: Client;
  onBack: () => void;
}) {
  const [kept, setKept] = useState<string[]>([]);
  if (!state) {
    return (
      <Screen title="No account found" back={onBack}>
        <p>If your paper shows an account number, go back and enter it. Otherwise this key has no account yet.</p>
        <Form label="Sign up with this key" kind="secondary" onSubmit={() => setUp(spare)} />
      </Screen>
    );
  }
  const others = state.keys.filter((key) => !key.revoked && key.publicKey !== publicKey);
  const unwanted = others.map((key) => key.publicKey).filter((key) => !kept.includes(key));
  return (
    <Screen title="Move to this phone" back={onBack}>
      <Form label="Use this phone" onSubmit={() => setUp(spare, state, { unwanted, kept, listed: state.keys.length })}>
        <Card title="Your account">
          <Facts of={{ Number: formatAccount(state.account) }} />
          {others.length > 0 && (
            <p>Each key that is ticked stops working, and its open orders end. Your old phone has one of them.</p>
          )}
          {others.map((key) => (
            <label class="tick">
              <input
                type="checkbox"
                checked={!kept.includes(key.publicKey)}
                onChange={({ currentTarget }) =>
                  setKept(
                    currentTarget.checked ? kept.filter((one) => one !== key.publicKey) : [...kept, key.publicKey],
                  )
                }
              />
              Revoke {key.tradeOnly && "trading "}key <Hash of={key.publicKey} />
            </label>
          ))}
        </Card>
        {others.length === 0 && (
          <Notice tone="warn" title="Your old phone may still hold this spare key.">
            It had no key of its own yet. If someone else may have it, replace the spare key under Account.
          </Notice>
        )}
        <KeyFee client={client} />
      </Form>
    </Screen>
  );
}

function Recover({ client, onBack }: { client?: Client; onBack: () => void }) {
  const [code, setCode] = useState("");
  const [number, setNumber] = useState("");
  const [found, setFound] = useState<Found>();
  return found ? (
    <TakeOver found={found} client={client} onBack={() => setFound(undefined)} />
  ) : (
    <Screen title="Use your spare key" back={onBack}>
      <Form label="Find my account" onSubmit={async () => setFound(await find(code, number.trim()))}>
        <Field label="Spare key" value={code} onInput={setCode} code hint="The 32 letters and digits on your paper." />
        <Field label="Account number" value={number} onInput={setNumber} hint="Only if your paper shows one." />
      </Form>
    </Screen>
  );
}

export function Welcome({ client }: { client?: Client }) {
  const [way, setWay] = useState<"new" | "spare">();
  const back = () => setWay(undefined);
  return (
    <Frame>
      {way === "new" ? (
        <NewSpare label="Finish" onBack={back} onKept={setUp}>
          <KeyFee client={client} />
        </NewSpare>
      ) : way === "spare" ? (
        <Recover client={client} onBack={back} />
      ) : (
        <div class="screen welcome">
          <img src="icon.svg" alt="" width="64" height="64" />
          <h1>Freight credits, in your pocket</h1>
          <ul>
            <li>
              <Icon name="request" /> Get paid in seconds, with a link or a code.
            </li>
            <li>
              <Icon name="trade" /> Buy and sell credits for your lanes.
            </li>
            <li>
              <Icon name="key" /> No password: your keys stay on this phone.
            </li>
          </ul>
          <button class="button primary" onClick={() => setWay("new")}>
            Create an account
          </button>
          <button class="button" onClick={() => setWay("spare")}>
            I have a spare key
          </button>
        </div>
      )}
    </Frame>
  );
}
