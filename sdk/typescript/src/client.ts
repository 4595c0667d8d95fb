import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { plainHex } from "./address.js";
import type { CallOptions } from "./deadline.js";
import { forbiddenKeys } from "./devkeys.js";
import { whole } from "./encoding.js";
import { NoAccountError } from "./errors.js";
import { type ProvisionalUpdate, type Receipt, Refusal_Code } from "./gen/quayside/v1/sequencer_pb.js";
import { type Freshness, GetChainResponseSchema, type Key } from "./gen/quayside/v1/verifier_pb.js";
import type { SigningKey } from "./keys.js";
import { checkCall, checkFeed } from "./names.js";
import type { Whole } from "./operations.js";
import { signedPass } from "./pass.js";
import { CLUSTER_OPTIONS, openSession, Reader, type ReaderOptions, type Session, startSession } from "./reader.js";
import { Sequencers } from "./sequencers.js";
import { Signer } from "./signer.js";

export interface ClientOptions extends ReaderOptions {
  sequencers: readonly string[];
  /** They give the same answers as the sequencers, and are tried first. */
  gateways?: readonly string[];
}

/** A {@link Reader} that can also send transactions. */
export class Client extends Reader {
  readonly #sequencers: Sequencers;

  private constructor(session: Session, { sequencers, gateways = [] }: ClientOptions) {
    super(session);
    this.#sequencers = new Sequencers(sequencers, gateways, session.link, session.life);
  }

  static override async connect(options: ClientOptions): Promise<Client> {
    checkCall(options, ...CLUSTER_OPTIONS);
    return new Client(await openSession(options), options);
  }

  /**
   * Returns a signer for the oldest account that was opened with this key. For an account to which the key was
   * added, name the account: anyone can add your public key to their own, and money sent there would be theirs.
   */
  async signer(key: SigningKey, options: CallOptions & { account?: Whole } = {}): Promise<Signer> {
    checkCall(options, "account");
    return this.life.run(options, async (signal) => {
      const find = (from: bigint) => this.findKeys(key.publicKey, { signal, timeoutMs: Infinity, from });
      const entry = await entryOf(key.publicKey, options.account, find);
      return this.#signerFor(key, entry, signal, { forbidden: await forbiddenKeys(this.chain.genesisJson) });
    });
  }

  /**
   * Returns a signer that needs no verifier, and sends only cancels and revocations. Wait for their `posted`, since
   * only a verifier has an `outcome`. Its `account` is a sequencer's word, so never send money there.
   */
  static async canceller(key: SigningKey, options: ClientOptions & { account?: Whole }): Promise<Signer> {
    checkCall(options, ...CLUSTER_OPTIONS, "account");
    const session = startSession(options);
    return session.life.run(options, async (signal) => {
      const nodes = new Sequencers(options.sequencers, options.gateways ?? [], session.link, session.life);
      const { chainId, rulesEdition } = await nodes.ring.call(signal, (node, call) => node.status({}, call));
      const chain = create(GetChainResponseSchema, { chainId: bytesToHex(chainId), rulesEdition });
      session.link.pin.chainId ??= chain.chainId;
      const client = new Client({ ...session, chain }, options);
      const find = (from: bigint) => nodes.findSigner(key.publicKey, from, signal);
      const entry = await entryOf(key.publicKey, options.account, find, true);
      return client.#signerFor(key, entry, signal, { forbidden: new Set(), onlyCancels: true });
    });
  }

