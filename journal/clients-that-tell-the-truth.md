# Clients that tell the truth

Tried as users would, the clients acted on another chain's answers, guessed a deposit's account, and differed in what they refused.
The Go client also fetched whole ledger blocks, of up to 24 MB, to look for its own signature, and linked CometBFT and the machine to do so.

## Which chain answered

| option | verdict |
| --- | --- |
| Ask each node once, when connecting | The node behind an address can change, as TypeScript's check showed. |
| A chain id in each request, refused by the node | A node that ignores it still answers, so silence would count as consent. |
| A chain id in each message | About 30 messages to change, and errors have no such field. "Not found" is the answer that did the harm. |
| A header on every response, set by the shared server | Chosen. One wrapper in each client covers calls, feeds and errors. |

An answer with no header is refused too. The cost is that nodes are upgraded before clients, and ledger nodes first. Blocks, headers and
final roots are signed, so nodes still take those from a validator of any release.

## Finding one's own transaction without blocks

- **Twins.** History keeps the first 4 bytes of each signature. R is already random, so it needs no hash, and a wrong match has a chance of 2^-32.
- **Ledger transactions.** A table of recent receipts in each validator was the first idea. It is lost at a restart, and is only a node's word.
  An outline, the hashes of a block's transactions, is checked against the signed header's data hash. It also proves absence, on which signing again rests.
- **Deposits.** Two equal deposits can have different outcomes, so content cannot identify one. The client counts inbox items along the outlines and asks a verifier for that number.
  The count is one node's word. If the record found does not match the deposit, the result is "unknown".
- **Headers.** About 200 lines read CometBFT's signed header, and a test compares them with CometBFT's own signing. Nodes use the same code.
- **The machine.** The ledger's package links it for step proofs. Moving the ledger's constructors would have changed 18 files. The three formats that a user needs moved to package `wallet` instead.

## Twins in TypeScript

WebCrypto's Ed25519 is deterministic, so two programs' copies were the same bytes, and after a lost answer nobody could tell whose ran.

| option | verdict |
| --- | --- |
| Report "unknown" after every lost answer | Each failover would become an error. |
| A random last block, so that ids differ | It needs the new rules, and orders already use the field. |
| A curve library in JavaScript | Not measured. It moves the costly step from native code on other threads to the main one. |
| Let WebCrypto sign random bytes and the message, then correct s for the message alone | Chosen. The nonce is the usual hedged one, and the correction is two hashes and a multiplication. |

The cost is that the secret scalar lives in a closure, where before it was only in a key that could not be exported.
It also takes more processor time: 65 to 81 µs for a signature against 36 to 62, in three alternating runs of 5,120 on a busy machine.

## An order's life

A life in seconds fails on a chain with short blocks: the forced cancel lands first, and then the order. Estimating the height from the clock runs
ahead when the ledger is slow. So the last block is `inbox_blocks` past a height that the ledger has been seen to reach, learnt again once it is a quarter of a life old.
An error then makes an order die early, which is reported, and never late. Clients take `inbox_blocks` from the genesis, so a decree that lowers it needs `OrderBlocks` or `lastBlock`.

## Checksums

Bech32 survives a change of case, but every script that passes an address on to the API or to an older release would break.
A checksum in the letters' case is still hex. Its weakness is that retyping in one case drops the check.

## Size

A bound on bytes was not enough: 1.2 MB of empty trades decodes to 600,000 structures. Both clients count an answer's parts before they decode it.
