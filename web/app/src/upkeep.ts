/**
 * Carries out the user's changes of keys.
 *
 * A change revokes whether or not it can add, so that no want of a fee can leave a lost phone working. But some paper
 * must always work, and the operations of a transaction fail separately. So an old paper ends only once the chain shows
 * the new one, or in a transaction that it signs itself: the rules spare the signer if an addition fails. A new paper
 * is added before the phone's own key, since there may be money for only one.
 *
 * Afterwards the phone revokes only public keys that the change ended. It asks about any other, which may be a newer spare.
 */
import { addKey, type Client, type Operation, revokeKey, setKeys, sweep, type verifier } from "@tidewell/quayside";
import { isUnderWay, LIFE_MS } from "./act.js";
import type { Session } from "./session.js";
import { hasHad, liveKey, readAccount, signerOn } from "./standing.js";
import { changeDevice, type Device, giveBack, type Intent, load, shareReading } from "./store.js";

/** How long an addition that found no room is left alone. */
const RETRY_MS = 600_000;
/** A transaction has room for these and two additions. */
const MOST_REVOCATIONS = 250;
const MOST_KEPT = 61;
const UPKEEP = "keys";

type View = Pick<Session, "device" | "actions" | "state" | "entry">;

export const newChange = () => ({ id: `${UPKEEP}-${crypto.randomUUID()}`, madeMs: Date.now() });

const wantedBy = ({ phone, sparePublic, kept = [] }: Device) => [phone.publicKey, sparePublic, ...kept];

/** The working keys that the user has given up. */
const givenUp = ({ device, state }: Pick<View, "device" | "state">) =>
  state.keys.filter((key) => !key.revoked && device.unwanted.includes(key.publicKey));

/** Release 0.4.0 did not note which keys were papers, but the one that opened the account is. */
const isOldPaper = ({ oldPapers }: Device, key: verifier.Key) =>
  oldPapers?.includes(key.publicKey) ?? key.openedAccount;

/** Those of them that must stay, since the present paper does not work. */
export const sparedPapers = (view: Pick<View, "device" | "state">) =>
  liveKey(view.state, view.device.sparePublic) ? [] : givenUp(view).filter((key) => isOldPaper(view.device, key));

/** The rest, which are to be revoked now. */
export const oldKeys = (view: View) => givenUp(view).filter((key) => !sparedPapers(view).includes(key));

/** The working keys that the user has neither kept nor given up, on this phone. */
export function strangers({ device, state }: View): verifier.Key[] {
  const known = new Set([...wantedBy(device), ...device.unwanted]);
  return state.keys.filter((key) => !key.revoked && !known.has(key.publicKey));
}

export const isSpareDue = ({ device, state }: Pick<View, "device" | "state">) =>
  !device.spareEnded && !hasHad(state, device.sparePublic);

/** The phone that signed up marks its own key's addition with a sweep, which does nothing, and which no other sends with one. */
export const endsSignUp = (operations: verifier.Operation[]) =>
  operations
    .map(({ kind }) => kind)
    .slice(-2)
    .join() === "add_key,sweep";

/** A takeover knows that the phone which signed up has let go of the spare key only once its own has signed something. */
const owesProof = ({ device, state, entry }: View) =>
  device.madePaper === true &&
  liveKey(state, device.sparePublic)?.openedAccount === true &&
  entry.publicKey === device.phone.publicKey &&
  liveKey(state, entry.publicKey)?.nextSequence === 0n;

const isFresh = ({ change }: Device) => change !== undefined && Math.abs(Date.now() - change.madeMs) < LIFE_MS;

/** The next thing that the phone has to note from the chain. */
function newsIn(view: View): Partial<Device> | undefined {
  const { device, state, actions } = view;
  const { phone, sparePublic, nextSpare, change, unwanted } = device;
  if ((device.spare ?? device.successor) && !change && hasHad(state, phone.publicKey)) {
    return { spare: undefined };
  }
  if (nextSpare && liveKey(state, nextSpare.publicKey)) {
    const purses: Device["purses"] = [nextSpare.purse, ...device.purses];
    return { nextSpare: undefined, sparePublic: nextSpare.publicKey, purses, unwanted: [...unwanted, sparePublic] };
  }
  if (change) {
    const action = actions.find(({ id }) => id === change.id);
    const isRead = (action?.posted?.height ?? 0n) <= (state.position?.height ?? 0n);
    if (action ? isUnderWay(action) || !isRead : isFresh(device)) {
      return undefined;
    }
    // Numbers are given in order, so these came between the user's list and the change.
    const added = action?.posted?.operations.find(({ newKey }) => newKey !== undefined)?.newKey ?? 0n;
    const between = strangers(view).filter(({ index }) => index < added);
    const spare = hasHad(state, phone.publicKey) ? { spare: undefined } : {};
    // An old paper has outlasted the first transaction, so a second ends it, with any key that it has added since.
    const goesOn = action?.posted && !change.endsPapers && oldKeys(view).some((key) => isOldPaper(device, key));
    return {
      ...spare,
      change: goesOn ? { ...change, id: `${change.id}-end`, endsPapers: true } : undefined,
      unwanted: [...unwanted, ...between.map(({ publicKey }) => publicKey)],
    };
  }
  const mayBeReplaced = hasHad(state, sparePublic) || strangers(view).some(({ tradeOnly }) => !tradeOnly);
  return !device.spareEnded && !liveKey(state, sparePublic) && mayBeReplaced ? { spareEnded: true } : undefined;
}

