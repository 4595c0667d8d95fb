/** Operations that need two keys, as in docs/users/spending-controls.md. */
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { CallOptions } from "./deadline.js";
import { capped, encodeOperations, littleEndian, whole } from "./encoding.js";
import { InputError, NotTakenError, OldRulesError } from "./errors.js";
import type { Key } from "./gen/quayside/v1/verifier_pb.js";
import type { Operation, Whole } from "./operations.js";
import type { Reader } from "./reader.js";

const FORMAT = "quayside plan 1";
const CONTROLS_EDITION = 4;
const LIFE_MS = 7n * 24n * 3_600_000n;
const LAST_BLOCK = 2n ** 32n - 1n;
/** So many of the dearest payments fit a transaction's gas. Any kind but these ends its step, and so starves no other. */
const STEP_OPERATIONS = 63;
const FIXED_GAS = ["transfer", "withdraw", "open_account", "add_key", "add_paying_key"];
const NO_STEP = "00".repeat(32);

/** Where, by whom and by when a {@link Plan} may run. */
export interface PlanTerms {
  chainId: string;
  signingId: string;
  account: bigint;
  /** The proposer's index in the key table, and its public key. */
  sender: bigint;
  publicKey: string;
  /** The only key whose approval the sender will use. By default, any. */
  approver?: bigint;
  lastBlock: bigint;
  firstStep: bigint;
  /** The highest fee of each reference that names none. */
  referenceFee: bigint;
}

/**
 * Operations that one key may send once another has approved them, in steps of which none can run twice.
 * Get one from `Signer.propose`. The same terms and operations give the same plan, so an approver makes it from what it has read.
 */
export class Plan {
  readonly steps: readonly (readonly Operation[])[];
  /** Of each step, and then zeros. */
  readonly #hashes: string[] = [];

  constructor(
    readonly terms: Readonly<PlanTerms>,
    operations: readonly Operation[],
  ) {
    if (operations.length === 0 || operations.some(({ kind }) => kind === "use_approval")) {
      throw new InputError("a plan needs an operation, and uses no other approval");
    }
    if (terms.approver === undefined && operations.some(({ kind }) => kind === "guard")) {
      throw new InputError("a guard makes its approver an owner, so its plan must name that key");
    }
    const steps: Operation[][] = [[]];
    for (const op of operations) {
      const count = steps.at(-1)?.push({ ...capped(op, terms.referenceFee) });
      if (count === STEP_OPERATIONS || !FIXED_GAS.includes(op.kind)) {
        steps.push([]);
      }
    }
    this.steps = steps.filter((step) => step.length > 0);
    for (let n = this.steps.length - 1; n >= 0; n--) {
      const covered = encodeOperations(this.step(n, 0)).slice(2); // all but the tag and the approver
      this.#hashes[n] = bytesToHex(sha512(Uint8Array.from(covered)).subarray(0, 32));
    }
  }

