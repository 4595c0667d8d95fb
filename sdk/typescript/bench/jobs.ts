// This client's part in sdk/python/bench/compare.py, which explains the jobs.
//
//   jobs.ts NETWORK KEY PAYEE FEW MANY
import { type Sent, transfer } from "../src/index.js";
import { openNetwork, readKeyFile } from "../src/node.js";

const [network = "", keyFile = "", ...numbers] = process.argv.slice(2);
const [payee = 0, few = 0, many = 0] = numbers.map(Number);
const client = await openNetwork(network);
const signer = await client.signer(await readKeyFile(keyFile));
const pay = () => signer.send(transfer(payee, { asset: 0, units: 1 }));
const cursor = client.cursorAt(client.height);

async function timed(name: string, count: number, job: () => Promise<void>) {
  const began = performance.now();
  await job();
  console.log(name, ((performance.now() - began) * 1000) / count);
}

await timed("send_one", few, async () => {
  for (let i = 0; i < few; i++) {
    await (await pay()).accepted();
  }
});
let last: Sent | undefined;
await timed("send_many", many, async () => {
  for (let i = 0; i < many; i++) {
    last = await pay();
  }
  await last?.accepted();
});
await last?.outcome();
await timed("read_account", 10 * few, async () => {
  for (let i = 0; i < 10 * few; i++) {
    await client.account(payee);
  }
});
await timed("read_statement", few + many, async () => {
  let page = await client.statement(payee, { limit: 50_000 });
  while (page.more) {
    page = await client.statement(payee, { from: page.next, limit: 50_000 });
  }
});
await timed("relay_feed", few + many, async () => {
  let told = 0;
  for await (const { payments } of client.live().resume(cursor, `payments/${payee}`).updates()) {
    told += payments.length;
    if (told === few + many) {
      return;
    }
  }
});
client.close();
