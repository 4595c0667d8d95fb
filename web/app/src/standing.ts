/** Where this phone stands on the chain. */
import { Client, isNotFound, RestoredError, type verifier, parseAccount } from "@tidewell/quayside";
import { settings } from "./settings.js";
import { changeDevice, type Device, load } from "./store.js";

/** Long enough to try a second node after a silent one. */
const PATIENCE_MS = 12_000;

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
    client.heard(status.position?.height); // so that having no account is as fresh as the status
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
  state.keys.find((key) => key.publicKey === publicKey && !key.revoked && !key.tradeOnly && !key.paying);

export const hasHad = (state: verifier.GetAccountResponse, publicKey: string) =>
  state.keys.some((key) => key.publicKey === publicKey);

/** The key with which a phone signs, if that works: its own once the account has had it, and until then a paper's. */
export function signerOn(state: verifier.GetAccountResponse, { phone, spare, successor }: Device) {
  const key = [phone, successor].find((one) => one && hasHad(state, one.publicKey)) ?? spare;
  const entry = liveKey(state, key?.publicKey);
  return key && entry && { key, entry };
}

export function readTypedAccount(text: string): bigint {
  if (!/[a-z]$/i.test(text)) {
    throw new Error("enter the account number with its last letter, such as 1234Y. The letter catches typing errors");
  }
  return parseAccount(text);
}