  /** The one that `quayside approve` shows. */
  get code(): string {
    return bytesToHex(sha256(this.#message()).subarray(0, 16));
  }

  /** A step's transaction, under the approval of a key. */
  step(n: number, approver: Whole): Operation[] {
    const [step, next] = [this.terms.firstStep + BigInt(n), this.#hashes[n + 1] ?? NO_STEP];
    return [{ kind: "use_approval", approver, step, next }, ...(this.steps[n] ?? [])];
  }

  /** The operation that approves all but the first so many steps. It takes the place of its signer's last approval. */
  approval(done = 0): Operation & { kind: "approve" } {
    const { sender, lastBlock } = this.terms;
    return { kind: "approve", sender, lastBlock, hash: this.#hashes[done] ?? NO_STEP };
  }

  /** The text of a file for `quayside approve` and `quayside submit`, signed by the proposer. */
  async file(key: { sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array> }): Promise<string> {
    const { chainId, signingId, account, sender, publicKey, approver, lastBlock, firstStep } = this.terms;
    const base64 = (bytes: Iterable<number>) => btoa(String.fromCharCode(...bytes));
    return JSON.stringify({
      format: FORMAT,
      chain: chainId,
      signing_id: signingId,
      account: Number(account),
      sender: Number(sender),
      public_key: publicKey,
      approver: approver === undefined ? undefined : Number(approver),
      last_block: Number(lastBlock),
      first_step: String(firstStep),
      steps: this.steps.map((step) => base64([0, 0, ...encodeOperations(step)])),
      signature: base64(await key.sign(this.#message())),
    });
  }

  #message(): Uint8Array<ArrayBuffer> {
    const { chainId, signingId, account, sender, publicKey, approver, lastBlock } = this.terms;
    const ids = hexToBytes(chainId + signingId + publicKey + this.approval().hash);
    const numbers = littleEndian([account, sender, lastBlock, ...(approver === undefined ? [] : [approver])]);
    return Uint8Array.from(concatBytes(utf8ToBytes(FORMAT), ids, numbers));
  }
}

const hasFullRights = ({ revoked, tradeOnly, paying }: Key) => !revoked && !tradeOnly && !paying;

export async function termsFor(
  reader: Reader,
  entry: Key,
  approver: Whole | undefined,
  call: CallOptions,
): Promise<PlanTerms> {
  const { rulesEdition, fee } = await reader.references(0, [], call);
  if (rulesEdition < CONTROLS_EDITION) {
    throw new OldRulesError(`plans need edition 4 of the rules, and this chain has edition ${rulesEdition}`);
  }
  if (!hasFullRights(entry)) {
    throw new InputError("only a key with full rights can propose");
  }
  const { lastStep, position } = await reader.key(entry.index, call);
  const lastBlock = (position?.height ?? 0n) + LIFE_MS / reader.chain.blockTimeMs;
  // Plans get numbers that do not overlap, and that rise as they are proposed unless a clock is wrong.
  const now = BigInt(Math.floor((performance.timeOrigin + performance.now()) * 1000)) * 1000n;
  return {
    chainId: reader.chain.chainId,
    signingId: reader.signingId,
    account: entry.account,
    sender: entry.index,
    publicKey: entry.publicKey,
    ...(approver !== undefined && { approver: whole("approver", approver) }),
    lastBlock: lastBlock < LAST_BLOCK ? lastBlock : LAST_BLOCK,
    firstStep: now > lastStep ? now : lastStep + 1n + BigInt(Math.floor(Math.random() * 2 ** 40)),
    referenceFee: fee,
  };
}

/** How many of a plan's steps have run. It throws if the rest never can. */
export async function stepsDone(reader: Reader, { terms, steps }: Plan, call: CallOptions): Promise<number> {
  const stale = (why: string) =>
    new NotTakenError(new Error(`the plan can no longer run, and any of it may have: ${why}`));
  if (terms.chainId !== reader.chain.chainId) {
    throw new InputError(`the plan is for chain ${terms.chainId}, and this is chain ${reader.chain.chainId}`);
  }
  const { key, lastStep, position } = await reader.key(terms.sender, call);
  const done = lastStep < terms.firstStep ? 0n : lastStep - terms.firstStep + 1n;
  if (terms.signingId !== reader.signingId) {
    throw stale("the ledger has been restored since it was proposed");
  } else if (key?.publicKey !== terms.publicKey || key.account !== terms.account) {
    throw new InputError(`the plan's sender is not key ${terms.sender} of account ${terms.account}`);
  } else if (done > steps.length) {
    throw stale("its key has since sent a later plan");
  } else if (done < steps.length && (key.revoked || (position?.height ?? 0n) >= terms.lastBlock)) {
    throw stale(key.revoked ? "its key has been revoked" : `its last block was ${terms.lastBlock}`);
  }
  return Number(done);
}

export const mayApprove = ({ terms }: Plan, key: Key) =>
  hasFullRights(key) &&
  key.account === terms.account &&
  key.publicKey !== terms.publicKey &&
  key.index === (terms.approver ?? key.index);

/** A key that has approved all but the first so many steps. */
export async function findApprover(reader: Reader, plan: Plan, done: number, call: CallOptions): Promise<bigint> {
  const { sender, hash } = plan.approval(done);
  for (let keysBefore: bigint | undefined, more = true; more;) {
    const { keys, moreKeys } = await reader.account(plan.terms.account, { ...call, keysBefore });
    for (const { index } of keys.filter((key) => mayApprove(plan, key))) {
      const { approval } = await reader.key(index, call);
      if (approval?.sender === sender && approval.stepHash === hash) {
        return index;
      }
    }
    [keysBefore, more] = [keys[0]?.index, moreKeys];
  }
  throw new NotTakenError(new Error("it needs the approval of a second key"));
}
