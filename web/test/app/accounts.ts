/** Puts phones and accounts into the states in which keys get lost. */
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { formatAddress } from "@tidewell/quayside";
import { eventually, run } from "../../../sdk/typescript/test/devnet.js";
import { Spare } from "../../app/src/keys.js";
import { liveKeysOf } from "./keys.js";
import type { App, Phone } from "./stage.js";

export async function replaceSpare(phone: Phone): Promise<string> {
  await phone.open("spare");
  return phone.keepSpare("Replace the spare key");
}

export function accountTools({ devnet, client, newPhone }: App) {
  const keysBecome = (account: bigint, live: string) =>
    eventually(async () => (await liveKeysOf(client, account)) === live);

  async function phoneFor(t: TestContext): Promise<Phone> {
    const phone = await newPhone();
    t.after(phone.close);
    return phone;
  }

  /** A key file with an account of its own. */
  async function newOffice(): Promise<string> {
    const file = `${crypto.randomUUID()}.key`;
    const body = (await devnet.quayside("key", "new", file)).trim();
    await fetch(`${devnet.addresses.app}/faucet`, { method: "POST", body });
    return file;
  }

  async function keyFileOf(spare: string, name: string): Promise<string> {
    const typing = run(join(devnet.folder, "quayside"), ["app", "spare-key", `${name}.key`], { cwd: devnet.folder });
    typing.child.stdin?.end(spare);
    await typing;
    return `${name}.key`;
  }

  async function emptyWith(file: string, account: bigint): Promise<void> {
    const all = client.catalog.formatAmount(0, (await client.account(account)).balances[0]?.available ?? 0n);
    await devnet.quayside("transfer", "--key", file, "--to", "0", all);
  }

  async function works(account: bigint, paper: string): Promise<boolean> {
    const { publicKey } = await Spare.parse(paper).key();
    return (await client.account(account)).keys.some((key) => key.publicKey === publicKey && !key.revoked);
  }

  /** Signs up, and closes the app before the account exists. So the phone still holds the spare key. */
  async function leaveSignUp(phone: Phone) {
    const asked = new Promise<string | null>(
      (tell) => void phone.page.route("**/faucet*", (route) => tell(route.request().postData())),
    );
    const [spare, code, office] = await Promise.all([phone.makeKeys(), asked, newOffice()]);
    await phone.page.goto("about:blank");
    return { spare, code: code ?? "", office };
  }

  async function openFor({ code, office }: { code: string; office: string }, ...money: string[]): Promise<bigint> {
    await writeFile(join(devnet.folder, `${office}.csv`), `public key\n${formatAddress(code)}\n`);
    await devnet.quayside("onboard", "--key", office, `${office}.csv`);
    const { account } = await eventually(async () => (await client.findKeys(code)).keys[0]);
    await devnet.quayside("transfer", "--key", office, "--to", String(account), ...money);
    return account;
  }

  async function signUpAndLose(phone: Phone, ...money: string[]) {
    const left = await leaveSignUp(phone);
    return { ...left, account: await openFor(left, ...money) };
  }

  return { keysBecome, phoneFor, newOffice, keyFileOf, emptyWith, works, leaveSignUp, openFor, signUpAndLose };
}
