/** What the app's operator has fixed. app.go writes it into the page. */
interface Settings {
  chainId: string;
  devnet: boolean;
  ledger: string[];
  sequencers: string[];
  verifiers: string[];
  gateways?: string[];
  relays?: string[];
  contact: string;
  faucet: boolean;
}

export const settings = JSON.parse(
  document.querySelector<HTMLMetaElement>("meta[name=quayside]")?.content ?? "{}",
) as Settings;

/** Has a devnet's faucet fund the account that a key opened, or open one. */
export async function askFaucet(publicKey: string, { once = false } = {}): Promise<void> {
  const answer = await fetch(once ? "faucet?once" : "faucet", { method: "POST", body: publicKey });
  if (!answer.ok) {
    throw new Error(`the faucet gave no test money: ${await answer.text()}`);
  }
}
