# GM2: with over 211 stakes, a verifier must stay past the window

Status: open

**How it shows.** 300 liars back false roots early. They are seated at two tables, so the verifier meets the other table's survivor only in a second round, which lasts past the window.
If it stops at the close, that liar wins. It is early, so the window does not restart. A verifier that stays wins.

**Cause.** A block cannot carry the moves of every pair among more than 211 stakes.

**What was tried.** In a model: restart the window unless one root had all the early backers at the close. That stops 2,000 liars. But behind 1,000 idle stakes each bond then buys a whole window, even with a verifier up:
50 liars took 17,870 blocks in place of 353, and the wait grows with every false claim. That breaks the promise of a bound, so it was not adopted.

On paper: restart only for an early backer that had kept pace until the close, and lost on the clock afterwards. A liar would then have to survive a round, which puts out 57 stakes.
But any newcomer causes a new deal, which drops duels, so a liar can keep pace and survive with nobody out. It would need a deal that leaves running duels alone. The limit of 211 is not proved necessary.

**Test.** `game.TestAVerifierThatIsUpOnlyInWindowsBeatsMoreLiarsThanOneTableSeats`, which is expected to fail.
