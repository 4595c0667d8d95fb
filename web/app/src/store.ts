/** All that the app keeps, in the browser's IndexedDB. Every tab sees the same, and hears of each change. */
import type { Operation, verifier } from "@tidewell/quayside";
import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { HeldKey, Purse } from "./keys.js";
import { settings } from "./settings.js";

export interface Device {
  phone: HeldKey;
  sparePublic: string;
  /** Held only until the chain has the phone's own key, which takes a fee. A takeover only borrows it. */
  spare?: HeldKey;
  /** The paper that replaces `spare`, for a phone that cannot pay for a key of its own. It is only borrowed. */
  successor?: HeldKey;
  /** This phone made the key that opens the account, so no earlier one holds that. */
  madePaper?: boolean;
  /** The spare is never to be added again, since another may have taken its place. */
  spareEnded?: boolean;
  /** Stored by release 0.3.0. It takes the spare's place if the chain has it. */
  nextSpare?: { publicKey: string; purse: Purse };
  /** Ledger addresses: first this phone's, and then earlier ones. See `Spare.purse`. */
  purses: [Purse, ...Purse[]];
  /** Public keys that must not work. They are revoked again if a restore brings them back. */
  unwanted: string[];
  /** Those of them that are earlier papers, or may be. They are spared while the present paper does not work. */
  oldPapers?: string[];
  /** The other public keys that the user has chosen to keep. */
  kept?: string[];
  /** A takeover or a new spare that is not yet over, with the id of its transaction. It ends keys that the user did not see. */
  change?: { id: string; madeMs: number; endsPapers?: boolean };
  /** Cancels that have been tapped, and not yet signed. */
  cancels?: Intent[];
  /** A price for the phone’s key that is above the usual one, and that the user has accepted. */
  agreedKeyFee?: bigint;
  account?: bigint;
  /** The newest signing id seen. */
  signingId?: string;
  /** The ledger was restored, and the user has not yet dismissed the news. */
  restored?: boolean;
}

/**
 * `sending`: signed, and no sequencer has said that it has it. `dropped`: the chain shows that it can never run.
 * `undone`: a restore lost it. `unknown`: its nonce is used, and no verifier remembers by what.
 */
export type Stage = "sending" | "accepted" | "posted" | "final" | "dropped" | "undone" | "unknown";

/** A fast withdrawal pays a purse, whose key sells it and sends the price on. */
export interface Fast {
  to: string;
  maxFee: bigint;
  /** It is yet to be offered for sale. */
  offering?: boolean;
  price?: bigint;
  send?: { sequence: bigint; amount: bigint; bytes: Uint8Array };
  delivered?: boolean;
}

export interface Intent {
  /** One id is signed once, however often it is asked for. */
  id: string;
  title: string;
  operations: Operation[];
  fast?: Fast;
  /** A payment's invoice number as it was typed. Its reference may have an ending, or be a hash. */
  invoice?: string;
}

/** A transaction that this phone has signed. It is saved before it leaves. */
export interface Action extends Intent {
  revision: number;
  /** It keeps actions in order, whatever the clock does. */
  serial: number;
  /** By the phone's clock. */
  madeMs: number;
  /** The history in which `stage` holds. */
  signingId: string;
  publicKey: string;
  key: bigint;
  sequence: bigint;
  /** 0 for none. */
  lastBlock: bigint;
  transactionId: string;
  bytes: Uint8Array;
  stage: Stage;
  /** A sequencer's words, if it refused the last attempt. */
  refusal?: string;
  posted?: verifier.Transaction;
  /** The ledger has paid its withdrawal. */
  paid?: boolean;
  /** Its account, once the browser has gone on to another. */
  account?: bigint;
}

export interface PaymentRequest {
  reference: string;
  account: bigint;
  asset: number;
  units: bigint;
  /** By the ledger's clock. */
  madeMs: number;
}

export interface Stored {
  device?: Device;
  /** Newest first, as are the requests. */
  actions: Action[];
  requests: PaymentRequest[];
  /** Earlier accounts' fast withdrawals. They go on to the address that was confirmed, and nobody here can change that. */
  errands: Action[];
}

interface Schema extends DBSchema {
  device: { key: string; value: Device };
  actions: { key: string; value: Action };
  requests: { key: string; value: PaymentRequest };
}

const TABLES = ["device", "actions", "requests"] as const;
type Table = (typeof TABLES)[number];

const NAME = `quayside ${settings.chainId}`;
const DEVICE = "this";
/** The device as it was signed out, until the next one is made. */
const FORMER = "former";
const changes = new BroadcastChannel(NAME);
let opened: Promise<IDBPDatabase<Schema>> | undefined;

/** How long a takeover may sign with the spare key, as to sell something for the fee of its own. */
const BORROWED_MS = 600_000;
/** That never goes on the disk. If the account cannot pay for a key, nobody could take it from a lost phone. */
let borrowed: { phone: string; keys: Pick<Device, "spare" | "successor">; sinceMs: number } | undefined;

export function borrow({ publicKey: phone }: HeldKey, keys: Pick<Device, "spare" | "successor">): void {
  const loan = { phone, keys: { ...(borrowed?.phone === phone && borrowed.keys), ...keys }, sinceMs: Date.now() };
  borrowed = loan;
  setTimeout(() => borrowed === loan && giveBack(), BORROWED_MS);
}

export function giveBack(): void {
  borrowed = undefined;
  changes.postMessage(null);
}

