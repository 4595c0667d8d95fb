// This client's part in sdk/python/bench/reads.py, which explains its arguments.
//
//   reads.ts NETWORK ROUNDS KIND ACCOUNT MARKET NUMBER
import { openNetwork } from "../src/node.js";

const [network = "", rounds = "", kind = "", ...numbers] = process.argv.slice(2);
const [account = 0, market = 0, limit = 0] = numbers.map(Number);
const client = await openNetwork(network);

async function read() {
  switch (kind) {
    case "order":
      return (await client.order(account, market, limit)).events;
    case "ticker":
      return (await client.tickers({ market })).tickers;
    case "tickers":
      return (await client.tickers()).tickers;
    case "candles":
      return (await client.candles(market, "1m", { limit })).candles;
    case "trades":
      return (await client.trades(market, { limit })).trades;
    case "fills":
      return (await client.fills(account, { limit })).trades;
    default:
      return (await client.statement(account, { since: new Date("2020-01-01"), limit })).lines;
  }
}

for (let i = 0; i < Number(rounds); i++) {
  const began = performance.now();
  const items = await read();
  console.log(items.length, (performance.now() - began) / 1000);
}
client.close();
