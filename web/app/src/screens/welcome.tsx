/** A phone with no keys: sign up, or take an account over with its spare key. */
import { type Client, formatAccount, isDropped, parseAccount, type verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { Card, Facts } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { newKey, Spare } from "../keys.js";
import { Field, Form, Screen } from "../parts/form.js";
import { Frame } from "../parts/frame.js";
import { Icon } from "../parts/icon.js";
import { NewSpare, OldPaperAdvice, unfinishedPaper } from "../parts/paper.js";
import { useTicks } from "../parts/ticks.js";
import { pursesOf } from "../purses.js";
import { accountOpenedBy, connect, liveKey, readAccount } from "../standing.js";
import { createDevice, type Device } from "../store.js";
import { endsSignUp, newChange } from "../upkeep.js";

/** A phone that signs with `spare` at first, and whose spare key is then `paper`. */
async function newDevice(spare: Spare, paper = spare): Promise<Device> {
  const [phone, key, { publicKey }] = await Promise.all([newKey(), spare.key(), paper.key()]);
  return { phone, spare: key, sparePublic: publicKey, purses: [await paper.purse(phone.publicKey)], unwanted: [] };
}

/** Only a new paper signs up. An earlier phone may hold any other, and only a takeover can end that. */
const signUp = async (spare: Spare) => createDevice({ ...(await newDevice(spare)), madePaper: true });

function KeyFee({ client, twice }: { client?: Client; twice?: boolean }) {
  return client?.chain.addKeyFee ? (
    <p class="quiet">
      This phone’s own key costs {client.catalog.formatAmount(0, client.chain.addKeyFee)}, once. It is paid when the
      account has the money.{twice && " The new spare key costs the same."}
    </p>
  ) : null;
}

interface Found {
  spare: Spare;
  publicKey: string;
  state?: verifier.GetAccountResponse;
  /** An earlier phone may still hold the spare key. */
  held: boolean;
}

/** How many of a spare key's last transactions are searched. */
const SEARCHED = 16n;

/**
 * A phone holds the spare key until it has added its own, so it has let go only if the key last signed an addition.
 * Any holder can sign one, so that of the phone which signed up must be found too. That phone has the spare key on its
 * disk until it learns of the addition, which it shows by signing with its own.
 */
async function mayBeHeld(client: Client, { index, nextSequence, openedAccount }: verifier.Key): Promise<boolean> {
  if (nextSequence === 0n) {
    return openedAccount;
  }
  const signedAt = async (sequence: bigint) =>
    (await client.transaction({ key: index, sequence })).transaction?.operations ?? [];
  try {
    for (let back = 1n; back <= nextSequence && back <= SEARCHED; back++) {
      const operations = await signedAt(nextSequence - back);
      const added = operations.find(({ newKey }) => newKey !== undefined)?.newKey;
      if (back === 1n && added === undefined) {
        return true;
      }
      if (added !== undefined && (!openedAccount || endsSignUp(operations))) {
        return openedAccount && (await client.key(added)).key?.nextSequence === 0n;
      }
    }
    return true;
  } catch (error) {
    if (isDropped(error)) {
      return true;
    }
    throw error;
  }
}

async function find(code: string, number: string): Promise<Found> {
  const spare = Spare.parse(code);
  const { publicKey } = await spare.key();
  const client = await connect();
  try {
    const { position, freshness } = await client.references(0, []);
    client.heard((position?.height ?? 0n) + (freshness?.blocksBehind ?? 0n)); // or a new key could be missed
    const account = number ? parseAccount(number) : await accountOpenedBy(client, publicKey);
    const state = account === undefined ? undefined : await readAccount(client, account);
    const entry = state && liveKey(state, publicKey);
    if (account !== undefined && !entry) {
      throw new Error(
        `this key does not work for account ${formatAccount(account)}. It may have been replaced by a newer one. Use that, and keep this one for any fast withdrawal that has not arrived`,
      );
    }
    if (!state && (await client.findKeys(publicKey)).keys.length > 0) {
      throw new Error("this key replaced an earlier one. Enter the account number from its paper too");
    }
    return { spare, publicKey, state, held: entry !== undefined && (await mayBeHeld(client, entry)) };
  } finally {
    client.close();
  }
}

function TakeOver({
  found: { spare, publicKey, state, held },
  client,
  onBack,
}: {
  found: Found;
  client?: Client;
  onBack: () => void;
}) {
  const others = state?.keys.filter((key) => !key.revoked && key.publicKey !== publicKey) ?? [];
  const { kept, unwanted, list } = useTicks(others);
  const isPoor = (state?.balances.find(({ asset }) => asset === 0)?.available ?? 0n) < (client?.chain.addKeyFee ?? 0n);
  // A later paper is held only once the free key is spent, so another would not work.
  const opened = state && liveKey(state, publicKey)?.openedAccount;
  const [replaces, setReplaces] = useState(held && (opened === true || !isPoor));
  const [printing, setPrinting] = useState(false);
  if (!state) {
    return (
      <Screen title="No account found" back={onBack}>
        <p>If your paper shows an account number, go back and enter it. Otherwise this key has no account yet.</p>
        <p>
          If you have asked for one with this key, keep the paper, and come back when the account is open. If not, go
          back and create an account, with a new spare key.
        </p>
      </Screen>
    );
  }
  const takeOver = async (paper?: Spare) => {
    const device = await newDevice(spare, paper);
    device.purses.push(...(await pursesOf(spare, state)));
    const oldPapers = paper ? [publicKey] : [];
    await createDevice({
      ...device,
      successor: await paper?.key(),
      account: state.account,
      kept,
      unwanted: [...unwanted, ...oldPapers],
      oldPapers,
      change: newChange(),
    });
  };
  if (printing) {
    return (
      <NewSpare account={state.account} label="Finish" onBack={() => setPrinting(false)} onKept={takeOver}>
        <KeyFee client={client} twice />
        <OldPaperAdvice isPoor={isPoor} hasOwnKey={false} />
      </NewSpare>
    );
  }
  return (
    <Screen title="Move to this phone" back={onBack}>
      <Form label="Use this phone" onSubmit={() => (replaces ? setPrinting(true) : takeOver())}>
        <Card title="Your account">
          <Facts of={{ Number: formatAccount(state.account) }} />
          {others.length > 0 && (
            <p>Each key that is ticked stops working, and its open orders end. Your old phone has one of them.</p>
          )}
          {list}
          {held && (
            <label class="tick">
              <input type="checkbox" checked={replaces} onChange={() => setReplaces(!replaces)} />
              Replace this spare key, and end its open orders. Your old phone may still hold it.
            </label>
          )}
        </Card>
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
      {unfinishedPaper()?.account && (
        <Notice tone="warn" title="The new spare key that you began does not work yet.">
          Type the old one again to finish.
        </Notice>
      )}
      <Form label="Find my account" onSubmit={async () => setFound(await find(code, number.trim()))}>
        <Field label="Spare key" value={code} onInput={setCode} code hint="The 32 letters and digits on your paper." />
        <Field label="Account number" value={number} onInput={setNumber} hint="Only if your paper shows one." />
      </Form>
    </Screen>
  );
}

export function Welcome({ client }: { client?: Client }) {
  const [way, setWay] = useState<"new" | "spare" | undefined>(() => {
    const paper = unfinishedPaper();
    return paper && (paper.account ? "spare" : "new");
  });
  const back = () => setWay(undefined);
  return (
    <Frame>
      {way === "new" ? (
        <NewSpare label="Finish" onBack={back} onKept={signUp}>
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
