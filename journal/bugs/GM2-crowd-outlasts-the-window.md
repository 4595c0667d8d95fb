# GM2: with over 211 stakes, a verifier must stay past the window

Status: fixed in edition 3, as is [a long window's early crowd](GM200-a-crowd-outlasts-a-long-window.md)

**How it shows.** 300 liars back false roots early. They are seated at two tables, so the verifier meets the other table's survivor only in a second round, which lasts past the window.
If it stops at the close, that liar wins. It is early, so the window does not restart. A verifier that stays wins.

**Cause.** A block cannot carry the moves of every pair among more than 211 stakes.

**What was tried.** In a model: restart the window unless one root had all the early backers at the close. That stops 2,000 liars. But behind 1,000 idle stakes each bond then buys a whole window, even with a verifier up:
50 liars took 17,870 blocks in place of 353, and the wait grows with every false claim. That breaks the promise of a bound, so it was not adopted.

In the production game, with the limit on restarts: restart when an early backer that had kept pace until the close then loses on the clock to another early one. It was tried alone, and with a deal that makes newcomers wait for the round to end.

| blocks to decide | as it is | with the rule | and the deal |
| --- | --- | --- | --- |
| 300 or 2,000 early liars; the verifier is up only in windows | lost at 456 | won at 756 | won at 756 |
| 211 late liars in a row; the same | lost at 96,638 | the same | the same |
| 100 liars, two to a window, behind 1,200 idle stakes; **the verifier stays** | 514 or 300, by their timing | 22,800 | 22,950 |

The second row ran with a looser rule, which any rival's win set off. In the last, the idle stakes keep a liar from the verifier, and one of them keeps pace and throws a duel. So a round need not put out 57:
two bonds and a fine buy a window, until the restarts run out. The rule would take the 17-hour bound from every verifier that stays, and an attacker would still need only 211 stakes. It was not adopted.

**Wrong guess.** That no rule could stop late liars in a row, since any limit on restarts can be passed by one more. But each restart takes a stake that is held until the decision, and only S stakes exist.

**Fix.** Three rules, in edition 3.

- A fork has S restarts.
- An early backer that loses on the clock after the close, *having beaten every rival that it was dealt in time*, is unheard. Another root then needs one more window. That starts only when one root is left, so a whole crowd buys one retrial.
- A late backer causes no deal that would drop an early duel. Early ones still do, unlike in the deal that was tried above, where a backer that waited could be unheard with no duel at all.

The rule above asked only that a backer had kept pace, which costs nothing. This one asks that it put out its table, so a retrial takes at least 105 stakes out of the dispute. Among up to 211 stakes no decision changes.

| blocks to decide, in the production game | edition 2 | the rule above | edition 3 |
| --- | --- | --- | --- |
| 300 or 2,000 early liars; the verifier is up only in windows | lost at 456 | won at 756 | won at 756 |
| 215 late liars in a row; the same | lost at 96,638 | lost | won at 98,770 |
| two early liars to a window, behind 1,200 idle stakes that keep playing; the verifier stays | 548 | 22,800 | 548 |
| the same, but the idle stakes let the liars win | 392 | not run | 692, with all 1,200 fined |
| the simulator's 2,000 and 20,000 who stall; the verifier stays | 503; 1,890 | not run | 803; 2,127 |
| its 20,000 slow ones, behind one root and over 64 batches | 3,947; 7,209 | not run | 4,247; 5,529 |

The middle column is from the earlier attempt, whose liars played against that rule. In the third row, today's bring a late liar to break up the tables. That row and the next are `shield` in `retrial_test.go`.
`-edition2` has the simulator play the old rules.

**Cost.** The proved bound for a verifier that stays goes from 34 hours to 9.5 days, and with none that stays from 148 days to 684. Both are still fixed at genesis. No attack that comes near either was built.
A verifier that leaves at each close pays a fine and needs another bond for each window.

**Tests.** In `game`: `TestAVerifierThatIsUpOnlyInWindowsBeatsMoreLiarsThanOneTableSeats`, `...MoreLateLiarsInARowThanOneTableSeats` and `...AnyCrowd`, `TestAWindowThatIsWatchedIsWonAgainstAnyNumberOfStakes`,
`TestNoRetrialCostsLessThanHalfATable`, which samples the default tables, and `TestALateLiarBreaksUpNoEarlyTable`. `gamesim.TestRandomWithRetrials` checks each retrial's cost from outside.

**Second reading.** One chain of edition 2, with 8 seats and two validators of each release, stayed in step while 24 false roots were removed. Neither a retrial nor the upgrade was run on real processes.
By reading: the promise GAME-101 and the judge of ROOT-3 still have the old bounds, and `audit` does not check what a retrial cost.
