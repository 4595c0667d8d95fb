/** A real devnet for tests, with each node a process that the test can kill, pause and start again. */
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { openSync, readdirSync, readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const repository = fileURLToPath(new URL("../../..", import.meta.url));
export const run = promisify(execFile);

type Role = "ledger" | "sequencer" | "verifier" | "challenger" | "relay";

interface Addresses {
  app: string;
  ledger: string[];
  challengers: string[];
  relays: string[];
  sequencers: string[];
  verifiers: string[];
}

/** Polls until check gives something truthy. It gives up after four minutes. */
export async function eventually<T>(check: () => Promise<T | undefined | false> | T | undefined | false): Promise<T> {
  for (const began = Date.now(); Date.now() - began < 240_000;) {
    const result = await check();
    if (result) {
      return result;
    }
    await sleep(50);
  }
  throw new Error(`it never came true: ${String(check)}`);
}

export class Devnet {
  readonly #nodes = new Map<string, ChildProcess>();
  readonly #commands: ChildProcess[] = [];
  readonly #claims: Socket[] = [];

  private constructor(
    /** A scratch folder, which holds the devnet as .quayside. */
    readonly folder: string,
    readonly addresses: Addresses,
  ) {}

  /** `quayside devnet` stops when a node dies, so it only founds the chain, and the nodes are started from here. */
  static async start(blockTime = "200ms", relays = 0, flags: string[] = []): Promise<Devnet> {
    const folder = await mkdtemp(join(tmpdir(), "quayside-ts-"));
    await run("go", ["build", "-o", folder, "./cmd/quayside"], { cwd: repository });
    const args = ["devnet", "--json", "--block-time", blockTime, "--relays", String(relays), ...flags];
    const founder = spawn(join(folder, "quayside"), args, { cwd: folder });
    const exited = once(founder, "exit");
    const [line] = (await once(createInterface(founder.stdout), "line")) as [string];
    founder.kill("SIGINT");
    await exited;
    const devnet = new Devnet(folder, JSON.parse(line) as Addresses);
    if (!("verifiers" in devnet.addresses)) {
      throw new Error(line);
    }
    if (!(await devnet.#claimPorts())) {
      await devnet.close();
      return Devnet.start(blockTime, relays, flags);
    }
    const all = (["ledger", "sequencer", "verifier", "challenger", "relay"] as const).flatMap((role) =>
      devnet.#addressesOf(role).map((_, i) => devnet.restart(role, i)),
    );
    await Promise.all(all);
    return devnet;
  }

  get network(): string {
    return join(this.folder, ".quayside");
  }

  get faucet(): string {
    return join(this.network, "faucet.key");
  }

  /** Runs a command to its end, and returns what it printed. */
  async quayside(...args: string[]): Promise<string> {
    return (await run(join(this.folder, "quayside"), args, { cwd: this.folder })).stdout;
  }

  /** Starts a command that ends with the devnet, if not before. */
  background(...args: string[]): ChildProcess {
    const child = spawn(join(this.folder, "quayside"), args, { cwd: this.folder, stdio: "ignore" });
    this.#commands.push(child);
    return child;
  }

  /** Funds the account that a key file opened, or opens one. */
  async deposit(keyFile: string, ...amounts: string[]): Promise<void> {
    for (const amount of amounts) {
      await this.quayside("deposit", "--key", keyFile, "--from", this.faucet, amount);
    }
  }

  /** Starts a node that is down, and waits until it is ready. */
  async restart(role: Role, index: number): Promise<void> {
    const home = join(this.network, `${role === "challenger" ? "verifier-" : ""}${role}${index}`);
    const log = openSync(`${home}.test.log`, "a");
    // A supervised node stops when its standard input closes, so none outlives the test.
    const args = [role === "challenger" ? "verifier" : role, "--home", home, "--supervised"];
    const node = spawn(join(this.folder, "quayside"), args, { stdio: ["pipe", log, log] });
    this.#nodes.set(`${role}${index}`, node);
    await eventually(async () => {
      if (node.exitCode !== null) {
        throw new Error(`${role}${index} stopped:\n${readFileSync(`${home}.test.log`, "utf8").slice(-2000)}`);
      }
      const answer = await fetch(`http://${this.#addressesOf(role)[index] ?? ""}/readyz`).catch(() => undefined);
      return (await answer?.text()) === "ok\n";
    });
  }

  signal(role: Role, index: number, signal: "SIGSTOP" | "SIGCONT"): void {
    this.#nodes.get(`${role}${index}`)?.kill(signal);
  }

  kill(role: Role, index: number): Promise<void> {
    return end(this.#nodes.get(`${role}${index}`));
  }

  /** The index of the sequencer that leads. */
  async leader(): Promise<number> {
    const url = `http://${this.addresses.sequencers[0] ?? ""}/quayside.v1.SequencerService/Status?encoding=json&message={}`;
    const name = await eventually(async () => ((await (await fetch(url)).json()) as { leader?: string }).leader);
    return Number(name.at(-1));
  }

  async close(): Promise<void> {
    await Promise.all([...this.#nodes.values(), ...this.#commands].map(end));
    this.#claims.forEach((claim) => claim.close());
    await rm(this.folder, { recursive: true, force: true });
  }

  /**
   * As in serve.FreeAddress, a UDP socket tells other devnets that a TCP port is taken while its node is down.
   * The founder's claims ended with it, so this returns false if another devnet has taken a port since.
   */
  async #claimPorts(): Promise<boolean> {
    const configs = readdirSync(this.network).filter((name) => /^(ledger|sequencer|relay|verifier.*)\d+$/.test(name));
    const text = configs.map((name) => readFileSync(join(this.network, name, "node.toml"), "utf8")).join();
    for (const port of new Set(`${text} ${this.addresses.app}`.match(/(?<=127\.0\.0\.1:)\d+/g))) {
      this.#claims.push(createSocket("udp4").bind(Number(port), "127.0.0.1").unref());
    }
    const bound = await Promise.allSettled(this.#claims.map((claim) => once(claim, "listening")));
    return bound.every(({ status }) => status === "fulfilled");
  }

  #addressesOf(role: Role): string[] {
    return this.addresses[role === "ledger" ? role : (`${role}s` as const)];
  }
}

async function end(child: ChildProcess | undefined): Promise<void> {
  if (child?.kill("SIGKILL")) {
    await once(child, "exit");
  }
}
