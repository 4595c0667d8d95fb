# The TypeScript client: one code path for Node and browsers

The client must sign and send 5,000 transactions a second from one process, and also run in a browser.

## Signing

Signatures a second over a 29-byte message, on Node 20.20 and a busy 32-core machine. Each is one short loop, run once.

| way | a second | trouble |
| --- | --- | --- |
| `@noble/curves`, pure JavaScript | 1,043 | too slow |
| WebCrypto, each awaited in turn | 6,784 | a trip to the thread pool and back for each |
| `node:crypto`, synchronous | 34,427 | Node only, and a loop of sends never lets the network run |
| WebCrypto, 256 in the making | 46,579 | |

We chose the last. It is the same code in both places, and the key need not be extractable. For it to work, `send` must not
wait for its signature. But it must return the id, and WebCrypto's SHA-256 is asynchronous too (25,350 a second awaited in turn).
`@noble/hashes` does 924,020, so the id is hashed in JavaScript. Waiting once 256 signatures are in the making is also what gives the
event loop its turn.

`npm run bench -w sdk/typescript` is bound by the client's one thread, at 109 to 144 µs of CPU a transaction over all its threads.
On the shared machine the rate followed the load average: 16,716 a second at 69; 6,672, 7,559, 8,036 and 9,009 at 89 to 134; and 3,083 at 215,
with the event loop 99.7% busy and mostly waiting for a core.

## Transport

`@connectrpc/connect-node` needs Node 22 from version 2.2. The web transport runs on `fetch`, which Node 20 has, so there is only that one.
It has no two-way streams, so the client uses `Submit` with one request open at a time, as the Go client does. Batches grow with the load.

## Two floors for reads

Batches and disputes are read ahead of replay. With one floor, a read of batches on a lagging verifier would make every other read
wait for replay, and the explorer would go blank just when its lag plot matters. So they have a floor of their own.

## Wrong at first

- `execute` under overload always said that the fate was unknown, since its wait ended at the same moment as the deadline and before the
  sender's next try. The end of a wait now lets the sender give the transaction up first.
- A test devnet lost a port to another devnet on the same machine. `quayside devnet` reserves its ports only while it runs, and the tests stop it
  in order to own each node. They now hold the reservations themselves.
