# CN2: a peer could make gossip spin
Status: fixed

**How it showed.** By reading. A peer that greets with no data channel, or sends a list of votes of the wrong length, keeps a goroutine busy for as long as it likes.

**Cause.** CometBFT repeats a failed send at once, and sends a vote again and again if it has no place to tick it off.

**Fix.** Each failed send is followed by a pause, and a list of the wrong length is dropped.

**Test.** `TestAPeerCannotMakeGossipSpin`.

**Cost.** None.

Second reading: read only. Nothing found.
