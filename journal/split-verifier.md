# Splitting the verifier

## The problem

`verifier.node` had 41 fields and 66 methods, and the API, the follower and the brake all embedded it. So the process that held the stake also took the public's reads.
A reader held the state's lock while replay waited, could start a copy of the final state, and shared the heap and the collector. `precedence.go` rationed the cores by hand, and only once a move was already late.

## The code

`replica` follows and replays. It calls a `Player` after each followed block, and a `Recorder` after each replayed one. `defender` and `reads` implement those, and do not know each other.
With no recorder the engine notes no events. With no player it makes no surveys and hashes no frames, as a watcher never did.

## The layout

| option | why not |
| --- | --- |
| one process, with stricter rationing | Go has no priorities, and one heap. |
| `quayside verifier` starts the challenger as its child | It needs a supervisor and a proxy for the status, and the two could never be on separate machines. |
| a role `challenger`, listed in `network.toml` | Released clients refuse a setting that they do not know. The released install script copies `verifier*`, so it would have left a new chain with no defender. |
| homes named `verifier-challengerN`, listed in `challengers.toml` | Taken. Clients never learn their addresses. |

Without `--challengers`, `init` puts one beside each verifier. Its unit takes the processor and the disk first, and is killed last. That doubles the machine's replay and state, and the two still share a link.

`status` used to look for a stake among the listed verifiers, so from a client's folder it would have called the chain stuck. A verifier now reports `backed` from the ledger's own roots.

## What stays

One process can still do both, since released homes do. So reads still give way to late moves there, and the review's 500 lines were not removed.
A challenger with no history has no refill, so it does not check the roots before its snapshot.
