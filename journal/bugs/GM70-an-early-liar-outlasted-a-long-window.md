# GM70: an early liar outlasted a long window of an hour

Status: fixed

**How it showed.** In a second reading. With a window of 700, 900, 1,800 or 2,100 blocks, three stakes made a false root final beside a verifier that kept pace until the window closed.
Two duelled each other, so that the verifier and the third waited out a round. The third then stalled until the verifier had left. It was early, so the window did not restart.

**Cause.** A long window's terms are shares of it, but block space keeps the clock at 175 blocks or more, and so the round at 1,050. Nothing checked that an early liar's rounds still fitted the window. At 7 days they end by day 6.2.

**Fix.** Outside a devnet, a genesis or an amendment is refused unless they fit. That rules out 601 to about 6,550 blocks.
A shorter early part would not do: the liar above came in the window's second block.

**Tests.** `game.TestALongWindowOutlastsItsEarlyLiars` plays the attack, and `ledger.TestOnlyADevnetHasAWindowThatAnEarlyLiarCouldOutlast` has the refusal.

**Cost.** No real chain has a window between 20 minutes and 3.6 hours. The attack failed at 3,600 and 5,400 blocks, but its verifier backs and moves at once, which the assumptions do not ask.
