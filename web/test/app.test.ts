import { test } from "node:test";
import { openApp } from "./app/stage.js";

const app = await openApp();

test("a carrier signs up, and pays", async () => {
  const phone = await app.newPhone();
  await phone.signUp();
  await phone.tap("Pay");
  await phone.fill("To account", "0A");
  await phone.fill("Amount", "12.50");
  await phone.tap("Review");
  await phone.tap("Pay 12.50 USD");
  await phone.reach("Posted");
});
