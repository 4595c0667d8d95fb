# LE261: a short list of released ledger nodes bears no fault

Status: open

**How it showed.** In a second reading of [CL112](CL112-a-liar-under-two-names.md). With three of five real nodes of 80eb7e1 listed and one of them down, `balance --address` failed, where earlier builds answered. Its error said that fewer than 2 agreed, though 2 did. It passed once the nodes were upgraded.

**Cause.** Unsigned answers count only from a quorum, or from the whole of a shorter list, since fewer may be one liar's names.

**Test.** `ledgerclient.TestThreeNodesOfAnEarlierReleaseAnswerWithOneDown` is expected to fail.
