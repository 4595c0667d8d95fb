/** Where this phone stands on the chain, and the upkeep of its keys there. */
import {
  addKey,
  Client,
  isNotFound,
  type Operation,
  RestoredError,
  revokeKey,
  type verifier,
} from "@tidewell/quayside";
import { failureOf, isUnderWay } from "./act.js";
import type { Session } from "./session.js";
import { settings } from "./settings.js";
import { changeDevice, type Device, load } from "./store.js";

/** Long enough to try a second node after a silent one. */
const PATIENCE_MS = 12_000;
/** How long a key's failed addition is left alone. */
const RETRY_MS = 600_000;
const MOST_REVOCATIONS = 16;
const UPKEEP = "keys";

/** A later restore has a higher one. */
const restoreNumber = (signingId = settings.chainId) => (signingId === settings.chainId ? "" : signingId.slice(8, 20));

export async function connect(): Promise<Client> {
  const { chainId, sequencers, gateways, verifiers, relays } = settings;
  const { device } = await load();
  const checkChain = ({ signingId }: verifier.GetChainResponse) => {
    if (restoreNumber(signingId) < restoreNumber(device?.signingId)) {
      throw new Error("it has not yet seen the ledger’s restore");
    }
  };
  return Client.connect({ chainId, sequencers, gateways, verifiers, relays, checkChain, timeoutMs: PATIENCE_MS });
}

/** An account with all of its keys, if it exists. */
export async function readAccount(client: Client, account: bigint): Promise<verifier.GetAccountResponse | undefined> {
  try {
    const state = await client.account(account);
    for (let page = state; page.moreKeys;) {
      page = await client.account(account, { keysBefore: state.keys[0]?.index });
      state.keys.unshift(...page.keys);
    }
    return state;
  } catch (error) {
    if (isNotFound(error)) {
      return undefined;
    }
    throw error;
  }
}

/** The account that a key opened. Anyone can add a key to an account of their own, so no other counts. */
export async function accountOpenedBy(client: Client, publicKey: string): Promise<bigint | undefined> {
  for (let from = 0n; ;) {
    const { keys, more } = await client.findKeys(publicKey, { from });
    const opener = keys.find(({ openedAccount }) => openedAccount);
    if (opener ?? !more) {
      return opener?.account;
    }
    from = (keys.at(-1)?.index ?? from) + 1n;
  }
}

export interface Standing {
  status: verifier.GetVerifierStatusResponse;
  /** Absent while there is no account. */
  state?: verifier.GetAccountResponse;
}

export async function readStanding(client: Client): Promise<Standing> {
  const { device } = await load();
  const read = async (account?: bigint) => (account === undefined ? undefined : readAccount(client, account));
  const [status, known] = await Promise.all([client.status(), read(device?.account)]);
  let state = known;
  if (device && !state) {
    client.saw(status.position); // so that having no account is as fresh as the status
    state = (await read(device.account)) ?? (await read(await accountOpenedBy(client, device.sparePublic)));
  }
  const { signingId } = client.cursorAt(0);
  if (signingId !== client.chain.signingId) {
    throw new RestoredError(signingId, client.chain.signingId);
  }
  if (device?.signingId !== signingId || (state && device.account !== state.account)) {
    await changeDevice((old) => {
      if (restoreNumber(signingId) < restoreNumber(old.signingId)) {
        throw new RestoredError(old.signingId ?? "", signingId); // another tab has seen it
      }
      const restored = old.restored === true || (old.signingId ?? signingId) !== signingId;
      return { signingId, restored, account: state?.account ?? old.account };
    });
  }
  return { status, state };
}

export const liveKey = (state: verifier.GetAccountResponse, publicKey?: string) =>
  state.keys.find((key) => key.publicKey === publicKey && !key.revoked && !key.tradeOnly);

/** Whether a takeover's first transaction left no unwanted key working. Any later key then comes from one that was kept. */
function tookOverAtOnce({ phone, unwanted, listed }: Device, keys: verifier.Key[]): boolean {
  const cameNext = listed !== undefined && keys[listed]?.publicKey === phone.publicKey;
  const old = keys.filter(({ publicKey }) => unwanted.includes(publicKey));
  return cameNext && old.length <= MOST_REVOCATIONS && old.every(({ revoked }) => revoked);
}

/** Brings the account's keys one step nearer to what the phone wants: its own and a spare, and none unwanted. */
export async function keepKeys({ client, device, state, actions, available, act, entry }: Session): Promise<void> {
  const { phone, nextSpare } = device;
  const isMissing = (wanted: string) => !state.keys.some(({ publicKey }) => publicKey === wanted);
  if (device.spare && !isMissing(phone.publicKey)) {
    return changeDevice(() => ({ spare: undefined }));
  }
  if (nextSpare && liveKey(state, nextSpare.publicKey)) {
    return changeDevice((old) =>
      old.nextSpare?.publicKey === nextSpare.publicKey
        ? {
            nextSpare: undefined,
            sparePublic: nextSpare.publicKey,
            purses: [nextSpare.purse, ...old.purses],
            unwanted: [...old.unwanted, old.sparePublic],
          }
        : {},
    );
  }
  if (device.kept && tookOverAtOnce(device, state.keys)) {
    return changeDevice(() => ({ kept: undefined }));
  }
  if (device.kept) {
    // An old key can add others for as long as it works, so the list that the user saw may be short.
    const wanted = [phone.publicKey, device.sparePublic, nextSpare?.publicKey, ...device.kept];
    const others = state.keys.filter((key) => !key.revoked && !wanted.includes(key.publicKey));
    const unseen = others.map(({ publicKey }) => publicKey).filter((key) => !device.unwanted.includes(key));
    if (unseen.length > 0) {
      return changeDevice((old) => ({ unwanted: [...old.unwanted, ...unseen] }));
    }
  }
  const earlier = actions.filter(({ id }) => id.startsWith(UPKEEP));
  const [last] = earlier;
  const failure = last && failureOf(last);
  if (last && (isUnderWay(last) || (failure && failure !== "more" && Date.now() - last.madeMs < RETRY_MS))) {
    return;
  }
  const unwanted = state.keys.filter((key) => !key.revoked && device.unwanted.includes(key.publicKey));
  const operations: Operation[] = unwanted.slice(0, MOST_REVOCATIONS).map(({ index }) => revokeKey(index));
  const maxFee = client.chain.addKeyFee;
  const agreed = maxFee <= client.chain.usualAddKeyFee || maxFee <= (device.agreedKeyFee ?? 0n);
  const missing = [phone.publicKey, device.sparePublic].find(isMissing); // a restore can lose a newer spare
  const adds = missing !== undefined && agreed && available(0) >= maxFee;
  if (adds) {
    operations.push(addKey(missing, { tradeOnly: false, maxFee }));
  }
  if (operations.length > 0) {
    // Every tab that reads the same state makes the same id.
    const dropped = earlier.filter(({ stage }) => stage === "dropped").length;
    const id = [UPKEEP, client.chain.signingId, entry.index, entry.nextSequence, dropped].join("-");
    const added = missing === phone.publicKey ? "Add this phone’s key" : "Add the spare key again";
    await act({ id, title: adds ? added : "Revoke old keys", operations });
  } else if (device.kept) {
    await changeDevice(() => ({ kept: undefined }));
  }
}
