# VE51: a verifier waited for a tip that a restore had dropped

Status: fixed

- **How it showed.** Three of four validators were restored to block 1,194, and the fourth still had 4,217. An empty verifier, started with them, refused every read as "catching up after a start, at block 2420 of 4217", though it was at the tip. A restore that loses a day would cost it a day.
- **Cause.** Its first roll call reached the fourth node before that had learnt of the act. The client's tip fell with the act, but the height from that roll call could only rise.
- **Fix.** It calls the roll again when the tip falls, and keeps the lowest answer. Any roll call since its start bounds what an earlier life can have said.
- **Test.** `replica.TestAStartDoesNotWaitForATipThatARestoreHasDropped`, which failed before the fix.
