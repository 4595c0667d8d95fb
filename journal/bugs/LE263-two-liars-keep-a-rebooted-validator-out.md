# LE263: two liars can keep a rebooted validator out, and then censor

Status: open

**How it showed.** In a second reading of [LE260](LE260-a-restart-beside-two-absent-validators-halts-seven.md)'s rule for reboots, which had the same fault with no reboot. On seven real nodes, one rebooted
and two refused its links. It followed the blocks that the six made, and did not vote.

**Cause.** A node with no mark waits for five sound peers ([DK11](DK11-two-liars-and-a-lost-disk.md)). That entry counted the cost as a halt. But the two liars need not halt anything. With four honest voters they are in every quorum,
so they can vote down each honest proposal, and pass their own. That breaks A2, so an honest challenger's clock can run out. This last step is by reading, and no censor was run.
Two that restart at once beside two such liars wait in the same way.

| weighed on paper | why not |
| --- | --- |
| Vote once the ledger has moved without this key | The liars can show the blocks that an old disk has forgotten one by one, and have the peers that lack them sign those again. |
| Vote once a block holds a fresh number of this node's | The liars refuse that block. |
| Hear the two through the other peers | The liars need not answer. |
| The other four stop while a peer is kept out | It turns the censorship into a halt, but one liar that claims to be kept out could halt the ledger. |
| A farewell that peers keep, at a clean stop | It would cover planned reboots. It was not built. |

**Test.** `validator.TestOneThatHasRebootedVotesAgainThoughTwoOthersShunIt` is expected to fail.
