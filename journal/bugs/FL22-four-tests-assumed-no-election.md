# FL22: four tests of the sequencers assumed that no election comes

Status: fixed

- **How it showed:** with the test's process stopped for 0.3 to 0.8 s about once a second. None has been seen to fail by itself.

  | test | failures in 10 runs | what the election did |
  | --- | --- | --- |
  | `TestAnswers` | 8 | a request that was held for its gap was answered `UNKNOWN` |
  | `TestARequestThatIsStuckIsAnsweredUnknown` | 3 | the request did not take the link that had been made deaf |
  | `TestLeaderCutOffFromItsPeers` | 2 | the node that it cut off was a follower by then, whose feed rightly showed the committed transaction |
  | `TestAGatewayThatIsCutOffOrLosesItsLeaderCostsOnlyTime` | 1 | the gateway had no leader, and refused before sending |

- **Found by:** the developer, by stopping the process.
- **Cause:** in the tests. A pause of 350 ms deposes a leader, and each answer was right for that case.
  The third fails in the same words if a feed shows what never commits, so a copy that tells the two transactions apart ran 84 rounds. It showed the committed one 8 times, always at a follower, and never the other.
- **Fix:** they use the cluster whose Raft timeout is 3 s. The assertions are unchanged. The last two also run with the product's timeouts.
- **Test:** the same, which each passed 12 runs in 12 with those pauses. The first three still fail if a gap is held for 2 s, if a stuck request has no deadline, and if a feed shows steps before they commit.
- **Cost:** each takes 5 s longer or more, beside other tests. Nothing in the product changed.
- **Second reading:** the old tests were wrong. The first two are as strict, since the deadlines that they check do not depend on Raft's timeout.
  The last two were weaker. A lease of 3 s outlasts a request, so the leader was no longer deposed with one in hand, and neither fault ran at the product's timeouts.
  Each now runs both ways. With the product's timeouts, the feed may show the rival that committed and nothing else, and a gateway may refuse only if the number stays free.
  Those forms passed 12 of 12 with the pauses, and both forms of the third fail if a feed shows steps before they commit.
- **Third reading,** by a developer who wrote neither version: the steady forms keep every old assertion, and the gateway's excuse is checked against the number that it refused.
  The third test was still weaker at the product's timeouts: it let the feed show the rival even if the node did lead when it was cut off.
  That is now allowed only if the node says, right after the cut, that it does not lead. This form passed 12 of 12 with the pauses.
- **Fourth reading,** of that change: stricter, since it only narrows the excuse. Both forms passed 3 of 3.
