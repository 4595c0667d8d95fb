# LE4: a ledger node that was listed twice agreed with itself
Status: fixed

**How it showed.** Found by a developer, by reading. A client believes an account or the cursors once more nodes give them than may lie, and it counted the entries of its list.

**Fix.** It counts each address once. It cannot tell two names of one machine apart.

**Test.** `ledgerclient.TestANodeThatIsListedTwiceDoesNotOutnumberTheLiars`.

**Cost.** None.

Second reading: only the light client drops the second entry, so the offers of a checkpoint still count it. A liar that was listed twice, and stated 2^60 bytes, made `quayside decree caps` panic in 2 runs of 12.
That never happened with it listed once, or on the build before [LE2](LE2-a-slow-download-never-ended.md)'s fix.
