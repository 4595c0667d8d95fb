// Sells freight credits to a new account, and shows the fill: first provisional, then posted.
// It needs a default devnet. Copy it into your project as trade.mts, since it is an ES module.
//
//   quayside key new carrier.key
//   quayside deposit --key carrier.key --from .quayside/faucet.key 1,000 USD
//   quayside deposit --key carrier.key --from .quayside/faucet.key 40 SHA
//   npx tsx trade.mts .quayside carrier.key
import { cancelAll, generatePem, importKey, openAccount, placeOrder, transfer } from "@tidewell/quayside";
import { openNetwork, readKeyFile } from "@tidewell/quayside/node";

const [network = ".quayside", keyFile = "carrier.key"] = process.argv.slice(2);
const client = await openNetwork(network);
const { catalog } = client;
const market = catalog.market("SHA-USD").id;
const describe = ({ lots, price }: { lots: bigint; price: bigint }) =>
  `${catalog.formatLots(market, lots)} at ${catalog.formatPrice(market, price)}`;

// The carrier opens an account for a buyer. This key is never saved, so the example is for a devnet only.
const carrier = await client.signer(await readKeyFile(keyFile));
const buyerKey = await importKey(await generatePem());
await carrier.execute(openAccount(buyerKey.publicKey));
const buyer = await client.signer(buyerKey);

// One signature covers a payment and an offer.
const price = catalog.parsePrice(market, "25.50");
await carrier.execute([
  transfer(buyer.account, catalog.parseAmount("500.00 USD")),
  placeOrder({ market, orderId: 1, side: "sell", price, lots: catalog.parseLots(market, "40") }),
]);

// The provisional feed starts with a reset, and then has every fill until the next one.
const provisional = client.watchProvisional({ accounts: [buyer.account] });
await provisional.next();
const lots = catalog.parseLots(market, "10");
const sent = await buyer.send(placeOrder({ market, orderId: 1, side: "buy", price, lots, timeInForce: "ioc" }));
for await (const { reset, transactions } of provisional) {
  for (const fill of transactions.flatMap((tx) => tx.fills)) {
    console.log(`provisional: ${describe(fill)}`);
  }
  if (transactions.length > 0 || reset) {
    break;
  }
}
const posted = await sent.outcome();
for (const trade of posted.operations.flatMap((op) => op.trades)) {
  console.log(`posted:      ${describe(trade)}, in block ${posted.height}`);
}

await carrier.execute(cancelAll(market));
const { balances } = await client.account(buyer.account);
console.log(`the buyer has ${balances.map((b) => catalog.formatAmount(b.asset, b.available)).join(" and ")}`);
client.close();
