# GM2: with over 211 stakes, a verifier must stay past the window

Status: open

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

**Why no rule mends all of it.** Each late liar in a row may be an honest latecomer, so it must be able to win, and must then get a window ([GM1](GM1-verifier-leaves-for-good.md)). A bound that ignores the number of claims allows only so many windows.
One more liar than that beats a verifier that is up only in windows. The number is a choice. That a crowd which comes at once must win too is not proved.

**Test.** `game.TestAVerifierThatIsUpOnlyInWindowsBeatsMoreLiarsThanOneTableSeats`, which is expected to fail.
