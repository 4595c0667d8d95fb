# Leaving with only the ledger

**Problem.** With the sequencers and the operator's verifiers dead, a carrier who followed the docs needed ledger money for a fee,
a watcher, a hand-edited `network.toml`, and a bond that no command gave back. With no backer, `withdraw --wait` printed
"about 31s left" for ever, since it showed the soonest possible time as a countdown.

| option | verdict |
| --- | --- |
| A page of steps over `watch`, `withdraw --force` and `stake release` | Three terminals, and an order that matters. The watcher must stake before it is known to be needed. |
| Let an unbacked root become final, or let the ledger pay without one | Then nobody has anything to lose by a false root. |
| Run `watch --key` as a child process | It backs every batch for as long as it runs, so its bond is never free, and to stop it leaves the bond undefended. |
| A verifier inside the command, which is told which batches it may back | Chosen. It always has the paying key, so it sends the payout even if the backer has gone. If a true root has had no backer for 30 blocks, it backs up to the withdrawal's batch. If a false one is live, it backs all: see [GM100](bugs/GM100-leave-let-a-false-root-win.md). |

The bond is a share of the supply, so most carriers cannot lend it. `--from` takes a friend's key, and the refusal also names the two
commands that a friend can run with no key changing hands. It exits when it lacks money, and does not wait, since a wait that only a
third party can end is the fault that it replaces.

It keeps no record of its steps. It waits for the inbox to drain before it reads the balances, so what a killed run had sent counts and
no fee is paid twice. It finds its withdrawals in the statement. The one thing on disk is a mark that it locked a bond, because a
friend's key may also hold the stake of a challenger that is not ours to release.

An upgrade's pause and a backlog both close the inbox until roots are final, which without verifiers is never. So it backs first in that case.
Two cases were run by hand, with only four ledger nodes up, and have no test. In an upgrade's pause, on a chain that the release before had founded, it backed
the open batch, waited for the inbox, and left. Against `liar last-step` it locked its bond at once, won by proof, and left. A backlog has not been tried.
