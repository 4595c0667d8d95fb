# LE7: a part from an earlier round kept its block from a validator
Status: fixed

**How it showed.** CI failed once in `TestRelayingCoversACutLink`, under the race detector. A node that could not fetch blocks stayed at block 14 for 90 s.
With random stalls of up to a second in each node, a copy of that test stuck in 4 runs of 18. Each time consensus had a commit, and every part of its block but the last.

**Cause.** The gate lets the last part through once it has seen all the others. When a round ends it starts afresh, from what consensus holds at that moment.
A part that was still in the queue joined consensus just after. The gate then dropped each further copy of it, since consensus had one, and yet waited for it. A commit has no next round to end that.
A node that can reach its peers' client ports fetched the block there after 2 to 4 s, which hid the fault. No release has the gate.

**Fix.** The gate takes in what consensus holds at every look, and checks whether the block is whole after each.

**Test.** `comet.TestAPartFromAnEarlierRoundDoesNotKeepItsBlockOut`, in three orders. The stalled copy then passed 31 runs of 31. The test that failed is unchanged.

**Cost.** One pass over a block's list of parts for each part that comes. Not measured by itself.

**Wrong guess.** That gossip is too slow to bring a node back from three blocks behind, so that the test asked too much. It takes under 300 ms.

**Second reading.** It found no order of parts, rounds and commits that still keeps a block out, or that lets an unchecked one in.
`TestRelayingCoversACutLink` passed 20 runs of 20 under the detector, with each node's syncs held up for up to 0.6 s every few seconds.
