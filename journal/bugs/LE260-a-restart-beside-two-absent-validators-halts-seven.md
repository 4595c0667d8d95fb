# LE260: a restart while two of seven are down halts the ledger until all are up

Status: partly fixed

**How it showed.** In a second reading of [DK11](DK11-two-liars-and-a-lost-disk.md), whose cost it is. On seven real nodes, once, two were killed and a third restarted. The ledger stood, also with six up on sound disks, until the seventh came. Nodes of 80eb7e1 went on after 4 s.

**Cause.** A starting node cannot tell its disk from an old copy, and so waits for five peers that are in no doubt. To go on would risk a fork.

**Failed attempt: go on once six are up.** [The patch](LE260-six-go-on.patch) lets a starting node count one other that has just started. DK11's two tests of one lost disk still passed.
But `validator.TestTwoLiarsAndTwoRecentCopiesOfSevenDoNotSignAgainWhatAnAbsentValidatorHolds` failed in 3 runs of 3, with block 1 signed again. So it was not kept.

**Why no rule for the starting node can do it.** Call the two that are down A and B, the one that restarts X, and the rest H1, H2, L1 and L2.

1. A and B are only cut off. Their links heal just as H1 and H2 are cut off. Five hear each other, so they make blocks, as they must when two fail.
2. A and B stop, X is put back to a copy from before those blocks, and L1 and L2 deny them. H1 and H2 return.

X, H1 and H2 now have the same disks, and hear the same words, as after a plain restart. If B too is put back to a copy and started, six do. So whatever goes on here forks there.
A mark of a clean stop, a date or a file's identity is in the copy too. The only way out is to forbid step 1.

**Weighed on paper, and not built: forbid step 1.** When a minute of blocks has no vote of two validators, each of those signs again only once four of the other five have heard from it. One of X's four peers would then be an honest witness, so X could go on if none had heard from them.
But two that were cut off could then not replace two that fail, with no restart at all, and two liars could halt the ledger that way. Three that stop within the minute would still wait for all. It trades this halt for a rarer one, and adds a rule on which safety rests.

**Fix: the mark.** The argument above assumes that a node has only its disk. It also has its machine's memory, which no copy of a disk holds. A node that knows its record to be whole
keeps its last signed step in `/dev/shm`, written before the signature leaves. At a start, a record that is not behind that mark has forgotten nothing, so four sure peers will do.
The rest of the guard stands. Only ledgers of a size at which the rule bites, such as seven, keep a mark.

| choice | why |
| --- | --- |
| The record may be ahead of the mark | A crash between the two writes is no old disk. |
| A mark lasts 10 minutes, and a running node renews it | It cannot see the key run on another machine. To fork, the key must also return to the old disk in that time, beside two liars and two absent validators. |
| A marked node still tells its peers that it is in doubt | Otherwise five could go on after a stop of all seven. That is safe by the same argument, but changes what every restore and start waits for. It was not built. |

**Failed attempt: forbid step 1, for a while.** [The patch](LE260-absences.patch) builds the rule that was weighed above, with a bound on its halt. When the same five have made 30 blocks, each of the other two
signs again once four of the five have sent it a report, or it has had no block for 5 minutes. A node with no mark goes on if each of its four peers has sent them none, and has not seen the ledger stand so long.
That cured a reboot of up to 4 minutes. A second reading took it out again, for these reasons.

| finding | how it was shown |
| --- | --- |
| **Two liars could keep the two out for good.** They only had to be among the five, and send those two no report. While blocks came the wait never ran out. The liars were then in every quorum, and could refuse each block with a challenger's move, against A2. So a minute's cut of two links could end in a false root. | `validator.TestTwoThatWereCutOffVoteAgainThoughTwoOthersShunThem` fails with the patch, on real nodes. In the patch's own model neither signed in 1,000 blocks. |
| With no liar, two that came back at any time after two others had failed left the ledger standing for 10 minutes, and not 5. A vote shows only in the next block, so they waited twice. | in that model |
| Safety came to rest on clocks. Two honest peers whose machines were suspended with their clocks would attest after the wait had run out. | by reading |
| Two absent validators of 0.4.0 do not keep the rule, so two liars and an old disk could fork. The known issues did not say so. | by reading |

No fork was found among validators of one release whose clocks run. The first finding has no cure within the design: a validator that three peers speak to cannot tell three honest ones from X and the two liars.

| weighed on paper | why not |
| --- | --- |
| The owner's one-time word | It needs an owner who is awake, and is as easily given for an old disk. |
| A farewell that peers keep in memory, left at a clean stop | It costs nothing and never runs out, but covers no crash or loss of power. It is the next to try. |
| Peers' receipts for each vote, while two are away | Two more round trips in each round, and the same halt when the pairs change places. |
| Receipts for the height alone | An old disk could still fork the open block. |
| The disk's inode numbers, or the time of its last write | An image of the disk has both. |

**What is left.** A reboot, an absence of over 10 minutes, or two restarts at once.

**Tests.** `validator.TestARestartWhileTwoOfSevenAreDownHaltsNothing` failed before, and `comet.TestOnlyARecordThatIsNotBehindAFreshMarkIsWhole` has the cases. `TestARebootWhileTwoOfSevenAreDownHaltsNothing` is expected to fail.
DK11's tests of a recent copy let a node's own disk stand for one, so they now remove its mark. Its tests of a true copy are unchanged.
