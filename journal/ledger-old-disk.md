# A validator that may have forgotten what it signed

## Problem

A node cannot tell a plain restart from an old copy of its disk, nor a first start from a lost disk. It must never sign twice
for a height and round, with no flag. Yet a ledger must start with a node missing, restart after everyone has lost power, and go on
when a restarted node's vote is the one that makes a quorum.

Without help, these conflict. Five of seven are up, and halted at a height. One has just started. Did it send a vote
to the two that are now down? Nothing that it can reach knows. If it waits, the ledger stalls; if it votes, it may contradict itself.

## Options

| option | verdict |
| --- | --- |
| A flag for a lost disk, then sit out three blocks. The prototype did this, and signed again after 5 to 6 s. | Misses an old disk, and an operator who forgets. Stalls a ledger that needs the vote. |
| CometBFT's `double_sign_check_height` | Looks at the node's own blocks, which are what is old. |
| Always sit out, with no flag | After a power loss everyone sits out for ever. |
| Have a quorum record each vote on disk before it goes out | Needs no assumption. But it adds a round trip and a sync on every peer to each step, inside the consensus goroutine. Not built. |
| Sit out when the ledger can spare the node; else vote after what peers remember | Chosen. |

## Why it holds

To sign at height h, a node held the commit of h-1, so a quorum had finished h-2. Any quorum that answers later includes
one of them. So a key has signed nothing above the highest reported block plus two. Heights come with their commits,
so a liar cannot raise that fence. While the ledger moves, the node waits it out. This assumes only that the quorums
share a member that is honest and has kept its own disk.

When fewer than a quorum vote, or no block comes for three block times, the node is needed. It must be at the tip. Each peer has sent it the
last vote of its own that the peer holds. It repeats that vote, and signs only later steps. It does not propose in a round that a peer has reached.
It waits up to 2 s to hear from every validator, and not just a quorum.

**The assumption:** it is not the case, all at once, that the disk is old, the ledger has no quorum without the node, and its last votes reached
only validators that are now away. Such a node may also have forgotten its lock, so it counts as one faulty validator for that height.
Two quorums of 5 or of 7 share three members, so a fork takes three such nodes at one height.

At first, a quorum of empty disks that heard no other node founded the chain anew, since that is what genesis looks like. A mark outside
`data/` would be lost with the machine, and needing every validator always would stop a devnet with one node down. The genesis's date is in every
home, so it tells the two apart: after ten minutes, block 1 needs word from all.

The manual then still said: if three disks are lost at once, start the others first. That covered for a fork. Two empty disks of four and a validator that had stopped
ten blocks earlier were a quorum, and signed those heights again while the fourth was down. An old disk cannot be told, but an empty one can. So a node reports it until it
has passed its fence, and with as many empty disks as two quorums share, nobody signs until all have been heard. The price is that such a ledger waits for its last
validator, or for a new machine with that key.

## What broke

- The first form of that fix took a missing signer's file for the sign of an empty disk. A peer's reminder writes that file, so one more restart brought the fork back.
  An independent review found it. The mark is now in every record of the file.
- CometBFT asks for each vote once. A refused vote is never asked for again, so a guard that only refuses halts the ledger
  when it lifts. The signer keeps the last round's refused votes and casts them. Without that, the test of genesis with a node missing hangs.
- Our first test of forgetting watched for conflicting votes at the peers, and still passed with the peers' memory turned off. The second signature was
  made, but gossip had already given the node its old vote, so it never went out. The test now watches the key itself, and fails on that change.
- That test then halted, in one run of four. CometBFT counts prevotes only when one arrives during the prevote step, and relies on its own. A node that was handed its old
  prevote early waited for ever. It now precommits to no block in that state, which is always safe. In the next 48 runs that happened twice, and none halted.

## Figures

`go test ./internal/node/validator -run XXX -bench Recovery -benchtime 1x`: one node of seven under 4.5 MB blocks, on a 32-core machine with a load average over 100.

| after | in step again |
| --- | --- |
| a pause of 60 s | 3.1 s |
| a kill | 1.3 s, and voting 3.8 s later |
| an empty disk, 158 MB behind | 5.0 s |
| a kill of all seven, to the next block | 1.6 s |