  async #signerFor(
    key: SigningKey,
    entry: Key,
    signal: AbortSignal,
    bounds: { forbidden: ReadonlySet<string>; onlyCancels?: boolean },
  ): Promise<Signer> {
    const capsFees = this.chain.rulesEdition >= 3 && !bounds.onlyCancels;
    if (capsFees && this.referenceFee === undefined) {
      await this.references(0, [], { signal, timeoutMs: Infinity });
    }
    const { next, signingId } = await this.#sequencers.nextSequence(entry.index, signal);
    const parts = { capsFees, reader: this, sequencers: this.#sequencers, clientLife: this.life };
    return new Signer({ ...parts, ...bounds, key, entry, next, signingId });
  }

  /** A key's next sequence number by the sequencers' word, and the signing id under which it counts. */
  async nextSequence(key: Whole, options?: CallOptions): Promise<{ next: bigint; signingId: string }> {
    checkCall(options);
    return this.life.run(options, (signal) => this.#sequencers.nextSequence(whole("key", key), signal));
  }

  /**
   * Offers the bytes of `signTransaction`, and returns one sequencer's receipt. Offering them again is always safe.
   * It is for a program that saves them first, to outlive a crash. Others want a {@link Signer}.
   */
  async submit(
    bytes: Uint8Array,
    signingId: string,
    options: CallOptions & { key?: SigningKey } = {},
  ): Promise<Receipt> {
    checkCall(options, "key");
    const request = { chainId: hexToBytes(signingId), transactions: [bytes] };
    const headers = options.key && (await signedPass(options.key, signingId));
    return this.life.run(options, (signal) =>
      this.#sequencers.ring.call(signal, async (node, call) => {
        const [receipt] = (await node.submit(request, { ...call, headers })).receipts;
        if (!receipt?.status || receipt.refusal?.code === Refusal_Code.UNAVAILABLE) {
          throw new Error(receipt?.refusal?.message ?? "it cannot tell whether it took the transaction");
        }
        return receipt;
      }),
    );
  }

  /**
   * Follows the likely outcomes and fills of transactions as they are accepted. They can change until posted.
   * An update with a `reset`, as the first is and each after a change of node, withdraws all that came before.
   */
  watchProvisional(
    options: { accounts?: readonly Whole[]; markets?: readonly (string | number)[]; signal?: AbortSignal } = {},
  ): AsyncGenerator<ProvisionalUpdate, void> {
    checkFeed(options, "accounts", "markets");
    const accounts = options.accounts?.map((account) => whole("account", account));
    return this.inMarkets(options.markets ?? [], options.signal, (markets, signal) =>
      this.#sequencers.ring.follow(signal, (node, call) => node.watchProvisional({ accounts, markets }, call)),
    );
  }
}

type FindKeys = (from: bigint) => Promise<{ keys: Key[]; more: boolean; freshness?: Freshness }>;

async function entryOf(publicKey: string, account: Whole | undefined, find: FindKeys, toCancel = false): Promise<Key> {
  plainHex(publicKey, "publicKey");
  const wanted = (key: Key) => (account === undefined ? key.openedAccount : key.account === whole("account", account));
  const hasSigned = (key: Key) => key.nextSequence > 0n || key.nextForcedSequence > 0n;
  let oldest: Key | undefined;
  let unused: Key | undefined; // its own, which anyone could have opened for it, and which can have no orders
  for (let from = 0n, more = true; more;) {
    const page = await find(from);
    for (const key of page.keys) {
      oldest ??= key;
      from = key.index + 1n;
      if (unused && !key.revoked && (toCancel || hasSigned(key))) {
        throw new NoAccountError(
          `key ${publicKey} has signed nothing in account ${unused.account}, which anyone could have opened for it, ` +
            `and it works in account ${key.account} too; name the account`,
        );
      }
      if (unused) {
        continue;
      }
      if (account === undefined && key.openedAccount && key !== oldest) {
        throw new NoAccountError(
          `key ${publicKey} was added to account ${oldest.account}, and account ${key.account} was then opened for it. ` +
            "Anyone can do either, so name the account",
        );
      }
      if (!key.revoked && wanted(key)) {
        if (account !== undefined || hasSigned(key)) {
          return key;
        }
        unused = key;
      } else if (account === undefined && key.openedAccount) {
        // A later account may be its thief's.
        throw new NoAccountError(`key ${publicKey} opened account ${key.account}, and was revoked; name the account`);
      }
    }
    more = page.more;
    if (!more && unused) {
      return unused;
    }
    if (!more && page.freshness?.stale) {
      const why = `those that answer are out of date: ${page.freshness.reason}`;
      throw new ConnectError(`no verifier can tell where key ${publicKey} works, since ${why}`, Code.Unavailable);
    }
  }
  throw new NoAccountError(
    account === undefined
      ? `no account was opened with key ${publicKey}; open one, or name the account that the key was added to`
      : `account ${account} does not have key ${publicKey}, or has revoked it`,
  );
}
