# An independent reading of the protocol and its code

The reader, a model that had written none of it, started from docs/watchers/protocol.md and read `game`, `player`, `chain`, `frame`,
`machine` and its guest, `sig` (not the assembly), `rules`, `replay`, `trace`, `uplink`, the ledger's API and the verifier's challenger.
The aim was a false root made final, a true one removed, money lost or minted, or a node stopped.

The rules of the game held. What broke was the code around them: the simulator hands a move straight to a pool, and its player always
sees the newest block. Each break below has a test that failed before its fix.

## What broke

### 1. A stranger's uploads kept out every move

A ledger node that holds 256 MiB of request bodies refuses requests over 128 KiB, "so a flood of large ones cannot keep out a move".
But a verifier sends all its ready moves in one call, and the uplink also merged whatever waited for a node. A split is about 2.1 KB, so
about 60 duels pass the limit. Each later block sent the same large request again. The price of a false root was 60 minimum bonds, and about
10 MB/s of unfinished uploads to each validator for 130 blocks. The test shows the refusal of all 511 moves at a real node. The loss on time follows from R7.

The uplink now puts the game's transactions in requests of their own, under a size that it shares with the node, and sends those side by side.
One after another would cost ten round trips for 511 moves. Test: `TestEveryMoveReachesANodeThatIsFullOfUploads`.

### 2. Compressed requests passed the count of memory

The same count is of bytes on the wire, and Connect accepts gzip by default. So a few KiB became 8 MiB that nobody had counted, on each of
a connection's 1,000 streams. No role takes compressed requests now. Test: `TestCompressedRequestsAreRefused`.

### 3. A verifier that stayed 15 blocks behind never staked

A backing names every batch that looks open, and one entry that is too late voids it whole (R2). A window closes every 15 blocks, so a node
that far behind always names one that the ledger has closed. At 25 blocks behind, it backed nothing in five windows, and a false root would
have met no rival. Following falls behind whenever replay's queue of 512 MiB is full, which is 18 of the largest blocks.

The challenger now leaves out the windows that have closed by the ledger's tip. The other fix was to let R2 pass over late entries. That would keep old
signed backings valid for longer, and R9 relies on their dying. Test: `TestANodeThatStaysBehindStillBacks`.

### 4. The inbox could be shut for one fee a block

The pool was first come, first served, with flat fees. A transaction of 64 forced items fills a block's intake, so just one lands in a block.
A pool of those stays full for the price of that one, 650 units a block. A user's forced withdrawal is then refused, or waits behind about 1,800 others,
and has no way to pay more. That is longer than the 600 blocks in which users may leave before an upgrade.

| option | why not |
| --- | --- |
| drop a random one when full | a chance to enter the pool is no place in a block |
| lightest first | 2,048 light ones do the same for about the same price |
| rank by balance | money that is only held would shut out the poor for nothing |
| **price, with a tip** | chosen: the user can outbid, and each block of delay burns about 52 times its bid |

These were reasoned, and only the last was built. A tip of 0 is not encoded, so all earlier bytes mean what they did.
Tests: `TestHeavyInboxTransactionsKeepNoUserOut`, `TestATipOutbidsACrowd`.

### 5. A gift fixed a verifier's rank for good

A verifier locked whatever it had at its first root, and kept that stake for ever. Whoever sent a new verifier the minimum bond before its owner did
had made its cover cost 64 minimum bonds. Nor could an owner answer the `low_cover` alert with money.

It now locks a new stake when it has been sent twice its stake. Staking its winnings too was simpler, but would double its duels in the middle of
an attack. The cost: with `stake` unset, a node that restarts between the send and its next backing may need another send, of any amount.
Test: `TestASmallFirstStakeIsReplacedOnceFundsArrive`.

## Left open

These come from reading. None was run.

- **A2 needs bandwidth.** An operator can fill honest proposals to 28 MiB. If those miss the propose timeout (1 s, then 0.5 s more each round), the round
  passes on, until it reaches a faulty validator with an empty block. Proposals shrink only from round 3. Sending 28 MiB to six peers in 1 s takes 1.4 Gbit/s.
  On slower links, an operator and two validators together could leave fewer than five sound blocks in seven. Lower `block_bytes` to suit the links.
- **A6 needs the validators' ports.** Whoever takes all 32,768 connections of each, or its processors with signatures to check, delays moves. Nothing in the
  node tells a verifier's connection from a stranger's. The first 128 KiB of each request are not counted either.
- **The ledger's accounts only grow.** Each withdrawal to a new address adds one. The fee goes to the operator, so it can add them for one unit each.
  Every verifier encodes them all at each seal.
- **Payouts can be slowed.** 256 payouts, each one withdrawal further on, fill a pool and move the cursor 767 withdrawals a block, where 8,192 were offered.
  None is lost.

## What held

| tried | why it failed |
| --- | --- |
| a block that a draft takes and `Apply` refuses, which would panic every node | no transaction closes a window, and the draft tracks stakes that go out and funds that are spent |
| void a waiting backing with an older one, or with a gift that changes its amount | costs one block, once |
| use the throttle on bad proofs against the honest stake | it takes a bad proof under the stake's own signature |
| count the same funds many times in a pool, or across pools | a pool reserves them, and only the proposer's lands |
| drop and restart a duel to stretch it | only duels with lower stakes can be dropped, and those are beaten by rank |
| two liars agree on a forged machine, to panic the step checker | every address, index and page number is bounded; `FuzzCheck` covers it |
| pass a mid-frame hash as a root, or a node as a leaf | the preimages differ in length, and depths are fixed |
| make native replay and the guest differ: new keys, the first frame of a block, malformed frames, a missing witness cell | both ask `SignerKey` with the same tag, and a witness is taken as if the frame were authentic |
| pay a withdrawal twice, skip one, or clear one unpaid | one cursor, a run that must end in a withdrawal, and clearing only below the cursor that the ledger tags |
| mint by overflow in an order, a deposit or a fee | orders are checked in 128 bits, and supplies are at most 2^62 |
| make an inbox item miss its 30 blocks, with markers, heavy chunks or an upgrade | room is kept before any chunk, and the inbox closes 30 blocks before a pause |
| void a decree with a stolen key | the serials are apart, and a decree goes first |
| hold a verifier back by serving blocks slowly | it asks another node within a block, and learns the tip from all |

## A test that was changed after it failed

`TestDamagedFileStopsTheNode` went from 12 chunks to 30 before its first commit, so the old text is not in the history. With 12 put back, it fails with
"there is no history/00000000.meta to damage": no segment has been sealed, so the file does not exist. The fault was in the test's set-up. The new one damages
five kinds of file, demands `ErrDamaged` and the advice for each, and fails if one is missing. It is at least as strict, and passed three runs of three.
