// Times one process that signs and sends transfers to a fresh devnet, and checks that each was paid once.
//
//   npm run bench -w sdk/typescript -- [transactions] [block time]
import assert from "node:assert/strict";
import { join } from "node:path";
import { type Sent, transfer } from "../src/index.js";
import { createKeyFile, openNetwork } from "../src/node.js";
import { Devnet, eventually } from "../test/devnet.js";

const [count = "200000", blockTime = "2s"] = process.argv.slice(2);
const devnet = await Devnet.start(blockTime);
try {
  const keyFile = join(devnet.folder, "payer.key");
  const key = await createKeyFile(keyFile);
  await devnet.deposit(keyFile, `${count} LAX`);
  const client = await openNetwork(devnet.network);
  const signer = await eventually(() => client.signer(key).catch(() => undefined));
  const one = client.catalog.parseAmount("1 LAX");

  const began = performance.now();
  const cpu = process.cpuUsage();
  const rate = () => Math.round(Number(count) / ((performance.now() - began) / 1000));
  const sent: Sent[] = [];
  while (sent.length < Number(count)) {
    sent.push(await signer.send(transfer(0, one)));
  }
  await sent.at(-1)?.accepted();
  const accepted = rate();
  for (const tx of sent) {
    await tx.posted();
  }
  const posted = rate();
  const { user, system } = process.cpuUsage(cpu);

  const { balances } = await client.account(0);
  assert.equal(balances.find(({ asset }) => asset === one.asset)?.available, BigInt(count));
  client.close();
  console.log(
    JSON.stringify({
      transactions: sent.length,
      accepted_per_s: accepted,
      posted_per_s: posted,
      cpu_us_per_tx: Math.round((user + system) / sent.length),
      peak_rss_mb: Math.round(process.resourceUsage().maxRSS / 1024),
    }),
  );
} finally {
  await devnet.close();
}
