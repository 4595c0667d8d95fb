import { test } from "node:test";
import { formatAccount } from "@tidewell/quayside";
import { pay } from "./payments.js";
import type { App } from "./stage.js";
import { newAddress, reviewWithdrawal } from "./withdrawals.js";

export function wordingJob({ newPhone }: App): void {
  test("a request keeps its own letters at Home, and a withdrawal to another address is not called a repeat", async () => {
    const [payee, payer] = await Promise.all([newPhone(), newPhone()]);
    const [{ account }] = await Promise.all([payee.signUp(), payer.signUp()]);
    await payee.open("request");
    await payee.fill("Amount", "7");
    await payee.fill("Invoice number", "Счёт-7");
    await payee.tap("Create request");
    await payee.see("Your request");
    await pay(payer, formatAccount(account), "7.00", "Счёт-7");
    await payer.reach("Posted");
    await payee.open("");
    await payee.card("Received lately").getByText("Счёт-7").waitFor();

    await reviewWithdrawal(payer, "Standard", "30", await newAddress());
    await payer.see("Check and confirm");
    await payer.page.evaluate("history.back()"); // which keeps the form
    await payer.tap("Review");
    await payer.tap("Withdraw 30.00 USD");
    await payer.reach("Posted");
    await reviewWithdrawal(payer, "Standard", "30", await newAddress());
    await payer.tap("Withdraw 30.00 USD");
    await payer.see("You have just withdrawn as much to another address.");
    await Promise.all([payee.close(), payer.close()]);
  });
}