/** The next transaction. Every tab that has the same receipts gives it the same id. */
function stepIn({ chain }: Client, view: View): Intent | undefined {
  const { device, state, actions, entry } = view;
  const last = actions.find(({ id }) => id.startsWith(UPKEEP));
  if (last && (isUnderWay(last) || last.signingId !== chain.signingId)) {
    return undefined;
  }
  const maxFee = chain.addKeyFee;
  const agreed = maxFee <= chain.usualAddKeyFee || maxFee <= (device.agreedKeyFee ?? 0n);
  const isFull =
    last?.posted?.operations.some(({ outcome }) => outcome === "state_full") && Date.now() - last.madeMs < RETRY_MS;
  const money = state.balances.find(({ asset }) => asset === 0)?.available ?? 0n;
  const change = isFresh(device) && !actions.some(({ id }) => id === device.change?.id) ? device.change : undefined;
  const wanted = state.keys.filter((key) => !key.revoked && wantedBy(device).includes(key.publicKey));
  const kept = [...wanted, ...sparedPapers(view)];
  // From edition 3 a change names the end state, and its first key that the account cannot pay for may be free.
  const atOnce = change !== undefined && chain.rulesEdition >= 3 && kept.length <= MOST_KEPT;
  const added = [...(device.spareEnded ? [] : [device.sparePublic]), device.phone.publicKey]
    .filter((key) => !hasHad(state, key))
    .filter((_, before) => agreed && !isFull && BigInt(atOnce ? before : before + 1) * maxFee <= money);
  const revoked = oldKeys(view).filter(({ index }) => index !== entry.index);
  const hasPaper = added.includes(device.sparePublic) || liveKey(state, device.sparePublic) !== undefined;
  const signerEnds = hasPaper && device.unwanted.includes(entry.publicKey);
  const letsGo = device.madePaper === true && added.includes(device.phone.publicKey) && chain.rulesEdition >= 2;
  const operations: Operation[] = atOnce
    ? setKeys([
        ...[...(signerEnds ? [] : [entry]), ...kept.filter(({ index }) => index !== entry.index)].map(
          ({ publicKey, index }) => ({ publicKey, key: index }),
        ),
        ...added.map((publicKey) => ({ publicKey, add: true, maxFee })),
      ])
    : [
        ...revoked.slice(0, MOST_REVOCATIONS).map(({ index }) => revokeKey(index)),
        ...added.map((key) => addKey(key, { tradeOnly: false, maxFee })),
        ...(letsGo ? [sweep(entry.index)] : []),
      ];
  const id = change?.id ?? [UPKEEP, chain.signingId, last?.serial ?? 0].join("-");
  if (operations.length === 0) {
    return owesProof(view) && chain.rulesEdition >= 2
      ? { id, title: "Start using this phone’s key", operations: [sweep(entry.index)] }
      : undefined;
  }
  const title = added.includes(device.phone.publicKey)
    ? "Add this phone’s key"
    : added.length > 0
      ? "Add a new spare key"
      : "Revoke old keys";
  return { id, title, operations };
}

/** Takes one step. A tab's own view may be old, so it only says when to read the phone and the chain afresh. */
export async function keepKeys(session: Session): Promise<void> {
  const { client, account, entry } = session;
  if (!newsIn(session) && !stepIn(client, session)) {
    return;
  }
  const { device, actions } = await load();
  const settled = actions.filter(({ signingId }) => signingId === client.chain.signingId);
  client.heard(settled.find(({ posted }) => posted)?.posted?.height);
  const state = await readAccount(client, account);
  if (device?.phone.publicKey !== session.device.phone.publicKey || !state || state.freshness?.stale) {
    return;
  }
  if (hasHad(state, device.phone.publicKey)) {
    shareReading({ signingId: client.chain.signingId, state });
  }
  const view = { device, actions, state, entry };
  const step = stepIn(client, view);
  if (newsIn(view)) {
    if (actions.some(({ id, stage }) => id === device.change?.id && stage === "dropped")) {
      giveBack(); // a later takeover cannot tell that this phone has the spare key
    }
    await changeDevice(
      (latest) => newsIn({ ...view, device: { ...latest, spare: device.spare, successor: device.successor } }) ?? {},
    );
  } else if (step && signerOn(state, device)?.entry.index === entry.index) {
    await session.act(step);
  }
}
