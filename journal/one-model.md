# One model for the audit and the checker, and verdicts that could not fail

## The problem

The exchange's rules were written three times: in the product, in the audit's model, and in 478 lines of the checker's own.
Edition 2 was about to add aliases, grants, `replace`, sweeps, skipped numbers and work for each transaction to all three.

The two models were not alike. The audit's runs posted bytes, and is exact. The checker's ran the API's JSON, and took the chain's word for keys' rights
and for any outcome of the commands' accounts that it did not know. It only bounded where work might run out. It gave up on a `cancel_all` that answered `more`, with a note, and the run passed.

## Options

| option | for | against |
| --- | --- | --- |
| Keep the checker's module, and `replace` the product's in its `go.mod` | the module's border stays | it takes in every library of the product, so the border keeps nothing out |
| Make the model a third module | the compiler keeps both apart from the product | CI had never run the tests of the second module |
| **Fold the checker into the main module** | `go test ./...` runs its tests | only a test keeps it apart |

The layer test now allows the checker the standard library and the model, and the model the standard library.

The model takes bytes, and the checker has JSON. It could fetch every block, or write each transaction again from what the API shows.
It does the second, which also shows that the API leaves nothing out: that is how a `replace` with no side was found. Such a transaction is given all the work that it may have.
Only for a block in which an outcome says that work ran out does the checker fetch the frames, and run those. On a chain that prunes, it fetches them as soon as a feed shows one.

So RULE-1 is stricter than before. Keys' rights, `more` and self-trades are now worked out, and the traffic now has them. What is lost is a second opinion:
those who wrote edition 2's rules also wrote them into the model. So KEY-2 values the owners' balances with no model, and ORDER-2 looks only at what is shown.

## Verdicts that could not fail

ROOT-3 gave any crowd of over 200 stakes 30,374 blocks. `crowd` has 400, and waits about 1,240, and a batch that was still undecided at the audit passed.
`early-200` and `late-200` now give one verifier exactly 200 false roots, and read from the dispute when each came.

| liars | window opened | last came | final | blocks | allowed |
| --- | --- | --- | --- | --- | --- |
| 200, early | 17 | 18 | 317 | 300 | 300 |
| 200, late | 17 | 314 | 481 | 464 | 527 |

The self-test makes the first one block later, and ROOT-3 and ROOT-8 both break.

These passed in silence too. Each now makes its scenario unfinished, which exits with 2, or is checked:

- a batch with a false root that is undecided at the audit;
- a model that has stopped, or no audit at all;
- a liar that got no root in;
- a dispute or a list of blocks that the auditor would not give, which skipped ROOT-5, STAKE-1 and BASE-2;
- CLI-4's forged proof, if the cell to forge was not found;
- HIST-2, which a `tx` that always fails kept;
- ROOT-4, for a verifier that computed a wrong state and mended it before any read. That then happened: see [the checks](promise-checks/README.md).

`restored-ledger` had BASE-1 and PAY-3 switched off, and no traffic. The record now marks the time whose blocks an act took back.
The judges leave out what clients were told in that time, and hold all the rest to every promise.

Still weak: CLI-3 holds if its command fails for any reason, and PAY-2 is a verifier's own arithmetic. PAY-6 checks the same figures against the model.
