# GM200: under a long window, an early crowd can outlast a verifier that leaves at the close

Status: open

**How it shows.** It is what the fix of [GM2](GM2-crowd-outlasts-the-window.md) leaves. Early liars on many roots are halved in each round, so enough of them last past the window. A verifier that then leaves loses to the survivor.
It was shown only in a small game. At 7 days the verifier's stake stays in for 3 days after the close, on its allowance. Chains before edition 3 keep all of GM2.

**Cause.** A long window has no retrial. Its rounds drop duels, so "has beaten every rival that it was dealt" would be true of a liar that had only stalled.

**Left to try.** Count a backer as unheard if it still had its whole allowance at the close. That is safe, but no least cost of such a retrial has been worked out, and each can take 23.7 days, where R12 stops trade after 9 to 12.

**Test.** `game.TestAVerifierThatIsUpOnlyInALongWindowBeatsMoreLiarsThanOneTableSeats`, which is expected to fail.
