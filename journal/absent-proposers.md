# Not waiting for a proposer that has just gone

## The problem

Over three sites, losing a small one took p99 to `posted` to 7.4 s. Its two validators' turns came one after the other, and their rounds waited 2 s and then 3 s.
A node did skip absent proposers, but it decided who was absent once, just after the block before, and counted anyone heard in the last 3 s. So a
validator that died during the 2 s pause was waited for in full, even though its socket had closed.

The cause was in how timeouts were set. CometBFT reads them from its configuration when a wait begins, and we rewrote that configuration after each block.

## Options

| option | why not |
| --- | --- |
| A shorter timeout for proposals | An honest proposer needs the time to send the game's 6 MiB, and each turn that it loses is the game's loss |
| Rewrite the configuration at each round | It saves the second wait and not the first, and another goroutine would race with consensus |
| Cast an empty vote from outside | The state machine would still be at the step before, a state in which we have already seen it stick |
| Replace CometBFT's ticker | Chosen. The ticker alone says when a wait ends, and ours asks again every 20 ms |

The ticker's interface uses a type that is not exported. A type parameter, inferred from the stock ticker and constrained to the same fields, gets round that with no
reflection. If the type changes, the build fails. Timeouts cannot affect safety, and after a turn for each validator nobody is skipped, so wrong opinions cannot halt the ledger.

The threshold of silence is 1 s, or four reports. One honest validator that wrongly gives up, with two faulty ones, fails a round, so we did not go lower.
A node that hears no quorum judges nobody. A proposer that is one block short may be fetching that block's chunks, and gets its whole time.

## Measured

`BenchmarkLoss`: seven validators with 2 s blocks and no data. The next two proposers are taken away at seven points of the pause before their turns, and are started again three blocks later.
Old and new ran side by side, once, on a shared 32-core machine.

| longest time between blocks | before | after |
| --- | --- | --- |
| killed | 7.60 s | 2.04 s |
| frozen, which looks like a cut | 7.58 s | 2.97 s |
| in the five blocks after they return | 2.07 s | 2.07 s |

## Validators that return

The benchmark shows no cost of a return, before or after, so the 4.1 s seen under load came with data. We did not reproduce it on the old code, and changed three likely causes:

- A returning proposer lacked chunks that had been sent while it was away, and proposed none after the hole. Sequencers now offer every unposted chunk each block, and peers pass them on.
- It counted as present while two blocks behind, and so timed out. Now that is absent.
- Its own floor under the pace took the rush of catching up for an attack, and made it late by the time of a decision for about 50 blocks. Blocks that it was behind for no longer count.

## One package

Everything that knows CometBFT's insides moved to `node/validator/comet` in the same change. Its comment lists 15 assumptions, each with a test, and another test holds that the list's names
exist and that the validator imports nothing of CometBFT. The race detector then found one more: stopping consensus during an ingest closes a channel that it may still send on. The engine now waits for the ingest.
