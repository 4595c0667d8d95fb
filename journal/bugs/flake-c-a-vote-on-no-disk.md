# Flake (c): a test forbade repeating a vote that no disk remembered
Status: fixed

**How it showed.** `TestEmptyDisksDoNotSignAgainWhatAnAbsentValidatorHolds` failed in 3 runs of 88 with "signed twice".

**Cause.** The test stopped its nodes at any moment, sometimes between a signature and its delivery, and then wiped them. That vote was then on no disk and with no peer.
A later change excused each node's last two signatures. That forbade less, and three can be on their way.

**Fix.** The test was wrong, and now excuses nothing. From a chosen height two nodes hear no votes, so each signs a prevote and no more. The third's precommit shows that it has logged both. Only then are they stopped and wiped.

**Not chosen.** The nodes could skip every round that a lost disk may have signed in. But the sound ones would have to leave a round on a peer's word, which gives a liar the honest proposers' turns.
And with one disk left, nobody knows how far the rounds went. A repeated vote that nobody holds can be part of no commit.

**Cost.** None.

Second reading: the old test asked for what no program can give. The new one fails both without the wait for every validator and without the peers' reminders, so it is as strict.
