/** A phone or a paper that its owner has given up must stop working, and no other key may. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { cancelAfter, verifier } from "@tidewell/quayside";
import { readKeyFile } from "@tidewell/quayside/node";
import type { Route } from "playwright-core";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { expectKnownBug } from "../known-bug.js";
import { accountTools, replaceSpare } from "./accounts.js";
import { answer, pretend } from "./fees.js";
import { liveKeysOf, sendAndLeave, STORED_DEVICE, takeOver } from "./keys.js";
import { pay, review, SUBMIT } from "./payments.js";
import type { App } from "./stage.js";

export function lostKeyJobs(app: App): void {
  const { devnet, client, newTab } = app;
  const { keysBecome, phoneFor, keyFileOf, emptyWith, works, leaveSignUp, openFor, signUpAndLose } = accountTools(app);

  test("a takeover replaces a spare key that the lost phone still holds", async (t) => {
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await signUpAndLose(lost, "5000", "USD");
    await takeOver(next, spare);
    await next.tap("Use this phone");
    await next.keepSpare("Finish");
    await keysBecome(account, "false,true,true");
    await lost.open();
    await lost.see("This phone is signed out");
  });

  test("a takeover replaces the spare key of a phone that was closed as its own key was added", async (t) => {
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await signUpAndLose(lost, "5000", "USD");
    await sendAndLeave(lost, () => lost.open());
    await keysBecome(account, "true,true");
    await takeOver(next, spare);
    await next.see("Move to this phone");
    assert.ok(await next.page.getByLabel("Replace this spare key").isVisible(), "the lost phone keeps a working key");
    await next.tap("Use this phone");
    await next.keepSpare("Finish");
    await keysBecome(account, "false,false,true,true");
  });

  test("a phone lets go of the spare key before it signs with its own", async (t) => {
    const phone = await phoneFor(t);
    const { account } = await signUpAndLose(phone, "5000", "USD");
    await sendAndLeave(phone, () => phone.open());
    await keysBecome(account, "true,true");
    await phone.page.route("**/GetAccount", async (route) => {
      const response = await route.fetch();
      const state = fromBinary(verifier.GetAccountResponseSchema, await response.body());
      state.freshness = create(verifier.FreshnessSchema, { stale: true }); // so the upkeep does nothing
      await answer(route, response, toBinary(verifier.GetAccountResponseSchema, state));
    });
    await pay(phone, "0A", "1.00");
    await phone.reach("Posted");
    const holds = await phone.page.evaluate<boolean>(`${STORED_DEVICE}.then(({ spare }) => !!spare)`);
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    assert.ok(!holds, "a takeover would think that the spare key is gone");
  });

  test("a phone that revokes another's new paper says that no spare key works", async (t) => {
    const [first, second] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await first.signUp();
    await takeOver(second, spare);
    await second.page.getByLabel("Revoke key").uncheck();
    await second.tap("Use this phone");
    await second.tap("Account");
    await second.see(/^This phone[\da-f]/);
    await replaceSpare(second);
    await keysBecome(account, "false,true,true,true");
    await first.see("Your spare key no longer works");
    await first.tap("Account");
    for (const live of ["false,true,false,true", "false,true,false,false"]) {
      await first.tap("Revoke");
      await first.tap("Revoke it");
      await keysBecome(account, live);
    }
    await first.tap("Home");
    await first.see("No spare key works");
  });

  test("somebody else's addition does not hide that the lost phone holds the spare key", async (t) => {
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account, office } = await signUpAndLose(lost, "5000", "USD");
    const books = (await devnet.quayside("key", "new", `${office}-books.key`)).trim();
    await devnet.quayside("key", "add", "--key", await keyFileOf(spare, `${office}-spare`), books, "--full-rights");
    await takeOver(next, spare);
    await next.see("Replace this spare key");
    await next.tap("Use this phone");
    await next.keepSpare("Finish");
    await keysBecome(account, "false,false,true,true");
    await lost.open();
    await lost.see("This phone is signed out");
  });

  test("a second tab keeps its form when the first lets go of the spare key", async (t) => {
    const phone = await phoneFor(t);
    const left = await leaveSignUp(phone);
    const account = await openFor(left, "5000", "USD");
    const second = await newTab(phone);
    await second.page.route(SUBMIT, (route) => route.abort());
    await review(second, "0A", "1.00");
    await second.see("Check and confirm");
    await new Promise((held) => void second.page.route("**/GetAccount", held)); // so it keeps the keys that it has read
    await second.page.evaluate(`new MutationObserver(() => {
      window.sawNoKey ||= !document.body.innerText.includes("Check and confirm");
    }).observe(document, { childList: true, subtree: true })`);
    await phone.open();
    await keysBecome(account, "true,true");
    await eventually(() => second.page.evaluate<boolean>(`${STORED_DEVICE}.then(({ spare }) => !spare)`));
    await pay(phone, "0A", "2.00");
    await phone.reach("Posted");
    assert.ok(!(await second.page.evaluate("window.sawNoKey")), "the second tab lost its form");
    await second.page.unrouteAll({ behavior: "ignoreErrors" });
    await second.tap("Pay 1.00 USD");
    await second.reach("Posted");
  });

  test("a second tab never calls the phone signed out while a takeover ends", async (t) => {
    const [old, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    await takeOver(next, (await old.signUp()).spare);
    const submitted = new Promise<Route>((held) => void next.page.context().route(SUBMIT, held));
    await next.tap("Use this phone");
    const sent = (await submitted).request();
    const second = await newTab(next);
    const read = second.page.waitForResponse("**/GetAccount");
    await second.open();
    await read;
    await new Promise((held) => void second.page.route("**/GetAccount", held)); // so it keeps the keys that it has read
    await second.page.evaluate(`new MutationObserver(() => {
      window.sawNoKey ||= document.body.innerText.includes("signed out");
    }).observe(document, { childList: true, subtree: true })`);
    await next.page.request.fetch(sent);
    await second.see(/100 LAX|signed out/);
    assert.ok(!(await second.page.evaluate("window.sawNoKey")), "it said that the phone was signed out");
  });

  test("the paper of a phone that is lost before its account opens can only take over, which ends it", async (t) => {
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const left = await leaveSignUp(lost);
    await takeOver(next, left.spare);
    await next.see("No account found");
    assert.equal(await next.control(/sign up/i).count(), 0, "it offers to sign up with a key that another phone holds");
    const account = await openFor(left, "5000", "USD");
    await next.tap("Back");
    await next.tap("Find my account");
    await next.tap("Use this phone");
    await next.keepSpare("Finish");
    await keysBecome(account, "false,true,true");
    await lost.open("pay/0A/4000/USD");
    await lost.see("This phone is signed out");
  });

  test("a takeover ends a held spare key even if the account has credits and nothing for a fee", async (t) => {
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await signUpAndLose(lost, "40", "LAX");
    await takeOver(next, spare);
    await next.tap("Use this phone");
    const newer = await next.keepSpare("Finish");
    await keysBecome(account, "false,true");
    assert.ok(await works(account, newer), "the free key did not go to the new paper");
    await next.see("40 LAX");
    await next.page.reload();
    await next.see("Your new spare key works");
    await next.look("new-paper-only");
  });

  test("before edition 3 too, a takeover with nothing for a fee ends a held spare key", async (t) => {
    const symptom = "the lost phone has paid";
    const [lost, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await signUpAndLose(lost, "40", "LAX");
    await pretend(next, { rulesEdition: 2 });
    await takeOver(next, spare);
    await next.tap("Use this phone");
    await next.keepSpare("Finish");
    await next.see("40 LAX");
    await lost.open("pay/0A/1/LAX");
    await lost.tap("Review");
    await lost.tap(/^Pay 1 LAX/);
    await lost.reach("Posted");
    await next.page.unrouteAll({ behavior: "ignoreErrors" });
    await expectKnownBug("AP12", symptom, async () => {
      assert.equal((await client.account(account)).balances.at(-1)?.available, 40n, symptom);
    });
  });

  test("a phone that cannot get a key of its own does not keep the spare key", async (t) => {
    const [first, lost] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account, number } = await first.signUp();
    await emptyWith(await keyFileOf(spare, number), account);
    const newer = await replaceSpare(first);
    await keysBecome(account, "false,true,true"); // which was the free key
    await takeOver(lost, newer, number);
    await lost.tap("Use this phone");
    await keysBecome(account, "false,false,true");
    await lost.open("pay/0A/1/LAX");
    await lost.tap("Review");
    await lost.tap(/^Pay 1 LAX/);
    await lost.reach("Posted");
    await lost.page.reload();
    await lost.see("This phone is signed out");
  });

  test("the app turns off a dead man's switch that a lost key has left tripped", async (t) => {
    const phone = await phoneFor(t);
    const { spare, account, number } = await phone.signUp();
    const thief = await client.signer(await readKeyFile(join(devnet.folder, await keyFileOf(spare, number))));
    await thief.execute(cancelAfter(1));
    thief.close();
    await replaceSpare(phone);
    await keysBecome(account, "false,true,true");
    await phone.tap("Account");
    await phone.tap("Turn the switch off");
    await eventually(async () => (await client.account(account)).cancelAfter === 0n);
  });

  test("a phone whose takeover never got through does not outlast the next one", async (t) => {
    const [first, lost, next] = await Promise.all([phoneFor(t), phoneFor(t), phoneFor(t)]);
    const { spare, account } = await first.signUp();
    await lost.page.route(SUBMIT, (route) => route.abort());
    await takeOver(lost, spare);
    await Promise.all([lost.page.waitForRequest(SUBMIT), lost.tap("Use this phone")]);
    await takeOver(next, spare);
    await next.tap("Use this phone");
    await keysBecome(account, "true,false,true");
    await lost.page.unrouteAll({ behavior: "ignoreErrors" });
    await lost.see("This phone is signed out");
    assert.equal(await liveKeysOf(client, account), "true,false,true");
  });

  test("a second phone's replacement ends the paper that the first one made", async (t) => {
    const [first, second] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await first.signUp();
    await takeOver(second, spare);
    await second.page.getByLabel("Revoke key").uncheck();
    await second.tap("Use this phone");
    await first.see("Another key can use your account");
    await first.tap("Account");
    await first.look("new-key");
    const name = await first.page.getByText("Another phone or program").boundingBox();
    assert.ok(name && name.width >= 150, "the buttons squeeze the key's name, which breaks inside its words");
    await first.tap("It is mine");
    await first.control("It is mine").waitFor({ state: "detached" });
    await replaceSpare(first);
    await keysBecome(account, "false,true,true,true");
    await second.see("Your spare key no longer works");
    await second.open("spare");
    const code = await second.card("Spare key").locator("code").innerText();
    await second.tap("I have kept it");
    await second.fill("Spare key", code);
    await second.page.getByLabel("Revoke key").first().uncheck();
    await second.look("replace-spare");
    await second.tap("Replace the spare key");
    await keysBecome(account, "false,true,true,false,true");
  });

  test("a paper that is replaced just after a revocation ends next after the new one's addition", async (t) => {
    const [first, second] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { spare, account } = await first.signUp();
    await takeOver(second, spare);
    await second.page.getByLabel("Revoke key").uncheck();
    await second.tap("Use this phone");
    await first.tap("Account");
    await first.tap("Revoke");
    await first.tap("Revoke it");
    await second.see("This phone is signed out");
    await replaceSpare(first);
    const ended = await eventually(async () => {
      const state = await client.account(account);
      return state.keys[0]?.revoked && state.keys;
    });
    assert.equal(ended.map(({ revoked }) => !revoked).join(), "false,true,false,true");
    // It has signed its proof, the revocation and these two, and nothing but its own reading came between them.
    const heightOf = async (sequence: bigint) =>
      (await client.transaction({ key: ended[1]?.index ?? 0n, sequence })).transaction?.height ?? 0n;
    const blocks = (await heightOf(3n)) - (await heightOf(2n));
    assert.ok(blocks * client.chain.blockTimeMs < 60_000n, `the old paper worked for another ${blocks} blocks`);
  });

  test("a hidden tab adds a new spare key only once", async (t) => {
    const phone = await phoneFor(t);
    const { account } = await phone.signUp();
    const hidden = await newTab(phone);
    await hidden.open();
    await hidden.see("100 LAX");
    await hidden.page.evaluate("Object.defineProperty(document, 'hidden', { value: true })");
    await replaceSpare(phone);
    await eventually(async () => (await liveKeysOf(client, account)).startsWith("false,"));
    await pay(phone, "0A", "1.00");
    await phone.reach("Posted");
    assert.equal(await liveKeysOf(client, account), "false,true,true");
  });

  test("a replacement paper asks for its account's number, and a sign-up can be left", async (t) => {
    const [first, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const { account } = await first.signUp();
    const newer = await replaceSpare(first);
    await keysBecome(account, "false,true,true");
    await takeOver(next, newer);
    await next.see("Enter the account number");
    await next.page.route("**/faucet*", (route) => route.abort());
    await next.page.reload();
    await next.makeKeys();
    await next.tap("I have an account already");
    await next.see("Create an account");
  });
}
