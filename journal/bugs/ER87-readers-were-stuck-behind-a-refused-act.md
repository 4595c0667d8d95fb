# ER87: readers were stuck for good behind an act that they had refused

Status: fixed

**How it showed.** By reading. Images lose a change of validators, and an act claims to lose nothing. Readers that saw the change refuse it, and stop the ledger. The lossy act that follows builds on the refused one, so they refused that too.
The same held after a restore that too few of the lost set had signed, whatever was signed later.

**Fix.** A reader then checks the node's whole list from the genesis. It takes it if it declares a later restore, and a quorum of the reader's newest set has voted for that or for anything after it. So enacting the lost change again also brings readers back.

**Not taken.** Accepting 3 of 5, which is enough to prove that the lost era has stopped. Two keys that were retired because they were stolen would then be validators again, with readers following.

**Tests.** `follow.TestANodeFollowsValidatorsThatLostAChangeOnceItsOwnQuorumHasSignedForTheLoss` and `TestActsThatNeverDeclareALostChangeAreNotFollowed`.