function database() {
  opened ??= openDB<Schema>(NAME, 1, {
    upgrade: (db) => TABLES.forEach((name) => db.createObjectStore(name)),
    terminated: () => (opened = undefined),
  });
  return opened;
}

export async function load(): Promise<Stored> {
  const read = (await database()).transaction(TABLES);
  const [device, actions, requests] = await Promise.all([
    read.objectStore("device").get(DEVICE),
    read.objectStore("actions").getAll(),
    read.objectStore("requests").getAll(),
  ]);
  if (borrowed && Math.abs(Date.now() - borrowed.sinceMs) >= BORROWED_MS) {
    giveBack(); // a sleeping phone's timers stand still
  }
  return {
    device: borrowed && device?.phone.publicKey === borrowed.phone ? { ...device, ...borrowed.keys } : device,
    actions: actions.filter(({ account }) => account === undefined).sort((a, b) => b.serial - a.serial),
    errands: actions.filter(({ account }) => account !== undefined),
    requests: requests.sort((a, b) => b.madeMs - a.madeMs),
  };
}

/** The account as some tab has read it. It is not stored. */
export interface Reading {
  signingId: string;
  state: verifier.GetAccountResponse;
}

function listen(listener: (reading: Reading | null) => void): () => void {
  const heard = new BroadcastChannel(NAME);
  heard.onmessage = ({ data }: MessageEvent<Reading | null>) => listener(data);
  return () => heard.close();
}

/** Calls listener after each change by any tab, until the result is called. */
export const onChange = (listener: () => void) => listen((reading) => reading ?? listener());

/** Every tab hears of it before any change that this one makes afterwards. */
export const shareReading = (reading: Reading) => changes.postMessage(reading);

export const onReading = (listener: (reading: Reading) => void) => listen((reading) => reading && listener(reading));

/** Replaces or removes a record in one step, and returns once that is on disk. */
export async function change<T extends Table>(
  table: T,
  key: string,
  edit: (old: Schema[T]["value"] | undefined) => Schema[T]["value"] | undefined,
): Promise<void> {
  const write = (await database()).transaction(table, "readwrite", { durability: "strict" });
  const value = edit(await write.store.get(key));
  await Promise.all([value ? write.store.put(value, key) : write.store.delete(key), write.done]);
  changes.postMessage(null);
}

/**
 * Saves a new phone's keys. It never replaces those that another tab has made. The former purses may be the only keys
 * to some money, so they stay, with the withdrawals that are passing through them, but both remain their account's.
 * Other receipts and requests stay only for the same account.
 */
export async function createDevice({ spare, successor, ...device }: Device): Promise<void> {
  const write = (await database()).transaction(TABLES, "readwrite", { durability: "strict" });
  const [devices, actions] = [write.objectStore("device"), write.objectStore("actions")];
  const [present, former, receipts] = await Promise.all([devices.get(DEVICE), devices.get(FORMER), actions.getAll()]);
  if (present) {
    throw new Error("another tab has set up this phone already, so this spare key was not used");
  }
  if (device.change) {
    borrow(device.phone, { spare, successor });
  }
  const owned = <T extends { account?: bigint }>(one: T): T => {
    const account = one.account ?? former?.account;
    return { ...one, account: account === device.account ? undefined : account };
  };
  const inherited = former?.purses.filter((old) => !device.purses.some(({ publicKey }) => publicKey === old.publicKey));
  const returns = device.account !== undefined && device.account === former?.account;
  await Promise.all([
    devices.put(
      {
        ...device,
        spare: device.change ? undefined : spare,
        purses: [...device.purses, ...(inherited ?? []).map(owned)],
        signingId: returns ? former.signingId : undefined,
      },
      DEVICE,
    ),
    devices.delete(FORMER),
    ...receipts.map((action) =>
      returns || (action.fast && !action.fast.delivered)
        ? actions.put(owned(action), action.id)
        : actions.delete(action.id),
    ),
    ...(returns ? [] : [write.objectStore("requests").clear()]),
    write.done,
  ]);
  changes.postMessage(null);
  void navigator.storage.persist();
}

export function changeDevice(edit: (device: Device) => Partial<Device>): Promise<void> {
  return change("device", DEVICE, (old) => {
    const news = old && edit(old);
    borrowed = news && "spare" in news ? undefined : borrowed;
    return old && { ...old, ...news };
  });
}

/** Changes an action, unless another tab has since: that one may know more. */
export function advance(action: Action, news: Partial<Action>): Promise<void> {
  return change("actions", action.id, (old) =>
    old?.revision === action.revision ? { ...old, ...news, revision: old.revision + 1 } : old,
  );
}

/** Puts the device aside, for {@link createDevice}. */
export async function signOut(): Promise<void> {
  const write = (await database()).transaction("device", "readwrite", { durability: "strict" });
  const device = await write.store.get(DEVICE);
  await Promise.all([device && write.store.put(device, FORMER), write.store.delete(DEVICE), write.done]);
  changes.postMessage(null);
}

const TURN_PATIENCE_MS = 30_000;

/** Runs work while no other tab is choosing a nonce. */
export async function inTurn(work: () => Promise<void>): Promise<void> {
  const signal = AbortSignal.timeout(TURN_PATIENCE_MS);
  await navigator.locks.request(NAME, { signal }, work).catch((error: unknown) => {
    throw error === signal.reason ? new Error("another tab of this app is busy. Close it, and try again") : error;
  });
}
