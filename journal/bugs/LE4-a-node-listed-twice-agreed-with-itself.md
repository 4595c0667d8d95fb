# LE4: a ledger node that was listed twice agreed with itself
Status: fixed

**How it showed.** Found by reading. A client believes an account or the cursors once more nodes give them than may lie, and it counted the entries of its list.

**Fix.** It counts each address once. It cannot tell two names of one machine apart.

**Test.** `ledgerclient.TestANodeThatIsListedTwiceDoesNotOutnumberTheLiars`.

**Cost.** None.
