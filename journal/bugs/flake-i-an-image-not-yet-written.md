# Flake (i): two tests took a state before its image was written
Status: fixed

**How it showed.** On a busy disk, `TestASequencerTakesARecentStateUnlessItsVerifiersDisagree` got an error where it expected to wait.
The test of a new reader under a long window saw a withdrawal `claimed`, and expected `posted`.

**Cause.** A verifier writes images in the background, and the tests make days of blocks in seconds. The reader got an image of the first period, so it had checked the whole second, and `claimed` was right.

**Fix.** Both wait until the source offers a late enough state. They assert the same.
The log also said that such a state "matches a final root", which a recent one does not.

**Cost.** None.
